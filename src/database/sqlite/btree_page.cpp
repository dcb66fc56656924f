#include "sqlite/btree_page.hpp"

#include "sqlite/big_endian.hpp"

namespace interlock::sqlite {
namespace {

enum class PageType : std::uint8_t {
  interior_index = 2,
  interior_table = 5,
  leaf_index = 10,
  leaf_table = 13,
};

constexpr std::size_t kCellCountOffset = 3;
constexpr std::size_t kRightChildOffset = 8;
constexpr std::size_t kLeafHeaderSize = 8;
constexpr std::size_t kPageNumberSize = 4;

// Advances `offset` past the integer.
std::uint64_t read_varint(std::span<const std::byte> page, std::size_t& offset) {
  std::uint64_t value = 0;
  for (int count = 0; count < 8; ++count) {
    const std::uint32_t byte = load_big_endian(page, offset++, 1);
    value = value << 7 | (byte & 0x7F);
    if (byte < 0x80) {
      return value;
    }
  }
  return value << 8 | load_big_endian(page, offset++, 1);
}

// The part of a cell's payload that is in its page.
struct LocalPayload {
  std::size_t offset = 0;
  std::size_t size = 0;
  bool has_overflow = false;  // The number of the first overflow page then follows it.
};

// `offset` is that of a cell's payload size.
LocalPayload find_local_payload(std::span<const std::byte> page, PageType type,
                                std::size_t offset) {
  const std::uint64_t payload_size = read_varint(page, offset);
  const bool is_table = type == PageType::leaf_table;
  if (is_table) {
    read_varint(page, offset);  // The rowid.
  }
  const std::size_t max_local_size =
      is_table ? page.size() - 35 : (page.size() - 12) * 64 / 255 - 23;
  if (payload_size <= max_local_size) {
    return {offset, payload_size};
  }
  const std::size_t min_local_size = (page.size() - 12) * 32 / 255 - 23;
  const std::size_t local_size =
      min_local_size + (payload_size - min_local_size) % (page.size() - kPageNumberSize);
  return {offset, local_size <= max_local_size ? local_size : min_local_size,
          /*has_overflow=*/true};
}

// Returns the offsets of the page numbers in `page`.
std::vector<std::size_t> list_references(std::span<const std::byte> page) {
  const auto type = static_cast<PageType>(page[0]);
  const bool is_interior = type == PageType::interior_index || type == PageType::interior_table;
  if (!is_interior && type != PageType::leaf_index && type != PageType::leaf_table) {
    return {0};  // An overflow page starts with the number of the next one.
  }
  const std::size_t child_size = is_interior ? kPageNumberSize : 0;
  std::vector<std::size_t> offsets(is_interior ? 1 : 0, kRightChildOffset);
  for (std::size_t index = 0; index < load_big_endian(page, kCellCountOffset, 2); ++index) {
    const std::size_t cell = load_big_endian(page, kLeafHeaderSize + child_size + 2 * index, 2);
    if (is_interior) {
      offsets.push_back(cell);
    }
    if (type != PageType::interior_table) {
      if (const LocalPayload payload = find_local_payload(page, type, cell + child_size);
          payload.has_overflow) {
        offsets.push_back(payload.offset + payload.size);
      }
    }
  }
  return offsets;
}

}  // namespace

TablePage parse_table_page(std::span<const std::byte> page, std::size_t header_offset) {
  const auto type = static_cast<PageType>(load_big_endian(page, header_offset, 1));
  const bool is_interior = type == PageType::interior_table;
  if (!is_interior && type != PageType::leaf_table) {
    throw MalformedPageError("a table refers to a page of another type");
  }
  TablePage content;
  const std::size_t cell_count = load_big_endian(page, header_offset + kCellCountOffset, 2);
  const std::size_t pointers =
      header_offset + kLeafHeaderSize + (is_interior ? kPageNumberSize : 0);
  for (std::size_t index = 0; index < cell_count; ++index) {
    const std::size_t cell = load_big_endian(page, pointers + 2 * index, 2);
    if (is_interior) {
      content.children.push_back(load_big_endian(page, cell));
    } else {
      const auto [offset, size, has_overflow] = find_local_payload(page, type, cell);
      content.rows.push_back(
          {get_field(page, offset, size), has_overflow ? load_big_endian(page, offset + size) : 0});
    }
  }
  if (is_interior) {
    content.children.push_back(load_big_endian(page, header_offset + kRightChildOffset));
  }
  return content;
}

void renumber_references(std::span<std::byte> page, std::uint32_t last_fixed_page,
                         std::uint32_t distance) {
  for (const std::size_t offset : list_references(page)) {
    if (const std::uint32_t number = load_big_endian(page, offset); number > last_fixed_page) {
      store_big_endian(page, offset, number + distance);
    }
  }
}

}  // namespace interlock::sqlite
