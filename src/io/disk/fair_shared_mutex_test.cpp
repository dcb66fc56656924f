#include "disk/fair_shared_mutex.hpp"

#include <gtest/gtest.h>

#include <atomic>
#include <future>
#include <thread>

namespace interlock::disk {
namespace {

using namespace std::chrono_literals;

// Each shared holder stays until the next one has entered, or for 200 ms.
TEST(FairSharedMutexTest, GrantsExclusiveLockBetweenOverlappingSharedHolders) {
  FairSharedMutex mutex;
  std::atomic<int> entry_count = 0;
  const auto hold_repeatedly = [&](const std::stop_token& stop_token) {
    while (!stop_token.stop_requested()) {
      const std::shared_lock lock(mutex);
      const int entry_number = ++entry_count;
      for (int count = 0; count < 200 && entry_count == entry_number; ++count) {
        std::this_thread::sleep_for(1ms);
      }
    }
  };
  std::future<void> exclusive_lock;
  const std::jthread first_holder(hold_repeatedly);
  const std::jthread second_holder(hold_repeatedly);
  while (entry_count < 2) {
    std::this_thread::yield();
  }
  exclusive_lock = std::async(std::launch::async, [&] { const std::lock_guard lock(mutex); });
  EXPECT_EQ(exclusive_lock.wait_for(30s), std::future_status::ready);
}

}  // namespace
}  // namespace interlock::disk
