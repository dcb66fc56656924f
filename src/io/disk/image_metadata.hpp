// The metadata of a disk image, and its encoding. See docs/disk-format.md.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "disk/disk_protocol.hpp"

namespace interlock::disk {

inline constexpr std::uint64_t kMetadataCopySize = 64 * 1024;
inline constexpr std::uint64_t kMetadataCopyCount = 2;
inline constexpr std::uint64_t kDataOffset = kMetadataCopyCount * kMetadataCopySize;

// For each node, the highest fenced incarnation number, or 0.
using FenceTable = std::vector<std::uint32_t>;

struct ImageMetadata {
  std::uint64_t sequence = 0;  // Increases with every update.
  std::uint64_t image_id = 0;
  std::uint64_t data_size = 0;
  std::string cluster_id;
  FenceTable fences = FenceTable(kMaxNodeCount);
  Record record;
};

std::string encode_metadata(const ImageMetadata& metadata);

// `bytes` may extend past the encoding. The code of an error is invalid_argument for another format
// version, and io_error for damage.
Result<ImageMetadata> decode_metadata(std::string_view bytes);

}  // namespace interlock::disk
