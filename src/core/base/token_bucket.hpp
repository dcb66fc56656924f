// A limit on the rate of log lines or bytes.
#pragma once

#include <algorithm>
#include <cstdint>

#include "base/time.hpp"

namespace interlock {

// Starts with `capacity` tokens, and gains one per `interval` up to that number. Not thread-safe.
class TokenBucket {
 public:
  TokenBucket(std::int64_t capacity, Duration interval)
      : interval_(interval), refill_duration_(capacity * interval) {}

  bool try_take_tokens(MonotonicTime now, std::int64_t count) {
    const MonotonicTime full_time = std::max(full_time_, now) + count * interval_;
    if (full_time > now + refill_duration_) {
      return false;
    }
    full_time_ = full_time;
    return true;
  }

 private:
  Duration interval_;
  Duration refill_duration_;
  MonotonicTime full_time_;
};

}  // namespace interlock
