// The tables on the shared disk. A new disk reads as zeros, which is an empty database.
#pragma once

#include <array>
#include <bit>
#include <interlock/interlock.hpp>
#include <vector>

#include "ticketing/error.hpp"

namespace ticketing {

using BookingId = std::uint32_t;  // Chosen by the buyer, and never reused.
using SeatId = std::uint32_t;     // train * kSeatsPerTrain + seat

inline constexpr BookingId kNoBooking = 0;
inline constexpr std::size_t kSeatsPerTrain = 1000;
inline constexpr std::size_t kMaxSeatsPerBooking = 4;
inline constexpr std::size_t kSessionsPerServer = 4;

struct Booking {
  BookingId id = kNoBooking;
  std::uint32_t seat_count = 0;
  std::array<SeatId, kMaxSeatsPerBooking> seats{};

  std::span<const SeatId> get_seats() const { return {seats.data(), seat_count}; }
  bool operator==(const Booking&) const = default;
};

struct Ticket {
  Booking booking;
  std::uint64_t schema_version = 0;
};

// Declares that `owner` may be writing the rows of `ticket`, and holds their locks.
struct alignas(64) LogRecord {
  Ticket ticket;
  interlock::Incarnation owner;
  std::array<char, 24> padding{};
};

// An array of rows on the disk. No row crosses a sector boundary, so each write is atomic.
// The methods throw StatusError.
template <typename Row>
struct Table {
  static_assert(std::has_single_bit(sizeof(Row)) && sizeof(Row) <= 512);

  std::uint64_t offset;
  std::size_t row_count;

  Row read_row(interlock::Node& node, std::size_t index) const {
    Row row{};
    require_ok(node.read_disk(get_offset(index), std::as_writable_bytes(std::span(&row, 1))));
    return row;
  }

  std::vector<Row> read_all_rows(interlock::Node& node) const {
    std::vector<Row> rows(row_count);
    require_ok(node.read_disk(offset, std::as_writable_bytes(std::span(rows))));
    return rows;
  }

  // Other servers see the row on return. It survives a power loss after Node::flush_disk().
  void write_row(interlock::Node& node, std::size_t index, const Row& row) const {
    require_ok(node.write_disk(get_offset(index), std::as_bytes(std::span(&row, 1)),
                               /*is_durable=*/false));
  }

  std::uint64_t get_offset(std::size_t index) const { return offset + index * sizeof(Row); }
};

inline constexpr std::uint64_t kMebibyte = 1 << 20;

inline constexpr Table<std::uint64_t> kSchemaVersion{0, 1};
// Each server's log has one row per session: index = node * kSessionsPerServer + session.
inline constexpr Table<LogRecord> kLogs{kMebibyte, interlock::kMaxNodeCount* kSessionsPerServer};
// Indexed by SeatId: the booking that owns the seat.
inline constexpr Table<BookingId> kSeats{2 * kMebibyte, 500 * kSeatsPerTrain};
// Indexed by BookingId.
inline constexpr Table<Ticket> kTickets{8 * kMebibyte, 400'000};

}  // namespace ticketing
