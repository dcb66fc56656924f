#include "simulator/scenario/fault_schedule.hpp"

#include "protocol/handover_messages.hpp"
#include "protocol/persistent_lock_messages.hpp"
#include "simulator/cluster/message_text.hpp"

namespace interlock::simulator {
namespace {

enum class FaultClass : std::uint8_t {
  crash,
  pause,
  leave,
  join,
  cold_start,
  missed_view,
  connection_resets,
  network,
  disk,
  demotion,
  demotion_series,
  crash_loop,
  faults_in_recovery
};
constexpr std::array<std::uint32_t, 13> kFaultWeights{30, 12, 8, 5, 2, 8, 15, 28, 15, 45, 8, 3, 15};

}  // namespace

FaultSchedule::FaultSchedule(CheckedCluster& cluster, FaultInjector& injector, Workload& workload,
                             Random& random, bool is_extended, bool has_planned_changes)
    : cluster_(cluster),
      injector_(injector),
      workload_(workload),
      random_(random),
      is_extended_(is_extended),
      has_planned_changes_(has_planned_changes) {
  cluster.add_observer(*this);
}

void FaultSchedule::run_faults() {
  Scheduler& scheduler = cluster_.get_scheduler();
  for (int count = random_.draw_choice({0, 1, 1, 1, 2, 2, 3, 3, 4, 6}); count != 0; --count) {
    // Each fault meets messages in flight.
    scheduler.run_for(random_.draw_duration({}, workload_.start_burst()));
    if (has_planned_changes_) {
      inject_planned_change(draw_node());
      continue;
    }
    draw_target_phase();
    if (random_.draw_chance(40)) {
      target_message_type_ =
          random_.draw_choice({ClaimRequest::kType, KeeperQuery::kType, KeeperReply::kType,
                               LockChangeRequest::kType, LockChangeRequest::kType});
    }
    targets_announcement_ = is_extended_ && random_.draw_chance(60);
    inject_fault(draw_node());
    scheduler.run_for(random_.draw_duration({}, random_.draw_choice({5ms, 500ms, 1500ms, 3000ms})));
  }
  scheduler.run_for(random_.draw_duration(200ms, 1500ms));
  is_finishing_ = true;
  const FaultLog& faults = cluster_.get_history().get_faults();
  const Duration timeout = 120s + cluster_.get_timing_allowance();
  if (!scheduler.run_until([&] { return !faults.has_active_fault(); }, timeout)) {
    throw Violation("liveness", "a recovery did not complete within {} s", get_seconds(timeout));
  }
  visit_nodes(injector_.get_all_nodes(), [this](NodeId node) { injector_.start_node(node); });
  if (is_extended_) {
    supervised_nodes_ = injector_.get_all_nodes();
    cluster_.wait_until_all_joined();
  }
  cluster_.wait_until_stable();
}

void FaultSchedule::draw_target_phase() {
  target_phase_.reset();
  if (random_.draw_chance(50)) {
    target_phase_ = static_cast<RebuildPhase>(
        random_.draw_index(static_cast<std::size_t>(RebuildPhase::complete) + 1));
  }
}

void FaultSchedule::handle_phase_change(NodeId node, RebuildPhase phase) {
  if (phase != target_phase_ || is_finishing_) {
    return;
  }
  draw_target_phase();
  cluster_.increment_counter("fault_in_phase", get_phase_name(phase));
  const NodeId target_node = random_.draw_chance(50) ? node : draw_node();
  const Duration delay = random_.draw_duration({}, random_.draw_choice({0us, 100us, 2000us}));
  cluster_.get_scheduler().schedule_after(delay, [=, this] { inject_phase_fault(target_node); });
}

void FaultSchedule::handle_process_exit(NodeId node, const Engine&) {
  if ((supervised_nodes_ & get_node_bit(node)) != 0 && (is_finishing_ || random_.draw_chance(80))) {
    cluster_.get_scheduler().schedule_after(
        random_.draw_duration({}, random_.draw_choice({1ms, 300ms, 2000ms})),
        [this, node] { injector_.start_node(node); });
  }
}

void FaultSchedule::handle_send(MemberId sender, MemberId receiver, std::string_view bytes) {
  for (std::string_view rest = bytes; targets_announcement_ && !is_finishing_ && !rest.empty();) {
    if (take_frame(rest).type == RecordAnnouncementMessage::kType && receiver > sender) {
      targets_announcement_ = false;
      injector_.record_fault("delayed_announcement", {FaultSeverity::benign}, {}, [=, this] {
        inject_announcement_fault(get_node(sender), get_node(receiver));
      });
    }
  }
  for (std::string_view rest = bytes; target_handover_type_ && !is_finishing_ && !rest.empty();) {
    if (take_frame(rest).type == target_handover_type_ && random_.draw_chance(50)) {
      target_handover_type_.reset();
      injector_.record_fault(
          "interrupted_handover", {FaultSeverity::benign},
          random_.draw_duration({}, random_.draw_choice({0us, 0us, 500us})),
          [=, this] { inject_handover_fault(get_node(sender), get_node(receiver)); });
    }
  }
  while (target_message_type_ && !is_finishing_ && !bytes.empty()) {
    if (take_frame(bytes).type == target_message_type_) {
      target_message_type_.reset();
      injector_.record_fault("interrupted_adoption", {FaultSeverity::benign},
                             random_.draw_duration({}, random_.draw_choice({0us, 0us, 2000us})),
                             [this, sender] { inject_adoption_fault(get_node(sender)); });
    }
  }
}

// Other members may then fail or leave, so that the joiner may be the only survivor.
void FaultSchedule::inject_announcement_fault(NodeId sender, NodeId receiver) {
  const Duration duration = draw_fault_duration();
  injector_.cut_links(get_node_bit(sender), get_node_bit(receiver), false, duration);
  const NodeMask nodes =
      random_.draw_choice<NodeMask>({0, get_node_bit(sender), injector_.get_all_nodes()}) &
      ~get_node_bit(receiver);
  injector_.record_fault("fault_in_announcement", {FaultSeverity::benign},
                         random_.draw_duration({}, duration), [=, this] {
                           visit_nodes(nodes, [this](NodeId node) {
                             random_.draw_chance(50) ? injector_.leave_cluster(node)
                                                     : injector_.crash_node(node, true);
                           });
                         });
}

// What only a demoted member has received then reaches the others after the recovery could end.
void FaultSchedule::inject_adoption_fault(NodeId node) {
  const NodeId peer = draw_node();
  if (random_.draw_chance(30)) {
    return inject_fault(node);
  }
  if (random_.draw_chance(50)) {
    const NodeMask others = injector_.get_all_nodes() & ~get_node_bit(peer);
    if (cluster_.is_running(node)) {
      visit_nodes(others & ~get_node_bit(node),
                  [&](NodeId other) { cluster_.get_network().truncate_link(node, other, 0); });
    }
    injector_.demote_node(peer);
    injector_.cut_links(get_node_bit(peer), others, false, random_.draw_duration(400ms, 700ms));
  } else if (random_.draw_chance(50)) {
    injector_.crash_node(peer, true);
  }
  injector_.crash_node(node, true);
}

// A stalled link holds one node's part of the rebuild back, and a leave starts another rebuild that
// waits for no lease.
void FaultSchedule::inject_phase_fault(NodeId node) {
  const NodeId peer = draw_node();
  const std::uint32_t kind = random_.draw_index(5);
  if (kind == 0 && peer != node) {
    injector_.cut_links(get_node_bit(node), get_node_bit(peer), false,
                        random_.draw_duration({}, 700ms));
  } else if (kind == 1) {
    injector_.leave_cluster(node);
  } else if (kind == 2) {
    inject_demotion(node);
  } else {
    inject_fault(node);
  }
}

void FaultSchedule::inject_fault(NodeId node) {
  switch (static_cast<FaultClass>(random_.draw_weighted_index(kFaultWeights))) {
    case FaultClass::crash:
      return injector_.crash_node(node, random_.draw_chance(70));
    case FaultClass::pause:
      return injector_.pause_node(node, draw_fault_duration());
    case FaultClass::leave:
      return injector_.leave_cluster(node);
    case FaultClass::join:
      return visit_nodes(injector_.get_all_nodes(),
                         [this](NodeId other) { injector_.start_node(other); });
    case FaultClass::cold_start:
      cluster_.increment_counter("fault", "cold_start");
      visit_nodes(injector_.get_all_nodes(),
                  [this](NodeId other) { injector_.crash_node(other, random_.draw_chance(50)); });
      return cluster_.get_log_area().lose_power();
    case FaultClass::missed_view:
      return inject_missed_view(node);
    case FaultClass::connection_resets: {
      const Duration duration = random_.draw_duration(300ms, 1500ms);
      workload_.raise_rate(duration);
      return injector_.reset_connections(duration);
    }
    case FaultClass::network:
      return inject_network_fault(node);
    case FaultClass::disk:
      return inject_disk_fault(node);
    case FaultClass::demotion:
      return inject_demotion(node);
    case FaultClass::demotion_series:
      return repeat_action("demotion_series", [this, node] {
        const NodeId target = random_.draw_chance(70) ? node : draw_node();
        random_.draw_chance(50) ? injector_.demote_node(target) : injector_.promote_node(target);
      });
    case FaultClass::faults_in_recovery:
      return inject_faults_in_recovery(node);
    case FaultClass::crash_loop:
      return repeat_action("crash_loop", [this, node] {
        cluster_.is_running(node) ? injector_.crash_node(node, true) : injector_.start_node(node);
      });
  }
}

// The load lasts for as long as the changes, so that contended resources move.
void FaultSchedule::inject_planned_change(NodeId node) {
  for (int count = random_.draw_choice({1, 2, 4}); count != 0; --count) {
    if (random_.draw_chance(50)) {
      target_handover_type_ = random_.draw_choice(
          {LookupMessage::kType, SuspendMessage::kType, SuspendReply::kType, TransferMessage::kType,
           RebindMessage::kType, PredecessorMessage::kType});
    }
    const Duration duration = random_.draw_duration({}, random_.draw_choice({60ms, 400ms}));
    workload_.raise_rate(duration);
    if (!cluster_.is_running(node)) {
      injector_.start_node(node);
    } else if (cluster_.get_engine(node).get_membership().get_view().is_demoted(node)) {
      injector_.promote_node(node);
    } else {
      random_.draw_chance(70) ? injector_.drain_node(node) : injector_.hand_over_and_leave(node);
    }
    cluster_.get_scheduler().run_for(duration);
    node = random_.draw_chance(60) ? node : draw_node();
  }
}

void FaultSchedule::inject_handover_fault(NodeId sender, NodeId receiver) {
  const NodeId node = random_.draw_choice({sender, receiver, draw_node()});
  switch (random_.draw_index(5)) {
    case 0:
      return inject_demotion(node);
    case 1:
      return injector_.promote_node(draw_node());
    case 2:
      return inject_fault(node);
    default:
      return injector_.crash_node(node, true);
  }
}

// The demoted node is healthy, is paused, or runs on without learning of its demotion.
void FaultSchedule::inject_demotion(NodeId node) {
  const Duration duration =
      random_.draw_chance(60) ? random_.draw_duration(60ms, 400ms) : draw_fault_duration();
  const NodeMask others = injector_.get_all_nodes() & ~get_node_bit(node);
  const std::uint32_t kind = random_.draw_index(4);
  workload_.raise_rate(200ms);
  if (kind == 0) {
    injector_.pause_node(node, duration);
  } else if (kind != 1 && others != 0) {
    cluster_.increment_counter("fault", "unnoticed_demotion");
    injector_.disconnect_from_disk(node, duration);
    injector_.cut_links(others, get_node_bit(node), kind == 2, duration);
  }
  injector_.demote_node(node);
  if (random_.draw_chance(80)) {
    injector_.record_fault("demoted_period", {FaultSeverity::benign},
                           random_.draw_duration({}, random_.draw_choice({100ms, 2000ms})),
                           [this, node] { injector_.promote_node(node); });
  }
}

// The further faults begin about when the retained locks of `node` get their witnesses.
void FaultSchedule::inject_faults_in_recovery(NodeId node) {
  constexpr Duration kDuration = 1500ms;
  injector_.crash_node(node, true);
  injector_.delay_recoveries(kDuration);
  for (Duration delay = random_.draw_duration(300ms, 500ms); delay < kDuration - 300ms;
       delay += random_.draw_duration(50ms, 900ms)) {
    cluster_.get_scheduler().schedule_after(delay, [this] {
      random_.draw_chance(70) ? inject_demotion(draw_node())
                              : injector_.crash_node(draw_node(), true);
    });
  }
}

void FaultSchedule::repeat_action(std::string_view name, const std::function<void()>& action) {
  const Duration duration = random_.draw_duration(300ms, 1500ms);
  workload_.raise_rate(duration);
  injector_.record_fault(name, {FaultSeverity::benign}, duration);
  for (Duration delay{}; delay < duration; delay += random_.draw_duration(1ms, 150ms)) {
    cluster_.get_scheduler().schedule_after(delay, action);
  }
}

// While `node` hears nothing, another node joins and leaves, or leaves and joins. `node` then reads
// the disk first, and so skips the view in between.
void FaultSchedule::inject_missed_view(NodeId node) {
  const NodeId other = draw_node();
  if (other == node) {
    return;
  }
  cluster_.increment_counter("fault", "missed_view");
  supervised_nodes_ &= ~get_node_bit(other);
  if (random_.draw_chance(70)) {
    injector_.leave_cluster(other);
  }
  Scheduler& scheduler = cluster_.get_scheduler();
  injector_.record_fault("join_and_leave", {}, 100ms, [=, this, &scheduler] {
    injector_.disconnect_from_disk(node, 150ms);
    injector_.cut_links(injector_.get_all_nodes() & ~get_node_bit(node), get_node_bit(node), false,
                        250ms);
    toggle_membership(other);
    scheduler.schedule_after(random_.draw_duration({}, 120ms), [=, this] {
      toggle_membership(other);
      supervised_nodes_ |= get_node_bit(other);
    });
  });
}

void FaultSchedule::toggle_membership(NodeId node) {
  if (cluster_.is_running(node)) {
    injector_.leave_cluster(node);
  } else {
    injector_.start_node(node);
  }
}

void FaultSchedule::inject_network_fault(NodeId node) {
  const NodeMask all_nodes = injector_.get_all_nodes();
  const NodeMask side =
      get_node_bit(node) | (random_.draw_chance(50) ? random_.draw_bits() & all_nodes : 0);
  const NodeMask peer = get_node_bit(draw_node()) & ~get_node_bit(node);
  const Duration duration = draw_fault_duration();
  const std::uint32_t kind = random_.draw_index(5);
  if (kind == 0 || side == all_nodes) {
    const Duration delay = random_.draw_choice({2ms, 20ms, 150ms});
    injector_.delay_links(side, delay, duration);
  } else if (kind == 1 && peer != 0) {
    injector_.cut_links(get_node_bit(node), peer, random_.draw_chance(50), duration);
  } else if (kind == 2) {
    const NodeMask sources = random_.draw_chance(50) ? side : all_nodes & ~side;
    injector_.cut_links(sources, all_nodes & ~sources, false, duration);
  } else {
    injector_.cut_links(side, all_nodes & ~side, true, duration);
  }
}

void FaultSchedule::inject_disk_fault(NodeId node) {
  const Duration duration = draw_fault_duration();
  const std::uint32_t kind = random_.draw_index(4);
  if (kind == 0) {
    injector_.disconnect_from_disk(node, duration);
  } else if (kind == 1) {
    injector_.lose_disk_replies(random_.draw_choice({10, 50}), duration);
  } else {
    injector_.stop_disk(duration, kind == 2);
  }
}

// The ranges lie below the lease, below and around the suspicion timeout, beyond an eviction, and
// beyond the bound on a rebuild's delay.
Duration FaultSchedule::draw_fault_duration() {
  constexpr std::array<std::pair<Duration, Duration>, 5> kRanges{
      {{1ms, 200ms}, {200ms, 800ms}, {900ms, 1400ms}, {1400ms, 3s}, {10s, 12s}}};
  constexpr std::array<std::uint32_t, kRanges.size()> kWeights{20, 18, 25, 35, 2};
  const auto [minimum, maximum] = kRanges[random_.draw_weighted_index(kWeights)];
  const Duration duration = random_.draw_duration(minimum, maximum);
  // The ranges are those of the default suspicion_timeout.
  return is_extended_ && maximum <= 3s && random_.draw_chance(50)
             ? duration / 1000 * (cluster_.get_timing().suspicion_timeout / 1ms)
             : duration;
}

}  // namespace interlock::simulator
