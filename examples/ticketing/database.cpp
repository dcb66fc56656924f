#include "ticketing/database.hpp"

#include <algorithm>

#include "ticketing/lock_names.hpp"

namespace ticketing {
namespace {

using interlock::Mode;
using interlock::Transaction;

// Every booking queues behind waiting DDL, so DDL must not wait long.
constexpr std::chrono::milliseconds kDdlTimeout(500);
// Above the bookings' 0, so that a booking is the victim of a deadlock with DDL.
constexpr std::uint32_t kDdlVictimCost = 100;

void validate_booking(const Booking& booking) {
  const auto is_valid_seat = [&](SeatId seat) {
    const auto seats = booking.get_seats();
    return seat < kSeats.row_count && std::count(seats.begin(), seats.end(), seat) == 1;
  };
  if (booking.id == kNoBooking || booking.id >= kTickets.row_count || booking.seat_count == 0 ||
      booking.seat_count > kMaxSeatsPerBooking ||
      !std::all_of(booking.get_seats().begin(), booking.get_seats().end(), is_valid_seat)) {
    throw StatusError(
        {interlock::StatusCode::invalid_argument,
         "booking " + std::to_string(booking.id) + " has an invalid ID or seat list"});
  }
}

}  // namespace

Session::Session(interlock::Node& node, std::size_t session_index, const TestOptions& test_options)
    : node_(node),
      log_index_(node.get_incarnation().node * kSessionsPerServer + session_index),
      test_options_(test_options) {}

bool Session::sell_seats(const Booking& booking) {
  validate_booking(booking);
  const std::string label = "booking " + std::to_string(booking.id);
  Transaction transaction = require_value(node_.begin_transaction({.label = label}));
  require_value(transaction.acquire(get_booking_lock_name(booking.id), Mode::EX));
  for (const SeatId seat : booking.get_seats()) {
    lock_seat(transaction, seat, Mode::PR);
    if (kSeats.read_row(node_, seat) != kNoBooking) {
      return false;
    }
  }
  // Two buyers that read the same free seat deadlock here. The victim retries, and finds it sold.
  for (const SeatId seat : booking.get_seats()) {
    lock_seat(transaction, seat, Mode::EX);
  }
  require_value(transaction.acquire(kTicketTableLock, Mode::CW));
  // A recovery may write the ticket with this schema version, so the lock must outlast this server.
  require_value(transaction.acquire(kSchemaLock, Mode::PR, {.persistent = true}));
  const LogRecord record = {.ticket = {booking, kSchemaVersion.read_row(node_, 0)},
                            .owner = node_.get_incarnation()};
  run_critical_section([&] { write_booking(record); });
  // The booking is durable, whatever end() returns.
  static_cast<void>(transaction.end());
  return true;
}

// hold_at_least() reuses or converts the transaction's lock. A second lock on the table would
// queue behind waiting DDL, which waits for the first.
void Session::lock_seat(Transaction& transaction, SeatId seat, Mode mode) const {
  require_value(transaction.hold_at_least(kSeatTableLock, mode == Mode::EX ? Mode::CW : Mode::CR));
  if (!test_options_.skips_row_locks) {
    // The order fails if a failed server holds the seat, so the session can serve other buyers.
    require_value(
        transaction.hold_at_least(get_seat_lock_name(seat), mode, {.fail_if_retained = true}));
  }
}

// The log record exists from before the first row is written until before the locks are released.
// So the recovery can rely on the dead server's locks to cover every row that its log names.
void Session::write_booking(const LogRecord& record) {
  const Booking& booking = record.ticket.booking;
  kLogs.write_row(node_, log_index_, record);
  require_ok(node_.flush_disk());
  for (const SeatId seat : booking.get_seats()) {
    kSeats.write_row(node_, seat, booking.id);
    test_options_.on_fault_point(FaultPoint::after_seat, record);
  }
  test_options_.on_fault_point(FaultPoint::before_ticket, record);
  kTickets.write_row(node_, booking.id, record.ticket);
  require_ok(node_.flush_disk());
  // No flush: if a power loss brings the record back, its recovery rewrites the same ticket.
  kLogs.write_row(node_, log_index_, {});
}

void Session::alter_schema() {
  Transaction transaction = require_value(
      node_.begin_transaction({.label = "alter table", .victim_cost = kDdlVictimCost}));
  for (const std::string_view name : {kSeatTableLock, kTicketTableLock, kSchemaLock}) {
    require_value(transaction.acquire(name, Mode::EX, {.timeout = kDdlTimeout}));
  }
  // One atomic write needs no log record.
  kSchemaVersion.write_row(node_, 0, kSchemaVersion.read_row(node_, 0) + 1);
  require_ok(node_.flush_disk());
}

}  // namespace ticketing
