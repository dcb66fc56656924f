// Converts a peer's send times to times of arrival on this host's clock.
#pragma once

#include <algorithm>
#include <utility>

#include "base/time.hpp"

namespace interlock::transport {

// The lowest recent difference between reading and sending is the offset of the clocks plus the
// path's delay, without any wait in a socket. It is kept for two windows, so that it follows a
// drifting clock. A pause of any length ends only one window. Not thread-safe.
class ArrivalEstimator {
 public:
  // The segment with `send_time` had arrived by `read_time`. The result is at most `read_time`.
  MonotonicTime estimate_arrival(Duration send_time, MonotonicTime read_time) {
    if (read_time >= window_end_time_) {
      window_end_time_ = read_time + kWindowDuration;
      previous_offset_ = std::exchange(offset_, Duration::max());
    }
    send_time = std::clamp(send_time, Duration::zero(), Duration::max() / 4);  // No sum overflows.
    offset_ = std::min(offset_, read_time.time_since_epoch() - send_time);
    return MonotonicTime(send_time + std::min(offset_, previous_offset_));
  }

 private:
  static constexpr Duration kWindowDuration = std::chrono::seconds(1);

  MonotonicTime window_end_time_;
  Duration offset_ = Duration::max();
  Duration previous_offset_ = Duration::max();
};

}  // namespace interlock::transport
