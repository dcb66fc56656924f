#include "runtime/spin_policy.hpp"

#include <algorithm>

namespace interlock::detail {
namespace {

using namespace std::chrono_literals;

constexpr Duration kSpinTime = 300us;
constexpr Duration kMaxMeanIdlePeriod = 70us;
constexpr int kSmoothingFactor = 64;

// A step takes about 1 µs, unless another thread runs on the core meanwhile.
constexpr Duration kMaxUnpreemptedStep = 20us;
// Spinning is suspended once the lost time exceeds a quarter of the elapsed time by kMaxLostTime.
// That leaves the kernel time to move one of two threads that share a core while others are free.
constexpr int kLossDecayDivisor = 4;
constexpr Duration kMaxLostTime = 16ms;
// The suspension grows while the core is found busy again within kRecurrenceInterval.
constexpr Duration kRecurrenceInterval = 100ms;
constexpr Duration kMinSuspension = 5ms;
constexpr Duration kMaxSuspension = 8s;
constexpr int kSuspensionFactor = 4;

}  // namespace

void SpinPolicy::record_idle_period(Duration duration) {
  mean_idle_period_ += (std::min(duration, 2 * kSpinTime) - mean_idle_period_) / kSmoothingFactor;
}

bool SpinPolicy::record_step(MonotonicTime start_time, MonotonicTime end_time) {
  if (end_time - start_time <= kMaxUnpreemptedStep) [[likely]] {
    return true;
  }
  lost_time_ -= std::min(lost_time_, (start_time - loss_time_) / kLossDecayDivisor);
  lost_time_ += end_time - start_time;
  loss_time_ = end_time;
  if (lost_time_ > kMaxLostTime) {
    const bool has_recurred = start_time - suspension_end_time_ < kRecurrenceInterval;
    suspension_period_ = std::clamp(has_recurred ? kSuspensionFactor * suspension_period_ : 0ns,
                                    kMinSuspension, kMaxSuspension);
    suspension_end_time_ = end_time + suspension_period_;
    lost_time_ = {};
  }
  return false;
}

Duration SpinPolicy::get_spin_time(MonotonicTime now) const {
  return mean_idle_period_ <= kMaxMeanIdlePeriod && !is_core_shared(now) ? kSpinTime : 0ns;
}

}  // namespace interlock::detail
