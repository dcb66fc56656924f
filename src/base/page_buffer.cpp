#include "base/page_buffer.hpp"

#include <sys/mman.h>

#include <new>

namespace interlock {

PageBuffer::PageBuffer(std::size_t size, std::size_t min_mapped_size) {
  if (size < min_mapped_size) {
    bytes_ = {new char[size], {size, false}};
    return;
  }
  void* pages = ::mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (pages == MAP_FAILED) {
    throw std::bad_alloc();
  }
  bytes_ = {static_cast<char*>(pages), {size, true}};
}

void PageBuffer::Deleter::operator()(char* bytes) const {
  if (is_mapped) {
    ::munmap(bytes, size);
  } else {
    delete[] bytes;
  }
}

}  // namespace interlock
