// An owned block of uninitialized bytes. See page_allocator.hpp.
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
      : bytes_(static_cast<char*>(allocate_block(size, is_mapped)), {size, is_mapped}) {}

  char* get_data() const { return bytes_.get(); }
  std::size_t get_size() const { return bytes_ ? bytes_.get_deleter().size : 0; }

 private:
  struct Deleter {
    std::size_t size;
    bool is_mapped;
    void operator()(char* bytes) const { free_block(bytes, size, is_mapped); }
  };

  std::unique_ptr<char, Deleter> bytes_;
};

}  // namespace interlock
