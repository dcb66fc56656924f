// Fails one voter after another, beside the faults of FaultSchedule, and now and then several.
#pragma once

#include "simulator/scenario/fault_schedule.hpp"

namespace interlock::simulator {

enum class VoterFault : std::uint8_t { kill, pause, partition, wipe, rollback, clone };

inline constexpr std::array kVoterFaults{VoterFault::kill,      VoterFault::pause,
                                         VoterFault::partition, VoterFault::wipe,
                                         VoterFault::rollback,  VoterFault::clone};

std::string_view get_fault_name(VoterFault fault);

// Ends after `duration`. The FaultLog does not learn of it, so it excuses no eviction and no delay.
void inject_voter_fault(CheckedCluster& cluster, VoterFault fault, VoterId id, Duration duration);

class VoterFaultSchedule {
 public:
  // Starts at once, if the cluster has voters. Once `schedule` is finishing, only one fails at a
  // time.
  VoterFaultSchedule(CheckedCluster& cluster, FaultInjector& injector,
                     const FaultSchedule& schedule, std::uint64_t seed);

 private:
  void schedule_fault(Duration minimum_delay);
  void inject_fault();

  CheckedCluster& cluster_;
  FaultInjector& injector_;
  const FaultSchedule& schedule_;
  Random random_;
};

}  // namespace interlock::simulator
