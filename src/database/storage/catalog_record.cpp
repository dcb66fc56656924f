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

}  // namespace

std::vector<std::byte> encode_catalog(const CatalogRecord& record) {
  Header header{.sequence = record.sequence, .used_frame_end = record.used_frame_end};
  std::vector<std::byte> copy(sizeof(header));
  const auto append_bytes = [&copy](std::span<const std::byte> bytes) {
    copy.insert(copy.end(), bytes.begin(), bytes.end());
  };
  for (const auto& [owner, map] : record.extents) {
    for (const Extent& extent : map.get_extents()) {
      append_bytes(get_bytes(OwnedExtent{owner, extent}));
      ++header.extent_count;
    }
  }
  for (const std::string& name : record.names) {
    append_bytes(std::as_bytes(std::span(name.c_str(), name.size() + 1)));
  }
  if (copy.size() > kCatalogCopySize) {
    throw Error(ErrorKind::full, "the catalog has no space for another name or extent");
  }
  header.size = copy.size();
  std::ranges::copy(get_bytes(header), copy.begin());
  header.checksum = compute_checksum(std::span(copy).subspan(sizeof(header.checksum)));
  std::ranges::copy(get_bytes(header), copy.begin());
  return copy;
}

std::optional<CatalogRecord> decode_catalog(std::span<const std::byte> copy) {
  if (is_zero(copy)) {
    return CatalogRecord{};
  }
  const auto header = load_value<Header>(copy);
  if (header.size > copy.size() ||
      header.size < sizeof(header) + header.extent_count * sizeof(OwnedExtent) ||
      header.checksum !=
          compute_checksum(copy.first(header.size).subspan(sizeof(header.checksum)))) {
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
