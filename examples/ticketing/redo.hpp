// Applies committed bookings to pages. A row takes a change only if that has a higher commit
// number, so the records of all logs can be applied in any order, and any number of times.
#pragma once

#include "ticketing/storage.hpp"

namespace ticketing {

// `page` is that of the row.
inline void write_seat(Page& page, SeatId seat, const Ticket& ticket) {
  if (kSeats.read_row(page, seat).commit_number < ticket.commit_number) {
    kSeats.write_row(page, seat,
                     {.booking = ticket.booking.id, .commit_number = ticket.commit_number});
  }
}

inline void write_ticket(Page& page, const Ticket& ticket) {
  if (kTickets.read_row(page, ticket.booking.id).commit_number < ticket.commit_number) {
    kTickets.write_row(page, ticket.booking.id, ticket);
  }
}

// Calls visit(PageId) for each row of `booking`.
template <typename Visitor>
void visit_pages(const Booking& booking, const Visitor& visit) {
  for (const SeatId seat : booking.get_seats()) {
    visit(kSeats.get_page_id(seat));
  }
  visit(kTickets.get_page_id(booking.id));
}

// Writes the booking's rows that are on the page `id`.
inline void redo_booking(const Ticket& ticket, PageId id, Page& page) {
  for (const SeatId seat : ticket.booking.get_seats()) {
    if (kSeats.get_page_id(seat) == id) {
      write_seat(page, seat, ticket);
    }
  }
  if (kTickets.get_page_id(ticket.booking.id) == id) {
    write_ticket(page, ticket);
  }
}

}  // namespace ticketing
