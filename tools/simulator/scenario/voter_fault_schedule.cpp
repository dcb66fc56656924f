#include "simulator/scenario/voter_fault_schedule.hpp"

namespace interlock::simulator {
namespace {

// Covers the registration of a voter, with two repetitions.
constexpr Duration kVoterRecoveryTime = 250ms;

void cut_voter(CheckedCluster& cluster, VoterId id, int change) {
  SimulatedVoters& voters = *cluster.get_disk().get_voters();
  for (NodeId node = 0; node < cluster.get_node_count(); ++node) {
    voters.cut_client_link(node, id, change);
  }
  voters.cut_peer_link(id, (id + 1) % arbiter::kVoterCount, change);
  voters.cut_peer_link(id, (id + 2) % arbiter::kVoterCount, change);
}

}  // namespace

std::string_view get_fault_name(VoterFault fault) {
  constexpr std::array<std::string_view, kVoterFaults.size()> kNames{
      "voter_kill", "voter_pause",    "voter_partition",
      "voter_wipe", "voter_rollback", "voter_clone"};
  return kNames[static_cast<std::size_t>(fault)];
}

void inject_voter_fault(CheckedCluster& cluster, VoterFault fault, VoterId id, Duration duration) {
  SimulatedVoters& voters = *cluster.get_disk().get_voters();
  Scheduler& scheduler = cluster.get_scheduler();
  cluster.increment_counter("fault", get_fault_name(fault));
  if (fault == VoterFault::pause) {
    voters.set_paused(id, true);
    scheduler.schedule_after(duration, [&voters, id] { voters.set_paused(id, false); });
  } else if (fault == VoterFault::partition) {
    cut_voter(cluster, id, 1);
    scheduler.schedule_after(duration, [&cluster, id] { cut_voter(cluster, id, -1); });
  } else if (fault == VoterFault::clone) {
    voters.clone_voter(id, VoterDisk::current, duration, /*is_previous_notified=*/true);
  } else {
    const VoterDisk disk = fault == VoterFault::kill   ? VoterDisk::current
                           : fault == VoterFault::wipe ? VoterDisk::empty
                                                       : VoterDisk::old;
    voters.kill_voter(id);
    scheduler.schedule_after(duration, [&voters, id, disk] { voters.start_voter(id, disk); });
  }
}

VoterFaultSchedule::VoterFaultSchedule(CheckedCluster& cluster, FaultInjector& injector,
                                       const FaultSchedule& schedule, std::uint64_t seed)
    : cluster_(cluster), injector_(injector), schedule_(schedule), random_(seed) {
  if (cluster.get_disk().get_voters() != nullptr) {
    schedule_fault({});
  }
}

void VoterFaultSchedule::schedule_fault(Duration minimum_delay) {
  cluster_.get_scheduler().schedule_after(
      minimum_delay + kVoterRecoveryTime + random_.draw_duration({}, 300ms),
      [this] { inject_fault(); });
}

void VoterFaultSchedule::inject_fault() {
  if (!cluster_.get_disk().get_voters()->are_all_voting()) {
    throw Violation("liveness", "a voter does not vote {} s after the end of its fault",
                    get_seconds(kVoterRecoveryTime));
  }
  const Duration duration =
      random_.draw_duration({}, random_.draw_choice<Duration>({20ms, 400ms, 3s}));
  const VoterId id = random_.draw_index(arbiter::kVoterCount);
  inject_voter_fault(cluster_, random_.draw_element(kVoterFaults), id, duration);
  if (!schedule_.is_finishing() && random_.draw_chance(15)) {
    const VoterId down_count = random_.draw_choice({2U, 2U, 3U});
    injector_.record_fault(down_count == 2 ? "two_voters_down" : "three_voters_down", {},
                           duration + kVoterRecoveryTime);
    for (VoterId offset = 1; offset < down_count; ++offset) {
      inject_voter_fault(
          cluster_,
          random_.draw_choice({VoterFault::kill, VoterFault::pause, VoterFault::partition}),
          (id + offset) % arbiter::kVoterCount, duration);
    }
  }
  schedule_fault(duration);
}

}  // namespace interlock::simulator
