#include "simulator/scenario/role_change_schedule.hpp"

#include "membership/record_changes.hpp"
#include "protocol/handover_messages.hpp"

namespace interlock::simulator {

RoleChangeSchedule::RoleChangeSchedule(CheckedCluster& cluster, FaultInjector& injector,
                                       Workload& workload, const FaultSchedule& schedule,
                                       std::uint64_t seed)
    : cluster_(cluster),
      injector_(injector),
      workload_(workload),
      schedule_(schedule),
      random_(~seed * 11) {
  cluster.add_observer(*this);
  schedule_retirement();
}

void RoleChangeSchedule::handle_send(MemberId sender, MemberId receiver, std::string_view bytes) {
  while (!bytes.empty() && remaining_crash_count_ != 0 && !schedule_.is_finishing()) {
    const MessageType type = take_frame(bytes).type;
    if (type == SuspendMessage::kType && random_.draw_chance(5)) {
      injector_.cut_links(get_node_bit(get_node(receiver)), get_node_bit(get_node(sender)), false,
                          random_.draw_duration(20ms, 80ms));
    } else if (type == TransferMessage::kType && random_.draw_chance(15)) {
      --remaining_crash_count_;
      injector_.record_fault("crashed_destination", {FaultSeverity::benign}, {},
                             [=, this] { crash_destination(get_node(receiver)); });
    } else if (type == RegisterMessage::kType && random_.draw_chance(30)) {
      --remaining_crash_count_;
      injector_.record_fault("crashed_predecessor", {FaultSeverity::benign},
                             random_.draw_duration({}, 5ms),
                             [=, this] { crash_predecessor(get_node(sender)); });
    }
  }
}

void RoleChangeSchedule::crash_destination(NodeId node) {
  workload_.raise_rate(200ms);
  stall_random_link(random_.draw_duration(20ms, 200ms));
  injector_.crash_node(node, true);
}

void RoleChangeSchedule::crash_predecessor(NodeId node) {
  injector_.crash_node(node, true);
  injector_.record_fault("epoch_in_retirement", {FaultSeverity::benign},
                         random_.draw_duration(100ms, 280ms), [this] {
                           stall_random_link(220ms);
                           retire_node(random_.draw_index(cluster_.get_node_count()), 300ms);
                         });
}

void RoleChangeSchedule::stall_random_link(Duration duration) {
  const NodeId source = random_.draw_index(cluster_.get_node_count());
  const NodeId destination =
      (source + 1 + random_.draw_index(cluster_.get_node_count() - 1)) % cluster_.get_node_count();
  injector_.cut_links(get_node_bit(source), get_node_bit(destination), false, duration);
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
