// Decides when a thread polls instead of sleeping.
#pragma once

#include "posix/preemption_monitor.hpp"

namespace interlock::bench {

// A sleep costs the sleeper 30 to 60 µs of latency and the waker 10 µs of CPU, on each hop. A
// thread therefore spins for up to kSpinWindow after its last input, but only while inputs mostly
// arrive that close together, and while its core has nothing else to run. See journal/threads.md.
// Free of I/O. Not thread-safe.
class SpinPolicy {
 public:
  static constexpr Duration kSpinWindow = std::chrono::microseconds(500);

  // Input arrived at `now`.
  void record_input(MonotonicTime now);
  // One step of a spin, which may include sched_yield(), ran from `start_time` to `end_time`.
  void record_step(MonotonicTime start_time, MonotonicTime end_time) {
    preemptions_.record_step(start_time, end_time);
  }
  // `send_time` is when this node last sent, and so since when it may expect a reply.
  bool should_spin(MonotonicTime now, MonotonicTime send_time) const;

 private:
  MonotonicTime input_time_;
  int score_ = 0;  // Rises with each short gap between inputs, and falls with each long one.
  posix::PreemptionMonitor preemptions_{/*max_suspension=*/std::chrono::seconds(2)};
};

}  // namespace interlock::bench
