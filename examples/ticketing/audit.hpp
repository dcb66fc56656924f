// Compares the disk with the confirmations that the buyers received.
#pragma once

#include "ticketing/storage.hpp"

namespace ticketing {

struct AuditResult {
  std::size_t ticket_count = 0;
  std::size_t sold_seat_count = 0;
  // Complete bookings whose server died before it could confirm them. They are not errors.
  std::size_t unconfirmed_ticket_count = 0;

  std::size_t double_sold_seat_count = 0;
  std::size_t damaged_confirmed_count = 0;  // Confirmed, but missing or partial.
  std::size_t partial_unconfirmed_count = 0;

  bool has_passed() const {
    return double_sold_seat_count + damaged_confirmed_count + partial_unconfirmed_count == 0;
  }
};

// `seats` and `tickets` are the rows of kSeats and kTickets.
AuditResult audit_tables(std::span<const BookingId> seats, std::span<const Ticket> tickets,
                         std::span<const Booking> confirmed_bookings);

// Reads the tables under shared table locks. Throws StatusError.
AuditResult audit_disk(interlock::Node& node, std::span<const Booking> confirmed_bookings);

}  // namespace ticketing
