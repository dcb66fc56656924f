// The applications' recovery handler: it adopts and releases some of the dead member's locks, and
// reports completion after a random time.
#pragma once

#include "simulator/scenario/fault_injector.hpp"
#include "simulator/scenario/workload.hpp"

namespace interlock::simulator {

class RecoveryHandler : private ClusterObserver {
 public:
  RecoveryHandler(CheckedCluster& cluster, Client& client, FaultInjector& injector,
                  Workload& workload, Random& random);

 private:
  struct Recovery {
    MemberId handler = MemberId::none;
    MemberId recovered_member = MemberId::none;
    std::shared_ptr<std::deque<RetainedLock>> retained_locks;  // Set at the first step.
    std::vector<const ClientLock*> adopted_locks;
  };

  void handle_event(NodeId node, const EngineEvent& event) override;

  void schedule_step(Recovery& recovery, Duration max_delay);
  void run_step(Recovery& recovery);
  void adopt_locks(Recovery& recovery);

  CheckedCluster& cluster_;
  Client& client_;
  FaultInjector& injector_;
  Workload& workload_;
  Random& random_;
  std::deque<Recovery> recoveries_;
};

}  // namespace interlock::simulator
