#include "deadlock/testing/fake_wait_source.hpp"

namespace interlock::deadlock {

void FakeWaitSource::add_lock(MonotonicTime now, LockId lock, const LockSpec& spec) {
  locks_.emplace(lock, Lock{spec, now});
  ++transactions_[spec.transaction].lock_count;
  if (spec.requested_mode) {
    waits_.insert(lock);
    record_edge_change(spec);
  }
}

void FakeWaitSource::add_blocking_notice(LockId lock) {
  if (transactions_.at(get_lock(lock).spec.transaction).blocking_locks.insert(lock).second) {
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
  waits_.erase(lock);
  locks_.erase(lock);
}

MonotonicTime FakeWaitSource::get_oldest_wait_time() const {
  return waits_.empty() ? kNever : locks_.at(*waits_.begin()).queued_time;
}

void FakeWaitSource::list_waits(bool is_leaf, std::vector<LockId>& locks) const {
  for (int pass = 0; pass < (lists_waits_twice ? 2 : 1); ++pass) {
    std::copy_if(waits_.begin(), waits_.end(), std::back_inserter(locks),
                 [&](LockId lock) { return is_leaf_wait(locks_.at(lock).spec) == is_leaf; });
  }
}

void FakeWaitSource::list_non_leaf_waits(std::vector<LockId>& locks) const {
  list_waits(false, locks);
}

void FakeWaitSource::list_leaf_waits(std::vector<LockId>& locks) const { list_waits(true, locks); }

std::uint32_t FakeWaitSource::get_leaf_wait_count() const {
  return std::count_if(waits_.begin(), waits_.end(),
                       [this](LockId lock) { return is_leaf_wait(locks_.at(lock).spec); });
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
  return WaitRecord{
      {lock, state.version},       make_summary(state.spec),   state.spec.name,
      state.spec.held_mode,        *state.spec.requested_mode, get_scenario_index(lock) + 1,
      state.first_waiter_sequence, state.queued_time,          is_leaf_wait(state.spec)};
}

void FakeWaitSource::list_blocking_locks(TransactionId transaction,
                                         std::vector<LockId>& locks) const {
  if (const auto found = transactions_.find(transaction.sequence); found != transactions_.end()) {
    const std::set<LockId>& blocking_locks = found->second.blocking_locks;
    locks.insert(locks.end(), blocking_locks.begin(), blocking_locks.end());
  }
}

bool FakeWaitSource::try_list_all_blocking_locks(std::size_t max_count,
                                                 std::vector<LockId>& locks) const {
  std::set<LockId> all_locks;
  for (const auto& [number, transaction] : transactions_) {
    all_locks.insert(transaction.blocking_locks.begin(), transaction.blocking_locks.end());
    if (all_locks.size() > max_count) {
      return false;
    }
  }
  locks.insert(locks.end(), all_locks.begin(), all_locks.end());
  return true;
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
