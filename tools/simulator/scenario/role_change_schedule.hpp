// Begins drains and quiesces that outlast other epochs, and then cancels them. Either end of their
// handovers may crash while some links stall.
#pragma once

#include "simulator/scenario/fault_schedule.hpp"

namespace interlock::simulator {

class RoleChangeSchedule : private ClusterObserver {
 public:
  // Call it once the cluster has formed. It has a generator of its own, and must outlive the run.
  RoleChangeSchedule(CheckedCluster& cluster, FaultInjector& injector, Workload& workload,
                     const FaultSchedule& schedule, std::uint64_t seed);

 private:
  void handle_send(MemberId sender, MemberId receiver, std::string_view bytes) override;
  // The node sends no RebindMessage, and an owner may get a flush marker late.
  void crash_destination(NodeId node);
  // The shards then move again, and their registration lasts beyond the node's lease.
  void crash_predecessor(NodeId node);
  void stall_random_link(Duration duration);

  void schedule_retirement();
  void run_retirement(NodeId node);
  // Starts another epoch while `node` retires.
  void change_other_node(NodeId node, Duration duration);
  void retire_node(NodeId node, Duration duration);

  CheckedCluster& cluster_;
  FaultInjector& injector_;
  Workload& workload_;
  const FaultSchedule& schedule_;
  Random random_;
  std::uint32_t remaining_count_ = 6;
  std::uint32_t remaining_crash_count_ = 2;
};

}  // namespace interlock::simulator
