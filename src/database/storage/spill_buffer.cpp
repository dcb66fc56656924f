#include "storage/spill_buffer.hpp"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <filesystem>

#include "storage/error.hpp"
#include "storage/standard_descriptors.hpp"

namespace interlock::storage {
namespace {

constexpr std::uint64_t kMemorySize = 8 << 20;

std::size_t get_size_in_memory(std::uint64_t offset, std::size_t size) {
  return std::min<std::uint64_t>(size, kMemorySize - std::min(offset, kMemorySize));
}

[[noreturn]] void throw_file_error(int error) {
  throw Error(
      error == ENOSPC ? ErrorKind::full : ErrorKind::io,
      "cannot use a file in the temporary directory: " + std::generic_category().message(error));
}

int create_temporary_file() {
  reserve_standard_descriptors();
  std::string path = std::filesystem::temp_directory_path() / "interlock-XXXXXX";
  const int descriptor = ::mkostemp(path.data(), O_CLOEXEC);
  if (descriptor < 0) {
    throw_file_error(errno);
  }
  ::unlink(path.c_str());
  return descriptor;
}

}  // namespace

void SpillBuffer::read_bytes(std::uint64_t offset, std::span<std::byte> buffer) const {
  if (const std::size_t size = get_size_in_memory(offset, buffer.size()); size != 0) {
    std::copy_n(&memory_[offset], size, buffer.begin());
    buffer = buffer.subspan(size);
    offset += size;
  }
  if (!buffer.empty()) {
    const ssize_t size =
        ::pread(get_descriptor(), buffer.data(), buffer.size(), offset - kMemorySize);
    if (size != std::ssize(buffer)) {
      throw_file_error(size < 0 ? errno : EIO);
    }
  }
}

void SpillBuffer::write_bytes(std::uint64_t offset, std::span<const std::byte> bytes) {
  if (const std::size_t size = get_size_in_memory(offset, bytes.size()); size != 0) {
    memory_.resize(std::max<std::uint64_t>(memory_.size(), offset + size));
    std::copy_n(bytes.begin(), size, &memory_[offset]);
    bytes = bytes.subspan(size);
    offset += size;
  }
  if (!bytes.empty()) {
    if (descriptor_ < 0) {
      memory_.resize(kMemorySize);
      descriptor_ = create_temporary_file();
      owner_pid_ = ::getpid();
    }
    const ssize_t size =
        ::pwrite(get_descriptor(), bytes.data(), bytes.size(), offset - kMemorySize);
    if (size != std::ssize(bytes)) {
      throw_file_error(size < 0 ? errno : ENOSPC);
    }
  }
  size_ = std::max(size_, offset + bytes.size());
}

void SpillBuffer::truncate_bytes(std::uint64_t size) noexcept {
  size_ = std::min(size_, size);
  if (size_ <= kMemorySize) {
    memory_.resize(size_);
    if (descriptor_ >= 0) {
      ::close(std::exchange(descriptor_, -1));
    }
  }
}

// fork() copies the memory, but shares the file.
int SpillBuffer::get_descriptor() const {
  if (::getpid() != owner_pid_) {
    throw Error(ErrorKind::disconnected, "the transaction was inherited through fork()");
  }
  return descriptor_;
}

}  // namespace interlock::storage
