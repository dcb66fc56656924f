#include "requester/blocking_lock_table.hpp"

namespace interlock {
namespace {

std::uint64_t mix_bits(std::uint64_t value) {
  value *= 0x9e3779b97f4a7c15U;
  return (value ^ value >> 32) * 0x9e3779b97f4a7c15U;
}

std::uint64_t hash_transaction_id(TransactionId id) {
  return mix_bits(mix_bits(id.origin) + id.sequence);
}

}  // namespace

template <typename Change>
void BlockingLockTable::change_list(TransactionId transaction, Change&& change) {
  const PoolIndex old_front = find_first_entry(transaction);
  IndexList<BlockingLock> list(old_front);
  change(list);
  if (list.get_front() == old_front) {
    return;
  }
  if (old_front != 0) {
    first_entries_.erase(hash_transaction_id(transaction), old_front);
  }
  if (!list.is_empty()) {
    first_entries_.insert(hash_transaction_id(transaction), list.get_front());
  }
}

PoolIndex BlockingLockTable::add_lock(PoolIndex lock, TransactionId transaction) {
  if (const PoolIndex entry = find_entry(lock)) {
    return entry;
  }
  const PoolIndex entry = entries_.allocate();
  entries_[entry].transaction = transaction;
  entries_[entry].lock = lock;
  entry_set_.insert(entry);
  entries_by_lock_.insert(mix_bits(lock), entry);
  change_list(transaction, [&](IndexList<BlockingLock>& list) { list.push_back(entries_, entry); });
  return entry;
}

void BlockingLockTable::remove_entry(PoolIndex entry) {
  change_list(entries_[entry].transaction,
              [&](IndexList<BlockingLock>& list) { list.erase(entries_, entry); });
  entries_by_lock_.erase(mix_bits(entries_[entry].lock), entry);
  entry_set_.erase(entry);
  entries_.free(entry);
}

void BlockingLockTable::set_strength(PoolIndex entry, bool is_strong) {
  if (std::exchange(entries_[entry].is_strong, is_strong) == is_strong ||
      get_next_entry(entry) == entry) {
    return;
  }
  change_list(entries_[entry].transaction, [&](IndexList<BlockingLock>& list) {
    list.erase(entries_, entry);
    is_strong ? list.push_front(entries_, entry) : list.push_back(entries_, entry);
  });
}

PoolIndex BlockingLockTable::find_entry(PoolIndex lock) const {
  return entries_by_lock_.find(mix_bits(lock),
                               [&](PoolIndex entry) { return entries_[entry].lock == lock; });
}

PoolIndex BlockingLockTable::find_first_entry(TransactionId transaction) const {
  return first_entries_.find(hash_transaction_id(transaction), [&](PoolIndex entry) {
    return entries_[entry].transaction == transaction;
  });
}

void BlockingLockTable::trim_memory(TrimBudget& budget) {
  entries_.trim_memory(budget);
  entries_by_lock_.trim_memory(budget);
  first_entries_.trim_memory(budget);
}

}  // namespace interlock
