// Applies faults to a cluster, and tells its FaultLog what each one excuses.
#pragma once

#include "simulator/scenario/checked_cluster.hpp"

namespace interlock::simulator {

// A fault with a `duration` ends by itself. A method does nothing if the state of its node rules
// the fault out. Not thread-safe.
class FaultInjector {
 public:
  FaultInjector(CheckedCluster& cluster, Random& random) : cluster_(cluster), random_(random) {}

  // Loses a random suffix of the messages that the node has in flight.
  void crash_node(NodeId node, bool refuses_connections);
  void start_node(NodeId node);
  void leave_cluster(NodeId node);
  // Leaves once the handover has ended, or after 2 s.
  void hand_over_and_leave(NodeId node);
  // As the operator's command does: the node hands over before its demotion.
  void drain_node(NodeId node);
  void pause_node(NodeId node, Duration duration);
  // As `interlock drain` and `undrain` do. The members notice at their next renewal.
  void demote_node(NodeId node);
  void promote_node(NodeId node);
  // As `interlock upgrade finalize` does. A concurrent change of the record can prevent it.
  void finalize_upgrade();
  // The same for `interlock confirm-fence`.
  void confirm_host_fence(NodeId node);

  // Stalls the links from `sources` to `destinations`, and with `is_two_way` those back too.
  void cut_links(NodeMask sources, NodeMask destinations, bool is_two_way, Duration duration);
  // Stalls one random link after another for some milliseconds, as resets of connections do.
  void reset_connections(Duration duration);
  // Delays the messages that `sources` send by up to `delay`.
  void delay_links(NodeMask sources, Duration delay, Duration duration);

  void disconnect_from_disk(NodeId node, Duration duration);
  // With `is_restart`, the heartbeat slots and the log's unsynced writes are lost.
  void stop_disk(Duration duration, bool is_restart);
  void lose_disk_replies(int percent, Duration duration);

  // No recovery handler completes for `duration`.
  void delay_recoveries(Duration duration);
  bool are_recoveries_delayed() const { return recovery_delay_count_ != 0; }

  // Records a fault, and calls `undo` after `duration`.
  void record_fault(std::string_view name, const Fault& fault, Duration duration,
                    std::function<void()> undo = {});
  NodeMask get_all_nodes() const { return get_node_bit(cluster_.get_node_count()) - 1; }

  // An operator's change. It is stored if `change` returns true, unless it loses a race.
  using RecordChange = std::function<bool(MembershipRecord&, NodeId, WallTime)>;
  void change_record(std::string_view name, NodeId node, const RecordChange& change);

 private:
  void leave_after_handover(MemberId member, int remaining_poll_count);

  CheckedCluster& cluster_;
  Random& random_;
  Duration total_link_delay_{};
  std::uint32_t recovery_delay_count_ = 0;
};

}  // namespace interlock::simulator
