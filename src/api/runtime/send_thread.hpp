// A second thread for the expensive system calls of a saturated engine thread.
#pragma once

#include <optional>
#include <thread>

#include "posix/preemption_monitor.hpp"
#include "runtime/waker_pool.hpp"
#include "transport/read_ahead.hpp"
#include "transport/send_queue.hpp"

namespace interlock::detail {

// Takes over send() calls and the wake-ups of sessions while they take more than a threshold of one
// core, and while its own core has nothing else to run. It then also reads ahead. Otherwise it
// sleeps, with `queue` closed. Its methods are for the engine's thread.
class SendThread {
 public:
  // Throws std::system_error.
  SendThread(transport::SendQueue& queue, transport::ReadAhead& read_ahead,
             std::uint32_t threshold_percent);
  SendThread(const SendThread&) = delete;
  SendThread& operator=(const SendThread&) = delete;
  ~SendThread() { stop(); }

  // The argument is that of WaitWord::wake().
  void wake_futex(std::uintptr_t address) { wakers_.push_futex(address); }
  // For an idle engine. Makes one of the calls that wait for the thread, or returns false. The
  // engine sleeps only after false.
  bool run_next_call();
  // The same, but it leaves each send() to the thread while that runs.
  bool run_call_while_spinning(MonotonicTime now);
  // The engine's thread sent and woke between the two times.
  void record_direct_calls(MonotonicTime start_time, MonotonicTime end_time);
  // Whether the thread runs, and has not been preempted.
  bool is_sending(MonotonicTime now) const;
  // Closes the queue and ends the thread. Idempotent.
  void stop();

 private:
  enum class State : std::uint32_t { sleeping, running, stopped };

  // Measures the share of a thread's time in such calls.
  struct LoadMeter {
    // Returns whether the share exceeded `threshold_percent`, if a window has ended at `now`.
    std::optional<bool> add_time(Duration duration, MonotonicTime now,
                                 std::uint32_t threshold_percent);

    MonotonicTime window_start;
    Duration busy_time{};
  };

  // For `queue_time_limit`, see SendQueue::send_next().
  bool run_queued_call(MonotonicTime queue_time_limit = kNever);
  void update_threshold();
  void run_thread();
  // Returns whether it has made a recv().
  bool read_ahead();
  void run_calls();

  transport::SendQueue& queue_;
  transport::ReadAhead& read_ahead_;
  const std::uint32_t configured_threshold_percent_;
  LoadMeter direct_load_;
  // The engine's iterations in the current window, and those of them that followed an idle period.
  std::uint32_t iteration_count_ = 0;
  std::uint32_t idle_period_count_ = 0;
  bool was_engine_idle_ = false;
  alignas(kCacheLineSize) std::atomic<std::uint32_t> threshold_percent_ =
      configured_threshold_percent_;
  std::atomic<MonotonicTime> step_time_;  // About when the thread began its current step.
  alignas(kCacheLineSize) posix::PreemptionMonitor preemptions_{
      /*max_suspension=*/std::chrono::seconds(8)};
  // A probe delays no packet, so it is repeated soon.
  posix::PreemptionMonitor probe_preemptions_{/*max_suspension=*/std::chrono::milliseconds(80)};
  bool has_skipped_read_ = false;  // In the previous step.
  WakerPool wakers_;
  std::atomic<State> state_ = State::sleeping;
  std::thread thread_;
};

}  // namespace interlock::detail
