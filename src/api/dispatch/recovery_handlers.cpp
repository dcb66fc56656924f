#include "dispatch/recovery_handlers.hpp"

#include "base/status_macros.hpp"

namespace interlock::detail {

LockspaceMask RecoveryHandlers::get_handled_lockspaces() const {
  const LockspaceTable& table = engine_.get_lockspaces();
  LockspaceMask lockspaces = 0;
  for (LockspaceId lockspace = 0; lockspace < table.get_lockspace_count(); ++lockspace) {
    lockspaces |=
        table.get_definition(lockspace).has_recovery_handler ? get_lockspace_bit(lockspace) : 0;
  }
  return lockspaces;
}

void RecoveryHandlers::push_event(const Event& event) {
  LockspaceMask receivers = ~LockspaceMask{0};
  if (event.type == EventType::recovery_requested) {
    receivers = get_handled_lockspaces();
    recoveries_[event.incarnation] = {receivers};
  }
  for (LockspaceId lockspace = 0; lockspace < engine_.get_lockspaces().get_lockspace_count();
       ++lockspace) {
    if ((receivers & get_lockspace_bit(lockspace)) != 0) {
      feeds_[lockspace].push_event(event);
    }
  }
}

Status RecoveryHandlers::complete_recovery(const ClientState& client, MemberId member) {
  const Incarnation failed = get_incarnation(member);
  const auto entry = recoveries_.find(failed);
  if (entry == recoveries_.end()) {
    return engine_.complete_recovery(member);  // It has no such recovery, and says why.
  }
  Recovery& recovery = entry->second;
  const LockspaceMask own_bit = get_lockspace_bit(client.lockspace);
  if ((recovery.awaited_lockspaces & own_bit) == 0) {
    return make_argument_error("the recovery of node {} incarnation {} does not await lockspace {}",
                               failed.node, failed.number,
                               engine_.get_lockspaces().get_definition(client.lockspace).name);
  }
  if (recovery.awaited_lockspaces == own_bit) {
    INTERLOCK_RETURN_IF_ERROR(engine_.complete_recovery(member));
    recoveries_.erase(failed);
  } else {
    recovery = {recovery.awaited_lockspaces & ~own_bit, recovery.completed_lockspaces | own_bit};
    engine_.complete_recovery_part(member, client.lockspace);
  }
  feeds_[client.lockspace].record_recovery(failed);
  return {};
}

void RecoveryHandlers::complete_unawaited_recoveries() {
  for (auto next = recoveries_.begin(); next != recoveries_.end();) {
    const auto [failed, recovery] = *next++;
    if ((recovery.awaited_lockspaces & get_handled_lockspaces()) == 0) {
      withdraw_recovery(failed);
      // It fails only on a stopped node.
      std::ignore = engine_.complete_recovery(make_member_id(failed.node, failed.number));
      return;  // That call may have withdrawn others.
    }
  }
}

void RecoveryHandlers::withdraw_recovery(Incarnation failed) {
  recoveries_.erase(failed);
  feeds_.visit_values([failed](MembershipFeed& feed) { feed.record_recovery(failed); });
}

bool RecoveryHandlers::has_subscribers() const {
  for (LockspaceMask mask = get_handled_lockspaces(); mask != 0; mask &= mask - 1) {
    const MembershipFeed* const feed = feeds_.find_value(std::countr_zero(mask));
    if (feed == nullptr || !feed->has_subscriber()) {
      return false;
    }
  }
  return true;
}

bool RecoveryHandlers::is_running() const {
  bool has_delivered_request = false;
  feeds_.visit_values(
      [&](const MembershipFeed& feed) { has_delivered_request |= feed.has_delivered_recovery(); });
  const auto has_running_repair = [this](const auto& entry) {
    for (LockspaceMask mask = entry.second.completed_lockspaces; mask != 0; mask &= mask - 1) {
      if (engine_.has_adopted_write_lock(std::countr_zero(mask))) {
        return true;
      }
    }
    return false;
  };
  return has_delivered_request || has_subscribers() ||
         std::ranges::any_of(recoveries_, has_running_repair);
}

}  // namespace interlock::detail
