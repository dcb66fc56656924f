#include "simulator/scenario/handoff_fault_schedule.hpp"

#include "protocol/lock_messages.hpp"

namespace interlock::simulator {

HandoffFaultSchedule::HandoffFaultSchedule(CheckedCluster& cluster, FaultInjector& injector,
                                           const FaultSchedule& schedule, Random& random)
    : cluster_(cluster), injector_(injector), schedule_(schedule), random_(random) {
  cluster.add_observer(*this);
}

void HandoffFaultSchedule::handle_send(MemberId sender, MemberId receiver, std::string_view bytes) {
  while (!bytes.empty()) {
    const Frame frame = take_frame(bytes);
    if (frame.type == ReleaseMessage::kType || frame.type == UpdateMessage::kType) {
      last_holders_[get_node(receiver)] = get_node(sender);
    }
    if (frame.type != GrantedMessage::kType ||
        decode<GrantedMessage>(frame.payload).blocked_modes == 0 || schedule_.is_finishing() ||
        remaining_stall_count_ == 0 || !random_.draw_chance(15)) {
      continue;
    }
    --remaining_stall_count_;
    const Roles roles{last_holders_[get_node(sender)], get_node(receiver), get_node(sender)};
    stall_link(roles);
    if (remaining_fault_count_ != 0 && random_.draw_chance(40)) {
      --remaining_fault_count_;
      injector_.record_fault("interrupted_handoff", {FaultSeverity::benign},
                             random_.draw_duration({}, random_.draw_choice({0us, 500us, 5000us})),
                             [=, this] { inject_fault(roles); });
    }
  }
}

void HandoffFaultSchedule::stall_link(const Roles& roles) {
  const NodeMask holder = get_node_bit(roles.holder);
  const NodeMask successor = get_node_bit(roles.successor);
  const NodeMask master = get_node_bit(roles.master);
  const auto [sources, destinations] =
      random_.draw_choice<std::pair<NodeMask, NodeMask>>({{holder, master},
                                                          {holder | successor, master},
                                                          {successor, master},
                                                          {holder, successor},
                                                          {master, successor}});
  injector_.cut_links(sources, destinations, false,
                      random_.draw_duration({}, random_.draw_choice({2ms, 20ms, 80ms})));
}

void HandoffFaultSchedule::inject_fault(const Roles& roles) {
  NodeMask nodes = 0;
  for (int count = random_.draw_choice({1, 1, 2, 3}); count != 0; --count) {
    nodes |= get_node_bit(random_.draw_choice({roles.holder, roles.successor, roles.master}));
  }
  const std::uint32_t kind = random_.draw_index(6);
  const Duration duration = random_.draw_duration({}, random_.draw_choice({200ms, 2000ms}));
  visit_nodes(nodes, [&](NodeId node) {
    if (kind < 3) {
      return injector_.crash_node(node, random_.draw_chance(70));
    }
    if (kind == 3) {
      return injector_.pause_node(node, duration);
    }
    kind == 4 ? injector_.drain_node(node) : injector_.demote_node(node);
    injector_.record_fault("demoted_period", {FaultSeverity::benign}, duration,
                           [this, node] { injector_.promote_node(node); });
  });
}

}  // namespace interlock::simulator
