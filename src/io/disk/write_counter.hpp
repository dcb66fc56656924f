// Orders a flush behind the earlier writes of its connection, which other workers run.
#pragma once

#include <chrono>
#include <condition_variable>
#include <cstdint>
#include <mutex>

namespace interlock::disk {

// Thread-safe.
class WriteCounter {
 public:
  void begin_write() {
    const std::lock_guard lock(mutex_);
    ++started_count_;
  }

  void end_write() {
    std::unique_lock lock(mutex_);
    ++finished_count_;
    lock.unlock();
    write_finished_.notify_all();
  }

  // Waits until `write_count` writes have ended. Returns false if that many have not begun within
  // `start_timeout`, which means that nbdkit has refused one by itself.
  bool wait_for_writes(std::uint64_t write_count, std::chrono::nanoseconds start_timeout) {
    std::unique_lock lock(mutex_);
    while (!write_finished_.wait_for(lock, start_timeout,
                                     [&] { return finished_count_ >= write_count; })) {
      if (started_count_ < write_count) {
        return false;
      }
    }
    return true;
  }

 private:
  std::mutex mutex_;
  std::condition_variable write_finished_;
  std::uint64_t started_count_ = 0;
  std::uint64_t finished_count_ = 0;
};

}  // namespace interlock::disk
