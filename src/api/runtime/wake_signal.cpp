#include "runtime/wake_signal.hpp"

#include <linux/futex.h>
#include <poll.h>
#include <sys/syscall.h>

#include <array>

#include "runtime/clock.hpp"

namespace interlock::detail {

std::shared_ptr<WakeSignal> WakeSignal::create_futex() { return std::make_shared<WakeSignal>(); }

std::shared_ptr<WakeSignal> WakeSignal::create_pollable() {
  auto signal = std::make_shared<WakeSignal>();
  signal->event_descriptor_.emplace();
  return signal;
}

bool WakeSignal::set() {
  const bool was_set = is_set();
  is_set_.store(1, std::memory_order_relaxed);
  return !was_set;
}

void WakeSignal::deliver() {
  if (event_descriptor_) {
    event_descriptor_->set_readable();
  } else {
    syscall(SYS_futex, &is_set_, FUTEX_WAKE_PRIVATE, 1);
  }
}

void WakeSignal::reset() {
  // A failed read means that deliver() has yet to run. The signal then stays set, so that a later
  // reset() consumes that write.
  if (is_set() && (!event_descriptor_ || event_descriptor_->clear_readable())) {
    is_set_.store(0, std::memory_order_relaxed);
  }
}

bool WakeSignal::wait(Duration timeout, int other_descriptor) {
  const timespec native_timeout = make_timespec(timeout);
  if (!is_pollable()) {
    syscall(SYS_futex, &is_set_, FUTEX_WAIT_PRIVATE, 0, &native_timeout);
    return false;
  }
  std::array<pollfd, 2> descriptors{{{get_descriptor(), POLLIN}, {other_descriptor, POLLIN}}};
  ppoll(descriptors.data(), descriptors.size(), &native_timeout, nullptr);
  return descriptors[1].revents != 0;
}

}  // namespace interlock::detail
