#include "base/page_allocator.hpp"

#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <memory>
#include <new>

namespace interlock {
namespace {

constexpr std::align_val_t kCacheLineAlignment{64};

thread_local DeferredUnmapper* current_unmapper = nullptr;

}  // namespace

[[gnu::noinline]] void* allocate_block(std::size_t size, bool is_mapped) {
  if (!is_mapped) {
    return ::operator new(size);
  }
  void* pages = ::mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (pages == MAP_FAILED) {
    throw std::bad_alloc();
  }
  return pages;
}

[[gnu::noinline]] void free_block(void* block, std::size_t size, bool is_mapped) try {
  if (!is_mapped) {
    ::operator delete(block);
  } else if (current_unmapper != nullptr) {
    current_unmapper->blocks_.emplace_back(static_cast<char*>(block), size);
  } else {
    ::munmap(block, size);
  }
} catch (const std::bad_alloc&) {
  ::munmap(block, size);
}

[[gnu::noinline]] void* allocate_aligned_block(std::size_t size, bool is_mapped) {
  return is_mapped ? allocate_block(size, true) : ::operator new(size, kCacheLineAlignment);
}

[[gnu::noinline]] void free_aligned_block(void* block, std::size_t size, bool is_mapped) {
  is_mapped ? free_block(block, size, true) : ::operator delete(block, kCacheLineAlignment);
}

DeferredUnmapper::DeferredUnmapper() { current_unmapper = this; }

DeferredUnmapper::~DeferredUnmapper() {
  current_unmapper = nullptr;
  while (has_blocks()) {
    unmap_slice();
  }
}

void DeferredUnmapper::unmap_slice() {
  constexpr std::size_t kMinCost = kSliceSize / 32;  // Of a system call.
  for (std::size_t cost = 0; cost < kSliceSize && has_blocks();) {
    std::span<char>& block = blocks_.back();
    const std::size_t size = std::min(block.size(), kSliceSize);
    ::munmap(block.data(), size);
    cost += std::max(size, kMinCost);
    block = block.subspan(size);
    if (block.empty()) {
      blocks_.pop_back();
    }
  }
}

void populate_pages(void* block, std::size_t size) { ::madvise(block, size, MADV_POPULATE_WRITE); }

void request_huge_pages(void* block, std::size_t size) {
  if (size >= kHugePageSize) {
    ::madvise(block, size, MADV_HUGEPAGE);
  }
}

void populate_huge_page(char* bytes) {
  request_huge_pages(bytes, kHugePageSize);
  // populate_pages() would hold the lock that every mmap() of the process needs.
  for (std::size_t offset = 0; offset < kHugePageSize; offset += get_page_size()) {
    *static_cast<volatile char*>(bytes + offset) = 0;
  }
  // The page stays huge, but the kernel will not refill the parts that are discarded later.
  ::madvise(bytes, kHugePageSize, MADV_NOHUGEPAGE);
}

std::size_t get_page_size() {
  static const std::size_t page_size = ::sysconf(_SC_PAGESIZE);
  return page_size;
}

std::size_t discard_pages(char* bytes, std::size_t size) {
  const std::size_t page_size = get_page_size();
  void* first_page = bytes;
  if (std::align(page_size, page_size, first_page, size) == nullptr) {
    return 0;
  }
  size -= size % page_size;
  // This fails for locked memory, which then stays resident, as its owner asked.
  ::madvise(first_page, size, MADV_DONTNEED);
  return size;
}

}  // namespace interlock
