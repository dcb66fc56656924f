// The work of one call on a resource with many locks.
#include <gtest/gtest.h>

#include <numeric>
#include <random>

#include "lock/testing/queue_test_driver.hpp"

namespace interlock {
namespace {

// The parameter is whether the holders are range locks.
class SlicedNoticeTest : public testing::TestWithParam<bool> {
 protected:
  static constexpr int kHolderCount = 2000;
  static constexpr int kRequester = 2 * kHolderCount;

  SlicedNoticeTest() {
    for (int number = 0; number < kHolderCount; ++number) {
      add_holder(number);
    }
  }

  void add_holder(int number) {
    if (GetParam()) {
      driver_.create_range_lock(number, make_integer_range(number, number + 1));
    }
    driver_.request_mode(number, Mode::PR);
  }

  // Calls change_locks() between the slices.
  void collect_notices(const std::function<void()>& change_locks) {
    do {
      const auto notices = driver_.take_notices();
      EXPECT_LE(notices.size(), driver_.get_budget().get_size());
      for (const auto& [number, mode] : notices) {
        EXPECT_TRUE(notified_numbers_.insert(number).second) << number;
      }
      change_locks();
    } while (driver_.continue_notices());
  }

  QueueTestDriver driver_{/*slice_size=*/4};
  std::set<int> notified_numbers_;
};

TEST_P(SlicedNoticeTest, EachRemainingHolderGetsOneNotice) {
  driver_.request_mode(kRequester, Mode::EX);
  std::set<int> holders;
  for (int number = 0; number < kHolderCount; ++number) {
    holders.insert(number);
  }
  // The first holder without a notice is where the scan of a list continues.
  int slice_count = 0;
  collect_notices([&] {
    const auto holder = std::ranges::find_if(
        holders, [&](int number) { return !notified_numbers_.contains(number); });
    if (holder == holders.end()) {
      return;
    }
    if (++slice_count % 3 == 0) {
      driver_.release_lock(holders.extract(holder).value());
    } else {
      driver_.force_held_mode(*holder, slice_count % 3 == 1 ? Mode::PR : Mode::CR);
    }
  });
  EXPECT_GT(slice_count, 50);
  EXPECT_TRUE(std::ranges::includes(notified_numbers_, holders));
}

TEST_P(SlicedNoticeTest, EndedRequestNotifiesOnlyEarlierHolders) {
  driver_.request_mode(kRequester, Mode::EX);
  driver_.cancel_request(kRequester);
  add_holder(kHolderCount);
  collect_notices([] {});
  EXPECT_EQ(notified_numbers_.size(), kHolderCount);
  EXPECT_FALSE(notified_numbers_.contains(kHolderCount));

  driver_.request_mode(kRequester, Mode::EX);
  collect_notices([] {});
  EXPECT_TRUE(notified_numbers_.contains(kHolderCount));
}

INSTANTIATE_TEST_SUITE_P(WithRanges, SlicedNoticeTest, testing::Bool());

TEST(RestoredQueueTest, IsSortedOnArrivalInBoundedWork) {
  constexpr int kWaiterCount = 20'000;
  QueueTestDriver driver;
  driver.restore_lock(0, Mode::EX, std::nullopt, 0);
  std::vector<int> numbers(kWaiterCount);
  std::iota(numbers.begin(), numbers.end(), 1);
  std::ranges::shuffle(numbers, std::mt19937(1));
  for (const int number : numbers) {
    driver.restore_lock(number, std::nullopt, Mode::EX, number);
  }
  EXPECT_LT(driver.get_budget().get_consumed_count(), 32U * kWaiterCount);

  // No call of resume_granting() precedes these releases. Each needs the lock to be the holder.
  for (int number = 0; number < kWaiterCount; ++number) {
    driver.take_notices();
    driver.release_lock(number);
    if (number + 1 != kWaiterCount) {
      ASSERT_EQ(driver.take_notices(), (std::vector{std::pair(number + 1, Mode::EX)}));
    }
  }
}

}  // namespace
}  // namespace interlock
