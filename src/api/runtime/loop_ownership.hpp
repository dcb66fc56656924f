// Decides whether a waiting caller or the background thread runs the event loop.
#pragma once

#include <atomic>

#include "posix/adaptive_mutex.hpp"
#include "runtime/clock.hpp"
#include "runtime/timer.hpp"

namespace interlock::detail {

// At most one caller owns the loop at a time. The background thread sleeps on an epoll instance, in
// which the loop's descriptor is enabled only while no caller is responsible for it. So ownership
// changes in either direction without a wake-up.
//
// A caller that leaves enables the background thread at once, unless callers have been returning
// quickly. In that case it only keeps a watchdog timer ahead of the clock, and packets wait for the
// next poll(), or kMaxTakeoverDelay at most. See journal/threads.md. Thread-safe.
class LoopOwnership {
 public:
  static constexpr Duration kMaxTakeoverDelay = std::chrono::milliseconds(1);

  // The background thread also wakes while `stop_descriptor` is readable. Throws std::system_error.
  LoopOwnership(int loop_descriptor, int stop_descriptor);

  // Fails if another caller owns the loop.
  bool try_acquire(MonotonicTime now);
  // A caller that acquires the loop within `max_quick_absence` counts as a quick return. A value
  // above kMaxTakeoverDelay replaces that bound.
  void release(MonotonicTime now, Duration max_quick_absence);
  // Whether the background thread is disabled, and no caller has owned the loop for a while.
  bool is_neglected(MonotonicTime now) const { return now >= neglect_time_.load(); }
  // Whether the owner should release the loop to a caller that has since asked for it.
  bool should_yield(MonotonicTime now) const;

  bool is_background_enabled() const { return is_background_enabled_.load(); }
  // Blocks the background thread until the loop or the stop descriptor may be readable.
  void wait_in_background();

 private:
  bool has_recent_contender(MonotonicTime now) const;
  void handle_watchdog();
  void set_background_enabled(bool is_enabled);

  const int loop_descriptor_;
  posix::FileDescriptor epoll_;
  posix::AdaptiveMutex mutex_;
  Timer watchdog_;
  bool is_owned_ = false;
  MonotonicTime acquire_time_;
  MonotonicTime expected_return_time_;
  int return_score_ = 0;
  std::atomic<MonotonicTime> contention_time_{};
  std::atomic<MonotonicTime> neglect_time_ = kNever;
  std::atomic<bool> is_background_enabled_ = true;
};

}  // namespace interlock::detail
