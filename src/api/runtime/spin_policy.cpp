#include "runtime/spin_policy.hpp"

#include <algorithm>

namespace interlock::detail {
namespace {

using namespace std::chrono_literals;

constexpr Duration kSpinTime = 300us;
constexpr Duration kMaxMeanIdlePeriod = 200us;
constexpr int kSmoothingFactor = 64;

}  // namespace

void SpinPolicy::record_idle_period(Duration duration) {
  mean_idle_period_ += (std::min(duration, 2 * kSpinTime) - mean_idle_period_) / kSmoothingFactor;
}

Duration SpinPolicy::get_spin_time(MonotonicTime now) const {
  return mean_idle_period_ <= kMaxMeanIdlePeriod && !is_core_shared(now) ? kSpinTime : 0ns;
}

}  // namespace interlock::detail
