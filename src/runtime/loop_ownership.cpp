#include "runtime/loop_ownership.hpp"

#include <sys/epoll.h>

namespace interlock::detail {
namespace {

using namespace std::chrono_literals;

// A caller that has waited longer than this is considered idle, as an owner and as a contender.
constexpr Duration kIdleWait = 1ms;

int control_epoll(const posix::FileDescriptor& epoll, int operation, int descriptor,
                  std::uint32_t events) {
  epoll_event event{events, {.fd = descriptor}};
  return epoll_ctl(epoll.get(), operation, descriptor, &event);
}

}  // namespace

LoopOwnership::LoopOwnership(int loop_descriptor, int stop_descriptor)
    : loop_descriptor_(loop_descriptor),
      epoll_(posix::check_result(epoll_create1(EPOLL_CLOEXEC), "epoll_create1")) {
  for (const int descriptor : {loop_descriptor, stop_descriptor}) {
    posix::check_result(control_epoll(epoll_, EPOLL_CTL_ADD, descriptor, EPOLLIN), "epoll_ctl");
  }
}

bool LoopOwnership::try_acquire(MonotonicTime now) {
  const std::lock_guard lock(mutex_);
  if (std::exchange(is_owned_, true)) {
    contention_time_.store(now, std::memory_order_relaxed);
    return false;
  }
  acquire_time_ = now;
  set_background_enabled(false);
  return true;
}

void LoopOwnership::release(MonotonicTime /*now*/) {
  const std::lock_guard lock(mutex_);
  is_owned_ = false;
  set_background_enabled(true);
}

bool LoopOwnership::should_yield(MonotonicTime now) const {
  // Only the owner writes acquire_time_.
  return now - acquire_time_ > kIdleWait && has_recent_contender(now);
}

void LoopOwnership::wait_in_background() {
  epoll_event event{};
  epoll_wait(epoll_.get(), &event, 1, -1);
}

bool LoopOwnership::has_recent_contender(MonotonicTime now) const {
  return now - contention_time_.load(std::memory_order_relaxed) < kIdleWait;
}

void LoopOwnership::set_background_enabled(bool is_enabled) {
  if (is_background_enabled() != is_enabled) {
    is_background_enabled_ = is_enabled;
    control_epoll(epoll_, EPOLL_CTL_MOD, loop_descriptor_, is_enabled ? std::uint32_t{EPOLLIN} : 0);
  }
}

}  // namespace interlock::detail
