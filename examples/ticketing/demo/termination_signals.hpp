#pragma once

#include <csignal>

#include "base/time.hpp"

namespace ticketing::demo {

using interlock::Duration;
using namespace std::chrono_literals;

// Blocks the termination signals, so that they are received only by wait_for_signal().
class TerminationSignals {
 public:
  TerminationSignals() {
    sigemptyset(&signals_);
    sigaddset(&signals_, SIGTERM);
    sigaddset(&signals_, SIGINT);
    pthread_sigmask(SIG_BLOCK, &signals_, nullptr);
  }

  // Returns whether a termination signal has arrived, in this call or an earlier one.
  bool wait_for_signal(Duration timeout) {
    const timespec interval{timeout / 1s, (timeout % 1s).count()};
    has_arrived_ = has_arrived_ || sigtimedwait(&signals_, nullptr, &interval) > 0;
    return has_arrived_;
  }

 private:
  sigset_t signals_{};
  bool has_arrived_ = false;
};

}  // namespace ticketing::demo
