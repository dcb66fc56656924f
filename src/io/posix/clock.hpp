// The clock of a node's engine, and conversions for system calls.
#pragma once

#include <algorithm>
#include <cstdint>
#include <ctime>

#include "base/time.hpp"

namespace interlock::posix {

// Reads CLOCK_BOOTTIME, which keeps running while the host is suspended, so a lease expires during
// a suspend. std::chrono::steady_clock stops, so never compare the readings of the two.
inline MonotonicTime read_boot_clock() {
  timespec time{};
  ::clock_gettime(CLOCK_BOOTTIME, &time);
  return MonotonicTime(std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec));
}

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

}  // namespace interlock::posix
