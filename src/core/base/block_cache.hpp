// Reuse of freed blocks, for tables that are rebuilt at the same size.
#pragma once

#include <algorithm>
#include <vector>

#include "base/page_allocator.hpp"

namespace interlock {

// Keeps one freed block of each size until clear(). A hash set under insertions and erasures
// rehashes into a block of its own size, and a new mapping each time would cost page faults and a
// TLB shootdown in every thread of the process. A search is linear in the number of sizes. Not
// thread-safe.
class BlockCache {
 public:
  BlockCache() = default;
  BlockCache(const BlockCache&) = delete;
  BlockCache& operator=(const BlockCache&) = delete;
  ~BlockCache() { clear(); }

  void* allocate(std::size_t size) {
    const auto block = find_block(size);
    if (block == blocks_.end()) {
      return PageAllocator<char>().allocate(size);
    }
    char* const bytes = block->bytes;
    blocks_.erase(block);
    return bytes;
  }

  void deallocate(void* bytes, std::size_t size) {
    if (find_block(size) == blocks_.end()) {
      blocks_.push_back({static_cast<char*>(bytes), size});
    } else {
      PageAllocator<char>().deallocate(static_cast<char*>(bytes), size);
    }
  }

  void clear() {
    for (const Block& block : blocks_) {
      PageAllocator<char>().deallocate(block.bytes, block.size);
    }
    blocks_.clear();
  }

 private:
  struct Block {
    char* bytes;
    std::size_t size;
  };

  std::vector<Block>::iterator find_block(std::size_t size) {
    return std::find_if(blocks_.begin(), blocks_.end(),
                        [size](const Block& block) { return block.size == size; });
  }

  std::vector<Block> blocks_;
};

// `cache` must outlive the container.
template <typename Value>
struct CachingAllocator {
  using value_type = Value;

  explicit CachingAllocator(BlockCache& block_cache) : cache(&block_cache) {}
  template <typename Other>
  CachingAllocator(const CachingAllocator<Other>& other) : cache(other.cache) {}

  Value* allocate(std::size_t count) {
    return static_cast<Value*>(cache->allocate(count * sizeof(Value)));
  }
  void deallocate(Value* values, std::size_t count) {
    cache->deallocate(values, count * sizeof(Value));
  }
  bool operator==(const CachingAllocator&) const = default;

  BlockCache* cache;
};

}  // namespace interlock
