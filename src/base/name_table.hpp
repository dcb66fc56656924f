// Pool records indexed by resource name.
#pragma once

#include <array>
#include <vector>

#include "base/name.hpp"
#include "base/pool.hpp"

namespace interlock {

// Record has a member `StoredName name`. The index is split into segments that grow one at a time,
// so that no insertion rehashes more than 1/256 of the table. A segment uses linear probing, whose
// one cache line per search can be prefetched; see journal/memory-layout.md. Not thread-safe.
template <typename Record>
class NameTable {
 public:
  // Returns 0 if there is no record for `name`.
  PoolIndex find(const HashedName& name) const {
    const Segment& segment = get_segment(name.hash);
    const std::uint32_t tag = get_tag(name.hash);
    return segment
        .slots[segment.probe(tag,
                             [&](Slot slot) {
                               return slot.tag == tag &&
                                      records_[slot.index].name.get_view() == name.bytes;
                             })]
        .index;
  }

  // `name` must not be in the table.
  PoolIndex insert(const HashedName& name) {
    const PoolIndex index = records_.allocate();
    records_[index].name.assign(name.bytes);
    segments_[get_segment_index(name.hash)].insert({get_tag(name.hash), index});
    return index;
  }

  // `hash` is that of the record's name.
  void erase(PoolIndex index, std::uint64_t hash) {
    segments_[get_segment_index(hash)].erase({get_tag(hash), index});
    records_.free(index);
  }

  // The two cache misses of find(), to be started in this order well ahead of it.
  void prefetch_slot(std::uint64_t hash) const {
    const Segment& segment = get_segment(hash);
    __builtin_prefetch(&segment.slots[get_tag(hash) & segment.mask]);
  }
  void prefetch_record(std::uint64_t hash) const {
    const Segment& segment = get_segment(hash);
    const std::uint32_t tag = get_tag(hash);
    records_.prefetch(
        segment.slots[segment.probe(tag, [tag](Slot slot) { return slot.tag == tag; })].index);
  }

  Record& operator[](PoolIndex index) { return records_[index]; }
  const Record& operator[](PoolIndex index) const { return records_[index]; }
  const Pool<Record>& get_records() const { return records_; }

 private:
  static constexpr std::size_t kSegmentCount = 256;

  struct Slot {
    std::uint32_t tag = 0;
    PoolIndex index = 0;  // 0 in an empty slot.
  };

  // At most 5/8 full, so every probe ends.
  struct Segment {
    std::vector<Slot> slots = std::vector<Slot>(2);
    std::uint32_t mask = 1;
    std::uint32_t size = 0;

    // Returns the position of the first slot from the home of `tag` that is empty or matches.
    template <typename Predicate>
    std::uint32_t probe(std::uint32_t tag, Predicate&& matches) const {
      std::uint32_t position = tag & mask;
      while (slots[position].index != 0 && !matches(slots[position])) {
        position = (position + 1) & mask;
      }
      return position;
    }

    void store(Slot slot) {
      slots[probe(slot.tag, [](Slot /*other*/) { return false; })] = slot;
    }

    void insert(Slot slot) {
      if (std::size_t{++size} * 8 > slots.size() * 5) {
        mask = 2 * mask + 1;
        for (const Slot old_slot : std::exchange(slots, std::vector<Slot>(mask + 1))) {
          if (old_slot.index != 0) {
            store(old_slot);
          }
        }
      }
      store(slot);
    }

    // Shifts later slots back into the gap, so that there are no tombstones.
    void erase(Slot slot) {
      std::uint32_t gap = probe(slot.tag, [slot](Slot other) { return other.index == slot.index; });
      for (std::uint32_t next = (gap + 1) & mask; slots[next].index != 0;
           next = (next + 1) & mask) {
        if (((next - slots[next].tag) & mask) >= ((next - gap) & mask)) {
          slots[std::exchange(gap, next)] = slots[next];
        }
      }
      slots[gap] = {};
      --size;
    }
  };

  // The low 16 bits select the directory shard, so they are not uniform within one node.
  static std::size_t get_segment_index(std::uint64_t hash) { return (hash >> 16) % kSegmentCount; }
  static std::uint32_t get_tag(std::uint64_t hash) { return hash >> 32; }
  const Segment& get_segment(std::uint64_t hash) const {
    return segments_[get_segment_index(hash)];
  }

  Pool<Record> records_;
  std::array<Segment, kSegmentCount> segments_;
};

}  // namespace interlock
