// The content of the catalog, and its encoding.
#pragma once

#include <map>
#include <optional>
#include <string>

#include "storage/extent_map.hpp"

namespace interlock::storage {

// Names the owner of extents: a file by its root page, or a log segment by its first frame.
using OwnerId = FrameNumber;

struct CatalogRecord {
  std::uint64_t sequence = 0;
  FrameNumber used_frame_end = 0;  // No frame from this one on has ever been in an extent.
  std::vector<std::string> names;  // In the order of the root pages.
  std::map<OwnerId, ExtentMap> extents;
};

// Throws if the result would exceed kCatalogCopySize.
std::vector<std::byte> encode_catalog(const CatalogRecord& record);
// Returns nothing if `copy` is torn or damaged. Zeros are the empty catalog.
std::optional<CatalogRecord> decode_catalog(std::span<const std::byte> copy);

}  // namespace interlock::storage
