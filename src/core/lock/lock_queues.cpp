#include "lock/lock_queues.hpp"

#include <algorithm>
#include <boost/sort/spreadsort/integer_sort.hpp>
#include <vector>

namespace interlock {

MasterLockIndex LockQueues::create_lock(PoolIndex resource, MemberId owner, LockId id) {
  const MasterLockIndex lock = locks_.resolve_index(locks_.allocate());
  locks_[lock] = {.id = id, .owner = owner, .resource = resource};
  return lock;
}

void LockQueues::destroy_lock(QueueHeads& heads, MasterLockIndex lock) {
  withdraw_request(heads, lock);
  if (const std::optional<Mode> held_mode = locks_[lock].held_mode) {
    if (has_pending_notices()) [[unlikely]] {
      update_notice_scans(heads, lock, std::nullopt);
    }
    holders_.remove_holder(heads, lock, *held_mode);
  }
  if (has_ranges(heads)) [[unlikely]] {
    remove_from_range_queue(heads, lock);
  }
  locks_.free(lock);
}

void LockQueues::destroy_contention(QueueHeads& heads) {
  contentions_.free(holders_.get_contention(heads));
  holders_.set_contention(heads, 0);
}

void LockQueues::withdraw_request(QueueHeads& heads, MasterLockIndex lock) {
  if (locks_[lock].request == 0) {
    return;
  }
  Contention& contention = get_contention(heads);
  if (contention.range_queue != 0) [[unlikely]] {
    ranges_.remove_request(contention.range_queue, lock);
  }
  const PoolIndex pending = std::exchange(locks_[lock].request, 0);
  const std::size_t mode_index = get_mode_index(requests_[pending].request.mode);
  if (requests_[pending].is_indexed) [[unlikely]] {
    order_.remove_request(get_queue_id(lock), pending);
  }
  if (contention.unreported_request == pending) [[unlikely]] {
    contention.unreported_request = find_unreported_request(contention, pending);
  }
  if (requests_[pending].is_suspended) {
    contention.suspended.erase(requests_, pending);
  } else if (requests_[pending].sequence == 0) {
    contention.deferred.erase(requests_, pending);
  } else if (locks_[lock].held_mode) {
    contention.converting.erase(requests_, pending);
    --contention.converting_counts[mode_index];
  } else {
    contention.waiting.erase(requests_, pending);
    --contention.waiting_counts[mode_index];
  }
  --contention.pending_counts[get_mode_index(requests_[pending].combined_mode)];
  requests_.free(pending);
  if (contention.has_no_request() && contention.range_queue == 0) {
    destroy_contention(heads);
  }
}

void LockQueues::set_held_mode(QueueHeads& heads, MasterLockIndex lock, Mode mode,
                               bool is_revocable) {
  INTERLOCK_CHECK(is_compatible_with_others(heads, lock, mode) ||
                      is_at_least(locks_[lock].held_mode.value_or(Mode::NL), mode),
                  "incompatible grant: lock={} mode={} held_modes={:#b}", lock, get_mode_name(mode),
                  get_held_modes(heads));
  INTERLOCK_CHECK(!is_revocable || mode != Mode::NL, "lock={} is revocable in NL", lock);
  force_held_mode(heads, lock, mode, is_revocable);
}

void LockQueues::force_held_mode(QueueHeads& heads, MasterLockIndex lock, Mode mode,
                                 bool is_revocable) {
  // The held mode selects the queue of the lock's request.
  INTERLOCK_CHECK(locks_[lock].held_mode || !is_queued(lock), "lock={} is still waiting", lock);
  MasterLock& record = locks_[lock];
  const PoolIndex range_queue = find_range_queue(heads);
  if (range_queue != 0) [[unlikely]] {
    ranges_.remove_holder(range_queue, lock);
  }
  if (has_pending_notices()) [[unlikely]] {
    update_notice_scans(heads, lock, mode);
  }
  if (record.held_mode) {
    holders_.remove_holder(heads, lock, *record.held_mode);
  }
  if (record.held_mode != mode) {
    record.notified_modes = 0;
  }
  record.held_mode = mode;
  record.is_revocable = is_revocable;
  record.prefix_notified_mode_index = 0;
  holders_.add_holder(heads, lock, mode, is_revocable);
  if (range_queue != 0) [[unlikely]] {
    ranges_.add_holder(range_queue, lock);
  }
}

ModeMask LockQueues::get_counted_modes(const ModeCounts& counts) {
  ModeMask modes = 0;
  for (std::size_t index = 0; index < kModeCount; ++index) {
    modes |= (counts[index] == 0 ? 0U : 1U) << index;
  }
  return modes;
}

ModeMask LockQueues::get_pending_modes(const QueueHeads& heads) const {
  return has_requests(heads) ? get_counted_modes(get_contention(heads).pending_counts) : 0;
}

bool LockQueues::is_compatible_with_others(const QueueHeads& heads, MasterLockIndex lock,
                                           Mode mode) const {
  ModeMask other_modes = get_held_modes(heads);
  const MasterLock& record = locks_[lock];
  if (record.held_mode && record.links.next == lock) {
    other_modes &= ~get_mode_bit(*record.held_mode);  // It is the only holder of its mode.
  }
  const ModeMask conflicting_modes = other_modes & get_conflict_mask(mode);
  return conflicting_modes == 0 ||
         (has_ranges(heads) && !overlaps_holder(heads, lock, conflicting_modes));
}

bool LockQueues::Contention::blocks_new_request(Mode mode, std::uint64_t sequence) const {
  bool is_blocked = false;
  visit_modes(get_queued_modes() & get_conflict_mask(mode), [&](Mode queued_mode) {
    const std::size_t index = get_mode_index(queued_mode);
    is_blocked |= converting_counts[index] != 0 || first_waiting_sequences[index] < sequence;
  });
  return is_blocked;
}

bool LockQueues::is_behind_request(const QueueHeads& heads, MasterLockIndex lock, Mode mode,
                                   std::uint64_t sequence) const {
  const Contention& contention = get_contention(heads);
  if (contention.range_queue != 0) [[unlikely]] {
    return is_behind_overlapping_request(heads, lock, mode, sequence);
  }
  return locks_[lock].held_mode ? !contention.converting.is_empty()
                                : contention.blocks_new_request(mode, sequence);
}

bool LockQueues::can_grant(const QueueHeads& heads, MasterLockIndex lock, Mode mode,
                           ModeMask excluded_modes, std::uint64_t sequence) const {
  const std::optional<Mode> held_mode = locks_[lock].held_mode;
  if (is_at_least(held_mode.value_or(Mode::NL), mode)) {
    return true;
  }
  if (has_requests(heads) &&
      is_behind_request(heads, lock, mode, sequence != 0 ? sequence : UINT64_MAX)) {
    return false;
  }
  return (narrow_excluded_modes(lock, excluded_modes) &
          (get_mode_bit(mode) | (held_mode ? kUnknownRequest : 0))) == 0 &&
         is_compatible_with_others(heads, lock, mode);
}

bool LockQueues::has_irrevocable_conflict(const QueueHeads& heads, RangeView range,
                                          Mode mode) const {
  if (!range.is_whole()) {
    return find_holder(heads, range, get_conflict_mask(mode),
                       [](const MasterLock& holder) { return !holder.is_revocable; }) != 0;
  }
  bool has_conflict = false;
  visit_modes(get_held_modes(heads) & get_conflict_mask(mode), [&](Mode held_mode) {
    const PoolIndex last = holders_.get_holders(heads, held_mode).get_back(locks_);
    has_conflict = has_conflict || !locks_[last].is_revocable;
  });
  return has_conflict;
}

std::uint64_t LockQueues::find_first_sequence(const QueueHeads& heads, bool is_conversion,
                                              ModeMask modes) const {
  if (has_requests(heads)) {
    const Contention& contention = get_contention(heads);
    const RequestList& queue = is_conversion ? contention.converting : contention.waiting;
    for (PoolIndex index = queue.get_front(); index != 0;
         index = queue.get_next(requests_, index)) {
      if ((modes & get_mode_bit(requests_[index].request.mode)) != 0) {
        return requests_[index].sequence;
      }
    }
  }
  return UINT64_MAX;
}

bool LockQueues::has_revocable_lock(const QueueHeads& heads, ModeMask modes) const {
  for (modes &= get_held_modes(heads); modes != 0; modes &= modes - 1) {
    const PoolIndex first =
        holders_.get_holders(heads, kAllModes[std::countr_zero(modes)]).get_front();
    if (first != 0 && locks_[first].is_revocable) {
      return true;
    }
  }
  return false;
}

void LockQueues::grant_request(QueueHeads& heads, MasterLockIndex lock, ModeRequest request) {
  // PR and CW are incomparable, and the converter holds the old one until its grant arrives. PW
  // covers both meanwhile. After an adoption, a retained lock or an orphan may conflict with the
  // old one.
  const Mode old_mode = locks_[lock].held_mode.value_or(Mode::NL);
  if (!is_at_least(request.mode, old_mode) && !is_at_least(old_mode, request.mode)) {
    set_held_mode(heads, lock, request.mode);
    force_held_mode(heads, lock, Mode::PW, true);
    listener_.handle_grant(lock, request, 0);
    return;
  }
  set_held_mode(heads, lock, request.mode);
  listener_.handle_grant(lock, request, take_pending_notices(heads, lock));
}

PoolIndex LockQueues::insert_request(QueueHeads& heads, PoolIndex lock, ModeRequest request,
                                     std::uint64_t sequence, std::uint64_t deferred_sequence) {
  INTERLOCK_CHECK(locks_[lock].request == 0, "lock={} already has a request", lock);
  if (!has_requests(heads)) {
    holders_.set_contention(heads, contentions_.allocate());
  }
  Contention& contention = get_contention(heads);
  const PoolIndex pending = requests_.allocate();
  const Mode combined_mode = combine_modes(locks_[lock].held_mode.value_or(Mode::NL), request.mode);
  requests_[pending] = {.request = request,
                        .lock = lock,
                        .combined_mode = combined_mode,
                        .sequence = sequence,
                        .deferred_sequence = deferred_sequence};
  ++contention.pending_counts[get_mode_index(combined_mode)];
  locks_[lock].request = pending;
  if (sequence == 0) {
    contention.deferred.push_back(requests_, pending);
  } else if (locks_[lock].held_mode) {
    contention.converting.push_back(requests_, pending);
    ++contention.converting_counts[get_mode_index(request.mode)];
  } else {
    contention.waiting.push_back(requests_, pending);
    const std::size_t index = get_mode_index(request.mode);
    std::uint64_t& first_sequence = contention.first_waiting_sequences[index];
    first_sequence =
        contention.waiting_counts[index]++ == 0 ? sequence : std::min(first_sequence, sequence);
  }
  if (contention.range_queue != 0) [[unlikely]] {
    ranges_.add_request(contention.range_queue, lock);
  }
  return pending;
}

[[gnu::noinline]] void LockQueues::enqueue_request(QueueHeads& heads, PoolIndex lock,
                                                   ModeRequest request, std::uint64_t sequence) {
  INTERLOCK_CHECK(!request.has_flag(kNoWait), "lock={} queues a try-lock", lock);
  const PoolIndex pending =
      insert_request(heads, lock, request, sequence != 0 ? sequence : ++last_sequence_);
  INTERLOCK_CHECK(!needs_recall(heads, lock, requests_[pending].combined_mode),
                  "a local grant could overtake the queued request of lock={}", lock);
  Contention& contention = get_contention(heads);
  if (sequence != 0) [[unlikely]] {
    sort_request(contention, pending);
  }
  report_queued(contention, pending);
  notify_blockers_of_new_request(heads, lock, request.mode);
  report_conversion_deadlock(contention, pending);
}

void LockQueues::report_conversion_deadlock(const Contention& contention, PoolIndex pending) {
  const PendingRequest& conversion = requests_[pending];
  if (contention.range_queue != 0 && locks_[conversion.lock].held_mode) [[unlikely]] {
    ranges_.mark_overtaken_waiters(contention.range_queue, conversion.lock);
  }
  bool blocks_other_conversion = false;
  visit_modes(get_conflict_mask(locks_[conversion.lock].held_mode.value_or(Mode::NL)),
              [&](Mode mode) {
                blocks_other_conversion |= contention.converting_counts[get_mode_index(mode)] >
                                           (mode == conversion.request.mode ? 1U : 0U);
              });
  if (blocks_other_conversion && !conversion.request.has_flag(kBehindWrites)) {
    listener_.handle_conversion_deadlock(requests_[contention.converting.get_front()].lock,
                                         conversion);
  }
}

[[gnu::noinline]] void LockQueues::replace_request(QueueHeads& heads, PoolIndex lock,
                                                   ModeRequest request) {
  PendingRequest& pending = requests_[locks_[lock].request];
  INTERLOCK_CHECK(pending.request.has_flag(kBehindWrites) && pending.request.mode == request.mode,
                  "lock={} mode={}", lock, get_mode_name(request.mode));
  const PoolIndex range_queue = find_range_queue(heads);
  if (range_queue != 0) {
    ranges_.remove_request(range_queue, lock);
  }
  ModeCounts& counts = get_contention(heads).pending_counts;
  --counts[get_mode_index(pending.combined_mode)];
  pending.combined_mode = combine_modes(locks_[lock].held_mode.value_or(Mode::NL), request.mode);
  ++counts[get_mode_index(pending.combined_mode)];
  pending.request = request;
  if (range_queue != 0) {
    ranges_.add_request(range_queue, lock);
  }
}

[[gnu::noinline]] void LockQueues::report_position(const QueueHeads& heads, PoolIndex lock) {
  report_queued(get_contention(heads), locks_[lock].request);
  report_conversion_deadlock(get_contention(heads), locks_[lock].request);
}

void LockQueues::notify_blockers_of_new_request(QueueHeads& heads, PoolIndex lock, Mode mode) {
  const Contention& contention = get_contention(heads);
  const std::size_t mode_index = get_mode_index(mode);
  const std::uint32_t same_mode_count =
      contention.converting_counts[mode_index] + contention.waiting_counts[mode_index];
  if (same_mode_count == 1 || contention.range_queue != 0) {
    notify_blockers(heads, lock, mode);
  } else if (same_mode_count == 2) {
    // The first request for this mode notified every blocker except its own lock.
    contention.converting.visit_all(
        requests_, [&](PoolIndex converter) { notify_holder(heads, requests_[converter].lock); });
  }
}

void LockQueues::report_queued(const Contention& contention, PoolIndex pending) {
  if (const PoolIndex lock = requests_[pending].lock;
      !get_range(lock).is_whole() && !locks_[lock].held_mode) [[unlikely]] {
    return listener_.handle_queued(requests_[pending],
                                   ranges_.fix_conversion_sequence(contention.range_queue, lock));
  }
  const PoolIndex first_waiter = contention.waiting.get_front();
  listener_.handle_queued(requests_[pending], first_waiter != 0 ? requests_[first_waiter].sequence
                                                                : last_sequence_ + 1);
}

// The down-conversion ahead of a request with kBehindWrites would have served the earlier waiters.
// Otherwise a session that writes and converts in a loop would starve them.
PoolIndex LockQueues::find_next_request(const Contention& contention) const {
  const PoolIndex conversion = contention.converting.get_front();
  const PoolIndex waiter = contention.waiting.get_front();
  if (conversion == 0 || !requests_[conversion].request.has_flag(kBehindWrites)) [[likely]] {
    return conversion != 0 ? conversion : waiter;
  }
  return waiter != 0 && requests_[waiter].sequence < requests_[conversion].sequence &&
                 contention.converting.get_next(requests_, conversion) == 0
             ? waiter
             : 0;
}

std::uint32_t LockQueues::grant_queued(QueueHeads& heads, std::uint32_t max_count,
                                       ModeMask excluded_modes) {
  if (has_ranges(heads)) [[unlikely]] {
    return grant_ready_requests(heads, max_count, excluded_modes);
  }
  std::uint32_t count = 0;
  for (; count < max_count && has_requests(heads); ++count) {
    const PoolIndex front = find_next_request(get_contention(heads));
    if (front == 0 || (excluded_modes & kUnknownRequest) != 0) {
      break;
    }
    const PendingRequest pending = requests_[front];
    if ((excluded_modes & get_mode_bit(pending.request.mode)) != 0 ||
        !is_compatible_with_others(heads, pending.lock, pending.request.mode)) {
      break;
    }
    withdraw_request(heads, pending.lock);
    grant_request(heads, pending.lock, pending.request);
  }
  return count;
}

ModeMask LockQueues::take_pending_notices(const QueueHeads& heads, MasterLockIndex lock) {
  return has_requests(heads) ? take_contended_notices(heads, lock) : 0;
}

[[gnu::noinline]] ModeMask LockQueues::take_contended_notices(const QueueHeads& heads,
                                                              MasterLockIndex lock) {
  MasterLock& record = locks_[lock];
  if (!record.held_mode || record.is_revocable) {
    return 0;
  }
  const Contention& contention = get_contention(heads);
  const bool is_converting = is_queued(lock);
  ModeMask blocked_modes = 0;
  for (std::size_t index = kModeCount - 1; index != 0; --index) {
    const Mode mode = kAllModes[index];
    const std::uint32_t own_count =
        is_converting && requests_[record.request].request.mode == mode ? 1 : 0;
    if (contention.converting_counts[index] + contention.waiting_counts[index] > own_count &&
        (get_conflict_mask(*record.held_mode) & ~record.notified_modes & get_mode_bit(mode)) != 0 &&
        (contention.range_queue == 0 ||
         ranges_.overlaps_queued_request(contention.range_queue, lock, mode))) {
      blocked_modes |= get_mode_bit(mode);
      record.notified_modes |= get_modes_up_to(mode);
    }
  }
  return blocked_modes;
}

void LockQueues::notify_holder(const QueueHeads& heads, PoolIndex lock) {
  visit_modes(take_pending_notices(heads, lock),
              [&](Mode mode) { listener_.handle_blocking(lock, mode); });
}

[[gnu::noinline]] void LockQueues::defer_request(QueueHeads& heads, PoolIndex lock,
                                                 ModeRequest request, std::uint64_t sequence) {
  const PoolIndex pending =
      insert_request(heads, lock, request, 0, sequence != 0 ? sequence : ++last_sequence_);
  requests_[pending].has_assigned_sequence = sequence != 0;
  if (can_wait(lock, request)) {
    Contention& contention = get_contention(heads);
    (locks_[lock].held_mode ? contention.deferred_conversion_modes
                            : contention.deferred_new_modes) |= get_mode_bit(request.mode);
  }
}

PoolIndex LockQueues::take_decidable_request(const QueueHeads& heads) {
  const PoolIndex pending = find_first_deferred(heads);
  if (pending != 0 && has_ranges(heads)) {
    return take_ready_deferred(heads);
  }
  return pending == 0 ||
                 needs_recall(heads, requests_[pending].lock, requests_[pending].combined_mode)
             ? 0
             : pending;
}

bool LockQueues::can_wait(PoolIndex lock, ModeRequest request) const {
  return !request.has_flag(kNoWait) &&
         (request.has_flag(kBehindWrites) ||
          !is_at_least(locks_[lock].held_mode.value_or(Mode::NL), request.mode));
}

[[gnu::noinline]] void LockQueues::suspend_request(QueueHeads& heads, PoolIndex lock,
                                                   ModeRequest request) {
  defer_request(heads, lock, request);
  suspend_deferred(get_contention(heads), locks_[lock].request);
}

void LockQueues::suspend_deferred(Contention& contention, PoolIndex pending) {
  contention.deferred.erase(requests_, pending);
  contention.suspended.push_back(requests_, pending);
  requests_[pending].is_suspended = true;
}

std::vector<PendingRequest> LockQueues::copy_requests(const RequestList& queue) const {
  std::vector<PendingRequest> copies;
  queue.visit_all(requests_, [&](PoolIndex pending) { copies.push_back(requests_[pending]); });
  return copies;
}

void LockQueues::enqueue_at_deferred_sequence(QueueHeads& heads, const PendingRequest& pending) {
  withdraw_request(heads, pending.lock);
  enqueue_request(heads, pending.lock, pending.request, pending.deferred_sequence);
}

bool LockQueues::enqueue_blocked_suspended(QueueHeads& heads) {
  const auto has_blocked_request = [&](Mode mode) {
    const std::uint64_t sequence =
        get_contention(heads).last_suspended_sequences[get_mode_index(mode)];
    return sequence != 0 && ((get_held_modes(heads) & get_conflict_mask(mode)) != 0 ||
                             get_contention(heads).blocks_new_request(mode, sequence));
  };
  if (std::ranges::none_of(kAllModes, has_blocked_request)) {
    return false;
  }
  get_contention(heads).last_suspended_sequences = {};
  for (const PendingRequest& pending : copy_requests(get_contention(heads).suspended)) {
    if (can_wait(pending.lock, pending.request)) {
      enqueue_or_suspend(heads, pending);
    }
  }
  return true;
}

void LockQueues::enqueue_or_suspend(QueueHeads& heads, const PendingRequest& pending) {
  if (!is_compatible_with_others(heads, pending.lock, pending.request.mode) ||
      is_behind_request(heads, pending.lock, pending.request.mode, pending.deferred_sequence)) {
    return enqueue_at_deferred_sequence(heads, pending);
  }
  Contention& contention = get_contention(heads);
  std::uint64_t& last_sequence =
      contention.last_suspended_sequences[get_mode_index(pending.request.mode)];
  last_sequence = std::max(last_sequence, pending.deferred_sequence);
  if (!pending.is_suspended) {
    suspend_deferred(contention, locks_[pending.lock].request);
    listener_.handle_reserved_position(pending);
  }
}

[[gnu::noinline]] void LockQueues::enqueue_blocked_deferred(QueueHeads& heads, PoolIndex lock) {
  if (has_ranges(heads)) {
    return enqueue_blocked_overlapping(heads, lock);
  }
  // Each round may block further requests.
  while (has_requests(heads)) {
    Contention& contention = get_contention(heads);
    // Conversions keep their order whatever their modes.
    ModeMask affected_modes = contention.get_queued_modes() != 0 ? kAllModesMask : 0;
    visit_modes(get_held_modes(heads),
                [&](Mode mode) { affected_modes |= get_conflict_mask(mode); });
    const ModeMask new_modes = contention.deferred_new_modes & affected_modes;
    const ModeMask conversion_modes = contention.deferred_conversion_modes & affected_modes;
    if (new_modes == 0 && conversion_modes == 0) {
      if (enqueue_blocked_suspended(heads)) {
        continue;
      }
      return;
    }
    contention.deferred_new_modes &= ~new_modes;
    contention.deferred_conversion_modes &= ~conversion_modes;
    for (const PendingRequest& pending : copy_requests(contention.deferred)) {
      const bool is_conversion = locks_[pending.lock].held_mode.has_value();
      if (!can_wait(pending.lock, pending.request)) {
        // Otherwise each later request would copy it again.
        suspend_deferred(get_contention(heads), locks_[pending.lock].request);
      } else if (((is_conversion ? conversion_modes : new_modes) &
                  get_mode_bit(pending.request.mode)) != 0) {
        is_conversion ? enqueue_at_deferred_sequence(heads, pending)
                      : enqueue_or_suspend(heads, pending);
      }
    }
  }
}

void LockQueues::restore_request(QueueHeads& heads, PoolIndex lock, ModeRequest request,
                                 std::uint64_t sequence) {
  reserve_sequences(sequence);
  const PoolIndex pending = insert_request(heads, lock, request, sequence);
  sort_request(get_contention(heads), pending);
  notify_blockers_of_new_request(heads, lock, request.mode);
  const Contention& contention = get_contention(heads);
  if (contention.range_queue != 0 && locks_[lock].held_mode) {
    ranges_.mark_overtaken_waiters(contention.range_queue, lock);
  } else if (!get_range(lock).is_whole() && !contention.converting.is_empty()) {
    report_queued(contention, pending);
  }
}

void LockQueues::clear() {
  locks_.clear();
  holders_.clear();
  requests_.clear();
  contentions_.clear();
  ranges_.clear();
  order_.clear();
  unreported_resources_.clear();
  notified_resources_.clear();
  notice_scans_.clear();
  grant_scan_numbers_ = {};
}

std::uint32_t LockQueues::count_locks(const QueueHeads& heads, std::uint32_t max_count) const {
  std::uint32_t count = 0;
  find_holder(heads, kAllModesMask, [&](const MasterLock&) { return ++count >= max_count; });
  if (has_requests(heads)) {
    const Contention& contention = get_contention(heads);
    for (const RequestList* queue :
         {&contention.waiting, &contention.deferred, &contention.suspended}) {
      for (PoolIndex pending = queue->get_front(); pending != 0 && count < max_count;
           pending = queue->get_next(requests_, pending)) {
        count += locks_[requests_[pending].lock].held_mode ? 0 : 1;
      }
    }
  }
  return std::min(count, max_count);
}

[[gnu::noinline]] void LockQueues::sort_request(Contention& contention, PoolIndex pending) {
  const PoolIndex lock = requests_[pending].lock;
  order_.sort_request(get_queue_id(lock),
                      locks_[lock].held_mode ? contention.converting : contention.waiting, pending);
}

void LockQueues::sort_deferred_requests(RequestList& queue) {
  std::vector<std::pair<std::uint64_t, PoolIndex>> positions;
  queue.visit_all(requests_, [&](PoolIndex pending) {
    positions.emplace_back(requests_[pending].deferred_sequence, pending);
  });
  if (std::ranges::is_sorted(positions)) {
    return;
  }
  boost::sort::spreadsort::integer_sort(
      positions.begin(), positions.end(),
      [](const auto& position, unsigned bit_count) { return position.first >> bit_count; });
  queue = {};
  for (const auto& [sequence, pending] : positions) {
    queue.push_back(requests_, pending);
  }
}

// Needs sorted queues. Otherwise grant_queued() would let a waiter overtake a deferred request.
void LockQueues::decide_requests_ahead_of_waiters(QueueHeads& heads, ModeMask excluded_modes) {
  const Contention& contention = get_contention(heads);
  if (contention.waiting.is_empty()) {
    return;
  }
  const std::uint64_t last_sequence = requests_[contention.waiting.get_back(requests_)].sequence;
  for (const PendingRequest& pending : copy_requests(contention.deferred)) {
    if (pending.deferred_sequence > last_sequence ||
        needs_recall(heads, pending.lock, pending.combined_mode)) {
      break;
    }
    if (!can_wait(pending.lock, pending.request)) {
      continue;
    }
    if (!pending.request.has_flag(kBehindWrites) &&
        can_grant(heads, pending.lock, pending.request.mode, excluded_modes,
                  pending.deferred_sequence)) {
      withdraw_request(heads, pending.lock);
      grant_request(heads, pending.lock, pending.request);
    } else {
      enqueue_at_deferred_sequence(heads, pending);
    }
  }
}

void LockQueues::resume_granting(QueueHeads& heads, ModeMask excluded_modes,
                                 std::uint32_t max_count) {
  if (!has_requests(heads)) {
    return;
  }
  while (const PoolIndex pending = get_contention(heads).suspended.get_front()) {
    get_contention(heads).suspended.erase(requests_, pending);
    get_contention(heads).deferred.push_back(requests_, pending);
    requests_[pending].is_suspended = false;
  }
  sort_deferred_requests(get_contention(heads).deferred);
  decide_requests_ahead_of_waiters(heads, excluded_modes);
  if (has_ranges(heads)) {
    wake_all_requests(get_contention(heads));
  }
  grant_queued(heads, max_count, excluded_modes);
  if (!has_requests(heads)) {
    return;
  }
  Contention& contention = get_contention(heads);
  contention.last_unreported_sequence = last_sequence_;
  contention.unreported_request = find_unreported_request(contention, 0);
  report_requests(contention, max_count);
  if (const PoolIndex pending = contention.unreported_request) {
    unreported_resources_.push_back(locks_[requests_[pending].lock].resource);
  }
}

[[gnu::noinline]] PoolIndex LockQueues::find_unreported_request(const Contention& contention,
                                                                PoolIndex pending) const {
  const auto is_unreported = [&](PoolIndex next) {
    return next != 0 && requests_[next].sequence <= contention.last_unreported_sequence;
  };
  const bool is_waiter = pending != 0 && !locks_[requests_[pending].lock].held_mode;
  const RequestList& queue = is_waiter ? contention.waiting : contention.converting;
  PoolIndex next = pending != 0 ? queue.get_next(requests_, pending) : queue.get_front();
  if (!is_waiter && !is_unreported(next)) {
    next = contention.waiting.get_front();
  }
  return is_unreported(next) ? next : 0;
}

std::uint32_t LockQueues::report_requests(Contention& contention, std::uint32_t max_count) {
  std::uint32_t count = 0;
  for (; count < max_count && contention.unreported_request != 0; ++count) {
    const PoolIndex pending = contention.unreported_request;
    contention.unreported_request = find_unreported_request(contention, pending);
    report_queued(contention, pending);
  }
  return count;
}

// A slot that another queued lock has taken since only causes a needless report.
void LockQueues::report_positions(std::uint32_t max_count, const HeadsFinder& find_heads) {
  for (std::uint32_t count = 0; count < max_count && has_unreported_positions();) {
    if (unreported_resources_.empty()) {
      ++count;
      if (const PoolIndex lock = ranges_.take_overtaken_waiter();
          locks_.contains(lock) && is_queued(lock)) {
        report_queued(get_contention(*find_heads(locks_[lock].resource)), locks_[lock].request);
      }
    } else if (const QueueHeads* const heads = find_heads(unreported_resources_.front());
               heads != nullptr && has_requests(*heads) &&
               get_contention(*heads).unreported_request != 0) {
      count += report_requests(get_contention(*heads), max_count - count);
    } else {
      unreported_resources_.pop_front();
    }
  }
}

}  // namespace interlock
