// Runs a third of the seeds at an earlier protocol version, and finalizes most of those
// upgrades under load. Outbox aborts a run that sends a message or a field too early.
#pragma once

#include "simulator/scenario/fault_schedule.hpp"

namespace interlock::simulator {

class UpgradeSchedule {
 public:
  // Has a generator of its own, so the other draws of `seed` do not depend on it.
  explicit UpgradeSchedule(std::uint64_t seed);

  std::uint32_t get_initial_version() const { return initial_version_; }
  // Call it once the cluster has formed. The arguments must outlive the run.
  void schedule_finalization(CheckedCluster& cluster, FaultInjector& injector,
                             const FaultSchedule& schedule);

 private:
  Random random_;
  std::uint32_t initial_version_;
};

}  // namespace interlock::simulator
