// Gives sliced background work a share of the engine's time, however slow the event loop is.
#pragma once

#include <algorithm>

#include "base/time.hpp"

namespace interlock {

// With one slice per iteration of the loop, work would take longer the busier the node is. So a
// call that comes late runs more slices. It reads no clock, so a simulation replays.
// Not thread-safe.
class SlicePacer {
 public:
  // Calls run_slice() once, and while has_work() once more for each kDelayPerExtraSlice since the
  // previous call, if that call left work.
  template <typename Slice, typename Condition>
  void run_slices(MonotonicTime now, Slice&& run_slice, Condition&& has_work) {
    const Duration delay = now - std::min(now, suspension_time_);
    auto slice_count = std::min(1 + delay / kDelayPerExtraSlice, kMaxSliceCount);
    do {
      run_slice();
    } while (--slice_count > 0 && has_work());
    suspension_time_ = has_work() ? now : kNever;
  }

 private:
  static constexpr Duration kDelayPerExtraSlice = std::chrono::microseconds(400);
  static constexpr Duration::rep kMaxSliceCount = 32;

  MonotonicTime suspension_time_ = kNever;
};

}  // namespace interlock
