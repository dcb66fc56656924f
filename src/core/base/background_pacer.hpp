// Limits the share of the engine's time that work takes for which no request waits.
#pragma once

#include <cstdint>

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

  // Returns 1 if a slice is due, and then records it as run. A late call gets no second one,
  // since it shows that the engine has no time to spare.
  int take_slices(MonotonicTime now, std::uint64_t request_count) {
    if (now < get_next_time(request_count)) {
      return 0;
    }
    request_count_ = request_count;
    slice_time_ = now;
    return 1;
  }

 private:
  static constexpr Duration kInterval = std::chrono::microseconds(125);

  MonotonicTime slice_time_;
  std::uint64_t request_count_ = 0;
};

}  // namespace interlock
