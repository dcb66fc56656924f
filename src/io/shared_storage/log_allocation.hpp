// Lets a device on a sparse storage meet the contract of kLogAllocationSize.
#pragma once

#include <algorithm>
#include <atomic>
#include <optional>

#include "shared_storage/data_device.hpp"

namespace interlock::shared_storage {

// The chunks of the log area that one device has allocated. Thread-safe.
class LogAllocation {
 public:
  struct Chunk {
    std::uint64_t offset = 0;
    std::uint64_t size = 0;
  };

  // Whether a failed allocation fails the write of `bytes`. The log reserves space with blocks of
  // zeros. Any other write may need only its own blocks, which a log of 0.5.0 has without their
  // chunk.
  static bool is_reservation(std::span<const std::byte> bytes) {
    return std::ranges::all_of(bytes, [](std::byte byte) { return byte == std::byte{0}; });
  }

  // Returns one that the device allocates before it writes the range, which is in the area.
  std::optional<Chunk> find_missing_chunk(std::uint64_t offset, std::uint64_t size) const {
    for (std::uint64_t start = offset - offset % kLogAllocationSize; start < offset + size;
         start += kLogAllocationSize) {
      if (!is_allocated_[start / kLogAllocationSize]) {
        return Chunk{start, std::min(kLogAllocationSize, kLogAreaSize - start)};
      }
    }
    return std::nullopt;
  }

  void add_chunk(const Chunk& chunk) { is_allocated_[chunk.offset / kLogAllocationSize] = true; }

 private:
  std::array<std::atomic<bool>, kLogAreaSize / kLogAllocationSize + 1> is_allocated_{};
};

}  // namespace interlock::shared_storage
