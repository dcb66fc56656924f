// Keeps sliced output from running ahead of the members that handle it.
#pragma once

#include "protocol/member_barrier.hpp"

namespace interlock {

// A grant or a notice costs its receiver more than its sender. Without a
// limit, the backlog would delay pings, and a healthy node would be demoted. So a barrier confirms
// each half of the window. While the window is full, slices continue at a rate that any member can
// follow, so a silent or distant one stops nothing. Not thread-safe.
class SliceWindow {
 public:
  static constexpr std::uint64_t kMaxUnconfirmedCount = 16384;

  // The time from which the next slice may run.
  MonotonicTime get_next_time() const {
    return unconfirmed_count_ < kMaxUnconfirmedCount ? MonotonicTime::min() : paced_time_;
  }
  void record_slice(MonotonicTime now, std::uint64_t lock_count) {
    unconfirmed_count_ += lock_count;
    unmarked_count_ += lock_count;
    paced_time_ = now + kPacedTimePerLock * static_cast<Duration::rep>(lock_count);
  }
  void try_start_barrier(MemberBarrier& barrier) {
    if (unmarked_count_ >= kMaxUnconfirmedCount / 2) [[unlikely]] {
      barrier.start_barrier(
          [this, count = std::exchange(unmarked_count_, 0)] { unconfirmed_count_ -= count; });
    }
  }

 private:
  static constexpr Duration kPacedTimePerLock = std::chrono::microseconds(2);

  std::uint64_t unconfirmed_count_ = 0;
  std::uint64_t unmarked_count_ = 0;  // Those of them that no barrier follows yet.
  MonotonicTime paced_time_;
};

}  // namespace interlock
