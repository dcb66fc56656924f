// Lets concurrent flushes share one synchronization of a file.
#pragma once

#include <condition_variable>
#include <cstdint>
#include <functional>
#include <mutex>

namespace interlock::disk {

// Thread-safe. A flush waits for at most two synchronizations.
class GroupFlusher {
 public:
  // `synchronize` returns 0 or an error number. It never runs concurrently with itself.
  explicit GroupFlusher(std::function<int()> synchronize) : synchronize_(std::move(synchronize)) {}

  // Returns after a synchronization that started during this call. An error is permanent: Linux
  // marks pages clean after a failed writeback, so a later success would prove nothing.
  int flush() {
    std::unique_lock lock(mutex_);
    const std::uint64_t required_count = started_count_ + 1;
    while (error_ == 0 && finished_count_ < required_count) {
      if (started_count_ != finished_count_) {
        synchronization_finished_.wait(lock);
        continue;
      }
      ++started_count_;
      lock.unlock();
      const int error = synchronize_();
      lock.lock();
      error_ = error;
      ++finished_count_;
      synchronization_finished_.notify_all();
    }
    return error_;
  }

 private:
  std::function<int()> synchronize_;
  std::mutex mutex_;
  std::condition_variable synchronization_finished_;
  std::uint64_t started_count_ = 0;
  std::uint64_t finished_count_ = 0;
  int error_ = 0;
};

}  // namespace interlock::disk
