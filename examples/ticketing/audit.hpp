// Compares the disk with the confirmations that the buyers received.
#pragma once

#include <interlock/interlock.hpp>
#include <limits>
#include <vector>

#include "ticketing/storage.hpp"

namespace ticketing {

struct AuditResult {
  std::size_t ticket_count = 0;
  std::size_t sold_seat_count = 0;
  // Complete bookings whose server died before it could confirm them. They are not errors.
  std::size_t unconfirmed_ticket_count = 0;
  std::vector<BookingId> complete_booking_ids;  // Confirmed or not.

  std::size_t double_sold_seat_count = 0;
  std::size_t damaged_confirmed_count = 0;  // Confirmed, but missing or partial.
  std::size_t partial_unconfirmed_count = 0;

  std::size_t count_errors() const {
    return double_sold_seat_count + damaged_confirmed_count + partial_unconfirmed_count;
  }
  bool has_passed() const { return count_errors() == 0; }
};

// `seats` and `tickets` are the rows of kSeats, by their bookings, and of kTickets.
AuditResult audit_tables(std::span<const BookingId> seats, std::span<const Ticket> tickets,
                         std::span<const Booking> confirmed_bookings);

// Reads the tables from the disk, so every server must have closed its database. It reads no page
// from `end_page` on. Throws StatusError.
AuditResult audit_disk(interlock::Node& node, std::span<const Booking> confirmed_bookings,
                       PageId end_page = std::numeric_limits<PageId>::max());

}  // namespace ticketing
