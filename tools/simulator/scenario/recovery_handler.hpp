// The applications' recovery handler: it adopts and releases some of the dead member's locks, and
// reports completion after a random time.
#pragma once

#include "simulator/scenario/fault_injector.hpp"
#include "simulator/scenario/workload.hpp"

namespace interlock::simulator {

class RecoveryHandler : private ClusterObserver {
 public:
  // With `is_extended`, it adopts only what list_retained_locks() reports, and its process can end
  // apart from its node. Otherwise it adopts what the failed member held, as from that one's log.
  RecoveryHandler(CheckedCluster& cluster, Client& client, FaultInjector& injector,
                  Workload& workload, Random& random, bool is_extended);

 private:
  struct Recovery {
    MemberId handler = MemberId::none;
    MemberId recovered_member = MemberId::none;
    std::shared_ptr<std::deque<RetainedLock>> retained_locks;  // Set at the first step.
    std::vector<ClientLock*> adopted_locks;
    bool has_adopted = false;
    bool is_finished = false;  // Completed or withdrawn.
  };

  void handle_event(NodeId node, const EngineEvent& event) override;
  void handle_withdrawn_recovery(NodeId node, MemberId failed) override;

  void schedule_step(Recovery& recovery, Duration max_delay);
  void run_step(Recovery& recovery);
  void adopt_locks(Recovery& recovery);
  void adopt_listed_locks(Recovery& recovery);
  void kill_handler(MemberId handler);

  CheckedCluster& cluster_;
  Client& client_;
  FaultInjector& injector_;
  Workload& workload_;
  Random& random_;
  const bool is_extended_;
  int kill_percent_ = 16;  // For each step. It falls, so that every recovery ends.
  std::deque<Recovery> recoveries_;
};

}  // namespace interlock::simulator
