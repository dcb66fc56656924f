// Gives work for which no request waits only the time that the requests leave.
#pragma once

#include <algorithm>
#include <cstdint>
#include <utility>

#include "base/time.hpp"

namespace interlock {

// A request's latency is a multiple of the event loop's iterations, which lengthen with the load.
// So a busy node runs at most one slice per kIterationCount of them, and any other runs its slices
// back to back. A slice lasts until its iteration has ended and its messages are answered, and a
// busy node then pauses for kPauseFactor times as long. So it also yields to a receiver that lacks
// time. See journal/failover-overload.md. It reads no clock, so a simulation replays. Not
// thread-safe.
class BackgroundPacer {
 public:
  // Call it at least once per iteration. `request_count` is the number of requests that this node
  // has accepted.
  void record_iteration(MonotonicTime now, std::uint64_t request_count) {
    if (now == iteration_start_time_) {
      return;
    }
    const Duration length = std::min(now - std::exchange(iteration_start_time_, now), kMaxInterval);
    mean_length_ += (length - mean_length_) / kSmoothingDivisor;
    if (const Duration age = now - sample_time_; age >= kSampleInterval) {
      const auto count = static_cast<Duration::rep>(request_count - sampled_request_count_);
      is_busy_ = count > age / kBusyRequestInterval;
      sample_time_ = now;
      sampled_request_count_ = request_count;
    }
  }

  bool is_busy() const { return is_busy_; }
  // When a busy node runs its next slice.
  MonotonicTime get_next_time() const {
    return std::max(pause_end_time_, slice_time_ + std::clamp(kIterationCount * mean_length_,
                                                              kMinInterval, kMaxInterval));
  }
  void record_slice(MonotonicTime now) {
    slice_time_ = now;
    is_slice_running_ = true;
  }
  // Another slice could run at `now`.
  void record_readiness(MonotonicTime now) {
    if (now != slice_time_ && std::exchange(is_slice_running_, false)) {
      pause_end_time_ = now + kPauseFactor * std::min(now - slice_time_, kMaxInterval);
    }
  }

 private:
  static constexpr int kIterationCount = 8;
  static constexpr int kPauseFactor = 2;
  static constexpr int kSmoothingDivisor = 8;
  static constexpr Duration kMinInterval = std::chrono::microseconds(125);
  static constexpr Duration kMaxInterval = std::chrono::milliseconds(4);
  // A node is busy above 20,000 requests per second.
  static constexpr Duration kBusyRequestInterval = std::chrono::microseconds(50);
  static constexpr Duration kSampleInterval = std::chrono::milliseconds(5);

  MonotonicTime iteration_start_time_;
  Duration mean_length_{};
  MonotonicTime sample_time_;
  std::uint64_t sampled_request_count_ = 0;
  bool is_busy_ = false;
  MonotonicTime slice_time_;
  bool is_slice_running_ = false;
  MonotonicTime pause_end_time_;
};

}  // namespace interlock
