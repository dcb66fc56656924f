// The monotonic clock, and conversions for system calls.
#pragma once

#include <algorithm>
#include <ctime>

#include "base/time.hpp"

namespace interlock::detail {

inline MonotonicTime read_clock() { return std::chrono::steady_clock::now(); }

// Returns now + timeout, or kNever if that overflows.
inline MonotonicTime add_timeout(MonotonicTime now, Duration timeout) {
  return timeout >= kNever - now ? kNever : now + std::max(timeout, Duration::zero());
}

// A negative duration becomes zero.
inline timespec make_timespec(Duration duration) {
  constexpr std::int64_t kNanosecondsPerSecond = 1'000'000'000;
  const std::int64_t count = std::max<std::int64_t>(duration.count(), 0);
  return {count / kNanosecondsPerSecond, count % kNanosecondsPerSecond};
}

}  // namespace interlock::detail
