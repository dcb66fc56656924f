#pragma once

#include "base/time.hpp"

namespace interlock::bench {

using namespace std::chrono_literals;

// The same clock in every process of one host.
inline MonotonicTime read_clock() { return std::chrono::steady_clock::now(); }

constexpr Duration make_duration(double seconds) {
  return Duration(static_cast<Duration::rep>(seconds * 1e9));
}
constexpr double get_seconds(Duration duration) {
  return static_cast<double>(duration.count()) / 1e9;
}

}  // namespace interlock::bench
