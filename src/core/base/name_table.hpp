// Pool records indexed by resource name.
#pragma once

#include <boost/unordered/unordered_flat_set.hpp>
#include <vector>

#include "base/block_cache.hpp"
#include "base/name.hpp"
#include "base/name_store.hpp"

namespace interlock {

// Record has a member `StoredName name`. The index is split into segments that grow one at a time,
// so that no insertion rehashes more than 1/128 of the table. Not thread-safe.
template <typename Record>
class NameTable {
 public:
  // Returns 0 if there is no record for `name`.
  PoolIndex find(const HashedName& name) const {
    const Segment& segment = segments_[get_segment_index(name)];
    const auto slot = segment.find(Query{get_tag(name), name.bytes, records_});
    return slot == segment.end() ? 0 : slot->index;
  }

  // `name` must not be in the table.
  PoolIndex insert(const HashedName& name) {
    const PoolIndex index = records_.allocate();
    names_.assign(records_[index].name, name.bytes);
    segments_[get_segment_index(name)].insert(Slot{get_tag(name), index});
    return index;
  }

  void erase(PoolIndex index) {
    const HashedName name(records_[index].name.get_view());
    segments_[get_segment_index(name)].erase(Slot{get_tag(name), index});
    names_.clear(records_[index].name);
    records_.free(index);
  }

  // Also shrinks the next few segments, if half of their buckets would leave room to grow.
  void trim_memory(TrimBudget& budget) {
    records_.trim_memory(budget);
    names_.trim_memory(budget);
    for (std::size_t count = 0; count < kTrimmedSegmentCount && !budget.is_spent(); ++count) {
      if (++trim_cursor_ % kSegmentCount == 0) {
        segment_blocks_.clear();
      }
      Segment& segment = segments_[trim_cursor_ % kSegmentCount];
      const std::size_t size = segment.bucket_count() * sizeof(Slot);
      if (size >= kMinMappedSize / 2 && segment.size() < segment.bucket_count() * 3 / 8) {
        segment.rehash(segment.size() * 4 / 3);
        budget.spend(4 * size);
      }
    }
  }

  Record& operator[](PoolIndex index) { return records_[index]; }
  const Record& operator[](PoolIndex index) const { return records_[index]; }
  const Pool<Record>& get_records() const { return records_; }

 private:
  static constexpr std::size_t kSegmentCount = 128;
  static constexpr std::size_t kTrimmedSegmentCount = 4;

  struct Slot {
    std::uint32_t tag;
    PoolIndex index;
  };
  struct Query {
    std::uint32_t tag;
    std::string_view name;
    const Pool<Record>& records;
  };
  struct SlotHash {
    using is_transparent = void;
    std::size_t operator()(const auto& key) const { return key.tag; }
  };
  struct SlotEquality {
    using is_transparent = void;
    bool operator()(const Slot& first, const Slot& second) const {
      return first.index == second.index;
    }
    bool operator()(const Query& query, const Slot& slot) const {
      return query.tag == slot.tag && query.records[slot.index].name.get_view() == query.name;
    }
  };
  using Segment = boost::unordered_flat_set<Slot, SlotHash, SlotEquality, CachingAllocator<Slot>>;

  // The low 16 bits select the directory shard, so they are not uniform within one node.
  static std::size_t get_segment_index(const HashedName& name) {
    return (name.hash >> 16) % kSegmentCount;
  }
  static std::uint32_t get_tag(const HashedName& name) { return name.hash >> 32; }

  Pool<Record> records_;
  NameStore names_;
  BlockCache segment_blocks_;
  std::vector<Segment> segments_{kSegmentCount, Segment(CachingAllocator<Slot>(segment_blocks_))};
  std::size_t trim_cursor_ = 0;
};

}  // namespace interlock
