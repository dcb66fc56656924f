#include "requester/transaction_table.hpp"

#include <boost/container/small_vector.hpp>

namespace interlock {
namespace {

// A transaction is indexed once it has had more locks than this.
constexpr std::uint32_t kMaxUnindexedLockCount = 32;
constexpr std::uint64_t kNonTransactionalLockOrigin = std::uint64_t{1} << 32;
constexpr int kWrapCountShift = 33;
constexpr std::uint32_t kMaxPrefetchStepCount = 12;

std::uint64_t compute_index_hash(PoolIndex transaction, std::string_view name, RangeView range) {
  return HashedName(name).hash + (range.is_whole() ? 0 : HashedName(range.get_bytes()).hash) +
         transaction * 0x9e3779b97f4a7c15U;
}

}  // namespace

PoolIndex TransactionTable::create_transaction(const TransactionRequest& request) {
  const PoolIndex index = records_.allocate();
  TransactionRecord& transaction = records_[index];
  transaction.id = request.joined_id.value_or(
      TransactionId{static_cast<std::uint64_t>(context_.self),
                    request.sequence != 0 ? request.sequence : reserve_sequences(1)});
  if (!request.label.empty()) {
    transaction.label = request.label;
  }
  transaction.notice_target = request.notice_target;
  transaction.generation = ++last_generation_ & kMaxGeneration;
  transaction.lockspace = request.lockspace;
  transaction.is_joined = request.joined_id.has_value();
  set_victim_cost(index, request.victim_cost);
  return index;
}

PoolIndex TransactionTable::find_transaction(TransactionHandle handle) const {
  const PoolIndex index = resolve_record_id(records_, handle);
  return index != 0 && !records_[index].is_ended ? index : 0;
}

PoolIndex TransactionTable::find_strongest_lock(PoolIndex transaction, std::string_view name,
                                                RangeView range) const {
  PoolIndex strongest = 0;
  const auto compare_lock = [&](PoolIndex lock) {
    if (locks_[lock].transaction == transaction && !locks_[lock].is_attached &&
        locks_[lock].name.get_view() == name && ranges_.get_range(lock) == range &&
        (strongest == 0 || locks_[lock].held_mode > locks_[strongest].held_mode)) {
      strongest = lock;
    }
    return false;  // Continues the search of the index.
  };
  if (records_[transaction].is_indexed) {
    name_index_.find(compute_index_hash(transaction, name, range), compare_lock);
  } else {
    records_[transaction].active_locks.visit_all(locks_, compare_lock);
    records_[transaction].granted_locks.visit_all(locks_, compare_lock);
  }
  return strongest;
}

std::vector<PoolIndex> TransactionTable::list_active_locks(PoolIndex transaction,
                                                           std::size_t max_count) const {
  const IndexList<LockRecord>& active_locks = records_[transaction].active_locks;
  std::vector<PoolIndex> locks;
  for (PoolIndex lock = active_locks.get_front(); lock != 0 && locks.size() < max_count;
       lock = active_locks.get_next(locks_, lock)) {
    locks.push_back(lock);
  }
  return locks;
}

void TransactionTable::prefetch_slot(TransactionHandle handle, std::string_view name) const {
  if (const PoolIndex transaction = find_transaction(handle);
      transaction != 0 && records_[transaction].is_indexed) {
    name_index_.prefetch_slot(compute_index_hash(transaction, name, {}));
  }
}

// Each step advances all lists, from both ends, so that their cache misses overlap.
void TransactionTable::prefetch_transactions(
    std::span<const TransactionHandle> handles, std::size_t ending_count,
    const std::function<void(void*)>& visit_context) const {
  struct Cursor {
    PoolIndex forward = 0;
    PoolIndex backward = 0;
    std::uint32_t step_count = 0;
    bool is_ending = false;
  };
  for (const TransactionHandle handle : handles) {
    records_.prefetch_record(get_record_index(handle));
    if (records_.contains(get_record_index(handle))) {
      prefetch_cache_line(&records_[get_record_index(handle)].notice_target);
    }
  }
  boost::container::small_vector<Cursor, 32> cursors;
  for (std::size_t index = 0; index < handles.size(); ++index) {
    const PoolIndex transaction = find_transaction(handles[index]);
    if (const PoolIndex front =
            transaction != 0 ? records_[transaction].granted_locks.get_front() : 0) {
      locks_.prefetch_record(front);
      const std::uint32_t step_count =
          std::min(records_[transaction].lock_count / 2 + 1, kMaxPrefetchStepCount);
      cursors.push_back(
          {front, front, index < ending_count ? step_count : 1, index < ending_count});
    }
  }
  for (std::uint32_t step = 0; step < kMaxPrefetchStepCount; ++step) {
    for (Cursor& cursor : cursors) {
      if (step >= cursor.step_count) {
        continue;
      }
      const LockRecord& backward = locks_[cursor.backward];
      locks_.prefetch_record(cursor.backward = backward.links.previous);
      if (cursor.is_ending) {
        const LockRecord& forward = locks_[cursor.forward];
        locks_.prefetch_record(cursor.forward = forward.links.next);
        visit_context(forward.notice_context);
        visit_context(backward.notice_context);
      }
    }
    cursors.resize(std::min(cursors.size(), ending_count));  // The others need one step.
  }
}

TransactionId TransactionTable::get_transaction_id(PoolIndex lock) const {
  const PoolIndex transaction = locks_[lock].transaction;
  return transaction != 0 ? records_[transaction].id : get_owning_transaction_id(lock);
}

TransactionId TransactionTable::get_owning_transaction_id(PoolIndex lock) const {
  const LockRecord& record = locks_[lock];
  if (record.transaction != 0 && !record.is_attached) {
    return records_[record.transaction].id;
  }
  return {std::uint64_t{wrap_counts_.get_element(lock)} << kWrapCountShift |
              kNonTransactionalLockOrigin | static_cast<std::uint64_t>(context_.self),
          make_record_id<std::uint64_t>(locks_, lock)};
}

IndexList<LockRecord>& TransactionTable::get_list(const LockRecord& record) {
  TransactionRecord& transaction = records_[record.transaction];
  return record.request != 0 || record.is_attached ? transaction.active_locks
                                                   : transaction.granted_locks;
}

bool TransactionTable::are_equal(PoolIndex first_lock, PoolIndex second_lock) {
  const LockRecord& first = locks_[first_lock];
  const LockRecord& second = locks_[second_lock];
  return &get_list(first) == &get_list(second) && first.held_mode == second.held_mode &&
         first.name.get_view() == second.name.get_view() &&
         ranges_.get_range(first_lock) == ranges_.get_range(second_lock);
}

void TransactionTable::remove_lock(LockIndex lock) {
  const LockRecord& record = locks_[lock];
  if (record.transaction == 0) {
    return;
  }
  TransactionRecord& transaction = records_[record.transaction];
  --transaction.lock_count;
  transaction.request_count -= record.request != 0 ? 1 : 0;
  if (transaction.is_indexed) [[unlikely]] {
    const std::uint64_t hash =
        compute_index_hash(record.transaction, record.name.get_view(), ranges_.get_range(lock));
    const PoolIndex next = get_list(record).get_next(locks_, lock);
    if (name_index_.erase(hash, lock) && next != 0 && are_equal(lock, next)) {
      name_index_.insert(hash, next);
    }
  }
  get_list(record).erase(locks_, lock);
}

void TransactionTable::add_lock(LockIndex lock) {
  const LockRecord& record = locks_[lock];
  if (record.transaction == 0) {
    return;
  }
  TransactionRecord& transaction = records_[record.transaction];
  ++transaction.lock_count;
  transaction.request_count += record.request != 0 ? 1 : 0;
  transaction.first_request_time = std::min(transaction.first_request_time, context_.now);
  if (transaction.is_indexed) [[unlikely]] {
    return link_indexed_lock(lock);
  }
  get_list(record).push_back(locks_, lock);
  if (transaction.lock_count > kMaxUnindexedLockCount) [[unlikely]] {
    transaction.is_indexed = true;
    for (IndexList<LockRecord> list : {std::exchange(transaction.active_locks, {}),
                                       std::exchange(transaction.granted_locks, {})}) {
      while (const PoolIndex front = list.get_front()) {
        list.erase(locks_, front);
        link_indexed_lock(front);
      }
    }
  }
}

void TransactionTable::link_indexed_lock(PoolIndex lock) {
  const LockRecord& record = locks_[lock];
  const std::uint64_t hash =
      compute_index_hash(record.transaction, record.name.get_view(), ranges_.get_range(lock));
  if (const PoolIndex equal_lock =
          name_index_.find(hash, [&](PoolIndex other) { return are_equal(lock, other); })) {
    IndexList<LockRecord>::insert_after(locks_, equal_lock, lock);
  } else {
    name_index_.insert(hash, lock);
    get_list(record).push_back(locks_, lock);
  }
}

}  // namespace interlock
