#include "runtime/loop_ownership.hpp"

#include <sys/epoll.h>

namespace interlock::detail {
namespace {

using namespace std::chrono_literals;

// The background thread stays asleep only if callers return quickly kLateReturnPenalty times for
// each late return. From the maximum score, two late returns change nothing.
constexpr int kLateReturnPenalty = 64;
constexpr int kMinLazyScore = 2 * kLateReturnPenalty;
constexpr int kMaxReturnScore = 4 * kLateReturnPenalty;
// A caller that keeps finding events in its queue still runs the loop this often.
constexpr Duration kMaxIterationInterval = 20us;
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
  for (const int descriptor : {loop_descriptor, stop_descriptor, watchdog_.get_descriptor()}) {
    posix::check_result(control_epoll(epoll_, EPOLL_CTL_ADD, descriptor, EPOLLIN), "epoll_ctl");
  }
}

bool LoopOwnership::try_acquire(MonotonicTime now) {
  const std::lock_guard lock(mutex_);
  if (std::exchange(is_owned_, true)) {
    contention_time_.store(now, std::memory_order_relaxed);
    return false;
  }
  const int change = now <= expected_return_time_ ? 1 : -kLateReturnPenalty;
  return_score_ = std::clamp(return_score_ + change, 0, kMaxReturnScore);
  acquire_time_ = now;
  neglect_time_.store(kNever, std::memory_order_relaxed);
  set_background_enabled(false);
  return true;
}

void LoopOwnership::release(MonotonicTime now, Duration max_quick_absence) {
  const std::lock_guard lock(mutex_);
  is_owned_ = false;
  expected_return_time_ = now + max_quick_absence;
  if (return_score_ < kMinLazyScore || has_recent_contender(now)) {
    set_background_enabled(true);
    return;
  }
  neglect_time_.store(now + kMaxIterationInterval, std::memory_order_relaxed);
  const MonotonicTime watchdog_time = watchdog_.get_deadline();
  const Duration takeover_delay = std::max(kMaxTakeoverDelay, max_quick_absence);
  if (watchdog_time == kNever || watchdog_time < now + takeover_delay / 2) {
    watchdog_.set_deadline(now + takeover_delay);
  }
}

bool LoopOwnership::should_yield(MonotonicTime now) const {
  // Only the owner writes acquire_time_.
  return now - acquire_time_ > kIdleWait && has_recent_contender(now);
}

void LoopOwnership::wait_in_background() {
  epoll_event event{};
  while (epoll_wait(epoll_.get(), &event, 1, -1) == 1 &&
         event.data.fd == watchdog_.get_descriptor()) {
    handle_watchdog();
  }
}

bool LoopOwnership::has_recent_contender(MonotonicTime now) const {
  return now - contention_time_.load(std::memory_order_relaxed) < kIdleWait;
}

void LoopOwnership::handle_watchdog() {
  const std::lock_guard lock(mutex_);
  if (read_clock() >= watchdog_.get_deadline()) {
    watchdog_.set_deadline(kNever);
    if (!is_owned_) {
      set_background_enabled(true);
    }
  }
}

void LoopOwnership::set_background_enabled(bool is_enabled) {
  if (is_background_enabled() != is_enabled) {
    is_background_enabled_ = is_enabled;
    neglect_time_.store(kNever, std::memory_order_relaxed);
    control_epoll(epoll_, EPOLL_CTL_MOD, loop_descriptor_, is_enabled ? std::uint32_t{EPOLLIN} : 0);
  }
}

}  // namespace interlock::detail
