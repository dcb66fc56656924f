#pragma once

#include <atomic>
#include <condition_variable>
#include <functional>
#include <mutex>
#include <thread>
#include <vector>

namespace interlock::server {

// Divides the socket calls of one round among threads. A call that wakes a client costs several
// times as much as its command; see journal/socket-threads.md.
//
// The caller takes part, and never waits for a thread that has not started on an index. Threads
// start when a round first needs them, and sleep between rounds.
class IoThreadPool {
 public:
  // Waking a thread costs as much as one call, and takes as long as a few.
  static constexpr std::size_t kMinCallsPerThread = 6;

  explicit IoThreadPool(std::size_t max_thread_count) : max_thread_count_(max_thread_count) {}
  IoThreadPool(const IoThreadPool&) = delete;
  IoThreadPool& operator=(const IoThreadPool&) = delete;
  ~IoThreadPool();

  // Calls function(index) for each index below `count`, highest first, and returns once all calls
  // have returned. One thread at a time may call it.
  void run_calls(std::size_t count, const std::function<void(std::size_t)>& function);
  std::size_t get_thread_count() const { return threads_.size(); }

 private:
  void start_threads(std::size_t thread_count);
  void run_thread();
  void run_unclaimed_calls();
  bool needs_another_thread() const;

  std::size_t max_thread_count_;
  const std::function<void(std::size_t)>* function_ = nullptr;
  std::atomic<std::size_t> unclaimed_count_ = 0;
  std::atomic<std::size_t> unfinished_count_ = 0;
  std::atomic<std::size_t> active_thread_count_ = 0;
  std::mutex mutex_;
  std::condition_variable has_work_;
  bool is_stopping_ = false;
  std::vector<std::jthread> threads_;
};

}  // namespace interlock::server
