#include "sqlite/database_image.hpp"

#include "sqlite/big_endian.hpp"
#include "sqlite/btree_page.hpp"

namespace interlock::sqlite {
namespace {

// Offsets in the header, from SQLite's "Database File Format".
constexpr std::size_t kPageSizeOffset = 16;
constexpr std::size_t kWriteVersionOffset = 18;
constexpr std::size_t kReadVersionOffset = 19;
constexpr std::size_t kReservedSizeOffset = 20;
constexpr std::size_t kChangeCounterOffset = 24;
constexpr std::size_t kAllocationOffset = 28;  // Page count, first trunk page, free page count.
constexpr std::size_t kAllocationSize = 12;
// The stored page has the schema ID there. 0 stands for the ID of the page's own commit.
constexpr std::size_t kSchemaIdOffset = kAllocationOffset;
constexpr std::size_t kFreePageCountOffset = 36;
constexpr std::size_t kSchemaCookieOffset = 40;
constexpr std::size_t kAutoVacuumOffset = 52;
constexpr std::size_t kUserVersionOffset = 60;
constexpr std::size_t kIncrementalVacuumOffset = 64;
constexpr std::size_t kApplicationIdOffset = 68;
constexpr std::size_t kValidForOffset = 92;  // A copy of the change counter.
constexpr std::byte kRollbackVersion{1};
constexpr std::byte kWalVersion{2};

constexpr std::uint64_t kLockPageOffset = 1 << 30;  // SQLite leaves the page at this offset unused.

// With pages of 512 bytes, the free list has a trunk page for each 15 stored pages.
constexpr std::uint32_t kSmallPageReserveDivisor = 12;

std::uint64_t get_first_trunk_page(const storage::AllocationState& state) {
  return load_big_endian(state, 4);
}

bool is_header_written(const storage::SharedFile& file) {
  return std::ranges::binary_search(file.list_written_offsets(), 0U);
}

std::uint64_t get_image_size(const storage::AllocationState& state, const Header& header) {
  return load_big_endian(state, 0) * get_page_size(header);
}

// Then every written page is a b-tree or overflow page, and only those refer to the new pages. A
// new table's root page is named in the schema, whose cookie is in page 1. Release 0.3.0 could
// leave the file longer than its image.
bool can_renumber_pages(storage::SharedFile& file) {
  const Header header = read_header(file);
  return get_image_size(file.get_committed_allocation_state(), header) ==
             file.get_committed_size() &&
         get_first_trunk_page(file.get_committed_allocation_state()) == 0 &&
         get_first_trunk_page(file.get_allocation_state()) == 0 && !has_auto_vacuum(header) &&
         get_page_size(header) >= storage::kPageSize && !is_header_written(file);
}

// A storage::MoveHandler.
void renumber_pages(storage::SharedFile& file, std::uint64_t old_size, std::uint64_t distance) {
  const Header header = read_header(file);
  std::vector<std::byte> page(get_page_size(header));
  if ((old_size <= kLockPageOffset && file.get_size() > kLockPageOffset) ||
      file.get_size() / page.size() >= kMaxRenumberedPageCount) {
    throw storage::Error(storage::ErrorKind::conflict, "another transaction has appended pages");
  }
  for (const std::uint64_t offset : file.list_written_offsets()) {
    if (offset % page.size() == 0) {
      file.read_bytes(offset, page);
      renumber_references(std::span(page).first(get_usable_size(header)), old_size / page.size(),
                          distance / page.size());
      file.write_bytes(offset, page);
    }
  }
  storage::AllocationState state = file.get_allocation_state();
  store_big_endian(state, 0, file.get_size() / page.size());
  file.set_allocation_state(state);
}

void set_changing_fields(std::span<std::byte> header, std::uint32_t change_counter,
                         const storage::AllocationState& state) {
  for (const std::size_t offset : {kChangeCounterOffset, kValidForOffset}) {
    store_big_endian(header, offset, change_counter);
  }
  std::copy_n(state.begin(), kAllocationSize, &header[kAllocationOffset]);
}

}  // namespace

void read_image(storage::SharedFile& file, std::uint32_t change_counter, SchemaCookie& cookie,
                std::uint64_t offset, std::span<std::byte> buffer) {
  if (buffer.empty()) {
    return;
  }
  // Any use of the free list starts at its first trunk page.
  if (offset >= kHeaderSize &&
      offset / buffer.size() + 1 == get_first_trunk_page(file.get_committed_allocation_state())) {
    file.lock_root();
  }
  file.read_bytes(offset, buffer);
  if (offset < kHeaderSize) {
    Header header = read_header(file);
    store_big_endian(header, kSchemaCookieOffset,
                     cookie.translate_read(load_big_endian(header, kSchemaCookieOffset),
                                           get_schema_id(file, header)));
    set_changing_fields(header, change_counter, file.get_allocation_state());
    std::copy_n(&header[offset], std::min(buffer.size(), kHeaderSize - offset), buffer.begin());
  }
}

void write_image(storage::SharedFile& file, SchemaCookie& cookie, std::uint64_t offset,
                 std::span<const std::byte> bytes) {
  if (offset != 0) {
    // With a small page size, this gives the stored page with the header another commit ID.
    if (offset < storage::kPageSize && file.get_committed_size() != 0 && !is_header_written(file)) {
      const std::uint64_t schema_id = get_schema_id(file, read_header(file));
      file.write_bytes(kSchemaIdOffset, storage::get_bytes(schema_id));
    }
    file.write_bytes(offset, bytes);
    return;
  }
  storage::AllocationState state{};
  std::copy_n(&bytes[kAllocationOffset], kAllocationSize, state.begin());
  file.set_allocation_state(state);
  std::vector<std::byte> page(bytes.begin(), bytes.end());
  set_changing_fields(page, 0, {});
  store_big_endian(page, kSchemaCookieOffset,
                   cookie.translate_write(load_big_endian(page, kSchemaCookieOffset),
                                          file.get_committed_size() == 0));
  // An imported file may be in WAL mode.
  std::replace(&page[kWriteVersionOffset], &page[kReadVersionOffset + 1], kWalVersion,
               kRollbackVersion);
  std::vector<std::byte> stored_page(std::min<std::uint64_t>(page.size(), file.get_size()));
  file.read_bytes(0, stored_page);
  // The rollback of a savepoint may already have written page 1.
  Header committed_header;
  file.read_committed_bytes(0, committed_header);
  if (file.get_committed_size() != 0 && stored_page.size() >= kHeaderSize &&
      load_big_endian(page, kSchemaCookieOffset) ==
          load_big_endian(committed_header, kSchemaCookieOffset)) {
    const std::uint64_t schema_id = get_schema_id(file, committed_header);
    std::ranges::copy(storage::get_bytes(schema_id), &page[kSchemaIdOffset]);
    if (!is_header_written(file)) {
      std::ranges::copy(storage::get_bytes(schema_id), &stored_page[kSchemaIdOffset]);
    }
  }
  if (page != stored_page) {
    file.write_bytes(0, page);
  }
}

void prepare_image_commit(storage::SharedFile& file, const std::function<void()>& report_move) {
  storage::MoveHandler move_handler;
  if (report_move && can_renumber_pages(file)) {
    move_handler = [&](std::uint64_t offset, std::uint64_t distance) {
      report_move();
      renumber_pages(file, offset, distance);
    };
  }
  file.set_size(
      std::min(file.get_size(), get_image_size(file.get_allocation_state(), read_header(file))));
  file.set_reserve_divisor(get_page_size(read_header(file)) == 512
                               ? kSmallPageReserveDivisor
                               : storage::kDefaultReserveDivisor);
  file.prepare_commit(move_handler);
}

Header read_header(storage::SharedFile& file) {
  Header header;
  file.read_bytes(0, header);
  return header;
}

std::uint64_t get_schema_id(const storage::SharedFile& file, std::span<const std::byte> header) {
  const auto stored_id = storage::load_value<std::uint64_t>(header.subspan(kSchemaIdOffset));
  return stored_id != 0 ? stored_id : file.get_header_commit_id();
}

std::uint64_t get_usable_size(std::span<const std::byte> header) {
  return get_page_size(header) - load_big_endian(header, kReservedSizeOffset, 1);
}

std::uint64_t get_page_size(std::span<const std::byte> header) {
  const std::uint32_t field = load_big_endian(header, kPageSizeOffset, 2);
  return field == 1 ? 65536 : field;
}

bool is_initial_header(std::span<const std::byte> header) {
  return load_big_endian(header, kAllocationOffset) <= 1 &&
         load_big_endian(header, kSchemaCookieOffset) == 0 &&
         load_big_endian(header, kUserVersionOffset) == 0 &&
         load_big_endian(header, kApplicationIdOffset) == 0;
}

bool is_in_wal_mode(std::span<const std::byte> header) {
  return header[kReadVersionOffset] == kWalVersion;
}

bool has_auto_vacuum(std::span<const std::byte> header) {
  return load_big_endian(header, kAutoVacuumOffset) != 0;
}

bool had_free_pages(const storage::SharedFile& file) {
  return get_first_trunk_page(file.get_committed_allocation_state()) != 0;
}

std::uint64_t count_used_pages(storage::SharedFile& file, std::uint64_t first, std::uint64_t last) {
  constexpr std::size_t kEntrySize = 5;
  constexpr std::byte kFreePageType{2};
  if (file.get_committed_size() == 0) {
    return 0;  // The header is only in SQLite's cache.
  }
  const Header header = read_header(file);
  const std::uint64_t page_size = get_page_size(header);
  const std::uint64_t map_interval = get_usable_size(header) / kEntrySize + 1;
  std::uint64_t used_count = 0;
  for (std::uint64_t page = first; page <= last; ++page) {
    std::uint64_t map_page = (page - 2) / map_interval * map_interval + 2;
    map_page += (map_page - 1) * page_size == kLockPageOffset ? 1 : 0;
    if (page > map_page && map_page * page_size <= file.get_size()) {
      std::byte type{};
      file.read_bytes((map_page - 1) * page_size + (page - map_page - 1) * kEntrySize, {&type, 1});
      used_count += type != kFreePageType ? 1 : 0;
    }
  }
  return used_count;
}

bool has_unfinished_vacuum(std::span<const std::byte> header) {
  return has_auto_vacuum(header) && load_big_endian(header, kIncrementalVacuumOffset) == 0 &&
         load_big_endian(header, kFreePageCountOffset) != 0;
}

std::uint32_t get_change_counter(std::span<const std::byte> header) {
  return load_big_endian(header, kChangeCounterOffset);
}

}  // namespace interlock::sqlite
