// The metadata of a disk image, and its encoding. See docs/reference/disk-format.md.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "disk/disk_protocol.hpp"
#include "disk/image_history.hpp"

namespace interlock::disk {

inline constexpr std::uint64_t kMetadataCopySize = 64 * 1024;
inline constexpr std::uint64_t kMetadataCopyCount = 2;
inline constexpr std::uint64_t kDataOffset = kMetadataCopyCount * kMetadataCopySize;
// The stamp has the last sector before the user data to itself.
inline constexpr std::uint64_t kMaxMetadataSize = kMetadataCopySize - 512;
inline constexpr std::uint64_t kStampOffset = kDataOffset - 512;
inline constexpr std::size_t kStampSize = 24;

// The log area is stored in slots, each of which has a header and one chunk.
inline constexpr std::uint64_t kLogChunkSize = 1 << 20;
inline constexpr std::uint64_t kLogSlotHeaderSize = 4096;
inline constexpr std::uint64_t kLogSlotSize = kLogSlotHeaderSize + kLogChunkSize;

// The offsets count from kDataOffset.
struct LogPlacement {
  std::uint64_t offset = 0;  // Of the first slot. At least the data size.
  std::uint64_t slot_count = 0;
  // If not 0, a growth has moved the slots from there, and may not have erased them yet.
  std::uint64_t previous_offset = 0;

  std::uint64_t get_end_offset() const { return offset + slot_count * kLogSlotSize; }
};

// For each node, the highest fenced incarnation number, or 0.
using FenceTable = std::vector<std::uint32_t>;

struct ImageMetadata {
  std::uint64_t sequence = 0;  // Increases with every update of the fences or the record.
  std::uint64_t image_id = 0;
  std::uint64_t data_size = 0;
  std::string cluster_id;
  FenceTable fences = FenceTable(kMaxNodeCount);
  Record record;
  // Format version 1 ends here.
  ImageHistory history;
  std::uint64_t cache_id = 0;  // Changes when writes that were not flushed may have been lost.
  // The run in which the address, host or path last changed. Ignored above history.run_id.
  std::uint64_t relocation_run_id = 0;
  bool is_flushed = false;  // The latest run ended with a successful flush.
  // Format version 2 ends here.
  LogPlacement log;
  bool is_migrated = false;  // Another storage has taken over. Only an acceptance resets it.
};

// Returns the size of what follows kDataOffset: the user data, and the log's slots.
inline std::uint64_t get_body_size(const ImageMetadata& metadata) {
  return metadata.log.slot_count != 0 ? metadata.log.get_end_offset() : metadata.data_size;
}

// Each flush writes the stamp, and makes it durable together with the user data.
struct FlushStamp {
  std::uint64_t run_id = 0;
  std::uint64_t flush_count = 0;
};

std::string encode_stamp(const FlushStamp& stamp);
// Takes kStampSize bytes. Returns zeros unless their checksum matches.
FlushStamp decode_stamp(std::string_view bytes);

std::string encode_metadata(const ImageMetadata& metadata);

// `bytes` may extend past the encoding. The code of an error is invalid_argument for a later format
// version, and io_error for damage.
Result<ImageMetadata> decode_metadata(std::string_view bytes);

}  // namespace interlock::disk
