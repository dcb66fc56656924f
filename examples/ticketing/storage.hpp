// The layout of the shared disk: the logs, and then the pages of the tables. A new disk reads as
// zeros, which is an empty database.
#pragma once

#include <array>
#include <bit>
#include <cstring>
#include <interlock/types.hpp>
#include <span>

namespace ticketing {

using BookingId = std::uint32_t;  // Chosen by the buyer, and never reused.
using SeatId = std::uint32_t;
using PageId = std::uint32_t;
// Log sequence number: the index of a record in its server's log. It never decreases.
using Lsn = std::uint64_t;
// Of two bookings that lock the same row, the later one has the higher number.
using interlock::CommitNumber;

inline constexpr interlock::NodeId kMaxServerCount = 16;
inline constexpr BookingId kNoBooking = 0;
inline constexpr std::size_t kMaxSeatsPerBooking = 4;

struct Booking {
  BookingId id = kNoBooking;
  std::uint32_t seat_count = 0;
  std::array<SeatId, kMaxSeatsPerBooking> seats{};

  std::span<const SeatId> get_seats() const { return {seats.data(), seat_count}; }
  bool operator==(const Booking&) const = default;
};

// Each row has the commit number of its last change, which makes redo idempotent.
struct Ticket {
  Booking booking;
  std::uint64_t schema_version = 0;
  CommitNumber commit_number = 0;
};

struct Seat {
  BookingId booking = kNoBooking;
  std::uint32_t padding = 0;
  CommitNumber commit_number = 0;
};

inline constexpr std::size_t kPageSize = 8192;
using Page = std::array<std::byte, kPageSize>;

// A page starts with its version, in place of a row. The version rises with each change.
inline CommitNumber get_page_version(const Page& page) {
  CommitNumber version = 0;
  std::memcpy(&version, page.data(), sizeof(version));
  return version;
}

inline void set_page_version(Page& page, CommitNumber version) {
  std::memcpy(page.data(), &version, sizeof(version));
}

// Has every second page from `first_page` on, so that two tables grow with the disk. No row crosses
// a sector boundary, so a torn page consists of whole old and new rows, which redo repairs.
template <typename Row>
struct Table {
  static constexpr std::size_t kRowSize = std::bit_ceil(sizeof(Row));
  static constexpr std::size_t kRowsPerPage = kPageSize / kRowSize - 1;
  static_assert(kRowSize <= 512);

  PageId first_page;

  constexpr PageId get_page_id(std::size_t index) const {
    return first_page + 2 * (index / kRowsPerPage);
  }

  static std::size_t get_row_offset(std::size_t index) {
    return (1 + index % kRowsPerPage) * kRowSize;
  }

  // `page` is that of get_page_id(index).
  static Row read_row(const Page& page, std::size_t index) {
    Row row;
    std::memcpy(&row, &page[get_row_offset(index)], sizeof(Row));
    return row;
  }

  static void write_row(Page& page, std::size_t index, const Row& row) {
    std::memcpy(&page[get_row_offset(index)], &row, sizeof(Row));
  }
};

inline constexpr Table<std::uint64_t> kSchemaVersion{0};  // Has one row.
inline constexpr Table<Seat> kSeats{1};                   // Indexed by SeatId. A page is a train.
inline constexpr Table<Ticket> kTickets{2};               // Indexed by BookingId.

// The redo record of a committed booking.
struct LogRecord {
  std::uint64_t checksum = 0;  // Of the other fields.
  Lsn lsn = 0;
  Ticket ticket;
};

// A log is a ring of records. Its header is the LSN of the first record that a page on the disk may
// lack, and it ends at the first record with a wrong LSN or checksum.
inline constexpr std::size_t kLogCapacity = 1 << 17;
inline constexpr std::uint64_t kLogHeaderSize = 4096;

constexpr std::uint64_t get_log_header_offset(interlock::NodeId server) {
  return server * kLogHeaderSize;
}

constexpr std::uint64_t get_record_offset(interlock::NodeId server, Lsn lsn) {
  return get_log_header_offset(kMaxServerCount) +
         (server * kLogCapacity + lsn % kLogCapacity) * sizeof(LogRecord);
}

constexpr std::uint64_t get_page_offset(PageId page) {
  return get_record_offset(kMaxServerCount, 0) + std::uint64_t{page} * kPageSize;
}

}  // namespace ticketing
