#include "session/segment.hpp"

#include <algorithm>

namespace interlock::detail {

Segment::Segment(posix::FileDescriptor file) : file_(std::move(file)), is_shared_(file_.is_open()) {
  if (is_shared_) {
    struct stat status {};
    posix::check_result(::fstat(file_.get(), &status), "fstat");
    block_count_ = std::min<std::size_t>(status.st_size / kBlockSize, kMaxBlockCount);
  }
}

posix::FileDescriptor Segment::create_file() {
  constexpr std::size_t kMinBlockCount = 2;  // The header and one session.
  const auto block_count = std::clamp<std::size_t>(posix::get_file_size_limit() / kBlockSize,
                                                   kMinBlockCount, kMaxBlockCount);
  return posix::create_memory_file("interlock-sessions", block_count * kBlockSize);
}

std::byte* Segment::map_chunk(std::uint32_t chunk) {
  static_assert(get_first_block(kChunkCount) == kMaxBlockCount);
  const std::size_t size = (kFirstChunkBlockCount << chunk) * kBlockSize;
  const std::size_t offset = get_first_block(chunk) * kBlockSize;
  posix::MemoryMapping mapping = is_shared_ && !file_.is_open()
                                     ? mappings_[0].map_file_range(size, offset)
                                     : posix::MemoryMapping(file_.get(), size, offset);
  const std::span<std::byte> bytes = mapping.get_bytes();
  // Most threads touch two or three pages of their block.
  ::madvise(bytes.data(), bytes.size(), MADV_NOHUGEPAGE);
  std::byte* address = nullptr;
  if (!addresses_[chunk].compare_exchange_strong(address, bytes.data())) {
    return address;
  }
  mappings_[chunk] = std::move(mapping);
  return bytes.data();
}

}  // namespace interlock::detail
