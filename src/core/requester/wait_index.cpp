#include "requester/wait_index.hpp"

namespace interlock {

[[gnu::noinline]] void WaitIndex::add_wait(PoolIndex lock) {
  waits_.push_back(requests_, locks_[lock].request);
  ++wait_count_;
  leaf_waits_.insert(locks_[lock].request);
  if (locks_[lock].held_mode) {
    conversions_.insert(locks_[lock].request);
  }
  record_contention(lock);
}

[[gnu::noinline]] void WaitIndex::remove_wait(PoolIndex lock) {
  waits_.erase(requests_, locks_[lock].request);
  --wait_count_;
  for (PoolIndexSet* const waits : {&non_leaf_waits_, &leaf_waits_, &conversions_}) {
    waits->erase(locks_[lock].request);
  }
}

[[gnu::noinline]] void WaitIndex::add_undelivered_wait(PoolIndex lock) {
  if (requests_[locks_[lock].request].request.has_flag(kAdoption)) {
    return;  // It is in no queue, and the waiters depend on the orphan until it is delivered.
  }
  non_leaf_waits_.insert(locks_[lock].request);
  record_contention(lock);
}

[[gnu::noinline]] void WaitIndex::remove_undelivered_wait(PoolIndex lock) {
  non_leaf_waits_.erase(locks_[lock].request);
}

void WaitIndex::remove_lock(LockIndex lock) {
  if (locks_[lock].has_blocked) {
    remove_blocking_lock(lock);
  }
}

[[gnu::noinline]] void WaitIndex::remove_blocking_lock(PoolIndex lock) {
  if (const PoolIndex entry = blocking_locks_.find_entry(lock)) {
    blocking_locks_.remove_entry(entry);
  }
}

[[gnu::noinline]] void WaitIndex::update_blocking_lock(PoolIndex lock) {
  const PoolIndex entry = blocking_locks_.find_entry(lock);
  if (entry == 0) {
    return;
  }
  ++edge_change_count_;
  const Mode held_mode = locks_[lock].held_mode.value_or(Mode::NL);
  if ((get_conflict_mask(held_mode) & blocking_locks_[entry].blocked_modes) != 0) {
    index_held_mode(entry);
  } else {
    blocking_locks_.remove_entry(entry);
  }
}

void WaitIndex::index_held_mode(PoolIndex entry) {
  const LockRecord& record = locks_[blocking_locks_[entry].lock];
  const Mode held_mode = record.held_mode.value_or(Mode::NL);
  for (const Mode mode : kAllModes) {
    std::optional<std::uint32_t>& version =
        blocking_locks_[entry].hold_versions[get_mode_index(mode)];
    if (!is_at_least(held_mode, mode)) {
      version.reset();
    } else if (!version) {
      version = record.version;
    }
  }
  blocking_locks_.set_strength(entry, held_mode >= Mode::PR);
}

Mode WaitIndex::get_mode_held_since(PoolIndex lock, std::uint32_t version) const {
  Mode held_mode = Mode::NL;
  if (const PoolIndex entry = blocking_locks_.find_entry(lock)) {
    const std::uint32_t current_version = locks_[lock].version;  // Versions wrap around.
    for (const Mode mode : kAllModes) {
      const std::optional<std::uint32_t> first_version =
          blocking_locks_[entry].hold_versions[get_mode_index(mode)];
      if (first_version && current_version - version <= current_version - *first_version) {
        held_mode = mode;
      }
    }
  }
  return held_mode;
}

PoolIndex WaitIndex::find_strong_blocking_lock(TransactionId transaction,
                                               PoolIndex previous_lock) const {
  const PoolIndex previous = previous_lock != 0 ? blocking_locks_.find_entry(previous_lock) : 0;
  for (const PoolIndex entry : {previous != 0 ? blocking_locks_.get_next_entry(previous) : 0,
                                blocking_locks_.find_first_entry(transaction)}) {
    if (entry != 0 && blocking_locks_[entry].transaction == transaction &&
        blocking_locks_[entry].is_strong) {
      return blocking_locks_[entry].lock;
    }
  }
  return 0;
}

[[gnu::noinline]] void WaitIndex::add_lock(PoolIndex lock) {
  if (locks_[lock].has_blocked) {
    add_blocking_lock(lock, kAllModesMask);
  }
  if (locks_[lock].has_blocked || locks_[lock].request != 0) {
    record_contention(lock);
  }
}

void WaitIndex::record_notice(PoolIndex lock, ModeMask blocked_modes) {
  add_blocking_lock(lock, blocked_modes);
  record_contention(lock);
}

void WaitIndex::add_blocking_lock(PoolIndex lock, ModeMask blocked_modes) {
  const PoolIndex entry = blocking_locks_.add_lock(lock, transactions_.get_transaction_id(lock));
  blocking_locks_[entry].blocked_modes |= blocked_modes;
  index_held_mode(entry);
}

void WaitIndex::remove_transaction(PoolIndex transaction) {
  if (transactions_[transaction].is_joined) {
    joined_parts_.erase({transactions_[transaction].id, transaction});
  }
}

[[gnu::noinline]] void WaitIndex::record_contention(PoolIndex lock) {
  ++edge_change_count_;
  reclassify_wait(lock);
  const PoolIndex transaction = locks_[lock].transaction;
  if (transaction == 0) {
    return;
  }
  // A leaf wait was the only active lock when it was queued, so it is still the first.
  if (const PoolIndex first_lock = transactions_[transaction].active_locks.get_front()) {
    reclassify_wait(first_lock);
  }
  if (transactions_[transaction].is_joined) {
    joined_parts_.insert({transactions_[transaction].id, transaction});
  }
}

void WaitIndex::reclassify_wait(PoolIndex lock) {
  const PoolIndex request = locks_[lock].request;
  if (leaf_waits_.contains(request) && !is_leaf_wait(lock)) {
    leaf_waits_.erase(request);
    non_leaf_waits_.insert(request);
  }
}

bool WaitIndex::is_leaf_wait(PoolIndex lock) const {
  const LockRecord& record = locks_[lock];
  if (record.held_mode || (record.transaction != 0 && record.links.next != lock)) {
    return false;  // It converts, or is not the only one of its transaction's active_locks.
  }
  return blocking_locks_.find_first_entry(transactions_.get_transaction_id(lock)) == 0;
}

}  // namespace interlock
