// A hash index of pool records that grows without a long pause.
#pragma once

#include <boost/unordered/unordered_flat_set.hpp>
#include <vector>

#include "base/block_cache.hpp"
#include "base/pool.hpp"

namespace interlock {

// Maps 64-bit hashes to pool indexes. It is split into segments that grow one at a time, so that no
// insertion rehashes more than 1/128 of it. Not thread-safe.
class SegmentedIndex {
 public:
  // Returns the first index with `hash` for which is_match(index) is true, or 0.
  template <typename Predicate>
  PoolIndex find(std::uint64_t hash, const Predicate& is_match) const {
    const Segment& segment = segments_[get_segment_index(hash)];
    const auto slot = segment.find(Query<Predicate>{get_tag(hash), is_match});
    return slot == segment.end() ? 0 : slot->index;
  }

  void insert(std::uint64_t hash, PoolIndex index) {
    segments_[get_segment_index(hash)].insert(Slot{get_tag(hash), index});
  }

  // Returns whether `index` was present.
  bool erase(std::uint64_t hash, PoolIndex index) {
    return segments_[get_segment_index(hash)].erase(Slot{get_tag(hash), index}) != 0;
  }

  void clear() {
    for (Segment& segment : segments_) {
      segment.clear();
    }
  }

  // Shrinks the next few segments, if half of their buckets would leave capacity to grow.
  void trim_memory(TrimBudget& budget) {
    for (std::size_t count = 0; count < kTrimmedSegmentCount && !budget.is_spent(); ++count) {
      if (++trim_cursor_ % kSegmentCount == 0) {
        segment_blocks_.clear();
      }
      Segment& segment = segments_[trim_cursor_ % kSegmentCount];
      const std::size_t size = segment.bucket_count() * sizeof(Slot);
      if (size >= kMinMappedSize / 2 && segment.size() < segment.bucket_count() * 3 / 8) {
        segment.rehash(segment.size() * 4 / 3);
        budget.consume_bytes(4 * size);
      }
    }
  }

 private:
  static constexpr std::size_t kSegmentCount = 128;
  static constexpr std::size_t kTrimmedSegmentCount = 4;

  struct Slot {
    std::uint32_t tag;
    PoolIndex index;
  };
  template <typename Predicate>
  struct Query {
    std::uint32_t tag;
    const Predicate& is_match;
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
    template <typename Predicate>
    bool operator()(const Query<Predicate>& query, const Slot& slot) const {
      return query.tag == slot.tag && query.is_match(slot.index);
    }
  };
  using Segment = boost::unordered_flat_set<Slot, SlotHash, SlotEquality, CachingAllocator<Slot>>;

  // The low 16 bits of a name's hash select its directory shard, so they are not uniform on a node.
  static std::size_t get_segment_index(std::uint64_t hash) { return (hash >> 16) % kSegmentCount; }
  static std::uint32_t get_tag(std::uint64_t hash) { return hash >> 32; }

  BlockCache segment_blocks_;
  std::vector<Segment> segments_{kSegmentCount, Segment(CachingAllocator<Slot>(segment_blocks_))};
  std::size_t trim_cursor_ = 0;
};

}  // namespace interlock
