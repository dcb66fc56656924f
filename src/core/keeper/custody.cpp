#include "keeper/custody.hpp"

namespace interlock {

Custody CustodyTable::get_custody(PoolIndex lock) const {
  const StoredLockState state = store_.get_lock(lock).state;
  if (is_held(state)) {
    return state.is_unconfirmed ? Custody::undecided : Custody::held;
  }
  if (is_held_by_departure(state) || is_unrepaired(state.predecessor) ||
      is_unrepaired(state.overlapping_member) || is_kept_by_departure(lock)) {
    return Custody::retained;
  }
  return has_flag(lock, kHasGuard) ? Custody::orphan : Custody::undecided;
}

bool CustodyTable::is_kept_by_departure(PoolIndex lock) const {
  const StoredLockState state = store_.get_lock(lock).state;
  return !has_flag(lock, kIsOrphanedHere) && !is_held(state) && !is_held_by_departure(state) &&
         std::ranges::any_of(context_.view.departures, [this](const Departure& departure) {
           return departure.member < context_.self;
         });
}

bool CustodyTable::is_unrepaired(MemberId member) const {
  return member != MemberId::none &&
         std::ranges::any_of(context_.view.departures, [member](const Departure& departure) {
           return departure.member == member && !departure.is_repaired;
         });
}

// An adopter that has failed may or may not have received its grant. And the successor of a failed
// handler may need a lock that this one has adopted. An adoption that was never delivered changes
// neither.
ReleaseEffect CustodyTable::get_release_effect(PoolIndex lock, MemberId departed) const {
  const StoredLockState state = store_.get_lock(lock).state;
  if (state.holder == departed && !state.is_orphan) {
    if (is_prepared(lock)) {
      return ReleaseEffect::keeps_orphan;  // A prepared transaction ends only as a whole.
    }
    return state.is_unconfirmed || is_unrepaired(state.predecessor) ? ReleaseEffect::refused
                                                                    : ReleaseEffect::ends_lock;
  }
  if (state.predecessor == departed && is_unrepaired(departed)) {
    return state.is_orphan ? state.release_effect : ReleaseEffect::refused;
  }
  return ReleaseEffect::keeps_orphan;
}

LockDetails CustodyTable::describe_lock(PoolIndex lock) const {
  const StoredLock stored = store_.get_lock(lock);
  const StoredGroup group = store_.get_group(stored.group);
  const bool has_holder = is_held(stored.state) || is_held_by_departure(stored.state);
  return {.name = std::string(stored.name),
          .owner = get_incarnation(has_holder ? stored.state.holder : context_.self),
          .transaction = group.transaction,
          .label = std::string(group.label),
          .held_mode = stored.state.mode,
          .is_persistent = true,
          .is_orphan = !is_held(stored.state),
          .is_retained = get_custody(lock) == Custody::retained,
          .range = decode_range(stored.range)};
}

void CustodyTable::erase_departed_claims() {
  std::erase_if(claims_, [this](const auto& entry) {
    return !context_.view.contains(entry.second.adopter.owner);
  });
}

}  // namespace interlock
