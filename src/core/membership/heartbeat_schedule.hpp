// When a node sends its heartbeats to the disk and to its peers.
#pragma once

#include <algorithm>
#include <utility>

#include "membership/membership_config.hpp"

namespace interlock {

// Each take method returns whether its action is due, and if so schedules the next one.
class HeartbeatSchedule {
 public:
  explicit HeartbeatSchedule(const MembershipConfig& config) : config_(config) {}

  MonotonicTime get_next_deadline() const {
    return std::min({next_tick_time_, next_peer_heartbeat_time_, next_poll_time_});
  }

  bool take_tick(MonotonicTime now) {
    return take_aligned_time(now, next_tick_time_, config_.timing.renewal_interval);
  }
  bool take_peer_heartbeat(MonotonicTime now) {
    const bool is_due = take_aligned_time(now, next_peer_heartbeat_time_,
                                          config_.timing.get_peer_heartbeat_interval());
    is_disk_retry_due_ |= is_due;
    return is_due;
  }
  // For a tick. A disk that has stopped answering gets requests at the rate of the peer heartbeats.
  bool take_disk_exchange(MonotonicTime now) {
    return std::exchange(is_disk_retry_due_, false) ||
           now - last_disk_reply_time_ < config_.timing.suspicion_timeout;
  }
  void record_disk_reply(MonotonicTime now) { last_disk_reply_time_ = now; }

  // A refused connection starts extra heartbeat exchanges, at doubling intervals.
  void begin_polls(MonotonicTime now) {
    poll_interval_ = config_.timing.renewal_interval / kFirstPollDivisor / 2 + Duration(1);
    next_poll_time_ = now;
  }
  bool take_poll(MonotonicTime now, bool has_refusing_member) {
    if (now < next_poll_time_) {
      return false;
    }
    poll_interval_ *= 2;
    const bool continues = has_refusing_member && poll_interval_ < config_.timing.renewal_interval;
    next_poll_time_ = continues ? now + poll_interval_ : kNever;
    return true;
  }

 private:
  // The first poll after a refusal divides renewal_interval.
  static constexpr int kFirstPollDivisor = 25;

  // The next time is the first after `now` at which the wall clock is a multiple of `interval`.
  // Members with synchronized clocks then send together, and one wake-up receives many heartbeats.
  bool take_aligned_time(MonotonicTime now, MonotonicTime& next_time, Duration interval) const {
    if (now < next_time) {
      return false;
    }
    const Duration wall_time = now.time_since_epoch() + config_.wall_clock_offset;
    next_time = now + interval - (wall_time % interval + interval) % interval;
    return true;
  }

  const MembershipConfig& config_;
  MonotonicTime next_tick_time_;
  MonotonicTime next_peer_heartbeat_time_;
  MonotonicTime next_poll_time_ = kNever;
  Duration poll_interval_{};
  MonotonicTime last_disk_reply_time_;
  bool is_disk_retry_due_ = false;
};

}  // namespace interlock
