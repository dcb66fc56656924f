// A mutex for short critical sections.
#pragma once

#include <atomic>
#include <mutex>

namespace interlock::detail {

// Tells the processor that this thread spins.
inline void pause_processor() {
#if defined(__x86_64__)
  __builtin_ia32_pause();
#elif defined(__aarch64__)
  asm volatile("yield");
#endif
}

// Spins for some microseconds before it sleeps, because a wake-up takes far longer than most
// critical sections. Meets the Lockable requirements.
class AdaptiveMutex {
 public:
  void lock() {
    if (!mutex_.try_lock()) [[unlikely]] {
      lock_contended();
    }
  }
  bool try_lock() { return mutex_.try_lock(); }
  void unlock() { mutex_.unlock(); }

  // Whether a thread has given up spinning, and sleeps in lock().
  bool has_sleepers() const { return sleeper_count_.load(std::memory_order_relaxed) != 0; }

 private:
  static constexpr int kSpinCount = 64;
  static constexpr int kPausesPerSpin = 8;

  void lock_contended() {
    for (int spin_index = 0; spin_index < kSpinCount && !has_sleepers(); ++spin_index) {
      for (int pause_index = 0; pause_index < kPausesPerSpin; ++pause_index) {
        pause_processor();
      }
      if (mutex_.try_lock()) {
        return;
      }
    }
    sleeper_count_.fetch_add(1, std::memory_order_relaxed);
    mutex_.lock();
    sleeper_count_.fetch_sub(1, std::memory_order_relaxed);
  }

  std::mutex mutex_;
  std::atomic<int> sleeper_count_ = 0;
};

}  // namespace interlock::detail
