#include "bench/recovery_tracker.hpp"

#include "bench/clock.hpp"

namespace interlock::bench {
namespace {

// An eviction that was already decided can still follow the end of a pause or an isolation.
constexpr Duration kLateEvictionTime = 1s;

auto find_departure(const std::vector<MembershipEvent>& events, Incarnation incarnation) {
  return std::find_if(events.begin(), events.end(), [&](const MembershipEvent& event) {
    return event.type != EventType::rebuild_completed && event.incarnation == incarnation;
  });
}

}  // namespace

RecoveryTracker::RecoveryTracker(std::size_t node_count, RunState& state)
    : node_count_(node_count), state_(state), events_(node_count) {}

void RecoveryTracker::add_fault(const Fault& fault, MonotonicTime now) {
  outcomes_.push_back({fault});
  if (fault.action > FaultAction::leave) {
    return;  // The node keeps running.
  }
  if (fault.action == FaultAction::resume || fault.action == FaultAction::heal) {
    const auto undone =
        fault.action == FaultAction::heal ? FaultAction::isolate : FaultAction::pause;
    for (Recovery& recovery : pending_) {
      if (outcomes_[recovery.outcome_index].fault.action == undone) {
        visit_nodes(fault.nodes, [&](NodeId node) {
          recovery.undo_times[node] = std::min(recovery.undo_times[node], now);
        });
      }
    }
    return;
  }
  Recovery recovery{outcomes_.size() - 1, now};
  recovery.undo_times.fill(kNever);
  recovery.members = state_.get_active_nodes(node_count_);
  recovery.victims = fault.nodes & recovery.members;
  visit_nodes(recovery.members, [&](NodeId node) {
    recovery.incarnation_numbers[node] = state_.controls[node].incarnation_number;
  });
  if (recovery.victims != 0) {
    outcomes_.back().is_complete = false;
    pending_.push_back(recovery);
    publish_state(true);
  }
}

void RecoveryTracker::update_recoveries(MonotonicTime now) {
  read_events();
  if (std::erase_if(pending_, [&](Recovery& each) { return complete_recovery(each, now); }) > 0) {
    publish_state(!pending_.empty());
  }
}

void RecoveryTracker::publish_state(bool is_recovering) {
  state_.is_recovering = is_recovering;
  ++state_.version;
}

void RecoveryTracker::read_events() {
  for (NodeId node = 0; node < node_count_; ++node) {
    const NodeControl& control = state_.controls[node];
    for (auto index = events_[node].size(); index < control.event_count; ++index) {
      events_[node].push_back(control.events[index % control.events.size()]);
    }
  }
}

bool RecoveryTracker::has_departed(const Recovery& recovery, NodeId node) const {
  return std::any_of(events_.begin(), events_.end(), [&](const auto& events) {
    return find_departure(events, {node, recovery.incarnation_numbers[node]}) != events.end();
  });
}

// The isolated nodes can be the side that wins.
void RecoveryTracker::select_losing_side(Recovery& recovery) const {
  const Fault& fault = outcomes_[recovery.outcome_index].fault;
  NodeMask departed = 0;
  visit_nodes(recovery.members, [&](NodeId node) {
    departed |= has_departed(recovery, node) ? get_node_bit(node) : 0;
  });
  const NodeMask other_side = recovery.members & ~fault.nodes;
  const bool has_other_side_lost = (departed & fault.nodes) == 0 && departed == other_side;
  recovery.victims = has_other_side_lost ? other_side : recovery.members & fault.nodes;
}

NodeMask RecoveryTracker::get_survivors(const Recovery& recovery) const {
  NodeMask survivors = 0;
  visit_nodes(
      recovery.members & ~recovery.victims & state_.get_active_nodes(node_count_),
      [&](NodeId node) {
        if (state_.controls[node].incarnation_number == recovery.incarnation_numbers[node]) {
          survivors |= get_node_bit(node);
        }
      });
  return survivors;
}

MonotonicTime RecoveryTracker::find_rebuild_end(NodeId survivor, Incarnation victim) const {
  const std::vector<MembershipEvent>& events = events_[survivor];
  const auto completion = std::find_if(
      find_departure(events, victim), events.end(),
      [](const MembershipEvent& event) { return event.type == EventType::rebuild_completed; });
  return completion == events.end() ? kNever : completion->time;
}

MonotonicTime RecoveryTracker::find_end_time(const Recovery& recovery, NodeId victim,
                                             MonotonicTime now) const {
  if (!has_departed(recovery, victim)) {
    const MonotonicTime undo_time = recovery.undo_times[victim];
    return now - kLateEvictionTime > undo_time ? undo_time : kNever;
  }
  MonotonicTime end_time = recovery.start_time;
  visit_nodes(get_survivors(recovery), [&](NodeId survivor) {
    end_time = std::max(end_time,
                        find_rebuild_end(survivor, {victim, recovery.incarnation_numbers[victim]}));
  });
  return end_time;
}

bool RecoveryTracker::complete_recovery(Recovery& recovery, MonotonicTime now) {
  FaultOutcome& outcome = outcomes_[recovery.outcome_index];
  const bool is_partition = outcome.fault.action == FaultAction::isolate;
  if (is_partition) {
    select_losing_side(recovery);
  }
  MonotonicTime end_time = recovery.start_time;
  visit_nodes(recovery.victims, [&](NodeId victim) {
    end_time = std::max(end_time, find_end_time(recovery, victim, now));
  });
  // In a partition, the nodes that were not listed may have lost without being seen to depart yet.
  const bool has_survivor =
      get_survivors(recovery) != 0 ||
      (is_partition && (recovery.victims & state_.get_active_nodes(node_count_)) != 0);
  if (has_survivor && end_time == kNever) {
    return false;
  }
  if (has_survivor) {
    outcome.recovery_time = end_time - recovery.start_time;
    state_.recovery_end_time = std::max(state_.recovery_end_time.load(), end_time);
  }
  outcome.is_complete = true;
  return true;
}

}  // namespace interlock::bench
