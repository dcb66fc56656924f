#include "requester/requester_wait_source.hpp"

namespace interlock {

MonotonicTime RequesterWaitSource::get_oldest_wait_time() const {
  const PoolIndex request = index_.get_waits().get_front();
  return request != 0 ? table_.get_requests()[request].queued_time : kNever;
}

std::uint64_t RequesterWaitSource::get_edge_change_count() const {
  return index_.get_edge_change_count();
}

std::vector<TransactionId> RequesterWaitSource::list_joined_transactions(
    std::size_t max_count) const {
  std::vector<TransactionId> transactions;
  const WaitIndex::TransactionEntries& parts = index_.get_joined_parts();
  for (auto part = parts.begin(); part != parts.end() && transactions.size() < max_count;
       part = parts.upper_bound({part->first, UINT32_MAX})) {
    transactions.push_back(part->first);
  }
  return transactions;
}

const PoolIndexSet& RequesterWaitSource::get_indexes(LockSet set) const {
  return set == LockSet::non_leaf_waits ? index_.get_non_leaf_waits()
         : set == LockSet::leaf_waits   ? index_.get_leaf_waits()
         : set == LockSet::conversions  ? index_.get_conversions()
                                        : index_.get_blocking_locks().get_entries();
}

std::uint32_t RequesterWaitSource::get_lock_count(LockSet set) const {
  return get_indexes(set).get_size();
}

std::uint32_t RequesterWaitSource::scan_locks(LockSet set, std::uint32_t cursor,
                                              std::vector<LockId>& locks) const {
  const PoolIndexSet& indexes = get_indexes(set);
  std::array<PoolIndex, kLockBatchSize> batch{};
  std::size_t count = 0;
  for (cursor = indexes.find_next(cursor); cursor != 0 && count < batch.size();
       cursor = indexes.find_next(cursor + 1)) {
    batch[count++] = set == LockSet::blocking_locks ? index_.get_blocking_locks()[cursor].lock
                                                    : table_.get_requests()[cursor].lock;
  }
  for (const PoolIndex lock : std::span(batch).first(count)) {
    table_.get_locks().prefetch_record(lock);
  }
  for (const PoolIndex lock : std::span(batch).first(count)) {
    locks.push_back(table_.get_lock_id(lock));
  }
  return cursor;
}

void RequesterWaitSource::prefetch_locks(std::span<const LockId> locks) const {
  for (const LockId id : locks) {
    table_.get_locks().prefetch_record(get_record_index(id));
  }
  for (const LockId id : locks) {
    if (const LockIndex lock = table_.find_record(id); lock != 0) {
      table_.get_requests().prefetch_record(table_[lock].request);
      table_.get_transactions().get_records().prefetch_record(table_[lock].transaction);
    }
  }
}

void RequesterWaitSource::list_recent_waits(MonotonicTime time, std::vector<LockId>& locks) const {
  const Pool<RequestRecord>& requests = table_.get_requests();
  PoolIndex request = index_.get_waits().get_back(requests);
  for (std::size_t count = std::min<std::size_t>(index_.get_wait_count(), kLockBatchSize);
       count != 0 && requests[request].queued_time >= time; --count) {
    if (index_.get_non_leaf_waits().contains(request)) {
      locks.push_back(table_.get_lock_id(requests[request].lock));
    }
    request = requests[request].links.previous;
  }
}

bool RequesterWaitSource::try_list_named_locks(std::uint64_t name_hash, std::size_t max_count,
                                               std::vector<LockId>& locks) {
  const auto append_lock = [&](PoolIndex lock) {
    const LockRecord& record = table_[lock];
    if ((record.request != 0 ||
         (record.has_blocked && index_.get_blocking_locks().find_entry(lock) != 0)) &&
        HashedName(record.name.get_view()).hash == name_hash) {
      locks.push_back(table_.get_lock_id(lock));
    }
  };
  return table_.visit_named_locks(name_hash, append_lock, max_count);
}

bool RequesterWaitSource::try_list_part_waits(LockId lock, std::vector<LockId>& locks) const {
  const PoolIndex transaction = table_[table_.find_lock(lock)].transaction;
  if (transaction == 0) {
    locks.push_back(lock);
    return true;
  }
  const std::vector<PoolIndex> active_locks =
      table_.get_transactions().list_active_locks(transaction, kLockBatchSize);
  for (const PoolIndex active_lock : active_locks) {
    locks.push_back(table_.get_lock_id(active_lock));
  }
  return active_locks.size() < kLockBatchSize;
}

std::optional<WaitRecord> RequesterWaitSource::find_wait(LockId id) const {
  const PoolIndex lock = find_live_lock(id);
  if (lock == 0 || table_.is_cancelled(lock) ||
      !((table_.has_request(lock, RequestState::queued) &&
         !table_.get_request(lock).has_resumed_successor) ||
        (table_.has_final_grant(lock) &&
         index_.get_non_leaf_waits().contains(table_[lock].request)))) {
    return std::nullopt;
  }
  const LockRecord& record = table_[lock];
  if (record.is_attached && table_.get_transactions()[record.transaction].is_ending) {
    return std::nullopt;  // A later slice detaches it.
  }
  const RequestRecord& request = table_.get_request(lock);
  return WaitRecord{.lock = {id, record.version},
                    .transaction = summarize_part(lock),
                    .name = record.name.get_view(),
                    .held_mode = record.held_mode,
                    .requested_mode = request.request.mode,
                    .sequence = table_.has_final_grant(lock) ? kGrantedSequence : request.sequence,
                    .first_waiter_sequence = request.first_waiter_sequence,
                    .queued_time = request.queued_time,
                    .is_leaf = index_.get_leaf_waits().contains(record.request),
                    .range = table_.get_range(lock),
                    .has_several_blockers = request.has_several_blockers,
                    .dispatch_time = request.dispatch_time,
                    .first_confirmation_time = request.first_confirmation_time};
}

void RequesterWaitSource::list_blocking_locks(TransactionId transaction,
                                              std::vector<LockId>& locks) const {
  const BlockingLockTable& entries = index_.get_blocking_locks();
  const PoolIndex first_entry = entries.find_first_entry(transaction);
  for (PoolIndex entry = first_entry; entry != 0;) {
    locks.push_back(table_.get_lock_id(entries[entry].lock));
    entry = entries.get_next_entry(entry) != first_entry ? entries.get_next_entry(entry) : 0;
  }
}

std::optional<HoldRecord> RequesterWaitSource::find_hold(LockId id) const {
  const PoolIndex lock = find_live_lock(id);
  std::optional<Mode> held_mode = lock != 0 ? table_.find_application_mode(lock) : std::nullopt;
  if (!held_mode) {
    return std::nullopt;
  }
  // The waiters depend on the disk and not on an ending transaction.
  if (const PoolIndex transaction = table_[lock].transaction;
      transaction != 0 && table_.get_transactions()[transaction].is_ending) {
    return std::nullopt;
  }
  // A conversion between PR and CW gives up its mode without waiting for its transaction, so only
  // what both modes exclude is certain to stay blocked.
  if (table_[lock].request != 0 &&
      !is_at_least(table_.get_request(lock).request.mode, *held_mode)) {
    held_mode = Mode::CR;
  }
  return HoldRecord{{id, table_[lock].version},
                    summarize_part(lock),
                    table_[lock].name.get_view(),
                    *held_mode,
                    table_.get_range(lock)};
}

std::optional<HoldRecord> RequesterWaitSource::find_hold_since(LockVersion lock) const {
  std::optional<HoldRecord> hold = find_hold(lock.lock);
  if (hold) {
    hold->held_mode = intersect_modes(
        hold->held_mode, index_.get_mode_held_since(table_.find_lock(lock.lock), lock.version));
  }
  return hold;
}

PoolIndex RequesterWaitSource::find_live_lock(LockId id) const {
  const PoolIndex lock = table_.find_lock(id);
  return lock != 0 && !context_.observer->is_client_stopped(table_[lock].notice_context) ? lock : 0;
}

TransactionSummary RequesterWaitSource::summarize_part(PoolIndex lock) const {
  TransactionSummary summary = table_.summarize_transaction(lock);
  summary.part_index = table_[lock].transaction;
  return summary;
}

void RequesterWaitSource::record_confirmation(MonotonicTime now, LockId lock) {
  MonotonicTime& time = table_.get_request(table_.find_lock(lock)).first_confirmation_time;
  time = std::min(time, now);
}

bool RequesterWaitSource::cancel_victim(LockVersion victim) {
  const std::optional<WaitRecord> wait = find_wait(victim.lock);
  if (!wait || wait->lock.version != victim.version) {
    return false;
  }
  completer_.fail_request(table_.find_lock(victim.lock), StatusCode::deadlock);
  return true;
}

}  // namespace interlock
