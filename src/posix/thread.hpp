// Threads that a library may start inside any host process.
#pragma once

#include <pthread.h>

#include <csignal>
#include <memory>
#include <thread>
#include <utility>

namespace interlock::posix {

// Blocks every signal on this thread for its lifetime. Threads started meanwhile inherit the mask.
class ScopedSignalBlock {
 public:
  ScopedSignalBlock() {
    sigset_t all_signals;
    sigfillset(&all_signals);
    pthread_sigmask(SIG_SETMASK, &all_signals, &previous_mask_);
  }
  ScopedSignalBlock(const ScopedSignalBlock&) = delete;
  ScopedSignalBlock& operator=(const ScopedSignalBlock&) = delete;
  ~ScopedSignalBlock() { pthread_sigmask(SIG_SETMASK, &previous_mask_, nullptr); }

 private:
  sigset_t previous_mask_{};
};

// Starts a thread that never handles a signal. `name` is a literal of at most 15 characters.
template <typename Function>
std::thread start_thread(const char* name, Function function) {
  const ScopedSignalBlock signal_block;
  return std::thread([name, body = std::move(function)]() mutable {
    pthread_setname_np(pthread_self(), name);
    body();
  });
}

}  // namespace interlock::posix
