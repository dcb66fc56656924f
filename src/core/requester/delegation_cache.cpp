#include "requester/delegation_cache.hpp"

namespace interlock {

PoolIndex DelegationCache::find_usable(const HashedName& name, Mode mode) const {
  const auto entry = open_locks_.find(make_key(name, mode));
  if (entry == open_locks_.end()) {
    return 0;
  }
  const LockRecord& record = table_[entry->second];
  return record.held_mode == mode && record.name.get_view() == name.bytes &&
                 context_.view.contains(record.master)
             ? entry->second
             : 0;
}

PoolIndex DelegationCache::create_delegation(const HashedName& name, Mode mode) {
  const std::uint64_t key = make_key(name, mode);
  if (get_size() >= policy_.max_delegation_count || open_locks_.contains(key)) {
    return 0;
  }
  const PoolIndex lock = table_.create_lock(name.bytes, {});
  table_[lock].delegation = delegations_.allocate();
  get_delegation(lock) = {.lock = lock, .key = key};
  open_locks_.emplace(key, lock);
  schedule_expiry(lock);
  return lock;
}

void DelegationCache::close_delegation(PoolIndex lock) {
  Delegation& delegation = get_delegation(lock);
  if (!std::exchange(delegation.is_closed, true)) {
    open_locks_.erase(delegation.key);
  }
}

void DelegationCache::destroy_delegation(PoolIndex lock) {
  close_delegation(lock);
  delegations_.free(std::exchange(table_[lock].delegation, 0));
}

void DelegationCache::cover_lock(PoolIndex lock, PoolIndex delegation_lock) {
  Delegation& delegation = get_delegation(delegation_lock);
  LockRecord& record = table_[lock];
  record.binding = Binding::covered;
  record.master = table_[delegation_lock].master;
  record.delegation = table_[delegation_lock].delegation;
  record.covered_index = delegation.covered_locks.size();
  delegation.covered_locks.push_back(lock);
  delegation.was_used = true;
}

void DelegationCache::uncover_lock(PoolIndex lock) {
  Delegation& delegation = get_delegation(lock);
  if (is_owed_notice(lock)) {
    swap_covered_lock(delegation, lock, --delegation.unnotified_count);
  }
  swap_covered_lock(delegation, lock, delegation.covered_locks.size() - 1);
  delegation.covered_locks.pop_back();
  table_[lock].delegation = 0;
  table_[lock].binding = Binding::unsent;
}

void DelegationCache::swap_covered_lock(Delegation& delegation, PoolIndex lock,
                                        std::uint32_t index) {
  const PoolIndex other_lock = std::exchange(delegation.covered_locks[index], lock);
  const std::uint32_t old_index = std::exchange(table_[lock].covered_index, index);
  delegation.covered_locks[old_index] = other_lock;
  table_[other_lock].covered_index = old_index;
}

void DelegationCache::begin_notices(PoolIndex delegation_lock, Mode blocked_mode) {
  Delegation& delegation = get_delegation(delegation_lock);
  delegation.notified_modes |= get_modes_up_to(blocked_mode);
  delegation.blocked_mode = blocked_mode;
  delegation.unnotified_count = delegation.covered_locks.size();
  notifying_locks_.push_back(table_.get_lock_id(delegation_lock));
}

PoolIndex DelegationCache::take_unnotified_lock(PoolIndex delegation_lock) {
  Delegation& delegation = get_delegation(delegation_lock);
  return delegation.unnotified_count != 0 ? delegation.covered_locks[--delegation.unnotified_count]
                                          : 0;
}

PoolIndex DelegationCache::find_notifying_delegation() {
  for (; !notifying_locks_.empty(); notifying_locks_.pop_front()) {
    const PoolIndex lock = table_.find_record(notifying_locks_.front());
    if (lock != 0 && table_[lock].is_delegation() && get_delegation(lock).unnotified_count != 0) {
      return lock;
    }
  }
  return 0;
}

void DelegationCache::schedule_expiry(PoolIndex lock) {
  expiry_queue_.emplace_back(context_.now + policy_.delegation_lifetime, table_.get_lock_id(lock));
}

PoolIndex DelegationCache::take_expired() {
  const PoolIndex lock = table_.find_record(expiry_queue_.front().second);
  expiry_queue_.pop_front();
  if (lock == 0 || !table_[lock].is_delegation() || get_delegation(lock).is_closed) {
    return 0;
  }
  Delegation& delegation = get_delegation(lock);
  if (std::exchange(delegation.was_used, false) || !delegation.covered_locks.empty()) {
    schedule_expiry(lock);
    return 0;
  }
  return lock;
}

}  // namespace interlock
