// A mutex for short critical sections.
#pragma once

#include <sched.h>

#include <mutex>

#include "base/time.hpp"

namespace interlock::posix {

// Retries for about as long as a sleep and its wake-up would take, and then sleeps. It yields
// between tries, so that a preempted holder can run. Meets the Lockable requirements.
class AdaptiveMutex {
 public:
  void lock() {
    if (!mutex_.try_lock()) [[unlikely]] {
      lock_contended();
    }
  }
  bool try_lock() { return mutex_.try_lock(); }
  void unlock() { mutex_.unlock(); }

 private:
  static constexpr Duration kMaxSpinTime = std::chrono::microseconds(100);

  [[gnu::noinline]] void lock_contended() {
    const MonotonicTime end_time = std::chrono::steady_clock::now() + kMaxSpinTime;
    while (std::chrono::steady_clock::now() < end_time) {
      sched_yield();
      if (mutex_.try_lock()) {
        return;
      }
    }
    mutex_.lock();
  }

  std::mutex mutex_;
};

}  // namespace interlock::posix
