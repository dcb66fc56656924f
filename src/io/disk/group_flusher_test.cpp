#include "disk/group_flusher.hpp"

#include <gtest/gtest.h>

#include <atomic>
#include <thread>
#include <utility>

namespace interlock::disk {
namespace {

TEST(GroupFlusherTest, CoversEveryEarlierWriteWithSharedSynchronizations) {
  constexpr int kThreadCount = 8;
  constexpr int kFlushesPerThread = 25;
  std::atomic<int> written_count = 0;
  std::atomic<int> durable_count = 0;
  int synchronization_count = 0;
  GroupFlusher flusher([&] {
    const int covered_count = written_count;
    std::this_thread::sleep_for(std::chrono::milliseconds(2));
    durable_count = covered_count;
    ++synchronization_count;
    return 0;
  });
  std::vector<std::jthread> threads(kThreadCount);
  for (std::jthread& thread : threads) {
    thread = std::jthread([&] {
      for (int count = 0; count < kFlushesPerThread; ++count) {
        const int write_number = ++written_count;
        EXPECT_EQ(flusher.flush(), 0);
        EXPECT_GE(durable_count, write_number);
      }
    });
  }
  threads.clear();
  EXPECT_LT(synchronization_count, kThreadCount * kFlushesPerThread);
}

TEST(GroupFlusherTest, KeepsFailingAfterError) {
  int next_result = EIO;
  GroupFlusher flusher([&] { return std::exchange(next_result, 0); });
  EXPECT_EQ(flusher.flush(), EIO);
  EXPECT_EQ(flusher.flush(), EIO);
}

}  // namespace
}  // namespace interlock::disk
