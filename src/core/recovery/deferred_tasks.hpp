// Runs the later steps of adoptions and queries in slices.
#pragma once

#include <deque>

#include "requester/requester.hpp"

namespace interlock {

class DeferredTasks {
 public:
  using Task = std::function<void()>;

  DeferredTasks(const NodeContext& context, Requester& requester)
      : context_(context), transactions_(requester.get_transactions()) {}

  // These run `task` from run_timers(): at its next call, or after a short delay.
  void schedule_task(Task task) { ready_tasks_.push_back(std::move(task)); }
  void schedule_retry(Task task) {
    retried_tasks_.push_back(std::move(task));
    retry_time_ =
        retry_time_ == kNever ? context_.now + kRetryDelay : retry_time_ + kRetryDelayPerTask;
  }

  MonotonicTime get_next_deadline() const {
    return has_runnable_task() ? context_.now : retry_time_;
  }
  void run_timers() {
    if (retry_time_ <= context_.now) {
      retry_time_ = kNever;
      std::ranges::move(std::exchange(retried_tasks_, {}), std::back_inserter(ready_tasks_));
    }
    for (auto count = std::min<std::size_t>(ready_tasks_.size(), context_.get_event_slice_size());
         count != 0 && has_runnable_task(); --count) {
      const Task task = std::move(ready_tasks_.front());
      ready_tasks_.pop_front();
      task();
    }
  }

 private:
  static constexpr Duration kRetryDelay = std::chrono::microseconds(500);
  // Keeps many waiting adoptions from saturating the engine.
  static constexpr Duration kRetryDelayPerTask = std::chrono::microseconds(50);

  // A task must see the orphans that earlier calls on this node have left.
  bool has_runnable_task() const {
    return !ready_tasks_.empty() && !transactions_.has_orphaning_transaction();
  }

  const NodeContext& context_;
  const TransactionOperations& transactions_;
  std::deque<Task> ready_tasks_;
  std::vector<Task> retried_tasks_;
  MonotonicTime retry_time_ = kNever;
};

}  // namespace interlock
