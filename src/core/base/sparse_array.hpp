// A field that few records of a pool need, by their index.
#pragma once

#include <utility>
#include <vector>

#include "base/index_allocator.hpp"
#include "base/trim_budget.hpp"

namespace interlock {

// Every element starts as 0, and only a chunk with another value takes memory. Not thread-safe.
template <typename Integer>
class SparseArray {
 public:
  Integer get_element(PoolIndex index) const {
    return index / kChunkSize < chunks_.size() && chunks_[index / kChunkSize].value_count != 0
               ? chunks_[index / kChunkSize].elements[index % kChunkSize]
               : 0;
  }

  // Returns the previous value.
  Integer exchange_element(PoolIndex index, Integer value) {
    const Integer previous = get_element(index);
    if (value != previous) {
      if (index / kChunkSize >= chunks_.size() || chunks_[index / kChunkSize].elements.empty())
          [[unlikely]] {
        allocate_chunk(index / kChunkSize);
      }
      Chunk& chunk = chunks_[index / kChunkSize];
      chunk.elements[index % kChunkSize] = value;
      chunk.value_count += (value != 0 ? 1 : 0) - (previous != 0 ? 1 : 0);
      chunk.was_written = true;
    }
    return previous;
  }

  // Frees the chunks that have had only zeros since the previous call.
  void trim_memory(TrimBudget& budget) {
    for (Chunk& chunk : chunks_) {
      if (!std::exchange(chunk.was_written, false) && chunk.value_count == 0 &&
          !chunk.elements.empty() && !budget.is_spent()) {
        chunk.elements = PageVector<Integer>();
        budget.consume_bytes(kMinMappedSize);
      }
    }
  }

 private:
  static constexpr std::size_t kChunkSize = kMinMappedSize / sizeof(Integer);

  struct Chunk {
    PageVector<Integer> elements;
    int value_count = 0;  // Of elements other than 0.
    bool was_written = false;
  };

  [[gnu::noinline]] void allocate_chunk(std::size_t chunk_index) {
    chunks_.resize(std::max(chunks_.size(), chunk_index + 1));
    chunks_[chunk_index].elements.resize(kChunkSize);
  }

  std::vector<Chunk> chunks_;
};

}  // namespace interlock
