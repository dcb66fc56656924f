#include "bench/backends/spin_policy.hpp"

#include <algorithm>

namespace interlock::bench {
namespace {

// Spinning needs at least 3 short gaps for each long one.
constexpr int kLongGapPenalty = 3;
constexpr int kMinSpinScore = 8;
constexpr int kMaxScore = 32;

}  // namespace

void SpinPolicy::record_input(MonotonicTime now) {
  const int change = now - input_time_ < kSpinWindow ? 1 : -kLongGapPenalty;
  score_ = std::clamp(score_ + change, 0, kMaxScore);
  input_time_ = now;
}

bool SpinPolicy::should_spin(MonotonicTime now, MonotonicTime send_time) const {
  return score_ >= kMinSpinScore && !preemptions_.is_core_shared(now) &&
         now - std::max(input_time_, send_time) < kSpinWindow;
}

}  // namespace interlock::bench
