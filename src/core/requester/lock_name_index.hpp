// This node's locks by the hash of their name, so that a new master can demand them without a scan.
#pragma once

#include <functional>
#include <vector>

#include "base/segmented_index.hpp"
#include "requester/records.hpp"

namespace interlock {

// Most locks end within milliseconds, and indexing one costs a cache miss. So a lock waits in a
// ring until about kMaxRecentCount later ones exist, or until index_recent_locks(). The ring
// outlasts a backlog, which would otherwise raise the cost of each request. See
// journal/failover-overload.md.
//
// Invariant: each lock is in exactly one of recent_locks_, first_locks_ and duplicates_.
//
// A search takes time in proportion to its results, and any other call amortized O(1).
// Not thread-safe.
class LockNameIndex {
 public:
  static constexpr std::uint32_t kMaxRecentCount = 32768;

  explicit LockNameIndex(Pool<LockRecord>& locks) : locks_(locks) {}

  // Needs a lock that has its name, and the generation after that of the previous one.
  void add_lock(LockIndex lock) {
    if (recent_count_ == kMaxRecentCount) [[unlikely]] {
      index_oldest_locks(kOverflowBatchSize);
    }
    ++recent_count_;
    last_generation_ = locks_[lock].generation;
    recent_locks_[last_generation_ % kMaxRecentCount] = lock;
  }
  void remove_lock(LockIndex lock) {
    PoolIndex& slot = recent_locks_[locks_[lock].generation % kMaxRecentCount];
    if (slot == lock) [[likely]] {
      slot = 0;
    } else {
      erase_lock(lock);
    }
  }
  void index_recent_locks() { index_oldest_locks(recent_count_); }
  // The same for those for which is_selected(lock) is true.
  void index_selected_locks(const std::function<bool(PoolIndex)>& is_selected);

  // Calls visit(lock) for each lock whose name has `name_hash` and that is older than the latest
  // index_recent_locks(), and possibly for others. `visit` must not create or destroy a lock.
  // Stops after about `max_count`, and then returns false.
  template <typename Visitor>
  bool visit_indexed_locks(std::uint64_t name_hash, Visitor&& visit,
                           std::size_t max_count = SIZE_MAX) const {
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

  // The two dependent cache misses of visit_indexed_locks().
  void prefetch_slot(std::uint64_t name_hash) const {
    first_locks_.prefetch_slot(name_hash);
    duplicate_lists_.prefetch_slot(name_hash);
  }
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

  static constexpr std::uint32_t kOverflowBatchSize = 256;
  static_assert((kMaxGeneration + std::uint64_t{1}) % kMaxRecentCount == 0);

  // Indexes the selected ones among the `count` oldest locks of the ring.
  template <typename Predicate>
  void index_locks(std::uint32_t count, const Predicate& is_selected);
  void index_oldest_locks(std::uint32_t count);
  void insert_lock(PoolIndex lock, std::uint64_t name_hash);
  void erase_lock(PoolIndex lock);

  Pool<LockRecord>& locks_;
  // By generation. 0 for a lock that has ended or is indexed.
  std::vector<PoolIndex> recent_locks_ = std::vector<PoolIndex>(kMaxRecentCount);
  std::uint32_t recent_count_ = 0;  // Only this many of the latest generations may be in the ring.
  std::uint32_t last_generation_ = 0;
  SegmentedIndex first_locks_;  // At most one for each name hash.
  Pool<Duplicate> duplicates_;
  SegmentedIndex duplicate_lists_;  // The front of each list, by name hash.
  SegmentedIndex duplicates_by_lock_;
};

}  // namespace interlock
