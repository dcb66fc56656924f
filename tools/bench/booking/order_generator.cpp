#include "bench/booking/order_generator.hpp"

namespace interlock::bench {
namespace {

using ticketing::kSeats;
using ticketing::kTickets;

constexpr double kTrainZipfExponent = 0.99;
constexpr std::uint32_t kMaxOrderedSeatCount = 3;
// One order in this many starts at a seat of the train's previous order. At most one may succeed.
constexpr std::uint32_t kCollisionInterval = 64;

}  // namespace

OrderGenerator::OrderGenerator(std::uint32_t train_count, std::uint64_t seed)
    : random_({seed}),
      trains_(train_count, kTrainZipfExponent),
      next_seats_(train_count),
      end_booking_id_(kTickets.kRowsPerPage) {
  for (ticketing::SeatId& seat : next_seats_) {
    seat = std::exchange(end_seat_, end_seat_ + kSeats.kRowsPerPage);
  }
}

ticketing::Booking OrderGenerator::make_booking(NodeId server) {
  ticketing::SeatId& next_seat = next_seats_[trains_.draw_index(random_)];
  if (next_seat % kSeats.kRowsPerPage + kMaxOrderedSeatCount >= kSeats.kRowsPerPage) {
    next_seat = std::exchange(end_seat_, end_seat_ + kSeats.kRowsPerPage);
  }
  if (random_.draw_index(kCollisionInterval) == 0 && next_seat % kSeats.kRowsPerPage > 0) {
    --next_seat;
  }
  ticketing::Booking booking = {.id = allocate_booking_id(server)};
  for (auto count = 1 + random_.draw_index(kMaxOrderedSeatCount); count > 0; --count) {
    booking.seats.at(booking.seat_count++) = next_seat++;
  }
  return booking;
}

ticketing::PageId OrderGenerator::get_end_page() const {
  return 1 + std::max(kSeats.get_page_id(end_seat_), kTickets.get_page_id(end_booking_id_));
}

// As from a cached sequence: each server gets the IDs of one page of tickets at a time.
ticketing::BookingId OrderGenerator::allocate_booking_id(NodeId server) {
  ticketing::BookingId& id = next_booking_ids_.at(server);
  if (id % kTickets.kRowsPerPage == 0) {
    id = std::exchange(end_booking_id_, end_booking_id_ + kTickets.kRowsPerPage);
  }
  return id++;
}

}  // namespace interlock::bench
