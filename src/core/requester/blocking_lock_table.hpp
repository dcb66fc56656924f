// The blocking locks of this node, by lock and by transaction.
#pragma once

#include <array>
#include <interlock/types.hpp>

#include "base/index_list.hpp"
#include "base/segmented_index.hpp"
#include "lock/mode.hpp"
#include "requester/pool_index_set.hpp"

namespace interlock {

struct BlockingLock {
  TransactionId transaction;
  PoolIndex lock = 0;
  ListLinks links;             // Among those of `transaction`.
  ModeMask blocked_modes = 0;  // Of all its notices.
  bool is_strong = false;      // It is held in PR, PW or EX.
  // By mode: the version since which the lock has held at least that mode.
  std::array<std::optional<std::uint32_t>, kModeCount> hold_versions;
};

// Invariant: in the list of a transaction, the strong entries precede the others.
//
// Every call takes O(1). An entry is named by its index, and 0 stands for none. Not thread-safe.
class BlockingLockTable {
 public:
  // Returns the entry of `lock`, which is new unless it has one.
  PoolIndex add_lock(PoolIndex lock, TransactionId transaction);
  void remove_entry(PoolIndex entry);
  void set_strength(PoolIndex entry, bool is_strong);

  BlockingLock& operator[](PoolIndex entry) { return entries_[entry]; }
  const BlockingLock& operator[](PoolIndex entry) const { return entries_[entry]; }
  PoolIndex find_entry(PoolIndex lock) const;
  PoolIndex find_first_entry(TransactionId transaction) const;
  // Returns the entry that follows `entry` in the cyclic order of its transaction.
  PoolIndex get_next_entry(PoolIndex entry) const { return entries_[entry].links.next; }
  const PoolIndexSet& get_entries() const { return entry_set_; }

  void trim_memory(TrimBudget& budget);

 private:
  // Calls change(list) for the list of `transaction`, and then indexes its front.
  template <typename Change>
  void change_list(TransactionId transaction, Change&& change);

  Pool<BlockingLock> entries_;
  PoolIndexSet entry_set_;
  SegmentedIndex entries_by_lock_;
  SegmentedIndex first_entries_;  // By transaction.
};

}  // namespace interlock
