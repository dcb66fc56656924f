#include "simulator/scenario/role_change_schedule.hpp"

#include "membership/record_changes.hpp"

namespace interlock::simulator {

RoleChangeSchedule::RoleChangeSchedule(CheckedCluster& cluster, FaultInjector& injector,
                                       Workload& workload, const FaultSchedule& schedule,
                                       std::uint64_t seed)
    : cluster_(cluster),
      injector_(injector),
      workload_(workload),
      schedule_(schedule),
      random_(~seed * 11) {
  schedule_retirement();
}

void RoleChangeSchedule::schedule_retirement() {
  cluster_.get_scheduler().schedule_after(random_.draw_duration(20ms, 600ms), [this] {
    if (!schedule_.is_finishing() && remaining_count_-- != 0) {
      run_retirement(random_.draw_index(cluster_.get_node_count()));
      schedule_retirement();
    }
  });
}

void RoleChangeSchedule::run_retirement(NodeId node) {
  const Duration duration = random_.draw_duration(10ms, random_.draw_choice({80ms, 500ms}));
  workload_.raise_rate(duration);
  retire_node(node, duration);
  for (int count = random_.draw_choice({0, 1, 1, 2}); count != 0; --count) {
    const NodeId other = random_.draw_index(cluster_.get_node_count());
    injector_.record_fault("epoch_in_retirement", {FaultSeverity::benign},
                           random_.draw_duration({}, duration),
                           [=, this] { change_other_node(other, duration); });
  }
}

void RoleChangeSchedule::change_other_node(NodeId node, Duration duration) {
  switch (random_.draw_index(4)) {
    case 0:
      return injector_.crash_node(node, true);
    case 1:
      injector_.demote_node(node);
      return injector_.record_fault("demoted_period", {FaultSeverity::benign}, duration,
                                    [this, node] { injector_.promote_node(node); });
    default:
      return retire_node(node, random_.draw_duration({}, 2 * duration));
  }
}

void RoleChangeSchedule::retire_node(NodeId node, Duration duration) {
  if (random_.draw_chance(50)) {
    injector_.drain_node(node);
    return injector_.record_fault("cancelled_drain", {FaultSeverity::benign}, duration,
                                  [this, node] { injector_.promote_node(node); });
  }
  const auto set_quiesced = [this, node](bool is_retiring) {
    injector_.change_record(is_retiring ? "quiesce" : "unquiesce", node,
                            [=](MembershipRecord& record, NodeId target, WallTime time) {
                              return set_retirement(record, target, is_retiring, time);
                            });
  };
  set_quiesced(true);
  injector_.record_fault("cancelled_quiesce", {FaultSeverity::benign}, duration,
                         [=] { set_quiesced(false); });
}

}  // namespace interlock::simulator
