#include "server/io_thread_pool.hpp"

#include <gtest/gtest.h>

#include <algorithm>
#include <functional>

namespace interlock::server {
namespace {

struct CountingJob final : IoJob {
  void run_calls() override {
    ++run_count;
    if (std::this_thread::get_id() != owner && delegated_action) {
      delegated_action();
    }
  }

  const std::thread::id owner = std::this_thread::get_id();
  std::function<void()> delegated_action;
  int run_count = 0;
};

TEST(IoThreadPoolTest, SmallBacklogStartsNoThread) {
  IoThreadPool pool(3);
  std::array<CountingJob, IoThreadPool::kMinJobsPerThread> jobs;
  for (CountingJob& job : jobs) {
    pool.submit_job(job);
  }
  EXPECT_FALSE(pool.dispatch_jobs(false));
  for (const CountingJob& job : jobs) {
    EXPECT_FALSE(job.is_pending());
    EXPECT_EQ(job.run_count, 1);
  }
  EXPECT_EQ(pool.get_thread_count(), 0);
}

// Each thread blocks in its first job, and the backlog grows until all have started.
TEST(IoThreadPoolTest, BlockedThreadsDelayNoOtherJobAndEachJobRunsOnce) {
  IoThreadPool pool(3);
  std::atomic<int> blocked_thread_count = 0;
  std::atomic<bool> is_blocking = true;
  std::deque<CountingJob> jobs;
  while (blocked_thread_count < 3) {
    for (std::size_t count = 0; count < 2 * IoThreadPool::kMinJobsPerThread; ++count) {
      jobs.emplace_back().delegated_action = [&] {
        ++blocked_thread_count;
        is_blocking.wait(true);
      };
      pool.submit_job(jobs.back());
    }
    pool.dispatch_jobs(false);
    std::this_thread::sleep_for(std::chrono::milliseconds(1));
  }
  while (pool.dispatch_jobs(true)) {
  }
  EXPECT_EQ(std::ranges::count_if(jobs, &IoJob::is_pending), 3);
  is_blocking = false;
  is_blocking.notify_all();
  for (CountingJob& job : jobs) {
    pool.finish_job(job);
    EXPECT_EQ(job.run_count, 1);
  }
  EXPECT_EQ(pool.get_thread_count(), 3);
}

TEST(IoThreadPoolTest, FinishesQueuedJobAheadOfOthers) {
  IoThreadPool pool(0);
  std::array<CountingJob, 2> jobs;
  pool.submit_job(jobs[0]);
  pool.submit_job(jobs[1]);
  pool.finish_job(jobs[1]);
  EXPECT_EQ(jobs[0].run_count, 0);
  EXPECT_FALSE(pool.dispatch_jobs(false));
  EXPECT_EQ(jobs[0].run_count, 1);
  EXPECT_EQ(jobs[1].run_count, 1);
}

}  // namespace
}  // namespace interlock::server
