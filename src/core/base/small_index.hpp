// The entries of a SegmentedIndex while they are few.
#pragma once

#include <algorithm>
#include <cstdint>
#include <utility>
#include <vector>

#include "base/index_allocator.hpp"

namespace interlock {

// Maps uniformly distributed keys to pool indexes by linear probing, so that n entries occupy about
// n / 3 cache lines. An insertion may rehash all of them. Not thread-safe.
//
// Invariant: no empty slot lies between an entry's home position and its own.
class SmallIndex {
 public:
  struct Entry {
    std::uint32_t key = 0;
    PoolIndex index = 0;  // 0 in an empty slot.
  };

  std::uint32_t get_size() const { return size_; }
  // Includes the empty slots.
  const std::vector<Entry>& get_slots() const { return slots_; }

  // Returns the first index with `key` for which is_match(index) is true, or 0.
  template <typename Predicate>
  PoolIndex find(std::uint32_t key, const Predicate& is_match) const {
    return size_ != 0 ? slots_[find_position(key, is_match)].index : 0;
  }

  // `index` must not be 0. Throws std::bad_alloc.
  void insert(std::uint32_t key, PoolIndex index) {
    if (2 * size_ >= slots_.size()) [[unlikely]] {
      double_slots();
    }
    store_entry({key, index});
    ++size_;
  }

  // Returns whether `index` was present.
  bool erase(std::uint32_t key, PoolIndex index) {
    if (size_ == 0) {
      return false;
    }
    std::uint32_t gap = find_position(key, [index](PoolIndex other) { return other == index; });
    if (slots_[gap].index == 0) {
      return false;
    }
    for (std::uint32_t position = (gap + 1) & mask_; slots_[position].index != 0;
         position = (position + 1) & mask_) {
      if (((position - slots_[position].key) & mask_) >= ((position - gap) & mask_)) {
        slots_[std::exchange(gap, position)] = slots_[position];
      }
    }
    slots_[gap] = {};
    --size_;
    return true;
  }

 private:
  static constexpr std::size_t kMinSlotCount = 128;

  // Returns the position of the match, or else of an empty slot.
  template <typename Predicate>
  std::uint32_t find_position(std::uint32_t key, const Predicate& is_match) const {
    std::uint32_t position = key & mask_;
    while (slots_[position].index != 0 &&
           !(slots_[position].key == key && is_match(slots_[position].index))) {
      position = (position + 1) & mask_;
    }
    return position;
  }

  void store_entry(Entry entry) {
    slots_[find_position(entry.key, [](PoolIndex /*index*/) { return false; })] = entry;
  }

  [[gnu::noinline]] void double_slots() {
    std::vector<Entry> entries(std::max(kMinSlotCount, 2 * slots_.size()));
    slots_.swap(entries);
    mask_ = slots_.size() - 1;
    for (const Entry entry : entries) {
      if (entry.index != 0) {
        store_entry(entry);
      }
    }
  }

  std::vector<Entry> slots_;
  std::uint32_t mask_ = 0;
  std::uint32_t size_ = 0;
};

}  // namespace interlock
