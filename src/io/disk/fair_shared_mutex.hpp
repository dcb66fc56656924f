// A shared mutex whose exclusive lock does not starve.
#pragma once

#include <mutex>
#include <shared_mutex>

namespace interlock::disk {

// std::shared_mutex admits new shared holders while an exclusive request waits. Here that request
// waits only for the current holders. Not recursive.
class FairSharedMutex {
 public:
  void lock() {
    const std::lock_guard lock(entry_mutex_);
    mutex_.lock();
  }
  void unlock() { mutex_.unlock(); }

  void lock_shared() {
    const std::lock_guard lock(entry_mutex_);
    mutex_.lock_shared();
  }
  void unlock_shared() { mutex_.unlock_shared(); }

 private:
  std::mutex entry_mutex_;
  std::shared_mutex mutex_;
};

}  // namespace interlock::disk
