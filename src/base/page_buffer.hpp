// Storage that returns to the kernel when it is freed.
#pragma once

#include <cstddef>
#include <memory>

namespace interlock {

// A large buffer is mapped by itself. In the C library's heap, the tables of a fenced incarnation
// and the buffers of a burst stay resident, and the next ones grow in another thread's arena.
class PageBuffer {
 public:
  static constexpr std::size_t kMinMappedSize = 32 * 1024;

  PageBuffer() = default;
  // The bytes are uninitialized. Below `min_mapped_size` they come from the heap. Throws
  // std::bad_alloc.
  explicit PageBuffer(std::size_t size, std::size_t min_mapped_size = kMinMappedSize);

  char* get_data() const { return bytes_.get(); }
  std::size_t get_size() const { return bytes_ ? bytes_.get_deleter().size : 0; }

 private:
  struct Deleter {
    std::size_t size;
    bool is_mapped;
    void operator()(char* bytes) const;
  };

  std::unique_ptr<char, Deleter> bytes_;
};

}  // namespace interlock
