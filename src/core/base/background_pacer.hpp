// Limits the share of the engine's time that work takes for which no request waits.
#pragma once

#include <algorithm>
#include <cstdint>
#include <utility>

#include "base/time.hpp"

namespace interlock {

// While requests arrive, one slice runs per kInterval. An idle node runs its slices back to back.
// `request_count` is the number of requests that this node has accepted. It reads no clock, so a
// simulation replays. Not thread-safe.
class BackgroundPacer {
 public:
  MonotonicTime get_next_time(std::uint64_t request_count) const {
    return request_count != request_count_ ? slice_time_ + kInterval : slice_time_;
  }

  // Returns the number of slices that are due, and records them as run.
  int take_slices(MonotonicTime now, std::uint64_t request_count) {
    if (now < get_next_time(request_count)) {
      return 0;
    }
    request_count_ = request_count;
    const Duration delay = now - std::exchange(slice_time_, now);
    return static_cast<int>(std::clamp<Duration::rep>(delay / kInterval, 1, kMaxSliceCount));
  }

 private:
  static constexpr Duration kInterval = std::chrono::microseconds(250);
  // A slow event loop catches up with this many slices per iteration.
  static constexpr Duration::rep kMaxSliceCount = 4;

  MonotonicTime slice_time_;
  std::uint64_t request_count_ = 0;
};

}  // namespace interlock
