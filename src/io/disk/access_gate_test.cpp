#include "disk/access_gate.hpp"

#include <gtest/gtest.h>

#include <future>

namespace interlock::disk {
namespace {

using namespace std::chrono_literals;

constexpr MemberId kSurvivor = make_member_id(0, 1);
constexpr MemberId kVictim = make_member_id(1, 5);

// kVictim has an operation in progress on its connection of generation 10.
class AccessGateTest : public testing::Test {
 protected:
  AccessGateTest() {
    gate_.open_connection(kVictim, 10);
    operation_ = std::async(std::launch::async, [this] {
      return gate_.run_operation(kVictim, 10, [this] {
        operation_started_.set_value();
        return operation_result_.get_future().get();
      });
    });
    operation_started_.get_future().wait();
  }

  int run_operation(MemberId member, std::uint64_t generation) {
    return gate_.run_operation(member, generation, [] { return 0; });
  }

  void wait_for_refusal(int expected_error) {
    while (run_operation(kVictim, 10) != expected_error) {
      std::this_thread::yield();
    }
  }

  void finish_operation() {
    operation_result_.set_value(0);
    EXPECT_EQ(operation_.get(), 0);
  }

  AccessGate gate_{FenceTable(kMaxNodeCount)};
  std::promise<void> operation_started_;
  std::promise<int> operation_result_;
  std::future<int> operation_;
};

TEST_F(AccessGateTest, FenceRefusesAtOnceAndReturnsAfterDrain) {
  const auto fence_victim = [this] { return gate_.fence_member(kSurvivor, kVictim); };
  auto fence = std::async(std::launch::async, fence_victim);
  wait_for_refusal(kFencedError);
  auto repeated_fence = std::async(std::launch::async, fence_victim);
  gate_.open_connection(kVictim, 11);
  auto reconnection = std::async(std::launch::async, [this] { return run_operation(kVictim, 11); });

  EXPECT_FALSE(gate_.fence_member(kVictim, kSurvivor));
  EXPECT_FALSE(gate_.is_fenced(kSurvivor));
  EXPECT_EQ(fence.wait_for(100ms), std::future_status::timeout);
  EXPECT_EQ(repeated_fence.wait_for(0s), std::future_status::timeout);
  EXPECT_EQ(reconnection.wait_for(0s), std::future_status::timeout);
  finish_operation();
  EXPECT_TRUE(fence.get());
  EXPECT_TRUE(repeated_fence.get());
  EXPECT_EQ(reconnection.get(), kFencedError);
}

TEST_F(AccessGateTest, NewConnectionOpensAtOnceAndWorksAfterDrainOfOlderOne) {
  gate_.open_connection(kVictim, 11);
  auto reconnection = std::async(std::launch::async, [this] { return run_operation(kVictim, 11); });
  EXPECT_EQ(run_operation(kVictim, 10), kSupersededError);
  EXPECT_EQ(reconnection.wait_for(100ms), std::future_status::timeout);
  finish_operation();
  EXPECT_EQ(reconnection.get(), 0);
}

TEST_F(AccessGateTest, DelayedOlderConnectionSupersedesNothing) {
  gate_.open_connection(kVictim, 9);
  EXPECT_EQ(run_operation(kVictim, 9), kSupersededError);
  EXPECT_EQ(run_operation(kVictim, 10), 0);
  finish_operation();
}

TEST_F(AccessGateTest, FenceOfEarlierIncarnationIgnoresLaterOne) {
  EXPECT_TRUE(gate_.fence_member(kSurvivor, make_member_id(1, 4)));
  EXPECT_EQ(run_operation(kVictim, 10), 0);
  finish_operation();
}

}  // namespace
}  // namespace interlock::disk
