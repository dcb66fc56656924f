// Signal masks.
#pragma once

#include <csignal>
#include <thread>
#include <utility>

namespace interlock::posix {

// Starts a thread with every signal blocked, so that it takes none of the application's signals,
// and a write to a closed socket fails with EPIPE instead of ending the process.
template <typename Function>
std::thread start_thread_without_signals(Function&& function) {
  struct MaskGuard {
    MaskGuard() {
      sigset_t all_signals;
      sigfillset(&all_signals);
      pthread_sigmask(SIG_SETMASK, &all_signals, &previous_mask);
    }
    ~MaskGuard() { pthread_sigmask(SIG_SETMASK, &previous_mask, nullptr); }
    sigset_t previous_mask{};
  } const guard;
  return std::thread(std::forward<Function>(function));
}

}  // namespace interlock::posix
