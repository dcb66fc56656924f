// Spreads the beginning of one node's work for a round over short slices with gaps between them.
#pragma once

#include "base/time.hpp"
#include "deadlock/sliced_task.hpp"

namespace interlock::deadlock {

// A request passes through several event loops, and waits for a slice in each that has one due. The
// limits bound the delay of a round that is very large or runs on a slow loop. Not thread-safe.
class RoundPacer {
 public:
  void begin_round(MonotonicTime now, bool is_paced) {
    end_time_ = now + kMaxPacedDuration;
    remaining_slice_count_ = is_paced ? kMaxPacedSliceCount : 0;
  }

  bool is_active(MonotonicTime now) const { return remaining_slice_count_ != 0 && now < end_time_; }

  // Runs one slice of `runner`, and returns the earliest time for the next.
  MonotonicTime run_slice(MonotonicTime now, SliceRunner& runner) {
    if (!is_active(now)) {
      runner.run_slice();
      return now;
    }
    const std::uint64_t last_step = runner.get_step_count() + kPacedStepCount;
    runner.run_slice(kPacedStepCount);
    if (runner.get_step_count() < last_step) {
      return now;
    }
    --remaining_slice_count_;
    return now + kPacedSliceInterval;
  }

 private:
  static constexpr std::uint64_t kPacedStepCount = 2048;
  static constexpr Duration kPacedSliceInterval = std::chrono::microseconds(200);
  static constexpr std::uint32_t kMaxPacedSliceCount = 256;
  static constexpr Duration kMaxPacedDuration = std::chrono::milliseconds(150);

  MonotonicTime end_time_;
  std::uint32_t remaining_slice_count_ = 0;
};

}  // namespace interlock::deadlock
