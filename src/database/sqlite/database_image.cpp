#include "sqlite/database_image.hpp"

#include <endian.h>

namespace interlock::sqlite {
namespace {

// Offsets in the header, from SQLite's "Database File Format".
constexpr std::size_t kPageSizeOffset = 16;
constexpr std::size_t kWriteVersionOffset = 18;
constexpr std::size_t kReadVersionOffset = 19;
constexpr std::size_t kChangeCounterOffset = 24;
constexpr std::size_t kAllocationOffset = 28;  // Page count, first trunk page, free page count.
constexpr std::size_t kAllocationSize = 12;
constexpr std::size_t kValidForOffset = 92;  // A copy of the change counter.
constexpr std::byte kRollbackVersion{1};
constexpr std::byte kWalVersion{2};

std::uint32_t load_big_endian(std::span<const std::byte> bytes, std::size_t offset) {
  return be32toh(storage::load_value<std::uint32_t>(bytes.subspan(offset)));
}

std::uint64_t get_page_count(const storage::SharedFile& file) {
  return load_big_endian(file.get_allocation_state(), 0);
}

std::uint64_t get_first_trunk_page(const storage::SharedFile& file) {
  return load_big_endian(file.get_allocation_state(), 4);
}

std::uint64_t read_page_size(storage::SharedFile& file) {
  std::uint16_t field = 0;
  file.read_bytes(kPageSizeOffset, storage::get_writable_bytes(field));
  return be16toh(field) == 1 ? 65536 : be16toh(field);
}

void set_changing_fields(std::span<std::byte> header, std::uint32_t change_counter,
                         const storage::AllocationState& state) {
  for (const std::size_t offset : {kChangeCounterOffset, kValidForOffset}) {
    std::ranges::copy(storage::get_bytes(htobe32(change_counter)), &header[offset]);
  }
  std::copy_n(state.begin(), kAllocationSize, &header[kAllocationOffset]);
}

}  // namespace

void read_image(storage::SharedFile& file, std::uint32_t change_counter, std::uint64_t offset,
                std::span<std::byte> buffer) {
  if (buffer.empty()) {
    return;
  }
  // Any use of the free list starts at its first trunk page.
  if (offset >= kHeaderSize && offset / buffer.size() + 1 == get_first_trunk_page(file)) {
    file.lock_root();
  }
  file.read_bytes(offset, buffer);
  if (offset < kHeaderSize) {
    std::array<std::byte, kHeaderSize> header;
    file.read_bytes(0, header);
    set_changing_fields(header, change_counter, file.get_allocation_state());
    std::copy_n(&header[offset], std::min(buffer.size(), kHeaderSize - offset), buffer.begin());
  }
}

void write_image(storage::SharedFile& file, std::uint64_t offset,
                 std::span<const std::byte> bytes) {
  if (offset != 0) {
    file.write_bytes(offset, bytes);
    return;
  }
  storage::AllocationState state{};
  std::copy_n(&bytes[kAllocationOffset], kAllocationSize, state.begin());
  file.set_allocation_state(state);
  std::vector<std::byte> page(bytes.begin(), bytes.end());
  set_changing_fields(page, 0, {});
  // An imported file may be in WAL mode.
  std::replace(&page[kWriteVersionOffset], &page[kReadVersionOffset + 1], kWalVersion,
               kRollbackVersion);
  std::vector<std::byte> stored_page(std::min<std::uint64_t>(page.size(), file.get_size()));
  file.read_bytes(0, stored_page);
  if (page != stored_page) {
    file.write_bytes(0, page);
  }
}

void commit_image(storage::SharedFile& file) {
  const std::uint64_t written_size = file.get_size();
  file.set_size(std::min(written_size, get_page_count(file) * read_page_size(file)));
  try {
    file.commit_writes();
  } catch (const storage::Error&) {
    file.set_size(written_size);  // The transaction may continue.
    throw;
  }
}

std::uint32_t get_change_counter(std::span<const std::byte> header) {
  return load_big_endian(header, kChangeCounterOffset);
}

}  // namespace interlock::sqlite
