// Measures each peer's response time with pings, and compares it with that of the other peers.
#pragma once

#include <array>
#include <optional>

#include "membership/membership_config.hpp"
#include "membership/peer_monitor.hpp"
#include "protocol/outbox.hpp"
#include "protocol/view.hpp"

namespace interlock {

// A ping travels with the lock messages and is answered by the peer's engine, so it meets every
// delay that a request would. Each peer has at most one unanswered ping. The timer runs only while
// lock messages flow or a ping is unanswered. A check costs O(member count). Not thread-safe.
class ResponseMonitor {
 public:
  // The references must outlive the monitor. Without config.demotes_automatically it sends nothing.
  ResponseMonitor(const MembershipConfig& config, const View& view, const PeerMonitor& peers,
                  Outbox& outbox)
      : config_(config), view_(view), peers_(peers), outbox_(outbox) {}

  // Forgets the response times of each member that is new or has a new role.
  void install_view(MonotonicTime now, const View& previous_view);
  // Pings each of `nodes` that has no unanswered ping and has been heard from. Returns those.
  NodeMask send_pings(MonotonicTime now, NodeMask nodes);
  void receive_pong(MonotonicTime now, NodeId node);

  MonotonicTime get_next_deadline() const {
    const NodeMask nodes = outbox_.get_addressed_nodes() | addressed_nodes_ | pinged_nodes_;
    return nodes != 0 && config_.demotes_automatically ? last_check_time_ + kCheckInterval : kNever;
  }
  // Pings the peers that this node may be waiting for, and updates the sets below.
  void check_peers(MonotonicTime now);

  // A ping is unanswered after the threshold.
  NodeMask get_overdue_nodes() const { return overdue_nodes_; }
  // A ping is unanswered after most of the threshold.
  NodeMask get_late_nodes() const { return late_nodes_; }
  // Late, and no other message has arrived since the ping either.
  NodeMask get_silent_nodes() const { return silent_nodes_; }
  // Recent answers were repeatedly overdue, or much slower on average than those of the others.
  NodeMask get_slow_nodes() const { return slow_nodes_; }
  // The slow nodes whose last answer was slow too.
  NodeMask get_currently_slow_nodes() const;
  Duration get_threshold(NodeId node) const;
  // The mean response time, or the age of the unanswered ping if that is higher.
  Duration get_response_time(NodeId node) const;

 private:
  static constexpr Duration kCheckInterval = std::chrono::microseconds(2500);

  struct Ping {
    MonotonicTime send_time;
    Duration threshold{};              // At send_time.
    Duration age{};                    // Counts only the time in which this node ran.
    Duration own_delay{};              // The part of `age` in which most peers were not delayed.
    bool is_sampled = false;           // The peer has kept its role since send_time.
    bool has_caused_demotion = false;  // It was late when the peer was demoted.
  };

  struct RunningMean {
    Duration value{};
    int sample_count = 0;
    MonotonicTime sample_time;
    MonotonicTime slow_since = kNever;
  };

  struct Link {
    Ping ping;  // The last one.
    bool has_sample = false;
    bool was_overdue = false;  // The last sample.
    bool was_slow = false;     // The last sample.
    Duration peak{};           // Decays.
    Duration
        demotion_peak{};  // The stall that caused its last demotion, if that was wrong. Decays.
    double overdue_score = 0;  // Sum of the overdue delays, in thresholds. Decays.
    RunningMean mean;
    MonotonicTime rebuild_end_time;  // Estimated, after the peer began to serve.
  };

  // The two highest values among the serving peers.
  class HighestValues {
   public:
    void add_value(NodeId node, Duration value);
    // Returns nothing if `node` is the only serving peer.
    std::optional<Duration> get_highest_except(NodeId node) const {
      return node == highest_node_ ? second_highest_ : highest_;
    }

   private:
    NodeId highest_node_ = 0;
    std::optional<Duration> highest_;
    std::optional<Duration> second_highest_;
  };

  NodeMask get_peer_nodes() const { return view_.nodes & ~get_node_bit(config_.node); }
  void record_sample(NodeId node);
  void age_pings(MonotonicTime now);
  void update_statistics(MonotonicTime now);
  void classify_peers(MonotonicTime now);

  const MembershipConfig& config_;
  const View& view_;
  const PeerMonitor& peers_;
  Outbox& outbox_;
  std::array<Link, kMaxNodeCount> links_;
  HighestValues peaks_;
  HighestValues demotion_peaks_;  // Includes the demoted peers.
  HighestValues means_;
  NodeMask addressed_nodes_ = 0;  // A lock message was sent after the last ping.
  NodeMask pinged_nodes_ = 0;     // The last ping is unanswered.
  NodeMask overdue_nodes_ = 0;
  NodeMask late_nodes_ = 0;
  NodeMask silent_nodes_ = 0;
  NodeMask slow_nodes_ = 0;
  bool is_delay_shared_ = false;
  bool was_timer_set_ = false;  // At the last check, and no pong can have cleared it.
  double own_stall_share_ = 0;  // Of the recent time.
  MonotonicTime last_check_time_;
  MonotonicTime last_aging_time_;
};

// Whether `nodes` are several, and most of one member's `peer_count` peers. The cause of their
// delay is then that member, the network or the load, and no demotion helps.
constexpr bool is_delay_shared(NodeMask nodes, int peer_count) {
  return std::popcount(nodes) > std::max(1, peer_count / 2);
}

}  // namespace interlock
