#include "server/io_thread_pool.hpp"

#include <pthread.h>

#include <algorithm>
#include <system_error>

namespace interlock::server {

IoThreadPool::~IoThreadPool() {
  const std::lock_guard lock(mutex_);
  is_stopping_ = true;
  has_work_.notify_all();
}

void IoThreadPool::submit_job(IoJob& job) {
  const std::lock_guard lock(mutex_);
  jobs_.push_back(&job);
  job.is_pending_.store(true, std::memory_order_relaxed);
}

bool IoThreadPool::dispatch_jobs(bool is_owner_idle) {
  std::unique_lock lock(mutex_);
  if (jobs_.size() > kMinJobsPerThread * (running_thread_count_ + 1) && !is_thread_requested_ &&
      running_thread_count_ < max_thread_count_) {
    wake_thread(lock);
  }
  std::size_t count = running_thread_count_ == 0 ? kMinJobsPerThread : std::size_t{is_owner_idle};
  for (; count != 0 && !jobs_.empty(); --count) {
    run_next_job(lock);
  }
  return !jobs_.empty();
}

void IoThreadPool::finish_job(IoJob& job) {
  while (job.is_pending()) {
    std::unique_lock lock(mutex_);
    if (const auto entry = std::ranges::find(jobs_, &job); entry != jobs_.end()) {
      std::rotate(jobs_.begin(), entry, entry + 1);
      run_next_job(lock);
    } else {
      lock.unlock();
      std::this_thread::yield();
    }
  }
}

void IoThreadPool::run_next_job(std::unique_lock<std::mutex>& lock) {
  IoJob& job = *jobs_.front();
  jobs_.pop_front();
  lock.unlock();
  job.run_calls();
  job.is_pending_.store(false, std::memory_order_release);
  lock.lock();
}

void IoThreadPool::wake_thread(std::unique_lock<std::mutex>& lock) {
  is_thread_requested_ = true;
  const bool has_sleeping_thread = running_thread_count_ < threads_.size();
  lock.unlock();
  has_sleeping_thread ? has_work_.notify_one() : start_thread();
  lock.lock();
}

void IoThreadPool::start_thread() try {
  threads_.emplace_back([this] { run_thread(); });
} catch (const std::system_error&) {
  max_thread_count_ = threads_.size();
}

void IoThreadPool::run_thread() {
  ::pthread_setname_np(::pthread_self(), "interlock-sock");
  std::unique_lock lock(mutex_);
  while (true) {
    has_work_.wait(lock, [this] { return is_thread_requested_ || is_stopping_; });
    if (is_stopping_) {
      return;
    }
    is_thread_requested_ = false;
    ++running_thread_count_;
    while (!jobs_.empty()) {
      run_next_job(lock);
    }
    --running_thread_count_;
  }
}

}  // namespace interlock::server
