#include "deadlock/round_task.hpp"

namespace interlock::deadlock {
namespace {

constexpr Duration kJobPollInterval = std::chrono::microseconds(250);
// The steps that a job counts for each reported lock, which lengthen the pause after the round.
constexpr std::uint64_t kJobStepCount = kRecordStepCount;

}  // namespace

bool RoundTask::accept_report(MonotonicTime now, NodeId sender, MessageType type, bool is_last) {
  if (type != awaited_type_ || (awaited_nodes_ & get_node_bit(sender)) == 0) {
    return false;
  }
  round_.progress_time = now;
  if (is_last && --awaited_report_counts_[sender] == 0) {
    awaited_nodes_ &= ~get_node_bit(sender);
  }
  return true;
}

Task RoundTask::wait_for_reports() {
  is_waiting_ = true;
  while (awaited_nodes_ != 0) {
    co_await runner_.end_slice();
  }
  is_waiting_ = false;
}

Task RoundTask::run_job(std::size_t entry_count, std::function<void()> job) {
  if (entry_count > context_.config.max_inline_lock_count) {
    Job task(std::move(job));
    std::future<void> result = task.get_future();
    context_.config.job_executor(std::move(task));
    is_running_job_ = true;
    while (result.wait_for(Duration::zero()) != std::future_status::ready) {
      run_time_ = round_.progress_time + kJobPollInterval;
      co_await runner_.end_slice();
    }
    is_running_job_ = false;
    result.get();
  } else {
    job();
  }
  co_await runner_.count_steps(entry_count * kJobStepCount);
}

}  // namespace interlock::deadlock
