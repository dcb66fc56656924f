#include "disk/write_counter.hpp"

#include <gtest/gtest.h>

#include <future>

namespace interlock::disk {
namespace {

using namespace std::chrono_literals;

TEST(WriteCounterTest, WaitsForAStartedWriteBeyondTheTimeout) {
  WriteCounter counter;
  counter.begin_write();
  counter.begin_write();
  counter.end_write();
  auto result = std::async(std::launch::async, [&] { return counter.wait_for_writes(2, 1ms); });
  EXPECT_EQ(result.wait_for(20ms), std::future_status::timeout);
  counter.end_write();
  EXPECT_TRUE(result.get());
}

TEST(WriteCounterTest, FailsIfAWriteNeverStarts) {
  WriteCounter counter;
  EXPECT_TRUE(counter.wait_for_writes(0, 1ms));
  EXPECT_FALSE(counter.wait_for_writes(1, 1ms));
}

}  // namespace
}  // namespace interlock::disk
