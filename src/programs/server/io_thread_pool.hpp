#pragma once

#include <atomic>
#include <condition_variable>
#include <deque>
#include <mutex>
#include <thread>
#include <vector>

namespace interlock::server {

// Between IoThreadPool::submit_job() and the end of is_pending(), a job belongs to the pool.
class IoJob {
 public:
  bool is_pending() const { return is_pending_.load(std::memory_order_acquire); }

 protected:
  ~IoJob() = default;

 private:
  friend class IoThreadPool;

  virtual void run_calls() = 0;

  std::atomic<bool> is_pending_ = false;
};

// Divides socket calls among threads. A call that wakes a client costs several times as much as its
// command, and the client often preempts the caller; see journal/socket-threads.md.
//
// Threads start when a backlog first needs them, and sleep while there is none. The methods belong
// to one thread, the owner.
class IoThreadPool {
 public:
  // Waking a thread costs as much as one job, and takes as long as a few.
  static constexpr std::size_t kMinJobsPerThread = 4;

  explicit IoThreadPool(std::size_t max_thread_count) : max_thread_count_(max_thread_count) {}
  IoThreadPool(const IoThreadPool&) = delete;
  IoThreadPool& operator=(const IoThreadPool&) = delete;
  // No job may be pending.
  ~IoThreadPool();

  void submit_job(IoJob& job);
  // Wakes a thread if the backlog needs one. Runs a few jobs if no thread is running, or else one
  // if `is_owner_idle`. Returns whether jobs remain queued, in which case it must be called again.
  bool dispatch_jobs(bool is_owner_idle);
  // Runs `job` if it is queued, or waits for the thread that runs it.
  void finish_job(IoJob& job);
  std::size_t get_thread_count() const { return threads_.size(); }

 private:
  void start_thread();
  void run_thread();
  // These need mutex_, which `lock` holds, and may release it meanwhile.
  void run_next_job(std::unique_lock<std::mutex>& lock);
  void wake_thread(std::unique_lock<std::mutex>& lock);

  std::size_t max_thread_count_;
  std::mutex mutex_;
  std::condition_variable has_work_;
  std::deque<IoJob*> jobs_;
  std::size_t running_thread_count_ = 0;
  bool is_thread_requested_ = false;
  bool is_stopping_ = false;
  std::vector<std::jthread> threads_;
};

}  // namespace interlock::server
