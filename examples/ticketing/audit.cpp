#include "ticketing/audit.hpp"

#include <algorithm>
#include <map>
#include <set>

#include "ticketing/error.hpp"

namespace ticketing {
namespace {

std::size_t count_double_sold_seats(const std::map<BookingId, Booking>& bookings) {
  std::map<SeatId, std::size_t> sale_counts;
  for (const auto& [id, booking] : bookings) {
    for (const SeatId seat : booking.get_seats()) {
      ++sale_counts[seat];
    }
  }
  return std::count_if(sale_counts.begin(), sale_counts.end(),
                       [](const auto& entry) { return entry.second > 1; });
}

}  // namespace

AuditResult audit_tables(std::span<const BookingId> seats, std::span<const Ticket> tickets,
                         std::span<const Booking> confirmed_bookings) {
  AuditResult result;
  std::map<BookingId, Booking> bookings;              // From the tickets.
  std::map<BookingId, std::set<SeatId>> owned_seats;  // From the seats.
  for (const Ticket& ticket : tickets) {
    if (ticket.booking.id != kNoBooking) {
      bookings[ticket.booking.id] = ticket.booking;
      owned_seats[ticket.booking.id] = {};
      ++result.ticket_count;
    }
  }
  for (SeatId seat = 0; seat < seats.size(); ++seat) {
    if (seats[seat] != kNoBooking) {
      owned_seats[seats[seat]].insert(seat);
      ++result.sold_seat_count;
    }
  }
  const auto is_complete = [&](const Booking& booking) {
    return bookings.contains(booking.id) && bookings.at(booking.id) == booking &&
           owned_seats.at(booking.id) ==
               std::set(booking.get_seats().begin(), booking.get_seats().end());
  };
  for (const auto& entry : bookings) {
    if (is_complete(entry.second)) {
      result.complete_booking_ids.push_back(entry.first);
    }
  }
  for (const Booking& booking : confirmed_bookings) {
    result.damaged_confirmed_count += !is_complete(booking);
    owned_seats.erase(booking.id);
    bookings[booking.id] = booking;
  }
  for (const auto& entry : owned_seats) {
    const bool is_whole = bookings.contains(entry.first) && is_complete(bookings.at(entry.first));
    ++(is_whole ? result.unconfirmed_ticket_count : result.partial_unconfirmed_count);
  }
  result.double_sold_seat_count = count_double_sold_seats(bookings);
  return result;
}

AuditResult audit_disk(interlock::Node& node, std::span<const Booking> confirmed_bookings,
                       PageId end_page) {
  constexpr std::size_t kPagesPerRead = 128;
  end_page =
      std::min<std::uint64_t>(end_page, (node.get_disk_size() - get_page_offset(0)) / kPageSize);
  std::vector<BookingId> seats;
  std::vector<Ticket> tickets;
  std::vector<Page> pages;
  for (PageId id = 0; id < end_page;) {
    pages.resize(std::min<std::size_t>(kPagesPerRead, end_page - id));
    require_ok(node.read_disk(get_page_offset(id), std::as_writable_bytes(std::span(pages))));
    for (const Page& page : pages) {
      while (kSeats.get_page_id(seats.size()) == id) {
        seats.push_back(kSeats.read_row(page, seats.size()).booking);
      }
      while (kTickets.get_page_id(tickets.size()) == id) {
        tickets.push_back(kTickets.read_row(page, tickets.size()));
      }
      ++id;
    }
  }
  return audit_tables(seats, tickets, confirmed_bookings);
}

}  // namespace ticketing
