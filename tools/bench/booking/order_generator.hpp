// The orders of durable-booking. Every server's buyers choose among all trains by Zipf 0.99.
//
// A train's current departure is one page of seats. An order takes its next 1 to 3 seats, and the
// next departure opens when it is sold out. Not thread-safe.
#pragma once

#include <vector>

#include "bench/random.hpp"
#include "ticketing/storage.hpp"

namespace interlock::bench {

class OrderGenerator {
 public:
  OrderGenerator(std::uint32_t train_count, std::uint64_t seed);

  ticketing::Booking make_booking(NodeId server);
  // Every row of an order so far is on a page below this one.
  ticketing::PageId get_end_page() const;

 private:
  ticketing::BookingId allocate_booking_id(NodeId server);

  Random random_;
  const ZipfDistribution trains_;
  std::vector<ticketing::SeatId> next_seats_;  // By train.
  ticketing::SeatId end_seat_ = 0;
  std::array<ticketing::BookingId, ticketing::kMaxServerCount> next_booking_ids_{};
  ticketing::BookingId end_booking_id_;
};

}  // namespace interlock::bench
