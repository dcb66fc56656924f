#include "posix/job_thread.hpp"

#include <gmock/gmock.h>

#include <new>
#include <vector>

namespace interlock::posix {
namespace {

std::future<void> submit_function(const JobExecutor& executor, std::function<void()> function) {
  Job job(std::move(function));
  std::future<void> result = job.get_future();
  executor(std::move(job));
  return result;
}

TEST(JobThreadTest, RunsJobsInOrderWithoutBlockingTheCaller) {
  std::promise<void> start_signal;
  std::vector<int> order;
  const JobExecutor executor = make_thread_executor();
  submit_function(executor, [&order, start = start_signal.get_future().share()] {
    start.wait();
    order.push_back(1);
  });
  std::future<void> result = submit_function(executor, [&order] { order.push_back(2); });
  start_signal.set_value();
  result.get();
  EXPECT_THAT(order, ::testing::ElementsAre(1, 2));
}

TEST(JobThreadTest, PassesAnExceptionToTheFutureAndContinues) {
  const JobExecutor executor = make_thread_executor();
  std::future<void> result = submit_function(executor, [] { throw std::bad_alloc(); });
  submit_function(executor, [] {}).get();
  EXPECT_THROW(result.get(), std::bad_alloc);
}

}  // namespace
}  // namespace interlock::posix
