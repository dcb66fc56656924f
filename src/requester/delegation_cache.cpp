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
  std::vector<PoolIndex>& covered_locks = get_delegation(lock).covered_locks;
  LockRecord& record = table_[lock];
  table_[covered_locks.back()].covered_index = record.covered_index;
  covered_locks[record.covered_index] = covered_locks.back();
  covered_locks.pop_back();
  record.delegation = 0;
  record.binding = Binding::unsent;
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
