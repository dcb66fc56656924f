// Gives work for which no request waits only the time that the requests leave.
#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>
#include <utility>

#include "base/time.hpp"

namespace interlock {

// A node that is not busy runs its slices back to back. A busy one pauses after a slice for
// kPauseFactor times the length of that slice's iteration of the event loop, which grows with the
// load.
//
// A *remote* slice also makes the other members work. These slices are kRemoteIterationCount
// iterations of the slowest member apart, so the round trip does not limit their rate. Each member
// announces its own interval. See journal/rebuild-pacing.md. It reads no clock, so a simulation
// replays. Not thread-safe.
class BackgroundPacer {
 public:
  // Call it at least once per iteration. `request_count` is the number of requests that this node
  // has accepted or granted.
  void record_iteration(MonotonicTime now, std::uint64_t request_count) {
    if (now == iteration_start_time_) {
      return;
    }
    if (iteration_start_time_ == slice_time_) {
      slice_length_ = std::min(now - slice_time_, kMaxInterval);
    }
    iteration_start_time_ = now;
    ++iteration_count_;
    if (now - sample_time_ >= kSampleInterval) {
      take_sample(now, request_count);
    }
  }
  // A slice runs in the latest recorded iteration.
  void record_slice() {
    slice_time_ = iteration_start_time_;
    slice_length_ = {};
  }

  // Returns an interval at most once per kSampleInterval, and only if it exceeds the minimum.
  std::optional<Duration> take_announcement() {
    return std::exchange(is_announcement_due_, false) ? std::optional(own_interval_) : std::nullopt;
  }
  // Another member has announced `interval`, which may have any value.
  void record_announcement(MonotonicTime now, Duration interval) {
    if (interval >= peer_interval_ || now >= peer_interval_end_time_) {
      peer_interval_ = std::clamp(interval, Duration(), kMaxInterval);
      peer_interval_end_time_ = now + 2 * kSampleInterval;
    }
  }

  bool is_busy() const { return is_busy_; }
  // When a busy node runs its next slice.
  MonotonicTime get_next_time(bool is_remote) const {
    const MonotonicTime time =
        slice_time_ + std::min((1 + kPauseFactor) * slice_length_, kMaxInterval);
    return !is_remote ? time
                      : std::max({time, slice_time_ + own_interval_,
                                  std::min(slice_time_ + peer_interval_, peer_interval_end_time_)});
  }

 private:
  static constexpr int kPauseFactor = 2;
  static constexpr int kRemoteIterationCount = 32;
  static constexpr Duration kMinRemoteInterval = std::chrono::microseconds(600);
  static constexpr Duration kMaxInterval = std::chrono::milliseconds(8);
  // A node is busy above 20,000 requests per second.
  static constexpr Duration kBusyRequestInterval = std::chrono::microseconds(50);
  static constexpr Duration kSampleInterval = std::chrono::milliseconds(5);

  // The interval at most doubles, so that one stall hardly raises it. The iterations of a node that
  // is not busy are far apart because it sleeps.
  void take_sample(MonotonicTime now, std::uint64_t request_count) {
    const Duration age = now - std::exchange(sample_time_, now);
    const auto count = request_count - std::exchange(sampled_request_count_, request_count);
    const Duration mean_length = std::min(age / std::exchange(iteration_count_, 0), kMaxInterval);
    is_busy_ = static_cast<Duration::rep>(count) > age / kBusyRequestInterval;
    own_interval_ = std::clamp(is_busy_ ? kRemoteIterationCount * mean_length : Duration(),
                               kMinRemoteInterval, std::min(2 * own_interval_, kMaxInterval));
    is_announcement_due_ = own_interval_ > kMinRemoteInterval;
  }

  MonotonicTime iteration_start_time_;
  MonotonicTime sample_time_;
  Duration::rep iteration_count_ = 0;  // Since sample_time_.
  std::uint64_t sampled_request_count_ = 0;
  bool is_busy_ = false;
  bool is_announcement_due_ = false;
  Duration own_interval_ = kMinRemoteInterval;
  Duration peer_interval_{};  // The highest recent announcement.
  MonotonicTime peer_interval_end_time_;
  MonotonicTime slice_time_;
  Duration slice_length_{};  // 0 until its iteration has ended.
};

}  // namespace interlock
