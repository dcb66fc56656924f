// A subset of a pool's indexes.
#pragma once

#include <bit>
#include <cstdint>
#include <vector>

#include "base/pool.hpp"

namespace interlock {

// One bit per index, so a scan reads 64 indexes per word and no record. Not thread-safe.
class IndexSet {
 public:
  bool contains(PoolIndex index) const {
    return index / kWordSize < words_.size() && (words_[index / kWordSize] & get_bit(index)) != 0;
  }
  void insert(PoolIndex index) {
    if (index / kWordSize >= words_.size()) [[unlikely]] {
      words_.resize(index / kWordSize + 1);
    }
    words_[index / kWordSize] |= get_bit(index);
  }
  void erase(PoolIndex index) {
    if (index / kWordSize < words_.size()) {
      words_[index / kWordSize] &= ~get_bit(index);
    }
  }
  void clear() { words_ = {}; }

  // Calls visit(index) for up to `max_count` indexes from `cursor`, in ascending order. `visit` may
  // change the set. Returns the next cursor, or nothing after the last index.
  template <typename Visitor>
  ScanCursor scan(PoolIndex cursor, std::uint32_t max_count, Visitor&& visit) const {
    while (cursor / kWordSize < words_.size()) {
      const std::uint64_t bits = words_[cursor / kWordSize] >> cursor % kWordSize;
      if (bits == 0) {
        cursor += kWordSize - cursor % kWordSize;
      } else if (max_count-- == 0) {
        return cursor;
      } else {
        cursor += std::countr_zero(bits);
        visit(cursor++);
      }
    }
    return std::nullopt;
  }

 private:
  static constexpr PoolIndex kWordSize = 64;

  static std::uint64_t get_bit(PoolIndex index) { return std::uint64_t{1} << index % kWordSize; }

  std::vector<std::uint64_t> words_;
};

}  // namespace interlock
