// Tells the resolver when thousands of waits are closing at once.
//
// A round that reads the members during such a burst gets most of its locks but few whole cycles,
// and the next round must wait for it. Not thread-safe.
#pragma once

#include <array>

#include "deadlock/messages.hpp"

namespace interlock::deadlock {

class BurstDetector {
 public:
  void record_wait_count(MonotonicTime now, NodeId node, std::uint32_t non_leaf_wait_count) {
    if (now >= window_end_time_) {
      window_end_time_ = now + kWindow;
      growth_ = 0;
    }
    const std::uint32_t previous_count = std::exchange(counts_[node], non_leaf_wait_count);
    growth_ += non_leaf_wait_count - std::min(previous_count, non_leaf_wait_count);
    if (growth_ >= kMinGrowth) {
      start_time_ = std::min(start_time_, now);
      end_time_ = std::min(now + kWindow, start_time_ + kMaxDuration);
      window_end_time_ = now;
    }
  }
  // A round with all members has finished. Until the next, all bursts share one kMaxDuration.
  void record_complete_round() { start_time_ = kNever; }

  MonotonicTime get_end_time() const { return end_time_; }

 private:
  static constexpr Duration kWindow = std::chrono::milliseconds(20);
  static constexpr std::uint64_t kMinGrowth = 12'000;  // In one kWindow.
  static constexpr Duration kMaxDuration = std::chrono::milliseconds(300);

  std::array<std::uint32_t, kMaxNodeCount> counts_{};
  std::uint64_t growth_ = 0;
  MonotonicTime window_end_time_ = MonotonicTime::min();
  MonotonicTime start_time_ = kNever;
  MonotonicTime end_time_ = MonotonicTime::min();
};

}  // namespace interlock::deadlock
