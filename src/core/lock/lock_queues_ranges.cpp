// The grant rule on a resource with range locks, where it applies among the locks that overlap.
#include "lock/lock_queues.hpp"

namespace interlock {

using Role = RangeQueues::Role;

[[gnu::noinline]] void LockQueues::set_range(QueueHeads& heads, PoolIndex lock, RangeView range) {
  if (!has_ranges(heads)) {
    if (!has_requests(heads)) {
      holders_.set_contention(heads, contentions_.allocate());
    }
    const PoolIndex queue = get_contention(heads).range_queue = ranges_.create_queue();
    visit_locks(heads, [&](PoolIndex other) {
      ranges_.add_holder(queue, other);
      if (locks_[other].request != 0) {
        ranges_.add_request(queue, other);
      }
    });
  }
  ranges_.set_range(find_range_queue(heads), lock, range);
}

[[gnu::noinline]] void LockQueues::remove_from_range_queue(QueueHeads& heads, PoolIndex lock) {
  Contention& contention = get_contention(heads);
  ranges_.remove_holder(contention.range_queue, lock);
  ranges_.remove_lock(contention.range_queue, lock);
  if (!ranges_.has_range_lock(contention.range_queue) && get_held_modes(heads) == 0 &&
      contention.has_no_request()) {
    ranges_.destroy_queue(contention.range_queue);
    destroy_contention(heads);
  }
}

PoolIndex LockQueues::find_revocable_lock(const QueueHeads& heads, RangeView range,
                                          ModeMask modes) const {
  PoolIndex found = 0;
  visit_revocable(heads, modes & get_held_modes(heads), [&](PoolIndex lock) {
    found = found == 0 && get_range(lock).overlaps(range) ? lock : found;
  });
  return found;
}

[[gnu::noinline]] bool LockQueues::is_behind_overlapping_request(const QueueHeads& heads,
                                                                 PoolIndex lock, Mode mode,
                                                                 std::uint64_t sequence) const {
  const PoolIndex queue = find_range_queue(heads);
  const ModeMask modes = get_contention(heads).get_queued_modes();
  if (locks_[lock].held_mode) {
    return ranges_.find_other_lock(queue, Role::converting, lock, modes) != 0;
  }
  const ModeMask conflicting_modes = modes & get_conflict_mask(mode);
  return ranges_.find_other_lock(queue, Role::converting, lock, conflicting_modes) != 0 ||
         ranges_.find_other_lock(queue, Role::waiting, lock, conflicting_modes, sequence) != 0;
}

[[gnu::noinline]] bool LockQueues::overlaps_holder(const QueueHeads& heads, PoolIndex lock,
                                                   ModeMask modes) const {
  return ranges_.find_other_lock(find_range_queue(heads), Role::held, lock, modes) != 0;
}

bool LockQueues::overlaps_deferred_request(const QueueHeads& heads, PoolIndex lock,
                                           ModeMask modes) const {
  return find_first_deferred(heads) != 0 &&
         ranges_.find_deferred_lock(find_range_queue(heads), lock, modes) != 0;
}

bool LockQueues::is_request_excluded(PoolIndex lock, ModeMask excluded_modes) const {
  return (narrow_excluded_modes(lock, excluded_modes) &
          (get_mode_bit(requests_[locks_[lock].request].request.mode) | kUnknownRequest)) != 0;
}

std::vector<PoolIndex> LockQueues::find_blocked_requests(
    const QueueHeads& heads, const std::function<bool(const MasterLock&)>& is_blocker,
    ModeMask excluded_modes) const {
  std::vector<PoolIndex> holders;
  visit_holders(heads, get_conflict_mask(Mode::EX), [&](PoolIndex lock) {
    if (is_blocker(locks_[lock])) {
      holders.push_back(lock);
    }
  });
  if (holders.empty() && excluded_modes == 0) {
    return {};
  }
  const Contention& contention = get_contention(heads);
  std::vector<PoolIndex> requests;
  for (const RequestList* list :
       {&contention.converting, &contention.waiting, &contention.deferred, &contention.suspended}) {
    list->visit_all(requests_,
                    [&](PoolIndex pending) { requests.push_back(requests_[pending].lock); });
  }
  return ranges_.find_blocked_requests(holders, std::move(requests), [&](PoolIndex lock) {
    return is_request_excluded(lock, excluded_modes);
  });
}

[[gnu::noinline]] std::uint32_t LockQueues::grant_ready_requests(QueueHeads& heads,
                                                                 std::uint32_t max_count,
                                                                 ModeMask excluded_modes) {
  const PoolIndex queue = find_range_queue(heads);
  std::uint32_t count = 0;
  for (std::uint64_t examined_count = 0;
       count < max_count && examined_count < std::uint64_t{2} * max_count; ++examined_count) {
    const PoolIndex lock = ranges_.take_ready_queued(queue);
    if (lock == 0) {
      break;
    }
    const ModeRequest request = requests_[locks_[lock].request].request;
    PoolIndex blocker = ranges_.find_request_ahead(queue, lock, [](PoolIndex) { return true; });
    if (blocker == 0) {
      blocker = ranges_.find_other_lock(queue, Role::held, lock, get_conflict_mask(request.mode));
    }
    if (blocker != 0) {
      ranges_.watch_blocker(lock, blocker);
    } else if (!request.has_flag(kBehindWrites) && !is_request_excluded(lock, excluded_modes)) {
      withdraw_request(heads, lock);
      grant_request(heads, lock, request);
      ++count;
    } else {
      ranges_.exclude_request(queue, lock);
    }
  }
  return count;
}

[[gnu::noinline]] PoolIndex LockQueues::take_ready_deferred(const QueueHeads& heads) {
  const PoolIndex queue = find_range_queue(heads);
  while (const PoolIndex lock = ranges_.take_ready_deferred(queue)) {
    const PendingRequest& pending = requests_[locks_[lock].request];
    if (pending.is_suspended) {
      continue;
    }
    PoolIndex blocker =
        ranges_.find_deferred_lock(queue, lock, kAllModesMask, pending.deferred_sequence);
    if (blocker == 0) {
      blocker = find_revocable_lock(heads, get_range(lock),
                                    get_recalled_modes(get_mode_bit(pending.combined_mode)));
    }
    if (blocker == 0) {
      return locks_[lock].request;
    }
    ranges_.watch_blocker(lock, blocker);
  }
  return 0;
}

void LockQueues::wake_all_requests(const Contention& contention) {
  ranges_.wake_excluded_requests(contention.range_queue);
  contention.deferred.visit_all(requests_, [&](PoolIndex pending) {
    ranges_.wake_request(contention.range_queue, requests_[pending].lock);
  });
}

// A conversion is queued in any case, since that does not change what it waits for.
[[gnu::noinline]] void LockQueues::enqueue_blocked_overlapping(QueueHeads& heads, PoolIndex lock) {
  const auto try_enqueue = [&](PoolIndex candidate) {
    if (locks_[candidate].request == 0 || is_queued(candidate)) {
      return false;
    }
    if (const PendingRequest pending = requests_[locks_[candidate].request];
        can_wait(candidate, pending.request)) {
      locks_[candidate].held_mode ? enqueue_at_deferred_sequence(heads, pending)
                                  : enqueue_or_suspend(heads, pending);
    }
    return is_queued(candidate);
  };
  std::vector<PoolIndex> changed_locks{lock};
  // Those from before the first range need their positions too, or a takeover would put them last.
  if (has_requests(heads)) {
    for (const PendingRequest& pending : copy_requests(get_contention(heads).deferred)) {
      if (!can_wait(pending.lock, pending.request)) {
        suspend_deferred(get_contention(heads), locks_[pending.lock].request);
      } else if (pending.lock != lock && try_enqueue(pending.lock)) {
        changed_locks.push_back(pending.lock);
      }
    }
  }
  try_enqueue(lock);
  std::vector<PoolIndex> candidates;
  while (!changed_locks.empty()) {
    const PoolIndex changed = changed_locks.back();
    changed_locks.pop_back();
    const Mode mode = is_queued(changed) ? requests_[locks_[changed].request].combined_mode
                                         : locks_[changed].held_mode.value_or(Mode::NL);
    candidates.clear();
    ranges_.visit_other_locks(find_range_queue(heads), Role::unqueued, changed,
                              get_conflict_mask(mode),
                              [&](PoolIndex candidate) { candidates.push_back(candidate); });
    std::ranges::copy_if(candidates, std::back_inserter(changed_locks), try_enqueue);
  }
}

}  // namespace interlock
