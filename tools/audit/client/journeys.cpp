// Range locks: bookings of some legs of a seat, and deadlocks among the ranges of one seat.
#include "workload.hpp"

namespace audit {
namespace {

using interlock::Mode;

constexpr int kJourneySeatCount = 16;
constexpr int kJourneySessionCount = 8;
constexpr int kSharedSeatSessionCount = 4;

Task book_journey(Driver& driver, std::string_view name_prefix, Role role) {
  const bool is_plain_lock = driver.draw_below(4) == 0;  // All legs are the whole range.
  const int begin = is_plain_lock ? 0 : static_cast<int>(driver.draw_below(kLegCount));
  const int end = is_plain_lock
                      ? kLegCount
                      : begin + 1 + static_cast<int>(driver.draw_below(kLegCount - begin));
  const auto mode = static_cast<Mode>(driver.draw_below(6));
  TrackedTransaction transaction(driver);
  TrackedLock& lock = transaction.add_lock(
      fmt::format("{}{}", name_prefix, driver.draw_below(kJourneySeatCount)), role);
  lock.set_legs(begin, end);
  co_await request_with_random_options(driver, lock, mode);
  co_await driver.sleep_at_most(20 * kMillisecond);
  if (lock.is_granted() && lock.is_held() && mode == Mode::EX) {
    co_await lock.convert_down(Mode::PR);
    co_await driver.sleep_at_most(5 * kMillisecond);
  }
}

// Every transaction on these seats has one request that can wait, so no cycle forms.
Task book_separate_seat(Driver& driver, const Workload&) {
  return book_journey(driver, "seat/journey/", Role::ordered);
}

// The blocking sessions lock these seats whole, in any order. A journey holds no lock, but can be
// on their cycle: it waits for a PR holder, and another PR request waits behind it.
Task book_shared_seat(Driver& driver, const Workload&) {
  return book_journey(driver, "seat/", Role::cyclic);
}

// Each of two transactions holds half of a seat, and requests a leg of the other half.
Task run_range_cycle(Driver& driver, const Workload&) {
  constexpr int kHalf = kLegCount / 2;
  constexpr Time kCycleTimeout = 30 * kSecond;
  const std::uint64_t episode = driver.random();
  const std::string name = fmt::format("seat/cycle/{}", episode);
  std::array<TrackedTransaction, 2> transactions{TrackedTransaction(driver),
                                                 TrackedTransaction(driver)};
  std::array<TrackedLock*, 2> waiters{};
  for (int index = 0; index < 2; ++index) {
    TrackedLock& holder = transactions[index].add_lock(name, Role::ordered);
    holder.set_legs(index * kHalf, (index + 1) * kHalf);
    co_await holder.request_mode({Mode::EX});
    if (!holder.is_granted()) {
      co_return;
    }
  }
  for (int index = 0; index < 2; ++index) {
    waiters[index] = &transactions[index].add_lock(name, Role::cyclic);
    waiters[index]->set_legs(kHalf - index, kHalf - index + 1);
    waiters[index]->request_mode({Mode::EX, kCycleTimeout});
  }
  for (int ended_count = 0; ended_count < 2;) {
    co_await driver.sleep_for(20 * kMillisecond);
    for (int index = 0; index < 2; ++index) {
      if (waiters[index] != nullptr && !waiters[index]->is_pending()) {
        std::exchange(waiters[index], nullptr)->record_episode(episode, "ring", 2, index);
        // A second victim would be chosen meanwhile.
        co_await driver.sleep_for(50 * kMillisecond);
        transactions[index].end_transaction();
        ++ended_count;
      }
    }
  }
}

}  // namespace

void start_journeys(Driver& driver, const Workload& workload) {
  for (int count = 0; count < kJourneySessionCount; ++count) {
    driver.start_task(repeat_scenario(driver, workload, book_separate_seat));
  }
  for (int count = 0; count < kSharedSeatSessionCount; ++count) {
    driver.start_task(repeat_scenario(driver, workload, book_shared_seat));
  }
  driver.start_task(repeat_scenario(driver, workload, run_range_cycle));
}

}  // namespace audit
