// Pool records indexed by resource name.
#pragma once

#include "base/name.hpp"
#include "base/name_store.hpp"
#include "base/segmented_index.hpp"

namespace interlock {

// Record has a member `StoredName name`. Not thread-safe.
template <typename Record>
class NameTable {
 public:
  // Returns 0 if there is no record for `name`.
  PoolIndex find(const HashedName& name) const {
    return index_.find(name.hash, [&](PoolIndex index) {
      return are_bytes_equal(records_[index].name.get_view(), name.bytes);
    });
  }

  // The two dependent cache misses of find(). prefetch_record() reads the slot, and returns the
  // index of the record that probably has the name, or 0.
  void prefetch_slot(std::uint64_t hash) const { index_.prefetch_slot(hash); }
  PoolIndex prefetch_record(std::uint64_t hash) const {
    const PoolIndex index = index_.find_first(hash);
    records_.prefetch_record(index);
    return index;
  }

  // `name` must not be in the table.
  PoolIndex insert(const HashedName& name) {
    const PoolIndex index = records_.allocate();
    names_.assign(records_[index].name, name.bytes);
    index_.insert(name.hash, index);
    return index;
  }

  void erase(PoolIndex index) { erase(index, HashedName(records_[index].name.get_view())); }
  // `name` is that of the record.
  void erase(ResolvedIndex<Record> index, const HashedName& name) {
    index_.erase(name.hash, index);
    names_.clear(records_[index].name);
    records_.free(index);
  }

  void clear() {
    index_.clear();
    records_.clear();
    names_.clear_all();
  }

  void trim_memory(TrimBudget& budget) {
    records_.trim_memory(budget);
    names_.trim_memory(budget);
    index_.trim_memory(budget);
  }

  Record& operator[](ResolvedIndex<Record> index) { return records_[index]; }
  const Record& operator[](ResolvedIndex<Record> index) const { return records_[index]; }
  const Pool<Record>& get_records() const { return records_; }

 private:
  Pool<Record> records_;
  NameStore names_;
  SegmentedIndex index_;
};

}  // namespace interlock
