#include "server/lock_losses.hpp"

#include <gtest/gtest.h>
#include <unistd.h>

#include "posix/clock.hpp"

namespace interlock::server {
namespace {

MonotonicTime make_time(int seconds) { return MonotonicTime(std::chrono::seconds(seconds)); }

TEST(LockLossesTest, ReportsLossToOtherConnectionsOfTheProcess) {
  LockLosses losses;
  EXPECT_FALSE(losses.has_loss(100, make_time(5), 1));
  losses.record_loss(100, 2, make_time(10));
  losses.record_loss(100, 2, make_time(11));
  EXPECT_TRUE(losses.has_loss(100, make_time(5), 1));
  EXPECT_FALSE(losses.has_loss(100, make_time(5), 2));
  EXPECT_TRUE(losses.has_loss(100, make_time(5), 3));
  EXPECT_FALSE(losses.has_loss(101, make_time(5), 3));
  losses.record_loss(100, 3, make_time(12));
  EXPECT_TRUE(losses.has_loss(100, make_time(5), 2));
  EXPECT_TRUE(losses.has_loss(100, make_time(5), 3));
}

TEST(LockLossesTest, DistinguishesProcessesWithOneId) {
  LockLosses losses;
  losses.record_loss(100, 1, make_time(10));
  EXPECT_TRUE(losses.has_loss(100, make_time(10), 2));
  EXPECT_FALSE(losses.has_loss(100, make_time(11), 2));
  losses.record_loss(100, 2, make_time(12));
  EXPECT_TRUE(losses.has_loss(100, make_time(11), 3));
}

TEST(LockLossesTest, ReportsLossToProcessesFromBeforeRestartAndToInvisibleOnes) {
  LockLosses losses;
  losses.record_restart(make_time(10));
  EXPECT_TRUE(losses.has_loss(100, make_time(10), 1));
  EXPECT_FALSE(losses.has_loss(100, make_time(11), 1));
  EXPECT_TRUE(losses.has_loss(0, read_process_start_time(0), 1));
}

TEST(LockLossesTest, ForgetsOnlyExitedProcesses) {
  constexpr std::uint32_t kUnusedProcessId = 1 << 23;  // Above PID_MAX_LIMIT.
  const MonotonicTime start_time = read_process_start_time(::getpid());
  EXPECT_GT(start_time, MonotonicTime());
  LockLosses losses;
  losses.record_loss(::getpid(), 1, posix::read_boot_clock());
  for (std::uint32_t index = 0; index < 10'000; ++index) {
    losses.record_loss(kUnusedProcessId + index, 2 + index, posix::read_boot_clock());
  }
  EXPECT_LT(losses.get_process_count(), 300U);
  EXPECT_TRUE(losses.has_loss(::getpid(), start_time, 20'000));
}

}  // namespace
}  // namespace interlock::server
