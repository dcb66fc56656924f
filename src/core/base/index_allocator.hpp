// The set of a pool's allocated indexes.
#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>
#include <vector>

#include "base/page_allocator.hpp"

namespace interlock {

// Index 0 is never allocated, and stands for "no record".
using PoolIndex = std::uint32_t;

// Always hands out the lowest free index, so that live records gather at the start of a pool and
// the rest empties after a burst. A search reads one word per 262,144 indexes that it passes; it
// starts at the lowest word that can have a free one. Not thread-safe.
class IndexAllocator {
 public:
  PoolIndex allocate() {
    if (words_.empty() || words_[first_word_] == kFullWord) [[unlikely]] {
      find_free_word();
    }
    std::uint64_t& word = words_[first_word_];
    const PoolIndex index = first_word_ * kWordSize + __builtin_ctzll(~word);
    word |= word + 1;  // Sets the lowest clear bit.
    return index;
  }

  void free(PoolIndex index) {
    const std::size_t word_index = index / kWordSize;
    if (words_[word_index] == kFullWord) {
      const std::size_t summary_index = word_index / kWordSize;
      summaries_[summary_index] &= ~get_bit(word_index);
      top_summaries_[summary_index / kWordSize] &= ~get_bit(summary_index);
      first_word_ = std::min(first_word_, word_index);
    }
    words_[word_index] &= ~get_bit(index);
  }

  // `index` must not be above the highest one that was ever allocated.
  bool contains(PoolIndex index) const {
    return index != 0 && (words_[index / kWordSize] >> index % kWordSize & 1) != 0;
  }

 private:
  static constexpr std::size_t kWordSize = 64;
  static constexpr std::uint64_t kFullWord = UINT64_MAX;

  static std::uint64_t get_bit(std::size_t index) { return std::uint64_t{1} << index % kWordSize; }

  // Advances first_word_ to the lowest word that is not full, and adds words if there is none.
  [[gnu::noinline]] void find_free_word() {
    for (std::size_t top_index = first_word_ / (kWordSize * kWordSize);;) {
      if (top_index == top_summaries_.size()) {
        top_summaries_.push_back(0);
      }
      if (top_summaries_[top_index] == kFullWord) {
        ++top_index;
        continue;
      }
      const std::size_t summary_index =
          top_index * kWordSize + std::countr_one(top_summaries_[top_index]);
      if (summary_index == summaries_.size()) {
        summaries_.reserve(std::bit_ceil(summary_index + 1));  // So that push_back() cannot throw.
        words_.resize((summary_index + 1) * kWordSize);
        summaries_.push_back(0);
        words_[0] |= 1;
      }
      for (std::uint64_t& summary = summaries_[summary_index]; summary != kFullWord;
           summary |= summary + 1) {
        first_word_ = summary_index * kWordSize + std::countr_one(summary);
        if (words_[first_word_] != kFullWord) {
          return;
        }
      }
      top_summaries_[top_index] |= get_bit(summary_index);
    }
  }

  PageVector<std::uint64_t> words_;           // One bit per index: it is allocated.
  std::vector<std::uint64_t> summaries_;      // One bit per word: a search has found it full.
  std::vector<std::uint64_t> top_summaries_;  // The same for each summary.
  std::size_t first_word_ = 0;                // The words before it are full.
};

}  // namespace interlock
