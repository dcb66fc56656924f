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

void RequesterWaitSource::list_non_leaf_waits(std::vector<LockId>& locks) const {
  for (const PoolIndex lock : index_.get_non_leaf_waits()) {
    locks.push_back(table_.get_lock_id(lock));
  }
  for (const PoolIndex lock : index_.get_undelivered_waits()) {
    locks.push_back(table_.get_lock_id(lock));
  }
}

void RequesterWaitSource::list_leaf_waits(std::vector<LockId>& locks) const {
  index_.get_waits().visit_all(table_.get_requests(), [&](PoolIndex index) {
    if (const RequestRecord& request = table_.get_requests()[index]; request.is_leaf_wait) {
      locks.push_back(table_.get_lock_id(request.lock));
    }
  });
}

std::uint32_t RequesterWaitSource::get_leaf_wait_count() const {
  return index_.get_wait_count() - index_.get_non_leaf_waits().size();
}

std::optional<WaitRecord> RequesterWaitSource::find_wait(LockId id) const {
  const PoolIndex lock = find_live_lock(id);
  if (lock == 0 || table_.is_cancelled(lock) ||
      !(table_.has_request(lock, RequestState::queued) ||
        (table_.has_final_grant(lock) && index_.get_undelivered_waits().contains(lock)))) {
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
                    .is_leaf = request.is_leaf_wait};
}

void RequesterWaitSource::list_blocking_locks(TransactionId transaction,
                                              std::vector<LockId>& locks) const {
  const WaitIndex::TransactionEntries& entries = index_.get_blocking_locks();
  std::for_each(entries.lower_bound({transaction, 0}),
                entries.upper_bound({transaction, UINT32_MAX}),
                [&](const auto& entry) { locks.push_back(table_.get_lock_id(entry.second)); });
}

bool RequesterWaitSource::try_list_all_blocking_locks(std::size_t max_count,
                                                      std::vector<LockId>& locks) const {
  if (index_.get_blocking_locks().size() > max_count) {
    return false;
  }
  for (const auto& [transaction, lock] : index_.get_blocking_locks()) {
    locks.push_back(table_.get_lock_id(lock));
  }
  return true;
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
  return HoldRecord{
      {id, table_[lock].version}, summarize_part(lock), table_[lock].name.get_view(), *held_mode};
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

bool RequesterWaitSource::cancel_victim(LockVersion victim) {
  const std::optional<WaitRecord> wait = find_wait(victim.lock);
  if (!wait || wait->lock.version != victim.version) {
    return false;
  }
  completer_.fail_request(table_.find_lock(victim.lock), StatusCode::deadlock);
  return true;
}

}  // namespace interlock
