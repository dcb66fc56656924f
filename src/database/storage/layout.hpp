// The areas of a volume, and its superblock. docs/internals/sqlite.md specifies the format.
#pragma once

#include "storage/frame.hpp"
#include "storage/lock_client.hpp"

namespace interlock::storage {

inline constexpr std::uint32_t kFormatVersion = 1;
// A volume gets it when its catalog or its root pages outgrow their fixed areas.
inline constexpr std::uint32_t kExtendedFormatVersion = 2;

inline constexpr std::uint32_t kMaxSegmentCount = 32;
inline constexpr std::uint32_t kSegmentSize = 64;  // Frames in a segment of the redo log.
inline constexpr std::uint32_t kExtentUnit = 64;   // An extent has a multiple of this many frames.

inline constexpr std::uint64_t kCatalogOffset = 4096;
inline constexpr std::uint64_t kCatalogCopySize = 64 << 10;
inline constexpr std::uint64_t kLogIndexOffset = kCatalogOffset + 2 * kCatalogCopySize;
inline constexpr std::uint64_t kFrameAreaOffset = kLogIndexOffset + (32 << 10);

constexpr std::uint64_t round_up_to_extent(std::uint64_t frame_count) {
  return divide_rounding_up(frame_count, kExtentUnit) * kExtentUnit;
}

// The frame area has the log's segments, then the root pages of the first files, then the extents.
struct Layout {
  std::uint32_t segment_count = 0;
  std::uint32_t fixed_root_count = 0;

  FrameNumber get_first_root() const { return segment_count * kSegmentSize; }
  FrameNumber get_first_extent_frame() const { return get_first_root() + fixed_root_count; }
};

// Both results rise when the disk grows.
FrameNumber count_frames(const Disk& disk);
std::uint32_t get_max_file_count(const Disk& disk);

// Reads the superblock, which is then durable. Formats a blank disk if `may_format`, and refuses
// any other content.
Layout open_layout(Disk& disk, LockClient& locks, bool may_format);

// Durably sets kExtendedFormatVersion. The caller holds the volume lock.
void extend_format(Disk& disk);

// Throws unless the `size` bytes at `offset` are zero, as they are if no application wrote them.
void require_blank_range(Disk& disk, std::uint64_t offset, std::uint64_t size);

// Blocks until the returned transaction may change the superblock and the catalog.
Transaction lock_volume(LockClient& locks);

}  // namespace interlock::storage
