#include "ticketing/audit.hpp"

#include <gtest/gtest.h>

namespace ticketing {
namespace {

constexpr Booking kFirst = {1, 2, {0, 1}};
constexpr Booking kSecond = {2, 2, {1, 2}};

// Returns the counts of double-sold seats, damaged confirmed and partial unconfirmed bookings.
std::array<std::size_t, 3> count_errors(const std::vector<BookingId>& seats,
                                        const std::vector<Ticket>& tickets,
                                        const std::vector<Booking>& confirmed_bookings) {
  const AuditResult result = audit_tables(seats, tickets, confirmed_bookings);
  const std::array counts = {result.double_sold_seat_count, result.damaged_confirmed_count,
                             result.partial_unconfirmed_count};
  EXPECT_EQ(result.has_passed(), counts == decltype(counts){});
  return counts;
}

using Counts = std::array<std::size_t, 3>;

TEST(AuditTest, AcceptsCompleteBookingWithOrWithoutConfirmation) {
  EXPECT_EQ(count_errors({1, 1, 0}, {{kFirst}}, {kFirst}), (Counts{0, 0, 0}));
  EXPECT_EQ(count_errors({1, 1, 0}, {{kFirst}}, {}), (Counts{0, 0, 0}));
}

TEST(AuditTest, FindsSeatSoldTwice) {
  EXPECT_EQ(count_errors({1, 2, 2}, {{kFirst}, {kSecond}}, {kFirst, kSecond}), (Counts{1, 1, 0}));
}

TEST(AuditTest, FindsConfirmedBookingThatIsMissingOrPartial) {
  EXPECT_EQ(count_errors({0, 0, 0}, {}, {kFirst}), (Counts{0, 1, 0}));
  EXPECT_EQ(count_errors({1, 1, 0}, {}, {kFirst}), (Counts{0, 1, 0}));
  EXPECT_EQ(count_errors({1, 0, 0}, {{kFirst}}, {kFirst}), (Counts{0, 1, 0}));
}

TEST(AuditTest, FindsPartialUnconfirmedBooking) {
  EXPECT_EQ(count_errors({1, 0, 0}, {}, {}), (Counts{0, 0, 1}));
  EXPECT_EQ(count_errors({0, 0, 0}, {{kFirst}}, {}), (Counts{0, 0, 1}));
}

}  // namespace
}  // namespace ticketing
