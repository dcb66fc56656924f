// Maps SQLite's file format to a SharedFile.
#pragma once

#include "sqlite/schema_cookie.hpp"
#include "storage/shared_file.hpp"

namespace interlock::sqlite {

inline constexpr std::size_t kHeaderSize = 100;
using Header = std::array<std::byte, kHeaderSize>;

// Every transaction reads page 1, and every commit changes its header. So the changing fields are
// not stored there. The page count and the free list's head are the file's allocation state, and
// the change counter is private to the connection.

// The range must end at or before file.get_size().
void read_image(storage::SharedFile& file, std::uint32_t change_counter, SchemaCookie& cookie,
                std::uint64_t offset, std::span<std::byte> buffer);
// `bytes` is a whole page.
void write_image(storage::SharedFile& file, SchemaCookie& cookie, std::uint64_t offset,
                 std::span<const std::byte> bytes);
// Prepares a commit with the size that the header states. SQLite itself truncates only after it.
// With `report_move`, the commit may renumber the transaction's new pages instead of having a
// conflict. It calls that function first, since SQLite's own copies of the pages become wrong.
void prepare_image_commit(storage::SharedFile& file, const std::function<void()>& report_move);

// Returns the stored form, without the changing fields.
Header read_header(storage::SharedFile& file);
// `header` is the result of read_header(). See SchemaCookie.
std::uint64_t get_schema_id(const storage::SharedFile& file, std::span<const std::byte> header);
// The page size without the bytes that an extension has reserved.
std::uint64_t get_usable_size(std::span<const std::byte> header);
// Whether `header` is as SQLite initializes it at the start of an empty file's write transaction.
bool is_initial_header(std::span<const std::byte> header);
bool is_in_wal_mode(std::span<const std::byte> header);
std::uint64_t get_page_size(std::span<const std::byte> header);
bool has_auto_vacuum(std::span<const std::byte> header);
// Whether the committed free list has a page.
bool had_free_pages(const storage::SharedFile& file);
// Counts the pages `first` to `last` that the pointer map of auto_vacuum shows in use.
std::uint64_t count_used_pages(storage::SharedFile& file, std::uint64_t first, std::uint64_t last);
// Whether the database has free pages in spite of auto_vacuum=FULL.
bool has_unfinished_vacuum(std::span<const std::byte> header);
std::uint32_t get_change_counter(std::span<const std::byte> header);

}  // namespace interlock::sqlite
