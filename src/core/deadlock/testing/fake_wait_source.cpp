#include "deadlock/testing/fake_wait_source.hpp"

#include "base/name.hpp"

namespace interlock::deadlock {

void FakeWaitSource::add_lock(MonotonicTime now, LockId lock, const LockSpec& spec) {
  locks_.emplace(lock, Lock{spec, now});
  ++transactions_[spec.transaction].lock_count;
  locks_by_name_hash_[HashedName(spec.name).hash].push_back(lock);
  if (spec.requested_mode) {
    transactions_[spec.transaction].requests.push_back(lock);
    waits_.insert(lock);
    record_edge_change(spec);
  }
}

void FakeWaitSource::add_blocking_notice(LockId lock) {
  if (transactions_.at(get_lock(lock).spec.transaction).blocking_locks.insert(lock).second) {
    blocking_locks_.insert(lock);
    record_edge_change(get_lock(lock).spec);
  }
}

// A transaction begins on the node that make_hold() selects, and has joined on any other.
void FakeWaitSource::record_edge_change(const LockSpec& spec) {
  ++edge_change_count_;
  ++transactions_[spec.transaction].edge_change_count;
  if (spec.node != spec.transaction % kScenarioNodeCount) {
    joined_transactions_.insert(make_summary(spec).id);
  }
}

std::vector<TransactionId> FakeWaitSource::list_joined_transactions(std::size_t max_count) const {
  std::vector<TransactionId> transactions(joined_transactions_.begin(), joined_transactions_.end());
  transactions.resize(std::min(transactions.size(), max_count));
  return transactions;
}

void FakeWaitSource::release_lock(LockId lock) {
  Transaction& transaction = transactions_.at(get_lock(lock).spec.transaction);
  --transaction.lock_count;
  transaction.blocking_locks.erase(lock);
  blocking_locks_.erase(lock);
  waits_.erase(lock);
  locks_.erase(lock);
}

MonotonicTime FakeWaitSource::get_oldest_wait_time() const {
  return waits_.empty() ? kNever : locks_.at(*waits_.begin()).queued_time;
}

// `lock` is a blocking lock if `set` is theirs, and otherwise a wait.
bool FakeWaitSource::is_in_set(LockSet set, LockId lock) const {
  const LockSpec& spec = locks_.at(lock).spec;
  return set == LockSet::blocking_locks ||
         (set == LockSet::conversions ? spec.held_mode.has_value()
                                      : is_leaf_wait(spec) == (set == LockSet::leaf_waits));
}

std::uint32_t FakeWaitSource::get_lock_count(LockSet set) const {
  return set == LockSet::blocking_locks
             ? blocking_locks_.size()
             : std::ranges::count_if(waits_, [&](LockId lock) { return is_in_set(set, lock); });
}

std::uint32_t FakeWaitSource::scan_locks(LockSet set, std::uint32_t cursor,
                                         std::vector<LockId>& locks) const {
  const std::set<LockId>& candidates = set == LockSet::blocking_locks ? blocking_locks_ : waits_;
  auto lock = candidates.lower_bound(LockId{cursor});
  for (std::size_t count = 0; lock != candidates.end() && count < kLockBatchSize; ++lock) {
    if (is_in_set(set, *lock)) {
      locks.insert(locks.end(), lists_waits_twice && set != LockSet::blocking_locks ? 2 : 1, *lock);
      ++count;
    }
  }
  return lock != candidates.end() ? static_cast<std::uint32_t>(*lock) : 0;
}

void FakeWaitSource::list_recent_waits(MonotonicTime time, std::vector<LockId>& locks) const {
  auto lock = waits_.rbegin();
  for (std::size_t count = 0; lock != waits_.rend() && count < kLockBatchSize; ++lock, ++count) {
    if (locks_.at(*lock).queued_time >= time && is_in_set(LockSet::non_leaf_waits, *lock)) {
      locks.push_back(*lock);
    }
  }
}

bool FakeWaitSource::try_list_named_locks(std::uint64_t name_hash, std::size_t max_count,
                                          std::vector<LockId>& locks) {
  const std::vector<LockId>& named_locks = locks_by_name_hash_[name_hash];
  if (named_locks.size() > max_count) {
    return false;
  }
  std::ranges::copy_if(named_locks, std::back_inserter(locks), [this](LockId lock) {
    return waits_.contains(lock) || blocking_locks_.contains(lock);
  });
  return true;
}

bool FakeWaitSource::try_list_part_waits(LockId lock, std::vector<LockId>& locks) const {
  const std::vector<LockId>& requests = transactions_.at(locks_.at(lock).spec.transaction).requests;
  if (requests.size() > kLockBatchSize) {
    return false;
  }
  locks.insert(locks.end(), requests.begin(), requests.end());
  return true;
}

bool FakeWaitSource::is_leaf_wait(const LockSpec& spec) const {
  return !spec.held_mode && transactions_.at(spec.transaction).edge_change_count == 1;
}

TransactionSummary FakeWaitSource::make_summary(const LockSpec& spec) const {
  return {{1, spec.transaction},
          spec.victim_cost,
          transactions_.at(spec.transaction).lock_count,
          MonotonicTime(Duration(spec.transaction)),
          "booking"};
}

std::optional<WaitRecord> FakeWaitSource::find_wait(LockId lock) const {
  const auto found = locks_.find(lock);
  if (found == locks_.end() || !found->second.spec.requested_mode) {
    return std::nullopt;
  }
  const Lock& state = found->second;
  return WaitRecord{.lock = {lock, state.version},
                    .transaction = make_summary(state.spec),
                    .name = state.spec.name,
                    .held_mode = state.spec.held_mode,
                    .requested_mode = *state.spec.requested_mode,
                    .sequence = get_scenario_index(lock) + 1,
                    .first_waiter_sequence = state.first_waiter_sequence,
                    .queued_time = state.queued_time,
                    .is_leaf = is_leaf_wait(state.spec),
                    .dispatch_time = state.queued_time,
                    .first_confirmation_time = state.first_confirmation_time};
}

void FakeWaitSource::list_blocking_locks(TransactionId transaction,
                                         std::vector<LockId>& locks) const {
  if (const auto found = transactions_.find(transaction.sequence); found != transactions_.end()) {
    const std::set<LockId>& blocking_locks = found->second.blocking_locks;
    locks.insert(locks.end(), blocking_locks.begin(), blocking_locks.end());
  }
}

std::optional<HoldRecord> FakeWaitSource::find_hold(LockId lock) const {
  const auto found = locks_.find(lock);
  if (found == locks_.end() || !found->second.spec.held_mode) {
    return std::nullopt;
  }
  const LockSpec& spec = found->second.spec;
  return HoldRecord{{lock, found->second.version}, make_summary(spec), spec.name, *spec.held_mode};
}

bool FakeWaitSource::is_unchanged(LockVersion lock) const {
  const auto found = locks_.find(lock.lock);
  return found != locks_.end() && found->second.version == lock.version;
}

bool FakeWaitSource::cancel_victim(LockVersion lock) {
  if (!is_unchanged(lock)) {
    return false;
  }
  Lock& state = get_lock(lock.lock);
  state.spec.requested_mode.reset();
  ++state.version;
  waits_.erase(lock.lock);
  victim_handler(lock.lock);
  return true;
}

}  // namespace interlock::deadlock
