// Time types. The protocol code receives time as an argument and never reads a clock.
#pragma once

#include <chrono>

namespace interlock {

using Duration = std::chrono::nanoseconds;
using MonotonicTime = std::chrono::time_point<std::chrono::steady_clock, Duration>;
using WallTime = std::chrono::time_point<std::chrono::system_clock, Duration>;

// The deadline of a component that has no timer running.
inline constexpr MonotonicTime kNever = MonotonicTime::max();

}  // namespace interlock
