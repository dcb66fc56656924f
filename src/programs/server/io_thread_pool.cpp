#include "server/io_thread_pool.hpp"

#include <pthread.h>

#include <system_error>

namespace interlock::server {

IoThreadPool::~IoThreadPool() {
  const std::lock_guard lock(mutex_);
  is_stopping_ = true;
  has_work_.notify_all();
}

void IoThreadPool::run_calls(std::size_t count, const std::function<void(std::size_t)>& function) {
  if (count == 0) {
    return;
  }
  start_threads((count - 1) / kMinCallsPerThread);
  function_ = &function;
  unfinished_count_ = count;
  unclaimed_count_ = count;
  run_unclaimed_calls();
  while (unfinished_count_ != 0) {
    std::this_thread::yield();
  }
}

void IoThreadPool::start_threads(std::size_t thread_count) try {
  while (threads_.size() < std::min(thread_count, max_thread_count_)) {
    threads_.emplace_back([this] { run_thread(); });
  }
} catch (const std::system_error&) {
  max_thread_count_ = threads_.size();
}

void IoThreadPool::run_thread() {
  ::pthread_setname_np(::pthread_self(), "interlock-sock");
  std::unique_lock lock(mutex_);
  while (!is_stopping_) {
    has_work_.wait(lock);
    lock.unlock();
    run_unclaimed_calls();
    lock.lock();
  }
}

bool IoThreadPool::needs_another_thread() const {
  return unclaimed_count_ > kMinCallsPerThread * active_thread_count_;
}

// Each thread wakes at most one other. A lost wake-up only leaves more calls to the rest.
void IoThreadPool::run_unclaimed_calls() {
  ++active_thread_count_;
  if (needs_another_thread()) {
    has_work_.notify_one();
  }
  for (std::size_t count = unclaimed_count_; count != 0;) {
    if (unclaimed_count_.compare_exchange_weak(count, count - 1)) {
      (*function_)(--count);
      --unfinished_count_;
    }
  }
  --active_thread_count_;
}

}  // namespace interlock::server
