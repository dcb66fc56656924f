#include "bench/backends/spin_policy.hpp"

#include <algorithm>

namespace interlock::bench {
namespace {

using namespace std::chrono_literals;

// Spinning needs at least 3 short gaps for each long one.
constexpr int kLongGapPenalty = 3;
constexpr int kMinSpinScore = 8;
constexpr int kMaxScore = 32;

// A step takes about 1 µs, unless another thread runs on the core meanwhile.
constexpr Duration kMaxUndisturbedStep = 20us;
// Spinning is suspended once the lost time exceeds a quarter of the elapsed time by kMaxLostTime.
// That leaves the kernel time to move one of two threads that share a core while others are free.
constexpr int kLossDecayDivisor = 4;
constexpr Duration kMaxLostTime = 16ms;
// The suspension grows while the core is found busy again within kRecurrenceInterval.
constexpr Duration kRecurrenceInterval = 100ms;
constexpr Duration kMinSuspension = 5ms;
constexpr Duration kMaxSuspension = 2s;
constexpr int kSuspensionFactor = 4;

}  // namespace

void SpinPolicy::record_input(MonotonicTime now) {
  const int change = now - input_time_ < kSpinWindow ? 1 : -kLongGapPenalty;
  score_ = std::clamp(score_ + change, 0, kMaxScore);
  input_time_ = now;
}

void SpinPolicy::record_step(MonotonicTime start_time, MonotonicTime end_time) {
  if (end_time - start_time <= kMaxUndisturbedStep) [[likely]] {
    return;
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
}

bool SpinPolicy::should_spin(MonotonicTime now, MonotonicTime send_time) const {
  return score_ >= kMinSpinScore && now >= suspension_end_time_ &&
         now - std::max(input_time_, send_time) < kSpinWindow;
}

}  // namespace interlock::bench
