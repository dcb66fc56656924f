// Faults that strike the holder, the successor or the master of a contended lock during a handoff.
#pragma once

#include "simulator/scenario/fault_schedule.hpp"

namespace interlock::simulator {

// Adds to the faults of `schedule`, until that is finishing.
class HandoffFaultSchedule : private ClusterObserver {
 public:
  HandoffFaultSchedule(CheckedCluster& cluster, FaultInjector& injector,
                       const FaultSchedule& schedule, Random& random);

 private:
  struct Roles {
    NodeId holder = 0;
    NodeId successor = 0;
    NodeId master = 0;
  };

  void handle_send(MemberId sender, MemberId receiver, std::string_view bytes) override;
  void stall_link(const Roles& roles);
  void inject_fault(const Roles& roles);

  CheckedCluster& cluster_;
  FaultInjector& injector_;
  const FaultSchedule& schedule_;
  Random& random_;
  // By master: the sender of the latest release or update.
  std::array<NodeId, kMaxNodeCount> last_holders_{};
  int remaining_stall_count_ = 12;
  int remaining_fault_count_ = 4;
};

}  // namespace interlock::simulator
