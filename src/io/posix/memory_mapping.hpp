// Ownership of mapped memory, and files that exist only in memory.
#pragma once

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/stat.h>

#include <cstddef>
#include <new>
#include <span>
#include <utility>

#include "posix/file_descriptor.hpp"
#include "posix/system_call.hpp"

namespace interlock::posix {

// Unmaps its memory on destruction.
class MemoryMapping {
 public:
  MemoryMapping() = default;
  // Maps `size` bytes of `descriptor` from `offset` as shared memory, or private zeros if
  // `descriptor` is negative. Throws std::bad_alloc.
  MemoryMapping(int descriptor, std::size_t size, std::size_t offset = 0,
                int protection = PROT_READ | PROT_WRITE) {
    if (size == 0) {
      return;
    }
    void* const address =
        descriptor < 0
            ? ::mmap(nullptr, size, protection, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0)
            : ::mmap(nullptr, size, protection, MAP_SHARED, descriptor, static_cast<off_t>(offset));
    if (address == MAP_FAILED) {
      throw std::bad_alloc();
    }
    bytes_ = {static_cast<std::byte*>(address), size};
  }
  MemoryMapping(MemoryMapping&& other) noexcept : bytes_(std::exchange(other.bytes_, {})) {}
  MemoryMapping& operator=(MemoryMapping&& other) noexcept {
    std::swap(bytes_, other.bytes_);
    return *this;
  }
  ~MemoryMapping() {
    if (!bytes_.empty()) {
      ::munmap(bytes_.data(), bytes_.size());
    }
  }

  std::span<std::byte> get_bytes() const { return bytes_; }
  // The caller unmaps the result.
  std::span<std::byte> release_bytes() { return std::exchange(bytes_, {}); }
  // Maps another range of the same file, which needs no descriptor: see `old_size` in mremap(2).
  // `offset` counts from this mapping's start, and is positive. Throws std::bad_alloc.
  MemoryMapping map_file_range(std::size_t size, std::size_t offset) const {
    void* const address = ::mremap(bytes_.data(), 0, offset + size, MREMAP_MAYMOVE);
    if (address == MAP_FAILED) {
      throw std::bad_alloc();
    }
    ::munmap(address, offset);
    MemoryMapping mapping;
    mapping.bytes_ = {static_cast<std::byte*>(address) + offset, size};
    return mapping;
  }

 private:
  std::span<std::byte> bytes_;
};

// Returns RLIMIT_FSIZE, which also applies to a memfd.
inline std::size_t get_file_size_limit() {
  rlimit limit{RLIM_INFINITY};
  ::getrlimit(RLIMIT_FSIZE, &limit);
  return limit.rlim_cur;
}

// Returns a memfd of `size` zeros. It cannot shrink, so no process can invalidate the mapping of
// another. Throws std::system_error.
inline FileDescriptor create_memory_file(const char* name, std::size_t size) {
  if (size > get_file_size_limit()) {  // ftruncate() would raise SIGXFSZ.
    throw std::system_error(EFBIG, std::generic_category(), "shared memory exceeds RLIMIT_FSIZE");
  }
  FileDescriptor file(
      check_result(::memfd_create(name, MFD_CLOEXEC | MFD_ALLOW_SEALING), "memfd_create"));
  check_result(::ftruncate(file.get(), static_cast<off_t>(size)), "ftruncate");
  check_result(::fcntl(file.get(), F_ADD_SEALS, F_SEAL_SHRINK), "F_ADD_SEALS");
  return file;
}

// Whether `descriptor` is a memfd that will always have at least `size` bytes.
inline bool is_memory_file(int descriptor, std::size_t size) {
  const int seals = ::fcntl(descriptor, F_GET_SEALS);
  struct stat status {};
  return seals >= 0 && (seals & F_SEAL_SHRINK) != 0 && ::fstat(descriptor, &status) == 0 &&
         static_cast<std::size_t>(status.st_size) >= size;
}

}  // namespace interlock::posix
