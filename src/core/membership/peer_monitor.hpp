// What this node observes of each member over the network.
#pragma once

#include <algorithm>
#include <array>

#include "base/member_id.hpp"
#include "base/time.hpp"

namespace interlock {

class PeerMonitor {
 public:
  // Forgets the previous incarnation of `node`. Its silence starts at `now`.
  void reset_node(MonotonicTime now, NodeId node) {
    record_activity(now, node);
    contacted_nodes_ &= ~get_node_bit(node);
    outage_nodes_ &= ~get_node_bit(node);
  }

  void record_activity(MonotonicTime now, NodeId node) {
    activity_times_[node] = now;
    contacted_nodes_ |= get_node_bit(node);
    if ((interrupted_nodes_ & get_node_bit(node)) != 0) [[unlikely]] {
      reconnection_times_[node] = now;
      refusing_nodes_ &= ~get_node_bit(node);
      interrupted_nodes_ &= ~get_node_bit(node);
    }
  }

  // Returns whether this is the first refusal since the last message of `node`.
  bool record_refusal(MonotonicTime now, NodeId node) {
    const bool is_first = (refusing_nodes_ & get_node_bit(node)) == 0;
    refusing_nodes_ |= get_node_bit(node);
    interrupted_nodes_ |= get_node_bit(node);
    refusal_times_[node] = is_first ? now : refusal_times_[node];
    return is_first;
  }

  // Those of `candidates` from which a message has arrived since the first refusal of `node`, over
  // a link that has not been refused meanwhile. The links of a firewall return one after another.
  NodeMask get_nodes_active_since_refusal(NodeId node, NodeMask candidates) const {
    return select_nodes((refusing_nodes_ & get_node_bit(node)) != 0 ? candidates : 0,
                        [&](NodeId peer) {
                          return activity_times_[peer] > refusal_times_[node] &&
                                 reconnection_times_[peer] < refusal_times_[node];
                        });
  }

  // This node has regained the disk.
  void record_own_lapse() { outage_nodes_ |= interrupted_nodes_; }
  // Whether `node` was refusing in a lapse. Its next message does not end that, since a refusal
  // from before the end of the outage may still arrive.
  bool has_refused_in_own_lapse(NodeId node) const {
    return (outage_nodes_ & get_node_bit(node)) != 0;
  }

  // This node read no messages for `duration` before `now`, so that time is nobody's silence.
  void exclude_pause(MonotonicTime now, Duration duration) {
    for (MonotonicTime& time : activity_times_) {
      time = std::min(now, time + duration);
    }
    refusing_nodes_ = 0;
  }

  Duration get_silence(MonotonicTime now, NodeId node) const { return now - activity_times_[node]; }

  NodeMask get_silent_nodes(MonotonicTime now, NodeMask candidates, Duration duration) const {
    return select_nodes(candidates,
                        [&](NodeId node) { return get_silence(now, node) >= duration; });
  }

  NodeMask get_contacted_nodes() const { return contacted_nodes_; }
  NodeMask get_refusing_nodes() const { return refusing_nodes_; }

 private:
  std::array<MonotonicTime, kMaxNodeCount> activity_times_{};
  std::array<MonotonicTime, kMaxNodeCount> refusal_times_{};
  std::array<MonotonicTime, kMaxNodeCount> reconnection_times_{};  // The end of the last refusal.
  NodeMask contacted_nodes_ = 0;
  NodeMask refusing_nodes_ = 0;
  NodeMask interrupted_nodes_ = 0;  // The same, but a pause of this node does not clear it.
  NodeMask outage_nodes_ = 0;
};

}  // namespace interlock
