// Storage that returns to the kernel when it is freed.
//
// The C library's heap keeps what a burst or a fenced incarnation has freed, and a library must
// not trim its host's heap. So each large block is mapped by itself. Thread-safe.
#pragma once

#include <cstddef>
#include <span>
#include <vector>

namespace interlock {

// Smaller blocks come from the heap, since a mapping costs two system calls and whole pages.
inline constexpr std::size_t kMinMappedSize = 16 * 1024;
inline constexpr std::size_t kHugePageSize = 2 << 20;

// The bytes are uninitialized. Throws std::bad_alloc.
void* allocate_block(std::size_t size, bool is_mapped);
// `size` and `is_mapped` are those of allocate_block().
void free_block(void* block, std::size_t size, bool is_mapped);
// The same for a block that starts at a cache line, also if it comes from the heap.
void* allocate_aligned_block(std::size_t size, bool is_mapped);
void free_aligned_block(void* block, std::size_t size, bool is_mapped);
// Returns the whole pages within `size` bytes at `bytes` to the kernel, and returns their size.
// They stay addressable, and their content is lost.
std::size_t discard_pages(char* bytes, std::size_t size);
// For a mapped block that is about to be written. One call costs less than a fault for each page,
// and a page that is read first would take two faults and a TLB shootdown.
void populate_pages(void* block, std::size_t size);
// Asks the kernel to back `size` bytes of a mapped block with huge pages, if it fills any.
void request_huge_pages(void* block, std::size_t size);
// Makes kHugePageSize aligned bytes of a mapped block resident, in one page if the kernel has one.
// This can take milliseconds.
void populate_huge_page(char* bytes);
std::size_t get_page_size();

// Unmapping takes about 0.1 ms per MiB, and one step of an event loop may free whole tables. While
// this object exists, free_block() on its thread leaves mapped blocks to it. Not thread-safe.
class DeferredUnmapper {
 public:
  static constexpr std::size_t kSliceSize = std::size_t{1} << 20;

  DeferredUnmapper();
  DeferredUnmapper(const DeferredUnmapper&) = delete;
  DeferredUnmapper& operator=(const DeferredUnmapper&) = delete;
  ~DeferredUnmapper();

  bool has_blocks() const { return !blocks_.empty(); }
  // Unmaps about kSliceSize bytes. Small blocks count as more than their size.
  void unmap_slice();

 private:
  friend void free_block(void* block, std::size_t size, bool is_mapped);

  std::vector<std::span<char>> blocks_;
};

// For standard and Boost containers whose size follows the load.
template <typename Value>
struct PageAllocator {
  using value_type = Value;

  PageAllocator() = default;
  template <typename Other>
  PageAllocator(const PageAllocator<Other>& /*other*/) {}

  Value* allocate(std::size_t count) {
    const std::size_t size = count * sizeof(Value);
    return static_cast<Value*>(allocate_block(size, size >= kMinMappedSize));
  }
  void deallocate(Value* values, std::size_t count) {
    const std::size_t size = count * sizeof(Value);
    free_block(values, size, size >= kMinMappedSize);
  }
  bool operator==(const PageAllocator&) const = default;
};

template <typename Value>
using PageVector = std::vector<Value, PageAllocator<Value>>;

// For short-lived containers with random access. Huge pages save page faults and TLB misses, but
// one fault then clears 2 MiB, so a thread that serves requests does not fill large ones.
template <typename Value>
struct HugePageAllocator : PageAllocator<Value> {
  using PageAllocator<Value>::PageAllocator;

  Value* allocate(std::size_t count) {
    Value* values = PageAllocator<Value>::allocate(count);
    request_huge_pages(values, count * sizeof(Value));
    return values;
  }
};

template <typename Value>
using HugePageVector = std::vector<Value, HugePageAllocator<Value>>;

}  // namespace interlock
