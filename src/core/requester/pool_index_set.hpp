// A set of pool indexes as a bitmap. A change touches one word, where a tree would miss the cache
// at each level. A search reads one word per 64 indexes that it passes. Not thread-safe.
#pragma once

#include <bit>
#include <utility>
#include <vector>

#include "base/index_allocator.hpp"

namespace interlock {

class PoolIndexSet {
 public:
  void insert(PoolIndex index) {
    if (index / kWordSize >= words_.size()) {
      words_.resize(index / kWordSize + 1);
    }
    size_ += contains(index) ? 0 : 1;
    words_[index / kWordSize] |= get_bit(index);
  }
  void erase(PoolIndex index) {
    if (contains(index)) {
      words_[index / kWordSize] &= ~get_bit(index);
      --size_;
    }
  }

  bool contains(PoolIndex index) const {
    return index / kWordSize < words_.size() && (words_[index / kWordSize] & get_bit(index)) != 0;
  }
  std::uint32_t get_size() const { return size_; }
  // Returns the lowest element that is at least `index`, or 0.
  PoolIndex find_next(PoolIndex index) const {
    std::uint64_t mask = -get_bit(index);
    for (std::size_t word = index / kWordSize; size_ != 0 && word < words_.size(); ++word) {
      if (const std::uint64_t bits = words_[word] & std::exchange(mask, UINT64_MAX)) {
        return word * kWordSize + std::countr_zero(bits);
      }
    }
    return 0;
  }

 private:
  static constexpr std::size_t kWordSize = 64;

  static std::uint64_t get_bit(PoolIndex index) { return std::uint64_t{1} << index % kWordSize; }

  std::vector<std::uint64_t> words_;
  std::uint32_t size_ = 0;
};

}  // namespace interlock
