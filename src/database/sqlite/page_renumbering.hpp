// Changes the page numbers in a page, following SQLite's "Database File Format".
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

namespace interlock::sqlite {

// Below this page count, an overflow page's first byte cannot equal the type of a b-tree page.
inline constexpr std::uint32_t kMaxRenumberedPageCount = 1 << 25;

// Adds `distance` to each child and overflow page number above `last_fixed_page`. `page` is the
// usable part of a b-tree page other than page 1, or of an overflow page.
void renumber_references(std::span<std::byte> page, std::uint32_t last_fixed_page,
                         std::uint32_t distance);

}  // namespace interlock::sqlite
