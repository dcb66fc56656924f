#include "requester/wait_index.hpp"

namespace interlock {

[[gnu::noinline]] void WaitIndex::add_wait(PoolIndex lock) {
  waits_.push_back(requests_, locks_[lock].request);
  ++wait_count_;
  requests_[locks_[lock].request].is_leaf_wait = true;
  record_contention(lock);
}

[[gnu::noinline]] void WaitIndex::remove_wait(PoolIndex lock) {
  waits_.erase(requests_, locks_[lock].request);
  --wait_count_;
  requests_[locks_[lock].request].is_leaf_wait = false;
  non_leaf_waits_.erase(lock);
}

[[gnu::noinline]] void WaitIndex::add_undelivered_wait(PoolIndex lock) {
  undelivered_waits_.insert(lock);
  record_contention(lock);
}

[[gnu::noinline]] void WaitIndex::remove_undelivered_wait(PoolIndex lock) {
  undelivered_waits_.erase(lock);
}

void WaitIndex::remove_lock(LockIndex lock) {
  if (locks_[lock].has_blocked) {
    remove_blocking_lock(lock);
  }
}

[[gnu::noinline]] void WaitIndex::remove_blocking_lock(PoolIndex lock) {
  if (blocking_states_.erase(lock) != 0) {
    const std::pair entry(transactions_.get_transaction_id(lock), lock);
    blocking_locks_.erase(entry);
    strong_blocking_locks_.erase(entry);
  }
}

[[gnu::noinline]] void WaitIndex::update_blocking_lock(PoolIndex lock) {
  const auto state = blocking_states_.find(lock);
  if (state == blocking_states_.end()) {
    return;
  }
  ++edge_change_count_;
  const Mode held_mode = locks_[lock].held_mode.value_or(Mode::NL);
  if ((get_conflict_mask(held_mode) & state->second.blocked_modes) != 0) {
    index_held_mode(lock, state->second);
  } else {
    remove_blocking_lock(lock);
  }
}

void WaitIndex::index_held_mode(PoolIndex lock, BlockingLock& blocking_lock) {
  const Mode held_mode = locks_[lock].held_mode.value_or(Mode::NL);
  for (const Mode mode : kAllModes) {
    std::optional<std::uint32_t>& version = blocking_lock.hold_versions[get_mode_index(mode)];
    if (!is_at_least(held_mode, mode)) {
      version.reset();
    } else if (!version) {
      version = locks_[lock].version;
    }
  }
  const std::pair entry(transactions_.get_transaction_id(lock), lock);
  if (held_mode >= Mode::PR) {
    strong_blocking_locks_.insert(entry);
  } else {
    strong_blocking_locks_.erase(entry);
  }
}

Mode WaitIndex::get_mode_held_since(PoolIndex lock, std::uint32_t version) const {
  Mode held_mode = Mode::NL;
  if (const auto entry = blocking_states_.find(lock); entry != blocking_states_.end()) {
    const std::uint32_t current_version = locks_[lock].version;  // Versions wrap around.
    for (const Mode mode : kAllModes) {
      const std::optional<std::uint32_t> first_version =
          entry->second.hold_versions[get_mode_index(mode)];
      if (first_version && current_version - version <= current_version - *first_version) {
        held_mode = mode;
      }
    }
  }
  return held_mode;
}

PoolIndex WaitIndex::find_strong_blocking_lock(TransactionId transaction,
                                               PoolIndex previous_lock) const {
  for (const PoolIndex start : {previous_lock, PoolIndex{0}}) {
    const auto entry = strong_blocking_locks_.upper_bound({transaction, start});
    if (entry != strong_blocking_locks_.end() && entry->first == transaction) {
      return entry->second;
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
  BlockingLock& blocking_lock = blocking_states_[lock];
  blocking_lock.blocked_modes |= blocked_modes;
  blocking_locks_.emplace(transactions_.get_transaction_id(lock), lock);
  index_held_mode(lock, blocking_lock);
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
  if (request != 0 && requests_[request].is_leaf_wait && !is_leaf_wait(lock)) {
    requests_[request].is_leaf_wait = false;
    non_leaf_waits_.insert(lock);
  }
}

bool WaitIndex::is_leaf_wait(PoolIndex lock) const {
  const LockRecord& record = locks_[lock];
  if (record.held_mode || (record.transaction != 0 && record.links.next != lock)) {
    return false;  // It converts, or is not the only one of its transaction's active_locks.
  }
  const TransactionId transaction = transactions_.get_transaction_id(lock);
  const auto entry = blocking_locks_.lower_bound({transaction, 0});
  return entry == blocking_locks_.end() || entry->first != transaction;
}

}  // namespace interlock
