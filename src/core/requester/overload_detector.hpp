// Tells sustained overload from a burst, for one FIFO of new transactions.
#pragma once

#include "base/time.hpp"

namespace interlock {

// Overload begins when the FIFO has not drained in kOnsetTime, and ends after kExpiryTime with no
// refusal. See journal/overload.md. Not thread-safe.
class OverloadDetector {
 public:
  static constexpr Duration kOnsetTime = std::chrono::milliseconds(500);
  static constexpr Duration kExpiryTime = std::chrono::milliseconds(100);
  // During overload, a transaction is refused if the FIFO's oldest has waited longer than this.
  static constexpr Duration kMaxWait = std::chrono::milliseconds(10);

  // The FIFO is empty at `start_time`.
  explicit OverloadDetector(MonotonicTime start_time) : start_time_(start_time) {}

  void extend_overload(MonotonicTime now) { end_time_ = now + kExpiryTime; }
  bool is_overloaded(MonotonicTime now) const { return now < end_time_; }

  // `oldest_time` is when the FIFO's oldest transaction joined it.
  bool try_refuse_transaction(MonotonicTime now, MonotonicTime oldest_time) {
    if (now - oldest_time <= kMaxWait || (!is_overloaded(now) && now - start_time_ <= kOnsetTime)) {
      return false;
    }
    extend_overload(now);
    return true;
  }

 private:
  MonotonicTime start_time_;
  MonotonicTime end_time_;
};

}  // namespace interlock
