// Sets of key ranges, each with a key of its own, that are searched by overlap.
#pragma once

#include "base/segmented_index.hpp"
#include "lock/interval_forest.hpp"

namespace interlock {

// A set has records of a RangeStore. The caller identifies it by the hash of its key, and by
// has_key(record), which is true for its records. A set of one record has no tree. A change takes
// O(log n), and a search that much for each record that it visits. Not thread-safe.
class KeyedRangeSets {
 public:
  explicit KeyedRangeSets(const RangeStore& ranges) : ranges_(ranges), forest_(ranges) {}

  void insert_record(std::uint64_t hash, const auto& has_key, PoolIndex record) {
    if (const PoolIndex set = find_set(hash, has_key)) {
      return forest_.insert_record(sets_[set].tree, record);
    }
    const PoolIndex set = sets_.allocate();
    sets_[set] = {record};
    index_.insert(hash, set);
  }

  // `record` must be in its set.
  void erase_record(std::uint64_t hash, const auto& has_key, PoolIndex record) {
    const PoolIndex index = find_set(hash, has_key);
    Set& set = sets_[index];
    if (record == set.first_record) {
      record = set.first_record =
          forest_.find_record(set.tree, {}, UINT64_MAX, [](PoolIndex /*other*/) { return true; });
    }
    if (record != 0) {
      return forest_.erase_record(set.tree, record);
    }
    index_.erase(hash, index);
    sets_.free(index);
  }

  // Calls visit(record) for those that overlap `range`, while it returns true. Returns whether it
  // always has.
  bool visit_overlapping(std::uint64_t hash, const auto& has_key, RangeView range,
                         const auto& visit) const {
    const PoolIndex index = find_set(hash, has_key);
    if (index == 0) {
      return true;
    }
    const Set& set = sets_[index];
    return (!ranges_.get_range(set.first_record).overlaps(range) || visit(set.first_record)) &&
           forest_.find_record(set.tree, range, UINT64_MAX, std::not_fn(visit)) == 0;
  }

  void trim_memory(TrimBudget& budget) {
    sets_.trim_memory(budget);
    index_.trim_memory(budget);
    forest_.trim_memory(budget);
  }

 private:
  struct Set {
    PoolIndex first_record = 0;
    IntervalForest::Tree tree = 0;  // Has the others.
  };

  PoolIndex find_set(std::uint64_t hash, const auto& has_key) const {
    return index_.find(hash, [&](PoolIndex set) { return has_key(sets_[set].first_record); });
  }

  const RangeStore& ranges_;
  IntervalForest forest_;
  Pool<Set> sets_;
  SegmentedIndex index_;
};

}  // namespace interlock
