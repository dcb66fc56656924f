#include "keeper/guard_placer.hpp"

namespace interlock {
namespace {

// A guard costs as much as a few ordinary requests, and a slow member is demoted.
constexpr std::uint32_t kMaxGuardSliceSize = 256;
constexpr std::size_t kMaxSentSliceCount = 8;

std::uint32_t get_guard_slice_size(const NodeContext& context) {
  return std::min(context.slice_size, kMaxGuardSliceSize);
}

}  // namespace

void GuardPlacer::request_guard(StoredId id, const Adoption& replaced, PoolIndex acknowledgement) {
  requester_.get_acknowledgements().add_part(acknowledgement);
  unsent_placements_.push_back({id, replaced, acknowledgement, requested_count_++});
  finished_flags_.push_back(false);
}

void GuardPlacer::await_guards(Continuation continuation) {
  if (finished_count_ == requested_count_) {
    return continuation();
  }
  continuations_.emplace_back(requested_count_, std::move(continuation));
}

bool GuardPlacer::try_guard_locks(MemberId departed) {
  if (store_.get_lock_count() == 0) {
    return true;
  }
  needs_scan_ |= repaired_members_.insert(departed).second;
  return guarded_members_.contains(departed);
}

bool GuardPlacer::covers_departures() const {
  return std::ranges::all_of(context_.view.departures, [this](const Departure& departure) {
    return (!departure.needs_recovery && departure.member > context_.self) ||
           repaired_members_.contains(departure.member);
  });
}

std::uint64_t GuardPlacer::request_guards(std::string_view name) {
  std::uint64_t visited_count = 0;
  visit_modes(kAllModesMask, [&](Mode mode) {
    store_.visit_name(name, mode, [&](PoolIndex lock) {
      request_missing_guard(lock);
      ++visited_count;
      return true;
    });
  });
  return visited_count;
}

void GuardPlacer::request_missing_guard(PoolIndex lock) {
  if (!custody_.has_flag(lock, kHasGuard | kHasPendingGuard) && needs_guard(lock)) {
    request_guard(store_.get_lock(lock).id, {AdoptionKind::guard});
  }
}

// Any member may finish a departure that needs no recovery, since it has no lock in the log. The
// scan keeps a violation of that from leaving a lock without a guard for good.
void GuardPlacer::install_view(const View& previous_view) {
  for (const Departure& departure : previous_view.departures) {
    if (!context_.view.has_departure(departure.member)) {
      needs_scan_ |= !guarded_members_.contains(departure.member);
    }
  }
  const auto is_recovered = [this](MemberId member) {
    return !context_.view.has_departure(member);
  };
  std::erase_if(repaired_members_, is_recovered);
  std::erase_if(guarded_members_, is_recovered);
}

bool GuardPlacer::needs_guard(PoolIndex lock) const {
  const StoredLockState state = store_.get_lock(lock).state;
  return !custody_.is_held(state) &&
         (!custody_.is_held_by_departure(state) || repaired_members_.contains(state.holder));
}

LockId GuardPlacer::take_guard(PoolIndex lock) {
  const LockId guard = find_guard(lock).lock;
  store_.get_annotation(lock).flags &= ~kHasGuard;
  return guard;
}

LockReference GuardPlacer::find_guard(PoolIndex lock) const {
  return custody_.has_flag(lock, kHasGuard)
             ? LockReference{context_.self, table_.get_lock_id(store_.get_annotation(lock).guard)}
             : LockReference();
}

void GuardPlacer::release_guard(LockId guard, bool invalidate_value, PoolIndex acknowledgement) {
  const LockIndex lock = table_.find_lock(guard);
  if (invalidate_value) {
    table_.stage_value(lock, std::nullopt);
  }
  requester_.get_link().mark_awaited(lock);
  requester_.get_completer().release_lock(lock, {}, acknowledgement);
}

bool GuardPlacer::is_window_full() const {
  return sent_placements_.size() >= kMaxSentSliceCount * get_guard_slice_size(context_);
}

bool GuardPlacer::has_work() const {
  return can_scan() || (!unsent_placements_.empty() && !is_window_full()) ||
         !finished_guards_.empty();
}

void GuardPlacer::run_slice() {
  const std::uint32_t slice_size = get_guard_slice_size(context_);
  for (std::uint32_t count = 0; count < 2 * slice_size && !finished_guards_.empty(); ++count) {
    const LockId guard = finished_guards_.front();
    finished_guards_.pop_front();
    handle_outcome(guard);
  }
  if (can_scan()) {
    run_scan_slice();
  }
  for (std::uint32_t count = 0;
       count < slice_size && !unsent_placements_.empty() && !is_window_full(); ++count) {
    const Placement placement = unsent_placements_.front();
    unsent_placements_.pop_front();
    if (!try_send_request(placement)) {
      finish_placement(placement);
    }
  }
  while (!continuations_.empty() && continuations_.front().first <= finished_count_) {
    const Continuation continuation = std::move(continuations_.front().second);
    continuations_.pop_front();
    continuation();
  }
}

void GuardPlacer::run_scan_slice() {
  if (!cursor_) {
    needs_scan_ = false;
    scanned_members_ = repaired_members_;
  }
  cursor_ = store_.scan_locks(cursor_.value_or(0), 4 * context_.slice_size,
                              [this](PoolIndex lock) { request_missing_guard(lock); });
  if (!cursor_) {
    await_guards([this, members = scanned_members_] {
      guarded_members_.insert(members.begin(), members.end());
    });
  }
}

bool GuardPlacer::try_send_request(const Placement& placement) {
  const PoolIndex lock = store_.find_lock(placement.id);
  if (lock != 0 && custody_.has_flag(lock, kHasPendingGuard)) {
    waiting_placements_.emplace(placement.id, placement);
    return true;
  }
  if (lock == 0 || custody_.has_flag(lock, kHasGuard) || !needs_guard(lock)) {
    return false;
  }
  const StoredLock stored = store_.get_lock(lock);
  store_.get_annotation(lock).flags |=
      kHasPendingGuard | (custody_.is_held_by_departure(stored.state) ? kIsOrphanedHere : 0);
  const PoolIndex guard = requester_.create_unsent_adoption({.name = stored.name,
                                                             .mode = stored.state.mode,
                                                             .options = {.persistent = true},
                                                             .range = stored.range});
  table_.get_request(guard).purpose = RequestPurpose::guard;
  MasterLink& link = requester_.get_link();
  link.get_publisher().record_guard(guard, placement.id, placement.replaced);
  sent_placements_.emplace(table_.get_lock_id(guard), placement);
  link.send_acquire(guard, link.find_route(guard));
  return true;
}

// An adoption may have changed the lock meanwhile.
void GuardPlacer::handle_outcome(LockId guard_id) {
  const Placement placement = sent_placements_.at(guard_id);
  sent_placements_.erase(guard_id);
  const PoolIndex lock = store_.find_lock(placement.id);
  const PoolIndex guard = table_.find_lock(guard_id);
  if (lock != 0) {
    store_.get_annotation(lock).flags &= ~kHasPendingGuard;
  }
  if (lock != 0 && needs_guard(lock) && guard != 0 &&
      table_[guard].held_mode == store_.get_lock(lock).state.mode) {
    store_.get_annotation(lock).guard = guard;
    store_.get_annotation(lock).flags |= kHasGuard;
    store_.move_to_front(lock);
  } else {
    const bool is_repeated = try_send_request(placement);
    if (guard != 0) {
      release_guard(guard_id, /*invalidate_value=*/false, 0);
    }
    if (is_repeated) {
      return;
    }
  }
  finish_placement(placement);
  while (const auto entry = waiting_placements_.extract(placement.id)) {
    finish_placement(entry.mapped());
  }
}

void GuardPlacer::finish_placement(const Placement& placement) {
  finished_flags_[placement.number - finished_count_] = true;
  for (; !finished_flags_.empty() && finished_flags_.front(); ++finished_count_) {
    finished_flags_.pop_front();
  }
  requester_.get_acknowledgements().finish_part(placement.acknowledgement);
}

}  // namespace interlock
