// Private storage for a transaction's uncommitted data.
#pragma once

#include <sys/types.h>

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

namespace interlock::storage {

// A byte array whose first 8 MiB are in memory. The rest is in a file without a name in the
// temporary directory, which a forked child cannot use. Not thread-safe.
class SpillBuffer {
 public:
  SpillBuffer() = default;
  SpillBuffer(const SpillBuffer&) = delete;
  SpillBuffer& operator=(const SpillBuffer&) = delete;
  ~SpillBuffer() { truncate_bytes(0); }

  std::uint64_t get_size() const { return size_; }
  // The range must end at or before get_size().
  void read_bytes(std::uint64_t offset, std::span<std::byte> buffer) const;
  void write_bytes(std::uint64_t offset, std::span<const std::byte> bytes);
  void truncate_bytes(std::uint64_t size) noexcept;

 private:
  int get_descriptor() const;

  std::vector<std::byte> memory_;
  int descriptor_ = -1;
  pid_t owner_pid_ = 0;  // Of the process that created the file.
  std::uint64_t size_ = 0;
};

}  // namespace interlock::storage
