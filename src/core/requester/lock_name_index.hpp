// This node's locks by the hash of their name, so that a new master can demand them without a scan.
#pragma once

#include <vector>

#include "base/segmented_index.hpp"
#include "requester/records.hpp"

namespace interlock {

// Most locks end within milliseconds, and indexing one costs a cache miss. So a lock waits in a
// queue until kMaxRecentCount later ones exist, or until a search.
//
// Invariant: each lock is in exactly one of recent_locks_, first_locks_ and duplicates_.
//
// A search takes time in proportion to its results, and any other call O(1). Not thread-safe.
class LockNameIndex {
 public:
  explicit LockNameIndex(Pool<LockRecord>& locks) : locks_(locks) {}

  // Needs a lock that has its name, and the generation after that of the previous one.
  void add_lock(LockIndex lock) {
    if (recent_locks_.size() == kMaxRecentCount) [[unlikely]] {
      index_oldest_locks(kMaxRecentCount / 4);
    }
    recent_locks_.push_back(lock);
    last_generation_ = locks_[lock].generation;
  }
  void remove_lock(LockIndex lock) {
    const std::size_t age = (last_generation_ - locks_[lock].generation) & kMaxGeneration;
    if (age < recent_locks_.size() && recent_locks_.rbegin()[age] == lock) [[likely]] {
      recent_locks_.rbegin()[age] = 0;
    } else {
      erase_lock(lock);
    }
  }

  // Calls visit(lock) for each lock whose name has `name_hash`, and rarely for another. `visit`
  // must not create or destroy a lock. Stops after about `max_count`, and then returns false.
  template <typename Visitor>
  bool visit_locks(std::uint64_t name_hash, Visitor&& visit, std::size_t max_count = SIZE_MAX) {
    index_oldest_locks(recent_locks_.size());
    if (const PoolIndex lock = first_locks_.find_first(name_hash)) {
      visit(lock);
    }
    const IndexList<Duplicate> list(duplicate_lists_.find_first(name_hash));
    PoolIndex duplicate = list.get_front();
    for (; duplicate != 0 && max_count != 0; --max_count) {
      visit(duplicates_[duplicate].lock);
      duplicate = list.get_next(duplicates_, duplicate);
    }
    return duplicate == 0;
  }

  // The two dependent cache misses of visit_locks().
  void prefetch_slot(std::uint64_t name_hash) const { first_locks_.prefetch_slot(name_hash); }
  void prefetch_lock(std::uint64_t name_hash) const {
    locks_.prefetch_record(first_locks_.find_first(name_hash));
  }

  void trim_memory(TrimBudget& budget);

 private:
  // A lock whose hash first_locks_ already had. Equal hashes would lengthen its probe sequences.
  struct Duplicate {
    PoolIndex lock = 0;
    ListLinks links;
  };

  static constexpr std::size_t kMaxRecentCount = 2048;

  void index_oldest_locks(std::size_t count);
  void insert_lock(PoolIndex lock, std::uint64_t name_hash);
  void erase_lock(PoolIndex lock);

  Pool<LockRecord>& locks_;
  std::vector<PoolIndex> recent_locks_;  // In the order of generations. 0 for one that has ended.
  std::uint32_t last_generation_ = 0;
  SegmentedIndex first_locks_;  // At most one for each name hash.
  Pool<Duplicate> duplicates_;
  SegmentedIndex duplicate_lists_;  // The front of each list, by name hash.
  SegmentedIndex duplicates_by_lock_;
};

}  // namespace interlock
