#include "base/page_allocator.hpp"

#include <sys/mman.h>
#include <unistd.h>

#include <memory>
#include <new>

namespace interlock {

void* allocate_block(std::size_t size, bool is_mapped) {
  if (!is_mapped) {
    return ::operator new(size);
  }
  void* pages = ::mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (pages == MAP_FAILED) {
    throw std::bad_alloc();
  }
  return pages;
}

void free_block(void* block, std::size_t size, bool is_mapped) {
  if (is_mapped) {
    ::munmap(block, size);
  } else {
    ::operator delete(block);
  }
}

void request_huge_pages(void* block, std::size_t size) {
  constexpr std::size_t kHugePageSize = 2 << 20;
  if (size >= kHugePageSize) {
    ::madvise(block, size, MADV_HUGEPAGE);
  }
}

std::size_t discard_pages(char* bytes, std::size_t size) {
  static const std::size_t page_size = ::sysconf(_SC_PAGESIZE);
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
