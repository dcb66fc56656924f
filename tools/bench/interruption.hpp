// Turns the first SIGINT or SIGTERM into an exception, so that the run removes its temporary files.
// A second signal ends the process at once.
#pragma once

#include <stop_token>
#include <thread>

namespace interlock::bench {

void install_interruption_handler();
// Throws std::runtime_error once a signal has arrived.
void require_no_interruption();

// While it exists, a thread turns a signal into a stop request, which a signal handler cannot make.
class InterruptionWatcher {
 public:
  InterruptionWatcher();

  std::stop_token get_token() const { return source_.get_token(); }

 private:
  std::stop_source source_;
  std::jthread thread_;
};

}  // namespace interlock::bench
