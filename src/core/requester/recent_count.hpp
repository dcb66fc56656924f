// Counts the members of a set that joined it recently.
#pragma once

#include <array>
#include <cstdint>
#include <utility>

#include "base/time.hpp"

namespace interlock {

// A member counts until the end of the period after that in which it joined. Not thread-safe.
class RecentCount {
 public:
  // Each member keeps the number of its period. It is 0 outside the set.
  using PeriodNumber = std::uint32_t;

  void add_member(MonotonicTime now, PeriodNumber& number) {
    remove_member(number);
    number = get_period_number(now);
    Period& period = periods_[number % 2];
    period = {number, period.number == number ? period.member_count + 1 : 1};
  }
  void remove_member(PeriodNumber& number) {
    Period& period = periods_[number % 2];
    period.member_count -= number != 0 && period.number == number ? 1 : 0;
    number = 0;
  }
  std::uint32_t get_count(MonotonicTime now) const {
    std::uint32_t count = 0;
    for (const Period& period : periods_) {
      count += get_period_number(now) - period.number < 2 ? period.member_count : 0;
    }
    return count;
  }

 private:
  static constexpr Duration kPeriodLength = std::chrono::milliseconds(500);

  struct Period {
    PeriodNumber number = 0;
    std::uint32_t member_count = 0;
  };

  static PeriodNumber get_period_number(MonotonicTime now) {
    return 1 + now.time_since_epoch() / kPeriodLength;
  }

  std::array<Period, 2> periods_;
};

}  // namespace interlock
