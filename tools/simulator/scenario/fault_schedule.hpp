// Injects random faults, and restarts the nodes that exit, as a process supervisor would.
#pragma once

#include "simulator/scenario/fault_injector.hpp"
#include "simulator/scenario/workload.hpp"

namespace interlock::simulator {

class FaultSchedule : private ClusterObserver {
 public:
  // With `is_extended`, see kFirstExtendedSeed. With `has_planned_changes`, see kFirstHandoverSeed.
  FaultSchedule(CheckedCluster& cluster, FaultInjector& injector, Workload& workload,
                Random& random, bool is_extended, bool has_planned_changes);

  // Runs the simulation until every fault has ended, every node runs and the cluster is stable.
  void run_faults();
  // Whether the last fault has begun.
  bool is_finishing() const { return is_finishing_; }

 private:
  void handle_phase_change(NodeId node, RebuildPhase phase) override;
  void handle_process_exit(NodeId node, const Engine& engine) override;
  void handle_send(MemberId sender, MemberId receiver, std::string_view bytes) override;

  void draw_target_phase();
  void inject_phase_fault(NodeId node);
  void inject_adoption_fault(NodeId node);
  void inject_announcement_fault(NodeId sender, NodeId receiver);
  void inject_fault(NodeId node);
  void inject_planned_change(NodeId node);
  void inject_handover_fault(NodeId sender, NodeId receiver);
  void inject_demotion(NodeId node);
  void inject_faults_in_recovery(NodeId node);
  void repeat_action(std::string_view name, const std::function<void()>& action);
  void inject_missed_view(NodeId node);
  void toggle_membership(NodeId node);
  void inject_network_fault(NodeId node);
  void inject_disk_fault(NodeId node);
  Duration draw_fault_duration();
  NodeId draw_node() { return random_.draw_index(cluster_.get_node_count()); }

  CheckedCluster& cluster_;
  FaultInjector& injector_;
  Workload& workload_;
  Random& random_;
  const bool is_extended_;
  const bool has_planned_changes_;
  bool targets_announcement_ = false;  // The next announcement for a joiner triggers a fault.
  // The next node to enter this phase triggers a fault.
  std::optional<RebuildPhase> target_phase_;
  // So does the next sender of this message.
  std::optional<MessageType> target_message_type_;
  std::optional<MessageType> target_handover_type_;
  NodeMask supervised_nodes_ = ~NodeMask{0};  // Those that restart by themselves.
  bool is_finishing_ = false;
};

}  // namespace interlock::simulator
