#include "simulator/scenario/fence_schedule.hpp"

#include "membership/host_fence.hpp"

namespace interlock::simulator {

void FenceSchedule::add_fence_agents(ClusterOptions& options) {
  options.engine.membership.fence_agent_timeouts.fill(1s);
}

FenceSchedule::FenceSchedule(CheckedCluster& cluster, FaultInjector& injector, std::uint64_t seed)
    : cluster_(cluster), injector_(injector), random_(~seed * 5) {
  poll_record();
}

void FenceSchedule::poll_record() {
  const MembershipRecord record =
      decode_record(cluster_.get_disk().get_storage().get_record_bytes());
  visit_nodes(injector_.get_all_nodes() & ~delayed_nodes_, [&](NodeId node) {
    if (is_host_fence_pending(record, node)) {
      delay_fence(node);
    }
  });
  cluster_.get_scheduler().schedule_after(20ms, [this] { poll_record(); });
}

// A confirmation that loses its swap leads to another call.
void FenceSchedule::delay_fence(NodeId node) {
  Duration duration{};
  if (remaining_delay_count_ != 0) {
    --remaining_delay_count_;
    duration = random_.draw_duration({}, 3s);
    const NodeId other_node = random_.draw_index(cluster_.get_node_count());
    cluster_.get_scheduler().schedule_after(random_.draw_duration({}, duration),
                                            [this, other_node, is_crash = random_.draw_chance(30)] {
                                              is_crash ? injector_.crash_node(other_node, true)
                                                       : injector_.hand_over_and_leave(other_node);
                                            });
  }
  delayed_nodes_ |= get_node_bit(node);
  injector_.record_fault("pending_fence", {}, duration, [this, node] {
    delayed_nodes_ &= ~get_node_bit(node);
    injector_.confirm_host_fence(node);
  });
}

}  // namespace interlock::simulator
