// A hash index of pool records that grows without a long pause.
#pragma once

#include <vector>

#include "base/pool.hpp"

namespace interlock {

// Maps 64-bit hashes to pool indexes. It is split into segments that grow one at a time, so that no
// insertion rehashes more than 1/128 of it. A segment uses linear probing: unlike with a library's
// hash set, a search reads one cache line, which can be prefetched. Not thread-safe.
class SegmentedIndex {
 public:
  // Returns the first index with `hash` for which is_match(index) is true, or 0.
  template <typename Predicate>
  PoolIndex find(std::uint64_t hash, const Predicate& is_match) const {
    const Slot* const slot = segments_[get_segment_index(hash)].find_slot(get_tag(hash), is_match);
    return slot != nullptr ? slot->index : 0;
  }

  // For callers that accept a collision of the hash bits that the index keeps.
  PoolIndex find_first(std::uint64_t hash) const {
    return find(hash, [](PoolIndex /*index*/) { return true; });
  }

  // Starts to load the cache line at which a search for `hash` begins.
  void prefetch_slot(std::uint64_t hash) const {
    const Segment& segment = segments_[get_segment_index(hash)];
    prefetch_cache_line(segment.slots.data() + segment.get_home_position(get_tag(hash)));
  }

  // `index` must not be present.
  void insert(std::uint64_t hash, PoolIndex index);
  // Returns whether `index` was present.
  bool erase(std::uint64_t hash, PoolIndex index);
  void clear();
  // Shrinks those of the next few segments that are mostly empty.
  void trim_memory(TrimBudget& budget);

 private:
  static constexpr std::size_t kSegmentCount = 128;

  struct Slot {
    std::uint32_t tag = 0;
    PoolIndex index = 0;  // 0 in an empty slot.
  };

  // Invariants:
  //   1. No empty slot lies between an entry and its home position.
  //   2. `slots` is empty, or has an empty slot.
  struct Segment {
    std::size_t get_home_position(std::uint32_t tag) const { return tag * slots.size() >> 32; }
    std::size_t get_next_position(std::size_t position) const {
      return position + 1 != slots.size() ? position + 1 : 0;
    }

    template <typename Predicate>
    const Slot* find_slot(std::uint32_t tag, const Predicate& is_match) const {
      if (entry_count == 0) {
        return nullptr;
      }
      for (std::size_t position = get_home_position(tag); slots[position].index != 0;
           position = get_next_position(position)) {
        if (slots[position].tag == tag && is_match(slots[position].index)) {
          return &slots[position];
        }
      }
      return nullptr;
    }

    void store_entry(Slot entry);
    void remove_entry(std::size_t position);
    // Rehashes into the number of slots that suits entry_count.
    void resize_slots();

    PageVector<Slot> slots;
    std::size_t entry_count = 0;
  };

  // The low 16 bits of a name's hash select its directory shard, so they are not uniform on a node.
  static std::size_t get_segment_index(std::uint64_t hash) { return (hash >> 16) % kSegmentCount; }
  static std::uint32_t get_tag(std::uint64_t hash) { return hash >> 32; }

  std::vector<Segment> segments_{kSegmentCount};
  std::size_t trim_cursor_ = 0;
};

}  // namespace interlock
