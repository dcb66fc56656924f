// The set of a pool's allocated indexes.
#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>
#include <vector>

namespace interlock {

// Index 0 is never allocated, and stands for "no record".
using PoolIndex = std::uint32_t;

// Always hands out the lowest free index, so that live records gather at the start of a pool and
// the rest empties after a burst. A search reads one word per 4,096 indexes that it passes; it
// starts at the lowest word that can have a free one. Not thread-safe.
class IndexAllocator {
 public:
  PoolIndex allocate() {
    while (first_summary_ < summaries_.size() && summaries_[first_summary_] == kFullWord) {
      ++first_summary_;
    }
    if (first_summary_ == summaries_.size()) [[unlikely]] {
      words_.resize((summaries_.size() + 1) * kWordSize);
      summaries_.push_back(0);
      words_[0] |= 1;
    }
    std::uint64_t& summary = summaries_[first_summary_];
    const std::size_t word_index = first_summary_ * kWordSize + std::countr_one(summary);
    std::uint64_t& word = words_[word_index];
    const PoolIndex index = word_index * kWordSize + std::countr_one(word);
    word |= get_bit(index);
    summary |= word == kFullWord ? get_bit(word_index) : 0;
    return index;
  }

  void free(PoolIndex index) {
    const std::size_t word_index = index / kWordSize;
    words_[word_index] &= ~get_bit(index);
    summaries_[word_index / kWordSize] &= ~get_bit(word_index);
    first_summary_ = std::min(first_summary_, word_index / kWordSize);
  }

  // `index` must not be above the highest one that was ever allocated.
  bool contains(PoolIndex index) const {
    return index != 0 && (words_[index / kWordSize] & get_bit(index)) != 0;
  }

 private:
  static constexpr std::size_t kWordSize = 64;
  static constexpr std::uint64_t kFullWord = UINT64_MAX;

  static std::uint64_t get_bit(std::size_t index) { return std::uint64_t{1} << index % kWordSize; }

  std::vector<std::uint64_t> words_;      // One bit per index: it is allocated.
  std::vector<std::uint64_t> summaries_;  // One bit per word: it is full.
  std::size_t first_summary_ = 0;         // The summaries before it are full.
};

}  // namespace interlock
