// Memory that grows by blocks which never move.
#pragma once

#include <array>
#include <atomic>
#include <bit>
#include <cstdint>

#include "posix/memory_mapping.hpp"

namespace interlock::detail {

inline constexpr std::size_t kCacheLineSize = 64;
inline constexpr std::size_t kBlockSize = 64 * 1024;
inline constexpr std::uint32_t kMaxBlockCount = 65532;

// Blocks start as zeros, and are mapped at their first use, in chunks of doubling size. Only the
// pages that were touched are resident. Thread-safe and lock-free.
class Segment {
 public:
  // With an open `file` from create_file(), the blocks are shared with its other users.
  explicit Segment(posix::FileDescriptor file = {});
  // The file has kMaxBlockCount blocks, or as many as RLIMIT_FSIZE permits. Throws
  // std::system_error.
  static posix::FileDescriptor create_file();

  std::uint32_t get_block_count() const { return block_count_; }
  bool is_shared() const { return is_shared_; }

  // The segment stays usable. Needs that block 0 has been used, and is not thread-safe.
  posix::FileDescriptor take_file() { return std::move(file_); }

  // Needs index < get_block_count(). Throws std::bad_alloc.
  template <typename Block>
  Block& get_block(std::uint32_t index) {
    static_assert(sizeof(Block) <= kBlockSize);
    const std::uint32_t chunk = std::bit_width(index / kFirstChunkBlockCount + 1) - 1;
    std::byte* address = addresses_[chunk].load(std::memory_order_acquire);
    if (address == nullptr) [[unlikely]] {
      address = map_chunk(chunk);
    }
    return *reinterpret_cast<Block*>(address + (index - get_first_block(chunk)) * kBlockSize);
  }
  // Treats the segment as an array of Element.
  template <typename Element>
  Element& get_element(std::uint32_t index) {
    constexpr std::size_t kCount = kBlockSize / sizeof(Element);
    return get_block<std::array<Element, kCount>>(index / kCount)[index % kCount];
  }

 private:
  static constexpr std::uint32_t kFirstChunkBlockCount = 4;
  static constexpr std::uint32_t kChunkCount = 14;

  static constexpr std::uint32_t get_first_block(std::uint32_t chunk) {
    return (kFirstChunkBlockCount << chunk) - kFirstChunkBlockCount;
  }
  std::byte* map_chunk(std::uint32_t chunk);

  posix::FileDescriptor file_;
  const bool is_shared_;
  std::uint32_t block_count_ = kMaxBlockCount;
  std::array<std::atomic<std::byte*>, kChunkCount> addresses_{};
  std::array<posix::MemoryMapping, kChunkCount> mappings_;
};

}  // namespace interlock::detail
