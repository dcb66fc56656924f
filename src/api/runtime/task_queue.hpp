// Passes work from the library's other threads to the engine's thread.
#pragma once

#include <atomic>
#include <condition_variable>
#include <functional>
#include <mutex>
#include <vector>

#include "posix/event_descriptor.hpp"
#include "transport/poller.hpp"

namespace interlock::detail {

// Application threads use sessions instead, since a thread
// that stalls with the mutex would stall the node. Thread-safe.
class TaskQueue final : private transport::PollHandler {
 public:
  using Task = std::function<void()>;

  // Throws std::system_error.
  explicit TaskQueue(transport::Poller& poller) {
    poller.add(descriptor_.get(), EPOLLIN | EPOLLET, *this);
  }

  // Returns the task's number. Drops the task after close().
  std::uint64_t post_task(Task task) {
    std::unique_lock lock(mutex_);
    if (!is_closed_) {
      tasks_.push_back(std::move(task));
    }
    const std::uint64_t number = ++posted_count_;
    lock.unlock();
    wake_engine();
    return number;
  }
  // Waits until `task` has run, or returns false if it never will.
  bool run_task(Task task) { return wait_for_task(post_task(std::move(task))); }
  bool has_finished(std::uint64_t number) const { return finished_count_ >= number; }
  bool wait_for_task(std::uint64_t number) {
    std::unique_lock lock(mutex_);
    task_finished_.wait(lock, [&] { return has_finished(number) || is_closed_; });
    return finished_count_ >= number;
  }
  // Takes no mutex.
  void wake_engine() { descriptor_.set_readable(); }
  bool is_closed() const { return is_closed_; }

  // These three are for the engine's thread. The first selects the tasks that the second runs, and
  // returns whether there is one. A clock that is read in between follows each task's cause.
  bool collect_tasks() {
    if (posted_count_ == finished_count_) [[likely]] {
      return false;
    }
    const std::lock_guard lock(mutex_);
    collected_tasks_ = std::exchange(tasks_, {});
    return !collected_tasks_.empty();
  }
  void run_ready_tasks() {
    if (collected_tasks_.empty()) [[likely]] {
      return;
    }
    const std::vector<Task> tasks = std::exchange(collected_tasks_, {});
    for (const Task& task : tasks) {
      task();
    }
    const std::lock_guard lock(mutex_);
    finished_count_ += tasks.size();
    task_finished_.notify_all();
  }
  void close() {
    const std::lock_guard lock(mutex_);
    is_closed_ = true;
    tasks_.clear();
    task_finished_.notify_all();
  }

 private:
  // The descriptor only ends the sleep of the engine's thread.
  void handle_events(MonotonicTime /*now*/, std::uint32_t /*events*/) override {}

  posix::EventDescriptor descriptor_;
  std::vector<Task> collected_tasks_;
  std::mutex mutex_;
  std::condition_variable task_finished_;
  std::vector<Task> tasks_;
  std::atomic<std::uint64_t> posted_count_ = 0;
  std::atomic<std::uint64_t> finished_count_ = 0;
  std::atomic<bool> is_closed_ = false;
};

}  // namespace interlock::detail
