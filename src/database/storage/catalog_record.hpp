// The content of the catalog, and its encoding.
#pragma once

#include <map>
#include <optional>
#include <string>

#include "storage/extent_map.hpp"

namespace interlock::storage {

// Names the owner of extents: a file by its root page, or a log segment by its first frame.
using OwnerId = FrameNumber;
// These exist only in format 2. The first two hold what exceeds kCatalogCopySize in each copy.
inline constexpr std::array<OwnerId, 2> kContinuationOwners = {1, 2};
inline constexpr OwnerId kRootPageOwner = 3;

struct CatalogRecord {
  std::uint64_t sequence = 0;
  FrameNumber used_frame_end = 0;  // No frame from this one on has ever been in an extent.
  std::vector<std::string> names;  // In the order of the root pages.
  std::map<OwnerId, ExtentMap> extents;

  bool needs_extended_format() const;
};

std::vector<std::byte> encode_catalog(const CatalogRecord& record);
// `prefix` is the fixed area of a copy, and may be torn. Returns the extents of `owner` that it
// lists, with as many frames as that copy's remaining bytes need.
ExtentMap decode_continuation(std::span<const std::byte> prefix, OwnerId owner);
// Returns the number of frames that a copy of `size` bytes needs beyond its fixed area.
std::uint64_t count_continuation_frames(std::uint64_t size);
// Returns nothing if `copy` is torn or damaged. Zeros are the empty catalog.
std::optional<CatalogRecord> decode_catalog(std::span<const std::byte> copy);

}  // namespace interlock::storage
