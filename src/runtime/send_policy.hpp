// Decides when the send thread is worth a second core. See journal/send-thread.md.
#pragma once

#include "base/time.hpp"

namespace interlock::detail {

// Watches the event loop's own send() calls. Free of I/O. Not thread-safe.
class SendLoad {
 public:
  static constexpr Duration kWindow = std::chrono::milliseconds(16);

  // Returns whether a window has just ended in which sending saturated the loop.
  bool record_sends(MonotonicTime start_time, MonotonicTime end_time);

 private:
  MonotonicTime window_start_;
  Duration send_time_{};
};

// Watches the send thread. A run starts with a probe, in which the thread only spins, so that it
// never holds bytes on a core that it shares. Free of I/O. Not thread-safe.
class SendPolicy {
 public:
  enum class Phase : std::uint8_t { probing, sending, stopped };

  static constexpr Duration kProbeWindow = std::chrono::milliseconds(2);

  void start_run(MonotonicTime now);
  // One step ran between the two times: a send() if `has_sent`, and otherwise an idle one.
  Phase record_step(MonotonicTime start_time, MonotonicTime end_time, bool has_sent);
  // After Phase::stopped, the earliest start of the next run.
  MonotonicTime get_next_start_time() const { return next_start_time_; }

 private:
  Phase end_window(MonotonicTime now);

  Phase phase_ = Phase::stopped;
  MonotonicTime run_start_;
  MonotonicTime window_start_;
  Duration send_time_{};
  Duration lost_time_{};  // In which other threads had the core.
  Duration suspension_period_{};
  MonotonicTime next_start_time_;
};

}  // namespace interlock::detail
