// This node's transactions, and the locks of each.
#pragma once

#include <functional>
#include <span>
#include <vector>

#include "base/name.hpp"
#include "base/range_store.hpp"
#include "base/segmented_index.hpp"
#include "base/sparse_array.hpp"
#include "deadlock/wait_source.hpp"
#include "protocol/node_context.hpp"
#include "requester/records.hpp"
#include "requester/request_types.hpp"

namespace interlock {

// The locks of a large transaction enter a name index as they arrive, so no operation's cost
// depends on the transaction's size. Equal locks, with the same name, range, held mode and list,
// are adjacent in that list, and only the first is indexed.
class TransactionTable {
 public:
  TransactionTable(const NodeContext& context, Pool<LockRecord>& locks, const RangeStore& ranges,
                   const RequesterSeeds& seeds)
      : context_(context),
        locks_(locks),
        ranges_(ranges),
        last_sequence_(seeds.transaction_sequence),
        last_generation_(seeds.generation) {}

  // Returns the first of `count` sequence numbers for transaction IDs.
  std::uint64_t reserve_sequences(std::uint64_t count) {
    return std::exchange(last_sequence_, last_sequence_ + count) + 1;
  }
  // Returns 0 unless `handle` names a transaction that has not ended.
  PoolIndex find_transaction(TransactionHandle handle) const;
  TransactionHandle get_handle(PoolIndex transaction) const {
    return make_record_id<TransactionHandle>(records_, transaction);
  }
  // Returns the transaction's lock on exactly `range` of `name` with the strongest held mode, or 0.
  PoolIndex find_strongest_lock(PoolIndex transaction, std::string_view name,
                                RangeView range) const;
  // Returns the first `max_count` of its active_locks.
  std::vector<PoolIndex> list_active_locks(PoolIndex transaction, std::size_t max_count) const;
  // Starts to load the slot that a new lock on `name` takes in the index. Accepts any `handle`.
  void prefetch_slot(TransactionHandle handle, std::string_view name) const;
  // See Engine::prefetch_batch().
  void prefetch_transactions(std::span<const TransactionHandle> handles, std::size_t ending_count,
                             const std::function<void(void*)>& visit_context) const;

  // A lock outside any transaction has a transaction ID of its own, which contains its lock ID.
  // Unlike that, it is never reused, since an orphan keeps it beyond the end of the record.
  TransactionId get_transaction_id(PoolIndex lock) const;
  // The same, but an attached lock has its own ID too.
  TransactionId get_owning_transaction_id(PoolIndex lock) const;

  void record_remote_answer(LockIndex lock) {
    if (locks_[lock].transaction != 0) {
      records_[locks_[lock].transaction].has_remote_answer = true;
    }
  }

  TransactionRecord& operator[](PoolIndex transaction) { return records_[transaction]; }
  const TransactionRecord& operator[](PoolIndex transaction) const { return records_[transaction]; }
  const Pool<TransactionRecord>& get_records() const { return records_; }

  void set_victim_cost(PoolIndex transaction, std::uint32_t cost) {
    records_[transaction].victim_cost = cost;
  }

 private:
  friend class LockTable;

  PoolIndex create_transaction(const TransactionRequest& request);
  // These enclose each change of a lock's transaction, attachment, request or held mode.
  void remove_lock(LockIndex lock);
  void add_lock(LockIndex lock);

  IndexList<LockRecord>& get_list(const LockRecord& record);
  bool are_equal(PoolIndex first_lock, PoolIndex second_lock);
  void link_indexed_lock(PoolIndex lock);

  const NodeContext& context_;
  Pool<LockRecord>& locks_;
  const RangeStore& ranges_;
  Pool<TransactionRecord> records_;
  SegmentedIndex name_index_;
  // Of the locks outside any transaction: how often the generation had wrapped at their creation.
  SparseArray<std::uint32_t> wrap_counts_;
  std::uint64_t last_sequence_;
  std::uint32_t last_generation_;
};

}  // namespace interlock
