#include "server/interrupted_commands.hpp"

#include <gtest/gtest.h>

namespace interlock::server {
namespace {

constexpr MonotonicTime kCloseTime(std::chrono::hours(1));
constexpr ConnectionId kLastConnection = 7;
constexpr ConnectionId kNewConnection = 8;

class InterruptedCommandsTest : public testing::Test {
 protected:
  InterruptedCommandsTest() { add_command(2); }

  void add_command(std::size_t lock_count) {
    commands_.add_command({100, 5, lock_count}, kLastConnection, kCloseTime);
  }
  std::size_t take_repeat(std::size_t lock_count = 0, MonotonicTime now = kCloseTime) {
    return commands_.take_repeat({100, 5, lock_count}, kNewConnection, now);
  }

  InterruptedCommands commands_;
};

TEST_F(InterruptedCommandsTest, IgnoresOtherProcessesCommandsAndOlderConnections) {
  EXPECT_EQ(commands_.take_repeat({101, 5}, kNewConnection, kCloseTime), 0);
  EXPECT_EQ(commands_.take_repeat({100, 6}, kNewConnection, kCloseTime), 0);
  EXPECT_EQ(commands_.take_repeat({100, 5}, kLastConnection, kCloseTime), 0);
  EXPECT_EQ(take_repeat(), 2);
  EXPECT_TRUE(commands_.is_empty());
}

TEST_F(InterruptedCommandsTest, AcceptsARepeatOfTheWholeTransaction) {
  EXPECT_EQ(take_repeat(2), 0);
}

TEST_F(InterruptedCommandsTest, RepeatOfAConnectionWithoutLocksHidesNoLoss) {
  add_command(0);
  EXPECT_EQ(take_repeat(), 2);
  EXPECT_EQ(take_repeat(), 2);
  EXPECT_EQ(take_repeat(), 0);
}

TEST_F(InterruptedCommandsTest, ForgetsACommandAfterTheRetentionPeriod) {
  EXPECT_EQ(take_repeat(0, kCloseTime + InterruptedCommands::kRetentionPeriod), 0);
  EXPECT_TRUE(commands_.is_empty());
}

TEST_F(InterruptedCommandsTest, TimeoutNeedsAnOldCommandOrAStall) {
  using namespace std::chrono_literals;
  MonotonicTime now = std::chrono::steady_clock::now();
  for (int count = 0; count < 10; ++count) {
    commands_.record_time(now += 100ms);
  }
  EXPECT_FALSE(commands_.can_have_timed_out(now - 80ms));
  EXPECT_TRUE(commands_.can_have_timed_out(now - 100ms));
  commands_.record_time(now += 5s);
  EXPECT_TRUE(commands_.can_have_timed_out(now));
}

}  // namespace
}  // namespace interlock::server
