// A hash index of pool records that grows without a long pause.
#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>
#include <vector>

#include "base/pool.hpp"
#include "base/small_index.hpp"

namespace interlock {

// Maps 64-bit hashes to pool indexes below 2^28, in about 8 bytes per entry. It is split into
// segments that grow one at a time, so that no insertion rehashes more than 1/512 of it. Unlike
// with a library's hash set, most searches read one cache line, which can be prefetched. It keeps
// 29 bits of each hash. Until it first exceeds kMaxSmallSize entries it is a SmallIndex instead,
// since even a few short-lived entries would draw every segment into the cache. Not thread-safe.
class SegmentedIndex {
 public:
  static constexpr std::uint32_t kMaxSmallSize = 1024;

  // Returns the first index with `hash` for which is_match(index) is true, or 0.
  template <typename Predicate>
  PoolIndex find(std::uint64_t hash, const Predicate& is_match) const {
    if (segments_.empty()) {
      return small_index_.find(get_small_key(hash), is_match);
    }
    const auto [bucket, slot] =
        segments_[get_segment_index(hash)].find_slot(get_tag(hash), is_match);
    return bucket != nullptr ? bucket->get_index(slot) : 0;
  }
  // For callers that accept a collision of the hash bits that the index keeps.
  PoolIndex find_first(std::uint64_t hash) const {
    return find(hash, [](PoolIndex /*index*/) { return true; });
  }

  // Starts to load the cache line at which a search for `hash` begins, and the next one, which
  // receives the entries that find it full.
  void prefetch_slot(std::uint64_t hash) const {
    if (segments_.empty()) {
      return;
    }
    const Segment& segment = segments_[get_segment_index(hash)];
    const std::size_t position = segment.get_home_position(get_tag(hash));
    prefetch_cache_line(segment.buckets + position);
    prefetch_cache_line(segment.buckets +
                        std::min<std::size_t>(position + 1, segment.bucket_count));
  }

  // `index` must not be present. Throws std::bad_alloc, also if `index` is too large.
  void insert(std::uint64_t hash, PoolIndex index);
  // Returns whether `index` was present.
  bool erase(std::uint64_t hash, PoolIndex index);
  void clear();
  // Shrinks those of the next few segments that are mostly empty.
  void trim_memory(TrimBudget& budget);

 private:
  static constexpr std::size_t kSegmentCount = 512;
  static constexpr int kTagBitCount = 20;
  static constexpr int kIndexBitCount = 28;
  static constexpr std::size_t kSlotCount = 10;

  // One cache line. A slot has the low 16 bits of its tag in short_tags, and the other 4 above its
  // index in `words`. Both are 0 in an empty slot.
  struct Bucket {
    PoolIndex get_index(std::size_t slot) const { return words[slot] % (1U << kIndexBitCount); }
    std::uint32_t get_tag(std::size_t slot) const {
      return words[slot] >> kIndexBitCount << 16 | short_tags[slot];
    }
    // Returns a set of slots for get_first_slot(). Compares four tags at a time.
    std::uint64_t match_slots(std::uint16_t short_tag) const {
      static_assert(std::endian::native == std::endian::little);
      constexpr std::uint64_t kLaneOnes = 0x0001'0001'0001'0001;
      constexpr std::uint64_t kLowBits = 0x7fff * kLaneOnes;
      const auto match_lanes = [&](std::size_t first_slot, std::size_t count) {
        std::uint64_t lanes = 0;
        std::memcpy(&lanes, &short_tags[first_slot], count * sizeof(short_tag));
        lanes ^= short_tag * kLaneOnes;
        return ~(((lanes & kLowBits) + kLowBits) | lanes | kLowBits);
      };
      return match_lanes(0, 4) >> 15 | match_lanes(4, 4) >> 14 |
             (match_lanes(8, 2) & UINT32_MAX) >> 13;
    }
    static std::size_t get_first_slot(std::uint64_t slots) {
      const std::size_t bit = __builtin_ctzll(slots);
      return bit % 16 * 4 + bit / 16;
    }

    std::array<std::uint16_t, kSlotCount> short_tags;
    // By tag % 4: the entries that found this bucket full. A count that reaches 255 stays there.
    std::array<std::uint8_t, 4> overflow_counts;
    std::array<std::uint32_t, kSlotCount> words;
  };
  static_assert(sizeof(Bucket) == 64);

  // Invariant: each bucket from an entry's home position to the one before its own counts it.
  struct Segment {
    Segment() = default;
    Segment(Segment&& other) noexcept { swap(other); }
    Segment& operator=(Segment other) noexcept {
      swap(other);
      return *this;
    }
    ~Segment();
    void swap(Segment& other) noexcept;

    std::size_t get_home_position(std::uint32_t tag) const {
      return std::uint64_t{tag} * bucket_count >> kTagBitCount;
    }
    std::size_t get_next_position(std::size_t position) const {
      return position + 1 != bucket_count ? position + 1 : 0;
    }

    template <typename Predicate>
    std::pair<Bucket*, std::size_t> find_slot(std::uint32_t tag, const Predicate& is_match) const {
      std::size_t position = get_home_position(tag);
      for (std::uint32_t count = bucket_count; count != 0; --count) {
        Bucket& bucket = buckets[position];
        for (std::uint64_t slots = bucket.match_slots(tag); slots != 0; slots &= slots - 1) {
          const std::size_t slot = Bucket::get_first_slot(slots);
          if (bucket.get_tag(slot) == tag && is_match(bucket.get_index(slot))) {
            return {&bucket, slot};
          }
        }
        if (bucket.overflow_counts[tag % 4] == 0) [[likely]] {
          break;
        }
        position = get_next_position(position);
      }
      return {};
    }

    void insert_entry(std::uint32_t tag, PoolIndex index, HugePageCursor& huge_pages);
    // Needs an empty slot.
    void store_entry(std::uint32_t tag, PoolIndex index);
    // Rehashes into the number of buckets that suits entry_count.
    void resize_buckets(HugePageCursor& huge_pages);

    Bucket* buckets = nullptr;  // Owned. A vector would double the size of the segments' array.
    std::uint32_t bucket_count = 0;
    std::uint32_t entry_count : 31 = 0;
    bool ends_huge_page : 1 = false;  // Its block extends beyond the buckets, to that page's end.
  };

  // The low 16 bits of a name's hash select its directory shard, so they are not uniform on a node.
  static std::size_t get_segment_index(std::uint64_t hash) { return (hash >> 16) % kSegmentCount; }
  // Its low 16 bits are never 0.
  static std::uint32_t get_tag(std::uint64_t hash) {
    const std::uint32_t tag = hash >> (64 - kTagBitCount);
    return tag + (static_cast<std::uint16_t>(tag) == 0 ? 1 : 0);
  }
  // The same 29 bits, so that both forms have the same collisions.
  static std::uint32_t get_small_key(std::uint64_t hash) {
    return get_tag(hash) * kSegmentCount + get_segment_index(hash);
  }

  // Moves the entries of small_index_ to segments_.
  void create_segments();

  std::vector<Segment> segments_;  // Empty while small_index_ is in use.
  SmallIndex small_index_;
  std::size_t trim_cursor_ = 0;
  HugePageCursor huge_pages_;
};

}  // namespace interlock
