// Defers pthread_cancel().
#pragma once

#include <pthread.h>

namespace interlock::posix {

// Begins each public function that can make a system call. A cancellation there would unwind
// through noexcept frames, or abandon a request that the node still grants. A pending one acts at
// the thread's first cancellation point after this scope.
class CancellationGuard {
 public:
  CancellationGuard() { pthread_setcancelstate(PTHREAD_CANCEL_DISABLE, &previous_state_); }
  CancellationGuard(const CancellationGuard&) = delete;
  CancellationGuard& operator=(const CancellationGuard&) = delete;
  ~CancellationGuard() { pthread_setcancelstate(previous_state_, &previous_state_); }

 private:
  int previous_state_ = PTHREAD_CANCEL_ENABLE;
};

}  // namespace interlock::posix
