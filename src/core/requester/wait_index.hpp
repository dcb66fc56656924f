// The queued requests and the blocking locks of this node, for deadlock detection and operators.
#pragma once

#include <set>

#include "requester/blocking_lock_table.hpp"
#include "requester/transaction_table.hpp"

namespace interlock {

// LockTable keeps it current. WaitSource defines the terms. A lock is blocking from a notice until
// it ends, or its mode conflicts with no mode of its notices. So the index grows with the
// contention, and not with the number of cached locks that have ever had a notice.
class WaitIndex {
 public:
  // Pairs of a transaction's ID and the index of one of its parts.
  using TransactionEntries = std::set<std::pair<TransactionId, PoolIndex>>;

  WaitIndex(const Pool<LockRecord>& locks, Pool<RequestRecord>& requests,
            const TransactionTable& transactions)
      : locks_(locks), requests_(requests), transactions_(transactions) {}

  void add_wait(PoolIndex lock);
  void remove_wait(PoolIndex lock);
  // A request whose undelivered grant blocks others is a non-leaf wait, because the requests behind
  // it wait for its transaction.
  void add_undelivered_wait(PoolIndex lock);
  void remove_undelivered_wait(PoolIndex lock);
  // These enclose each change of a lock's transaction.
  void remove_lock(LockIndex lock);
  void add_lock(PoolIndex lock);
  void record_notice(PoolIndex lock, ModeMask blocked_modes);
  // Follows each change of a lock's held mode, and the rise of its version.
  void record_hold_change(LockIndex lock) {
    if (locks_[lock].has_blocked) {
      update_blocking_lock(lock);
    }
  }
  void record_edge_change() { ++edge_change_count_; }
  void remove_transaction(PoolIndex transaction);
  void trim_memory(TrimBudget& budget) { blocking_locks_.trim_memory(budget); }

  const IndexList<RequestRecord>& get_waits() const { return waits_; }  // Oldest first.
  std::uint32_t get_wait_count() const { return wait_count_; }
  // These three contain the indexes of requests. An undelivered wait is only in the first.
  const PoolIndexSet& get_non_leaf_waits() const { return non_leaf_waits_; }
  const PoolIndexSet& get_leaf_waits() const { return leaf_waits_; }
  const PoolIndexSet& get_conversions() const { return conversions_; }
  const BlockingLockTable& get_blocking_locks() const { return blocking_locks_; }
  // Those that have had a queued request or a blocking lock.
  const TransactionEntries& get_joined_parts() const { return joined_parts_; }
  std::uint64_t get_edge_change_count() const { return edge_change_count_; }
  // Returns the strongest mode that `lock` has held in its transaction ever since it had `version`.
  // That is NL unless it was a blocking lock by then.
  Mode get_mode_held_since(PoolIndex lock, std::uint32_t version) const;
  // Returns the blocking lock of `transaction` in PR, PW or EX that follows `previous_lock` in
  // cyclic order, or 0 if it has none.
  PoolIndex find_strong_blocking_lock(TransactionId transaction, PoolIndex previous_lock = 0) const;

 private:
  void add_blocking_lock(PoolIndex lock, ModeMask blocked_modes);
  void update_blocking_lock(PoolIndex lock);
  void index_held_mode(PoolIndex entry);
  void remove_blocking_lock(PoolIndex lock);
  // Records that `lock` waits or blocks.
  void record_contention(PoolIndex lock);
  void reclassify_wait(PoolIndex lock);
  bool is_leaf_wait(PoolIndex lock) const;

  const Pool<LockRecord>& locks_;
  Pool<RequestRecord>& requests_;
  const TransactionTable& transactions_;
  IndexList<RequestRecord> waits_;
  std::uint32_t wait_count_ = 0;
  PoolIndexSet non_leaf_waits_;
  PoolIndexSet leaf_waits_;
  PoolIndexSet conversions_;
  BlockingLockTable blocking_locks_;
  TransactionEntries joined_parts_;
  std::uint64_t edge_change_count_ = 0;
};

}  // namespace interlock
