// Decides when the send thread is worth a second core. See journal/send-thread.md.
#pragma once

#include <cstdint>

#include "base/time.hpp"

namespace interlock::detail {

// Watches the event loop's own send() calls. Free of I/O. Not thread-safe.
class SendLoad {
 public:
  static constexpr Duration kWindow = std::chrono::milliseconds(16);

  explicit SendLoad(std::uint32_t threshold_percent) : threshold_percent_(threshold_percent) {}

  // Returns whether a window has just ended in which sending took over threshold_percent.
  bool record_sends(MonotonicTime start_time, MonotonicTime end_time);

 private:
  std::uint32_t threshold_percent_;
  MonotonicTime window_start_;
  Duration send_time_{};
};

// Watches the send thread. A run starts with a probe, in which the thread only spins, so that it
// never holds bytes on a core that it shares. Free of I/O. Not thread-safe.
class SendPolicy {
 public:
  enum class Phase : std::uint8_t { probing, sending, stopped };

  static constexpr Duration kProbeWindow = std::chrono::milliseconds(2);

  // A run ends when sending takes less than `threshold_percent` of the thread's time.
  explicit SendPolicy(std::uint32_t threshold_percent) : threshold_percent_(threshold_percent) {}

  void start_run(MonotonicTime now);
  // One step ran between the two times: a send() if `has_sent`, and otherwise an idle one.
  Phase record_step(MonotonicTime start_time, MonotonicTime end_time, bool has_sent);
  // After Phase::stopped, the earliest start of the next run.
  MonotonicTime get_next_start_time() const { return next_start_time_; }

 private:
  Phase end_window(MonotonicTime now);

  std::uint32_t threshold_percent_;
  Phase phase_ = Phase::stopped;
  MonotonicTime run_start_;
  MonotonicTime window_start_;
  Duration send_time_{};
  Duration lost_time_{};  // In which other threads had the core.
  Duration suspension_period_{};
  MonotonicTime next_start_time_;
};

}  // namespace interlock::detail
