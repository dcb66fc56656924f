#include "session/completion_ring.hpp"

#include <linux/futex.h>
#include <sys/syscall.h>

#include "posix/clock.hpp"

namespace interlock::detail {

void WaitWord::wait(Duration timeout, bool is_shared) {
  const timespec interval = posix::make_timespec(timeout);
  ::syscall(SYS_futex, this, is_shared ? FUTEX_WAIT : FUTEX_WAIT_PRIVATE, WaitState::futex,
            timeout == Duration::max() ? nullptr : &interval);
}

void WaitWord::wake(std::uintptr_t address, bool is_shared) {
  ::syscall(SYS_futex, address, is_shared ? FUTEX_WAKE : FUTEX_WAKE_PRIVATE, 1);
}

}  // namespace interlock::detail
