// The monotonic clock, and conversions for system calls.
#pragma once

#include "posix/clock.hpp"

namespace interlock::detail {

using posix::add_timeout;
using posix::make_timespec;

inline MonotonicTime read_clock() { return posix::read_boot_clock(); }

// For condition variables, which wait on std::chrono::steady_clock.
inline MonotonicTime make_steady_deadline(Duration timeout) {
  return add_timeout(std::chrono::steady_clock::now(), timeout);
}

}  // namespace interlock::detail
