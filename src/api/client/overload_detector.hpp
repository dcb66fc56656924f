// Tells sustained overload from a burst or a pause, for one completion queue.
#pragma once

#include <algorithm>
#include <utility>

#include "base/time.hpp"

namespace interlock::detail {

// Overload begins when the queue's delay has stayed above kMaxDelay for kOnsetTime, and ends after
// kExpiryTime with no refusal. The delay is sampled: it is the time in which the application takes
// the backlog that one poll has left. See journal/admission-losses.md. Not thread-safe.
class OverloadDetector {
 public:
  static constexpr Duration kMaxDelay = std::chrono::milliseconds(10);
  static constexpr Duration kOnsetTime = std::chrono::milliseconds(500);
  static constexpr Duration kExpiryTime = std::chrono::milliseconds(100);

  // A failure leaves a backlog that is no overload. So this replaces kMaxDelay from
  // record_failover() until the backlog ends, or a transaction is refused.
  static constexpr Duration kMaxFailoverDelay = std::chrono::seconds(2);

  void record_failover() { max_delay_ = kMaxFailoverDelay; }
  bool is_behind() const { return sample_time_ != kNever; }
  // Follows a poll that has left no backlog.
  void end_backlog() {
    sample_time_ = kNever;
    max_delay_ = kMaxDelay;
  }
  // Follows a poll that has left a backlog, with no event of the previous sample.
  void begin_sample(MonotonicTime now) {
    advance_time(now);
    if (!is_behind() || now - sample_time_ < max_delay_) {
      delayed_duration_ = {};
    }
    sample_time_ = now;
  }

  // Returns whether a new transaction is refused. Requires is_behind().
  bool try_refuse_transaction(MonotonicTime now) {
    advance_time(now);
    if (delayed_duration_ < std::max(max_delay_, now < end_time_ ? Duration() : kOnsetTime)) {
      return false;
    }
    end_time_ = now + kExpiryTime;
    max_delay_ = kMaxDelay;
    return true;
  }

 private:
  // A longer time without a new transaction is a pause of the process, and no sign of overload.
  void advance_time(MonotonicTime now) {
    delayed_duration_ += std::min(now - std::exchange(last_call_time_, now), kExpiryTime);
  }

  Duration max_delay_ = kMaxDelay;
  MonotonicTime sample_time_ = kNever;
  MonotonicTime last_call_time_;
  Duration delayed_duration_{};  // Since the delay was last below max_delay_.
  MonotonicTime end_time_;
};

}  // namespace interlock::detail
