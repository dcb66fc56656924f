// An owned block of uninitialized bytes, which starts at a cache line. See page_allocator.hpp.
#pragma once

#include <memory>

#include "base/page_allocator.hpp"

namespace interlock {

class PageBuffer {
 public:
  PageBuffer() = default;
  // Throws std::bad_alloc.
  explicit PageBuffer(std::size_t size) : PageBuffer(size, size >= kMinMappedSize) {}
  PageBuffer(std::size_t size, bool is_mapped)
      : bytes_(static_cast<char*>(allocate_aligned_block(size, is_mapped)), {size, is_mapped}) {}

  char* get_data() const { return bytes_.get(); }
  std::size_t get_size() const { return bytes_ ? bytes_.get_deleter().size : 0; }

  // Needs a mapped block, and a `size` of whole pages that is below the block's.
  PageBuffer take_prefix(std::size_t size) {
    PageBuffer prefix;
    prefix.bytes_ = {bytes_.release(), Deleter{size, true}};
    bytes_.reset(prefix.get_data() + size);
    bytes_.get_deleter().size -= size;
    return prefix;
  }
  // The caller passes the result to free_aligned_block().
  char* release_data() { return bytes_.release(); }

 private:
  struct Deleter {
    std::size_t size;
    bool is_mapped;
    void operator()(char* bytes) const { free_aligned_block(bytes, size, is_mapped); }
  };

  std::unique_ptr<char, Deleter> bytes_;
};

// A mapped block that is about to be written. Throws std::bad_alloc.
inline PageBuffer allocate_resident_block(std::size_t size) {
  PageBuffer block(size, /*is_mapped=*/true);
  populate_pages(block.get_data(), size);
  return block;
}

}  // namespace interlock
