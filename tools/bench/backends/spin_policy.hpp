// Decides when a thread polls instead of sleeping.
#pragma once

#include "base/time.hpp"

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
  void record_step(MonotonicTime start_time, MonotonicTime end_time);
  // `send_time` is when this node last sent, and so since when it may expect a reply.
  bool should_spin(MonotonicTime now, MonotonicTime send_time) const;

 private:
  MonotonicTime input_time_;
  int score_ = 0;         // Rises with each short gap between inputs, and falls with each long one.
  Duration lost_time_{};  // Recent time in which other threads ran during a spin.
  MonotonicTime loss_time_;
  Duration suspension_period_{};
  MonotonicTime suspension_end_time_;
};

}  // namespace interlock::bench
