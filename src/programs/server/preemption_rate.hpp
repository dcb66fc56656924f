// Tells whether the node's socket clients are short of cores. See journal/socket-limit.md.
#pragma once

#include <cstdint>
#include <utility>

#include "base/time.hpp"

namespace interlock::server {

// The kernel runs a woken client on its waker's core only if it finds no idle one. So the rate at
// which the server's thread is preempted measures that shortage. Free of I/O. Not thread-safe.
class PreemptionRate {
 public:
  static constexpr Duration kWindow = std::chrono::milliseconds(16);
  // Timers and kernel threads cause a few hundred preemptions a second, and clients over 10,000.
  static constexpr Duration kMaxMeanInterval = std::chrono::microseconds(500);

  // Ends a window, if one is due. Then calls count_preemptions() for the thread's total, and
  // returns whether the window had a high rate.
  bool end_window(MonotonicTime now, auto&& count_preemptions) {
    if (now - window_start_time_ < kWindow) [[likely]] {
      return false;
    }
    const std::int64_t total_count = count_preemptions();
    const std::int64_t count = total_count - std::exchange(total_count_, total_count);
    return count * kMaxMeanInterval > now - std::exchange(window_start_time_, now);
  }

 private:
  MonotonicTime window_start_time_;
  std::int64_t total_count_ = 0;
};

}  // namespace interlock::server
