// An operator who creates lockspaces and changes their quotas during the faults.
#pragma once

#include "simulator/scenario/fault_schedule.hpp"

namespace interlock::simulator {

class LockspaceSchedule {
 public:
  // Has a generator of its own, so the other draws of `seed` do not depend on it.
  explicit LockspaceSchedule(std::uint64_t seed) : random_(~seed * 5) {}

  // Gives the names of `profile` twins in other lockspaces, and imitations of those.
  void add_names(WorkloadProfile& profile);
  // Call it once the cluster has formed. The arguments must outlive the run.
  void schedule_change(CheckedCluster& cluster, FaultInjector& injector,
                       const FaultSchedule& schedule);
  // Throws Violation unless every member has the stored lockspaces, and they use nothing.
  static void check_final_state(CheckedCluster& cluster);

 private:
  bool change_lockspace(MembershipRecord& record);

  Random random_;
  std::uint32_t change_count_ = 0;
};

}  // namespace interlock::simulator
