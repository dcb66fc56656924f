// Decides when the threads of a node poll instead of sleeping.
#pragma once

#include "posix/preemption_monitor.hpp"

namespace interlock::detail {

// A sleep costs the sleeper 30 to 60 µs of latency and the waker 10 µs of CPU. A thread therefore
// spins, but only while its mean idle period is about that short, and while its core has nothing
// else to run. The sessions follow the engine thread's decision. See journal/sessions.md.
// Free of I/O. Not thread-safe.
class SpinPolicy {
 public:
  // The thread had nothing to do for `duration`, and has now.
  void record_idle_period(Duration duration);
  // One step of a spin, which may include sched_yield(), ran from `start_time` to `end_time`.
  // Returns whether the thread kept its core.
  bool record_step(MonotonicTime start_time, MonotonicTime end_time) {
    return preemptions_.record_step(start_time, end_time);
  }

  // Whether other threads have recently needed the core.
  bool is_core_shared(MonotonicTime now) const { return preemptions_.is_core_shared(now); }
  // How long to spin from the start of an idle period.
  Duration get_spin_time(MonotonicTime now) const;

 private:
  Duration mean_idle_period_ = std::chrono::milliseconds(1);
  posix::PreemptionMonitor preemptions_{/*max_suspension=*/std::chrono::seconds(8)};
};

}  // namespace interlock::detail
