#include "storage/catalog_record.hpp"

#include "storage/layout.hpp"

namespace interlock::storage {
namespace {

// The extents follow it, and then the names, each with a final zero byte.
struct Header {
  std::uint64_t checksum = 0;  // Of the remaining bytes, up to `size`.
  std::uint64_t sequence = 0;
  std::uint64_t size = 0;
  FrameNumber used_frame_end = 0;
  std::uint32_t extent_count = 0;
};

struct OwnedExtent {
  OwnerId owner = 0;
  Extent extent;
};

bool is_extended_owner(OwnerId owner) { return owner != 0 && owner <= kRootPageOwner; }

}  // namespace

bool CatalogRecord::needs_extended_format() const {
  return std::ranges::any_of(extents, [](const auto& entry) {
    return is_extended_owner(entry.first) && entry.second.get_frame_count() != 0;
  });
}

std::uint64_t count_continuation_frames(std::uint64_t size) {
  return divide_rounding_up(size - std::min(size, kCatalogCopySize), sizeof(Frame));
}

std::vector<std::byte> encode_catalog(const CatalogRecord& record) {
  Header header{.sequence = record.sequence, .used_frame_end = record.used_frame_end};
  std::vector<std::byte> copy(sizeof(header));
  const auto append_bytes = [&copy](std::span<const std::byte> bytes) {
    copy.insert(copy.end(), bytes.begin(), bytes.end());
  };
  for (const bool is_extended : {true, false}) {  // The fixed area must list the continuation.
    for (const auto& [owner, map] : record.extents) {
      if (is_extended_owner(owner) != is_extended) {
        continue;
      }
      for (const Extent& extent : map.get_extents()) {
        append_bytes(get_bytes(OwnedExtent{owner, extent}));
        ++header.extent_count;
      }
    }
  }
  for (const std::string& name : record.names) {
    append_bytes(std::as_bytes(std::span(name.c_str(), name.size() + 1)));
  }
  header.size = copy.size();
  std::ranges::copy(get_bytes(header), copy.begin());
  header.checksum = compute_checksum(std::span(copy).subspan(sizeof(header.checksum)));
  // An earlier library checks the format version only when it attaches, and must not use this copy.
  if (record.needs_extended_format()) {
    header.checksum = ~header.checksum;
  }
  std::ranges::copy(get_bytes(header), copy.begin());
  return copy;
}

ExtentMap decode_continuation(std::span<const std::byte> prefix, OwnerId owner) {
  const std::uint64_t frame_count = count_continuation_frames(load_value<Header>(prefix).size);
  ExtentMap map;
  for (std::span entries = prefix.subspan(sizeof(Header));
       entries.size() >= sizeof(OwnedExtent) && map.get_frame_count() < frame_count;
       entries = entries.subspan(sizeof(OwnedExtent))) {
    const auto entry = load_value<OwnedExtent>(entries);
    if (!is_extended_owner(entry.owner)) {
      return {};
    }
    if (entry.owner == owner) {
      map.append_extent(entry.extent);
    }
  }
  map.truncate_frames(frame_count);
  return map;
}

std::optional<CatalogRecord> decode_catalog(std::span<const std::byte> copy) {
  if (is_zero(copy)) {
    return CatalogRecord{};
  }
  const auto header = load_value<Header>(copy);
  if (header.size > copy.size() ||
      header.size < sizeof(header) + header.extent_count * sizeof(OwnedExtent)) {
    return std::nullopt;
  }
  if (const std::uint64_t checksum =
          compute_checksum(copy.first(header.size).subspan(sizeof(header.checksum)));
      header.checksum != checksum && header.checksum != ~checksum) {
    return std::nullopt;
  }
  CatalogRecord record{.sequence = header.sequence, .used_frame_end = header.used_frame_end};
  copy = copy.first(header.size).subspan(sizeof(header));
  for (std::uint32_t index = 0; index < header.extent_count; ++index) {
    const auto [owner, extent] = load_value<OwnedExtent>(copy);
    record.extents[owner].append_extent(extent);
    copy = copy.subspan(sizeof(OwnedExtent));
  }
  std::string name;
  for (const std::byte character : copy) {
    if (character == std::byte{0}) {
      record.names.push_back(std::exchange(name, {}));
    } else {
      name.push_back(static_cast<char>(character));
    }
  }
  return record;
}

}  // namespace interlock::storage
