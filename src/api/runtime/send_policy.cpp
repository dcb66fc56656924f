#include "runtime/send_policy.hpp"

#include <algorithm>
#include <utility>

namespace interlock::detail {
namespace {

using namespace std::chrono_literals;

// Of a window's duration. With more lost time the core counts as shared.
constexpr int kMaxLostPercent = 25;

// A longer step means that the thread was preempted.
constexpr Duration kMaxIdleStep = 20us;
constexpr Duration kMaxSendStep = 200us;
// The kernel often wakes a thread on the core of its waker, and moves it some ticks later.
constexpr Duration kMaxProbeTime = 32ms;
// The suspension grows while runs end on a busy core within kRecurrenceInterval.
constexpr Duration kRecurrenceInterval = 250ms;
constexpr Duration kMinSuspension = 4ms;
constexpr Duration kMaxSuspension = 4s;
constexpr int kSuspensionFactor = 4;

}  // namespace

bool SendLoad::record_sends(MonotonicTime start_time, MonotonicTime end_time) {
  send_time_ += end_time - start_time;
  if (end_time - window_start_ < kWindow) {
    return false;
  }
  const Duration elapsed = end_time - std::exchange(window_start_, end_time);
  return std::exchange(send_time_, {}) / threshold_percent_ > elapsed / 100;
}

void SendPolicy::start_run(MonotonicTime now) {
  phase_ = Phase::probing;
  run_start_ = window_start_ = now;
}

SendPolicy::Phase SendPolicy::record_step(MonotonicTime start_time, MonotonicTime end_time,
                                          bool has_sent) {
  if (const Duration step = end_time - start_time;
      step > (has_sent ? kMaxSendStep : kMaxIdleStep)) {
    lost_time_ += step;
  } else if (has_sent) {
    send_time_ += step;
  }
  if (end_time - window_start_ >= (phase_ == Phase::probing ? kProbeWindow : SendLoad::kWindow)) {
    phase_ = end_window(end_time);
  }
  return phase_;
}

SendPolicy::Phase SendPolicy::end_window(MonotonicTime now) {
  const Duration elapsed = now - std::exchange(window_start_, now);
  const Duration send_time = std::exchange(send_time_, {});
  if (100 * std::exchange(lost_time_, {}) > kMaxLostPercent * elapsed) {
    if (phase_ == Phase::probing && now - run_start_ < kMaxProbeTime) {
      return Phase::probing;
    }
    const bool has_recurred = now - run_start_ < kRecurrenceInterval;
    suspension_period_ = std::clamp(has_recurred ? kSuspensionFactor * suspension_period_ : 0ns,
                                    kMinSuspension, kMaxSuspension);
    next_start_time_ = now + suspension_period_;
    return Phase::stopped;
  }
  const bool is_needed =
      phase_ == Phase::probing || 100 * send_time >= threshold_percent_ * elapsed;
  return is_needed ? Phase::sending : Phase::stopped;
}

}  // namespace interlock::detail
