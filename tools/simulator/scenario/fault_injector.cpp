#include "simulator/scenario/fault_injector.hpp"

#include <bit>

#include "membership/host_fence.hpp"
#include "membership/record_changes.hpp"

namespace interlock::simulator {
namespace {

// Calls visit(source, destination) for each pair of different nodes.
template <typename Visitor>
void visit_links(NodeMask sources, NodeMask destinations, const Visitor& visit) {
  visit_nodes(sources, [&](NodeId source) {
    visit_nodes(destinations & ~get_node_bit(source),
                [&](NodeId destination) { visit(source, destination); });
  });
}

Fault make_node_failure(NodeId node, Duration silence) {
  return {FaultSeverity::node_failure, silence, get_node_bit(node), 1};
}

// FaultLog assumes the default timing, and only with that does the deadlock bound hold through a
// node's failure.
Fault scale_fault(Fault fault, const MembershipTiming& timing) {
  const MembershipTiming default_timing;
  fault.silence =
      fault.silence * (default_timing.suspicion_timeout / 1ms) / (timing.suspicion_timeout / 1ms);
  if (timing != default_timing && fault.severity == FaultSeverity::node_failure) {
    fault.severity = FaultSeverity::severe;
  }
  return fault;
}

}  // namespace

void FaultInjector::delay_recoveries(Duration duration) {
  ++recovery_delay_count_;
  record_fault("delayed_recovery", {.can_delay_detection = false}, duration,
               [this] { --recovery_delay_count_; });
}

void FaultInjector::record_fault(std::string_view name, const Fault& fault, Duration duration,
                                 std::function<void()> undo) {
  Scheduler& scheduler = cluster_.get_scheduler();
  INTERLOCK_TRACE(scheduler, "fault {} begins, duration={:.3f} s suspect_nodes={:#b}", name,
                  get_seconds(duration), fault.suspect_nodes);
  cluster_.increment_counter("fault", name);
  cluster_.get_history().get_faults().begin_fault(scale_fault(fault, cluster_.get_timing()));
  scheduler.schedule_after(duration, [this, name, undo = std::move(undo)] {
    INTERLOCK_TRACE(cluster_.get_scheduler(), "fault {} ends", name);
    if (undo) {
      undo();
    }
    cluster_.get_history().get_faults().end_fault();
  });
}

void FaultInjector::crash_node(NodeId node, bool refuses_connections) {
  if (!cluster_.is_running(node)) {
    return;
  }
  record_fault(refuses_connections ? "crash" : "silent_crash", {FaultSeverity::node_failure}, {});
  SimulatedNetwork& network = cluster_.get_network();
  visit_links(get_node_bit(node), get_all_nodes(), [&](NodeId source, NodeId destination) {
    network.truncate_link(source, destination,
                          random_.draw_index(network.get_message_count(source, destination) + 1));
  });
  cluster_.crash_node(node, refuses_connections);
}

void FaultInjector::start_node(NodeId node) {
  if (cluster_.is_running(node)) {
    return;
  }
  // A node that joins during a fault may fail again. In a partition it does not count towards its
  // side, which may then lose although it is larger.
  const bool is_benign = !cluster_.get_history().get_faults().has_active_fault();
  record_fault("join",
               {.severity = is_benign ? FaultSeverity::benign : FaultSeverity::severe,
                .max_eviction_count = 1},
               {});
  cluster_.start_node(node);
}

void FaultInjector::leave_cluster(NodeId node) {
  if (!cluster_.is_active_member(node)) {
    return;
  }
  record_fault("leave", {FaultSeverity::node_failure}, {});
  cluster_.get_history().record_leave(cluster_.get_member(node));
  cluster_.leave_cluster(node);
}

void FaultInjector::hand_over_and_leave(NodeId node) {
  if (cluster_.is_active_member(node)) {
    cluster_.call_engine(node, [](Engine& engine) { return engine.begin_handover(), true; });
    leave_after_handover(cluster_.get_member(node), 200);
  }
}

void FaultInjector::leave_after_handover(MemberId member, int remaining_poll_count) {
  record_fault("leave_handover", {FaultSeverity::benign}, 10ms, [=, this] {
    const NodeId node = get_node(member);
    if (!cluster_.is_running(node) || cluster_.get_member(node) != member) {
      return;
    }
    cluster_.is_paused(node) ||
            (remaining_poll_count > 0 && cluster_.get_engine(node).get_handover_progress())
        ? leave_after_handover(member, remaining_poll_count - 1)
        : leave_cluster(node);
  });
}

void FaultInjector::pause_node(NodeId node, Duration duration) {
  if (!cluster_.is_running(node) || cluster_.is_paused(node)) {
    return;
  }
  const MemberId member = cluster_.get_member(node);
  const auto record_pause = [this, member](bool is_paused) {
    if (member != MemberId::none) {
      cluster_.get_history().record_pause(member, is_paused);
    }
  };
  record_fault("pause", make_node_failure(node, duration), duration, [=, this] {
    if (cluster_.get_member(node) == member) {
      record_pause(false);
      cluster_.resume_node(node);
    }
  });
  record_pause(true);
  cluster_.pause_node(node);
}

void FaultInjector::demote_node(NodeId node) {
  change_record("demotion", node, interlock::drain_node);
}
void FaultInjector::drain_node(NodeId node) { change_record("drain", node, begin_drain); }
void FaultInjector::promote_node(NodeId node) { change_record("promotion", node, undrain_node); }

void FaultInjector::finalize_upgrade() {
  change_record("finalization", 0, [](MembershipRecord& record, NodeId, WallTime) {
    return raise_protocol_version(record, kMaxProtocolVersion);
  });
}

void FaultInjector::confirm_host_fence(NodeId node) {
  change_record("fence_confirmation", node, [](MembershipRecord& record, NodeId target, WallTime) {
    return interlock::confirm_host_fence(record, target);
  });
}

void FaultInjector::change_record(std::string_view name, NodeId node, const RecordChange& change) {
  const MemoryControlDisk& storage = cluster_.get_disk().get_storage();
  MembershipRecord record = decode_record(storage.get_record_bytes());
  if (change(record, node, WallTime(1'000'000s + cluster_.get_scheduler().get_time()))) {
    record_fault(name, {FaultSeverity::benign}, {});
    cluster_.get_disk().submit_operator_request({.operation = ControlOperation::swap_record,
                                                 .revision = storage.get_revision(),
                                                 .bytes = encode_record(record)});
  }
}

void FaultInjector::cut_links(NodeMask sources, NodeMask destinations, bool is_two_way,
                              Duration duration) {
  const auto change_links = [=, this](void (SimulatedNetwork::*change)(NodeId, NodeId)) {
    visit_links(sources, destinations, [&](NodeId source, NodeId destination) {
      (cluster_.get_network().*change)(source, destination);
      if (is_two_way) {
        (cluster_.get_network().*change)(destination, source);
      }
    });
  };
  const std::uint32_t smaller_size = std::min(std::popcount(sources), std::popcount(destinations));
  const bool is_partition = (sources | destinations) == get_all_nodes();
  const Fault fault{is_partition && is_two_way && smaller_size == 1 ? FaultSeverity::node_failure
                                                                    : FaultSeverity::severe,
                    duration, sources | destinations, smaller_size};
  const std::string_view name = !is_partition ? "link_stall"
                                : is_two_way  ? "partition"
                                              : "one_way_partition";
  record_fault(name, fault, duration, [=] { change_links(&SimulatedNetwork::release_link); });
  change_links(&SimulatedNetwork::hold_link);
}

void FaultInjector::reset_connections(Duration duration) {
  constexpr Duration kMaxStall = 80ms;
  const NodeId node_count = cluster_.get_node_count();
  // Stalls of one link may follow each other without a gap.
  record_fault("connection_resets",
               {FaultSeverity::severe, 3 * kMaxStall, get_all_nodes(), node_count},
               duration + kMaxStall);
  Scheduler& scheduler = cluster_.get_scheduler();
  SimulatedNetwork& network = cluster_.get_network();
  for (Duration start{}; start < duration;
       start += random_.draw_duration({}, 2 * kMaxStall / node_count)) {
    const NodeId source = random_.draw_index(node_count);
    const NodeId destination = random_.draw_index(node_count);
    scheduler.schedule_after(start, [=, &network] { network.hold_link(source, destination); });
    scheduler.schedule_after(start + random_.draw_duration({}, kMaxStall),
                             [=, &network] { network.release_link(source, destination); });
  }
}

void FaultInjector::delay_links(NodeMask sources, Duration delay, Duration duration) {
  const auto add_delay = [=, this](Duration change) {
    visit_links(sources, get_all_nodes(), [&](NodeId source, NodeId destination) {
      cluster_.get_network().add_link_delay(source, destination, change);
    });
  };
  // The fault lasts until the last delayed message has arrived, and overlapping delays add up.
  total_link_delay_ += delay;
  record_fault("delay", {FaultSeverity::severe, delay, get_all_nodes(), cluster_.get_node_count()},
               duration + total_link_delay_, [=, this] { total_link_delay_ -= delay; });
  add_delay(delay);
  cluster_.get_scheduler().schedule_after(duration, [=] { add_delay(-delay); });
}

void FaultInjector::disconnect_from_disk(NodeId node, Duration duration) {
  record_fault("disk_disconnect", make_node_failure(node, duration), duration,
               [=, this] { cluster_.get_disk().reconnect_node(node); });
  cluster_.get_disk().disconnect_node(node);
}

void FaultInjector::stop_disk(Duration duration, bool is_restart) {
  SimulatedDisk& disk = cluster_.get_disk();
  record_fault(is_restart ? "disk_restart" : "disk_outage", {}, duration, [=, this, &disk] {
    if (is_restart) {
      disk.get_storage().restart();
      cluster_.get_log_area().lose_power();
    }
    visit_nodes(get_all_nodes(), [&](NodeId node) { disk.reconnect_node(node); });
  });
  visit_nodes(get_all_nodes(), [&](NodeId node) { disk.disconnect_node(node); });
}

void FaultInjector::lose_disk_replies(int percent, Duration duration) {
  record_fault("disk_reply_loss", {}, duration,
               [=, this] { cluster_.get_disk().add_reply_loss(-percent); });
  cluster_.get_disk().add_reply_loss(percent);
}

}  // namespace interlock::simulator
