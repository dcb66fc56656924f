// The key ranges of a pool's records, which few of them have.
#pragma once

#include "base/key_range.hpp"
#include "base/name_store.hpp"
#include "base/sparse_array.hpp"

namespace interlock {

// A record has the whole range unless it is given another, and only then takes memory here. Every
// operation is O(1). Not thread-safe.
class RangeStore {
 public:
  // The view is valid until the next set_range() for `record`.
  RangeView get_range(PoolIndex record) const {
    const PoolIndex slot = is_empty() ? 0 : slot_indexes_.get_element(record);
    return slot != 0 ? RangeView(slots_[slot].get_view()) : RangeView();
  }
  // The caller restores the whole range before it frees `record`.
  void set_range(PoolIndex record, RangeView range) {
    if (!is_empty() || !range.is_whole()) [[unlikely]] {
      replace_range(record, range);
    }
  }
  bool is_empty() const { return slots_.get_size() == 0; }

  void clear() {
    slot_indexes_ = {};
    slots_.clear();
    long_ranges_.clear_all();
  }
  void trim_memory(TrimBudget& budget) {
    slot_indexes_.trim_memory(budget);
    slots_.trim_memory(budget);
    long_ranges_.trim_memory(budget);
  }

 private:
  [[gnu::noinline]] void replace_range(PoolIndex record, RangeView range) {
    const PoolIndex slot = range.is_whole() ? 0 : slots_.allocate();
    if (slot != 0) {
      long_ranges_.assign(slots_[slot], range.get_bytes());
    }
    if (const PoolIndex previous_slot = slot_indexes_.exchange_element(record, slot)) {
      long_ranges_.clear(slots_[previous_slot]);
      slots_.free(previous_slot);
    }
  }

  SparseArray<PoolIndex> slot_indexes_;
  Pool<WideStoredName> slots_;  // One holds a range of integers itself.
  NameStore long_ranges_;
};

}  // namespace interlock
