// Across hosts there is no coordinator, so a host applies the faults kill, pause and resume to its
// own process. Kernel timers send the signals, since a stopped process cannot send SIGCONT.
#pragma once

#include <ctime>
#include <memory>
#include <vector>

#include "bench/plan.hpp"

namespace interlock::bench {

// Destruction cancels the signals that are still scheduled.
class SignalTimers {
 public:
  // Schedules the plan's faults of `node`, whose offsets count from `origin`. Throws
  // std::system_error.
  SignalTimers(const Plan& plan, NodeId node, MonotonicTime origin);

 private:
  void schedule_signal(int signal_number, MonotonicTime time);

  std::vector<std::unique_ptr<std::remove_pointer_t<timer_t>, int (*)(timer_t)>> timers_;
};

}  // namespace interlock::bench
