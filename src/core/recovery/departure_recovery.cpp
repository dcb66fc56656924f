#include "recovery/departure_recovery.hpp"

#include <algorithm>

#include "membership/host_fence.hpp"
#include "membership/record_changes.hpp"

namespace interlock {

void DepartureRecovery::install_view() {
  std::erase_if(started_recoveries_,
                [this](MemberId member) { return !context_.view.has_departure(member); });
  std::erase_if(completed_recoveries_,
                [this](const auto& entry) { return !context_.view.has_departure(entry.first); });
}

bool DepartureRecovery::expire_departures() {
  bool are_all_expired = true;
  for (const Departure& departure : context_.view.departures) {
    if (reports_.is_expired(departure.member)) {
      if (departure.is_repaired && !reports_.is_repaired(departure.member)) {
        roles_.serving.record_repair(departure.member);
      }
    } else if (membership_.is_departure_expired(context_.now, departure.member)) {
      roles_.serving.expire_departure(departure.member);
    } else {
      are_all_expired = false;
      if (!reports_.has_lapsed(departure.member) &&
          membership_.get_storage_fence(departure.member).lease_expiry <= context_.now) {
        roles_.serving.record_lapse(departure.member);
      }
    }
  }
  return are_all_expired;
}

void DepartureRecovery::update_recoveries() {
  if (!roles_.adopter.have_handler_requests_ended(roles_.adopter.get_handler_request_count())) {
    membership_.request_lease();
  }
  release_recoveries();
  start_recoveries();
  finish_recoveries();
  roles_.adopter.set_record_full(is_record_full());
}

// A completed recovery makes room by itself, so an adoption waits for that.
bool DepartureRecovery::is_record_full() const {
  if (context_.view.departures.size() < kRecoveryBacklogLimit || !completed_recoveries_.empty()) {
    return false;
  }
  const MembershipRecord& record = membership_.get_record();
  const MemberEntry* const entry = record.find_member(get_node(context_.self));
  return entry != nullptr && entry->is_provisional && !has_room_for_departure(record) &&
         std::ranges::none_of(record.departures, &Departure::is_repaired);
}

bool DepartureRecovery::needs_recovery_handler(const Departure& departure) const {
  return departure.needs_recovery && !departure.is_repaired &&
         (departure.had_recovery_handler || context_.view.nodes_with_recovery_handler != 0);
}

// A silent demoted member is passed over. do_departures_permit_start() still respects its claims.
MemberId DepartureRecovery::select_recoverer(const Departure& departure) const {
  const View& view = context_.view;
  const NodeMask silent_nodes =
      view.demoted_nodes == 0
          ? 0
          : view.demoted_nodes &
                membership_.get_silent_nodes(
                    context_.now, membership_.get_record().timing.get_pause_threshold() * 3 / 2);
  if (!needs_recovery_handler(departure)) {
    return view.select_recoverer(view.nodes & ~silent_nodes);
  }
  const NodeMask running_nodes = membership_.get_nodes_with_running_handler() & ~silent_nodes;
  return view.select_recoverer(
      running_nodes != 0 ? running_nodes : view.nodes_with_recovery_handler & ~silent_nodes);
}

// Recoveries run on one member at a time, so another claimant's lease must have expired. An older
// departure may have run one under a version without claims, which had no fence agents either.
// Other departures delay nothing, so a crash loop or a failing agent cannot starve a recovery.
bool DepartureRecovery::do_departures_permit_start(bool needs_recovery) const {
  const auto permits_start = [&](const Departure& other) {
    return (other.member > context_.self || reports_.is_expired(other.member) ||
            awaits_host_fence(membership_.get_record(), other.member)) &&
           (!needs_recovery || other.recoverer == context_.self ||
            reports_.is_expired(other.recoverer));
  };
  return std::ranges::all_of(context_.view.departures, permits_start);
}

bool DepartureRecovery::can_start_recovery(const Departure& departure) const {
  return !departure.is_repaired && std::ranges::count(started_recoveries_, departure.member) == 0 &&
         !membership_.is_releasing_recovery(departure.member) &&
         reports_.is_expired(departure.member) &&
         (departure.recoverer == context_.self || select_recoverer(departure) == context_.self);
}

// A handler that is not running cannot write, so a member whose handler runs may take over.
void DepartureRecovery::release_recoveries() {
  if (context_.view.departures.empty() || context_.observer->is_recovery_handler_running() ||
      membership_.get_nodes_with_running_handler() == 0) {
    return;
  }
  for (const Departure& departure : context_.view.departures) {
    const MemberId member = departure.member;
    const bool is_completed = std::ranges::count(started_recoveries_, member) >
                              std::ranges::count(running_recoveries_, member);
    const auto is_request = [](const EngineEvent& event) {
      return event.event.type == EventType::recovery_requested;
    };
    // The driver can withdraw only a request that it has taken.
    if (departure.recoverer == context_.self && needs_recovery_handler(departure) &&
        !is_completed && !membership_.is_releasing_recovery(member) &&
        select_recoverer(departure) != context_.self &&
        std::ranges::none_of(context_.events, is_request)) {
      std::erase(started_recoveries_, member);
      std::erase(running_recoveries_, member);
      context_.observer->withdraw_recovery(get_incarnation(member));
      membership_.release_recovery(context_.now, member);
    }
  }
}

void DepartureRecovery::start_recoveries() {
  const bool may_start_recovery = do_departures_permit_start(/*needs_recovery=*/true);
  const bool may_start_other = do_departures_permit_start(/*needs_recovery=*/false);
  for (const Departure& departure : context_.view.departures) {
    if (!(departure.needs_recovery ? may_start_recovery : may_start_other) ||
        !can_start_recovery(departure)) {
      continue;
    }
    if (departure.needs_recovery && departure.recoverer != context_.self) {
      membership_.claim_recovery(context_.now, departure.member);
      continue;
    }
    started_recoveries_.push_back(departure.member);
    // A member with a handler may have joined after a member without one made its claim.
    if (needs_recovery_handler(departure) && (context_.view.nodes_with_recovery_handler &
                                              get_node_bit(context_.get_local_node())) != 0) {
      roles_.adopter.record_recovery_start(departure.member);
      context_.emit_node_event(EventType::recovery_requested, departure.member);
    } else {
      completed_recoveries_.try_emplace(departure.member);
    }
  }
}

// An older departure may have been the keeper, which covers the log until its successor has loaded
// that.
bool DepartureRecovery::needs_keeper(const Departure& departure) const {
  return departure.needs_recovery || departure.member < context_.view.get_keeper();
}

// The repair ends retained locks, so it waits for the adoptions that the handler had requested.
void DepartureRecovery::finish_recoveries() {
  for (const Departure& departure : context_.view.departures) {
    const MemberId member = departure.member;
    const auto recovery = completed_recoveries_.find(member);
    const bool is_completed = recovery != completed_recoveries_.end() &&
                              roles_.adopter.have_handler_requests_ended(recovery->second);
    const bool is_repaired = is_completed || (reports_.is_expired(member) &&
                                              (departure.is_repaired || !departure.needs_recovery));
    if (needs_keeper(departure) ? is_repaired && roles_.keeper.try_guard_locks(member)
                                : is_completed) {
      membership_.finish_departure(context_.now, member);
    } else if (is_completed && departure.needs_recovery && !departure.is_repaired) {
      membership_.mark_departure_repaired(context_.now, member);
    }
  }
}

Status DepartureRecovery::validate_recovery(MemberId member) const {
  if (std::count(started_recoveries_.begin(), started_recoveries_.end(), member) == 0) {
    return {StatusCode::invalid_argument,
            fmt::format("this node is not recovering node {} incarnation {}", get_node(member),
                        get_incarnation_number(member))};
  }
  return {};
}

Status DepartureRecovery::complete_recovery(MemberId member) {
  Status status = validate_recovery(member);
  if (status.is_ok()) {
    std::erase(running_recoveries_, member);
    completed_recoveries_.try_emplace(member, roles_.adopter.get_handler_request_count());
    roles_.adopter.set_record_full(false);
  }
  return status;
}

}  // namespace interlock
