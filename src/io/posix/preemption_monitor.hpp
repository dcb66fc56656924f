// Tells a spinning thread whether other threads need its core.
#pragma once

#include <algorithm>

#include "base/time.hpp"

namespace interlock::posix {

// Free of I/O. Not thread-safe.
class PreemptionMonitor {
 public:
  // The core counts as shared for at most `max_suspension` after the last preemption.
  // A step that takes at most `max_step` is no preemption.
  explicit PreemptionMonitor(Duration max_suspension, Duration max_step = kMaxUnpreemptedStep)
      : max_suspension_(max_suspension), max_step_(max_step) {}

  // One step of a spin ran from `start_time` to `end_time`. Returns whether the thread kept its
  // core.
  bool record_step(MonotonicTime start_time, MonotonicTime end_time) {
    if (end_time - start_time <= max_step_) [[likely]] {
      return true;
    }
    lost_time_ -= std::min(lost_time_, (start_time - loss_time_) / kLossDecayDivisor);
    lost_time_ += end_time - start_time;
    loss_time_ = end_time;
    if (lost_time_ > kMaxLostTime) {
      const bool has_recurred = start_time - suspension_end_time_ < kRecurrenceInterval;
      suspension_period_ =
          std::clamp(has_recurred ? kSuspensionFactor * suspension_period_ : Duration(),
                     kMinSuspension, max_suspension_);
      suspension_end_time_ = end_time + suspension_period_;
      lost_time_ = {};
    }
    return false;
  }

  bool is_core_shared(MonotonicTime now) const { return now < suspension_end_time_; }

 private:
  // A step takes about 1 µs, unless another thread runs on the core meanwhile.
  static constexpr Duration kMaxUnpreemptedStep = std::chrono::microseconds(20);
  // Spinning is suspended once the lost time exceeds a quarter of the elapsed time by kMaxLostTime.
  // That leaves the kernel time to move one of two threads that share a core while others are free.
  static constexpr int kLossDecayDivisor = 4;
  static constexpr Duration kMaxLostTime = std::chrono::milliseconds(16);
  // The suspension grows while the core is found busy again within kRecurrenceInterval.
  static constexpr Duration kRecurrenceInterval = std::chrono::milliseconds(100);
  static constexpr Duration kMinSuspension = std::chrono::milliseconds(5);
  static constexpr int kSuspensionFactor = 4;

  Duration max_suspension_;
  Duration max_step_;
  Duration lost_time_{};  // Recent time in which other threads ran during a spin.
  MonotonicTime loss_time_;
  Duration suspension_period_{};
  MonotonicTime suspension_end_time_;
};

}  // namespace interlock::posix
