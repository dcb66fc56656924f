// Parses b-tree pages, following SQLite's "Database File Format".
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

namespace interlock::sqlite {

// A page of a table b-tree. An interior one has children, and a leaf has rows.
struct TablePage {
  struct Row {
    std::span<const std::byte> local_payload;
    std::uint32_t first_overflow_page = 0;
  };

  std::vector<std::uint32_t> children;
  std::vector<Row> rows;
};

// `page` is the usable part, whose b-tree header is at `header_offset`. Throws MalformedPageError.
TablePage parse_table_page(std::span<const std::byte> page, std::size_t header_offset);

// Below this page count, an overflow page's first byte cannot equal the type of a b-tree page.
inline constexpr std::uint32_t kMaxRenumberedPageCount = 1 << 25;

// Adds `distance` to each child and overflow page number above `last_fixed_page`. `page` is the
// usable part of a b-tree page other than page 1, or of an overflow page.
void renumber_references(std::span<std::byte> page, std::uint32_t last_fixed_page,
                         std::uint32_t distance);

}  // namespace interlock::sqlite
