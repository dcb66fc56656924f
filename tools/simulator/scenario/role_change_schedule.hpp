// Begins drains and quiesces that outlast other epochs, and then cancels them.
#pragma once

#include "simulator/scenario/fault_schedule.hpp"

namespace interlock::simulator {

class RoleChangeSchedule {
 public:
  // Call it once the cluster has formed. It has a generator of its own, and must outlive the run.
  RoleChangeSchedule(CheckedCluster& cluster, FaultInjector& injector, Workload& workload,
                     const FaultSchedule& schedule, std::uint64_t seed);

 private:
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
};

}  // namespace interlock::simulator
