#include "server/io_thread_pool.hpp"

#include <gmock/gmock.h>

namespace interlock::server {
namespace {

TEST(IoThreadPoolTest, SmallRoundsStartNoThread) {
  IoThreadPool pool(3);
  std::size_t call_count = 0;
  pool.run_calls(IoThreadPool::kMinCallsPerThread, [&](std::size_t) { ++call_count; });
  EXPECT_EQ(call_count, IoThreadPool::kMinCallsPerThread);
  EXPECT_EQ(pool.get_thread_count(), 0);
}

TEST(IoThreadPoolTest, ThreadsShareTheCallsAndMakeEachOnce) {
  IoThreadPool pool(3);
  const std::thread::id caller = std::this_thread::get_id();
  std::atomic<std::size_t> delegated_call_count = 0;
  for (std::size_t round = 0; delegated_call_count < 500; ++round) {
    std::vector<int> call_counts(round % 50);
    pool.run_calls(call_counts.size(), [&](std::size_t index) {
      std::this_thread::sleep_for(std::chrono::microseconds(index % 3));
      ++call_counts[index];
      delegated_call_count += std::this_thread::get_id() != caller ? 1 : 0;
    });
    ASSERT_THAT(call_counts, testing::Each(1));
    ASSERT_LT(round, 10'000);
  }
  EXPECT_EQ(pool.get_thread_count(), 3);
}

}  // namespace
}  // namespace interlock::server
