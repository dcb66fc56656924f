#include "runtime/send_thread.hpp"

#include <sched.h>

#include "posix/clock.hpp"
#include "posix/signals.hpp"
#include "runtime/packet_hold.hpp"

namespace interlock::detail {
namespace {

constexpr Duration kLoadWindow = std::chrono::milliseconds(16);
constexpr Duration kMaxUnpreemptedCall = std::chrono::microseconds(200);
constexpr Duration kStepTimeResolution = kMaxUnpreemptedCall / 4;
// A step without a system call takes about 100 ns, and a yield about 1 µs.
constexpr unsigned kIdleStepsPerYield = 256;
// The kernel often wakes a thread on the core of its waker. It takes work only once this many
// consecutive steps, each with a yield, have shown that it has a core to itself.
constexpr unsigned kProbeStepCount = 256;
constexpr int kMaxReadsPerSend = 8;
// An engine is saturated if it runs this many iterations per idle period. Its packets then grow and
// the share of its calls falls, so the threshold is lowered.
constexpr std::uint32_t kMinSaturatedIterationCount = 8;
constexpr std::uint32_t kSaturatedThresholdDivisor = 2;

}  // namespace

std::optional<bool> SendThread::LoadMeter::add_time(Duration duration, MonotonicTime now,
                                                    std::uint32_t threshold_percent) {
  busy_time += duration;
  if (now - window_start < kLoadWindow) {
    return std::nullopt;
  }
  const Duration elapsed = now - std::exchange(window_start, now);
  return std::exchange(busy_time, {}) / threshold_percent > elapsed / 100;
}

SendThread::SendThread(transport::SendQueue& queue, transport::ReadAhead& read_ahead,
                       std::uint32_t threshold_percent)
    : queue_(queue),
      read_ahead_(read_ahead),
      configured_threshold_percent_(threshold_percent),
      thread_(posix::start_thread_without_signals([this] { run_thread(); })) {}

bool SendThread::run_next_call() {
  was_engine_idle_ = true;
  return run_queued_call();
}

// A send() would delay the engine's next input by more than the packet gains.
bool SendThread::run_call_while_spinning(MonotonicTime now) {
  was_engine_idle_ = true;
  return is_sending(now) ? wakers_.wake_next_futex() : run_queued_call();
}

bool SendThread::is_sending(MonotonicTime now) const {
  return queue_.is_open() && now - step_time_.load() < kMaxUnpreemptedCall;
}

bool SendThread::run_queued_call(MonotonicTime queue_time_limit) {
  const bool has_sent = queue_.send_next(queue_time_limit);
  return wakers_.wake_next_futex() || has_sent;
}

void SendThread::record_direct_calls(MonotonicTime start_time, MonotonicTime end_time) {
  ++iteration_count_;
  idle_period_count_ += std::exchange(was_engine_idle_, false) ? 1 : 0;
  const std::optional<bool> is_loaded =
      direct_load_.add_time(end_time - start_time, end_time, threshold_percent_);
  if (is_loaded.has_value()) {
    update_threshold();
  }
  const bool has_waker = wakers_.start_thread();
  if (is_sending(end_time)) {
    return;
  }
  while (has_waker ? queue_.send_next() : run_queued_call()) {
  }
  State expected = State::sleeping;
  if (is_loaded == true && state_.compare_exchange_strong(expected, State::running)) {
    state_.notify_one();
  }
}

void SendThread::update_threshold() {
  const bool is_saturated = std::exchange(iteration_count_, 0) >=
                            kMinSaturatedIterationCount * std::exchange(idle_period_count_, 0);
  threshold_percent_ =
      is_saturated && configured_threshold_percent_ < 100
          ? std::max(configured_threshold_percent_ / kSaturatedThresholdDivisor, 1U)
          : configured_threshold_percent_;
}

void SendThread::stop() {
  state_ = State::stopped;
  state_.notify_one();
  if (thread_.joinable()) {
    thread_.join();
  }
  wakers_.stop();
}

void SendThread::run_thread() {
  pthread_setname_np(pthread_self(), "interlock-send");
  for (State expected = State::running; expected == State::running;
       state_.compare_exchange_strong(expected, State::sleeping)) {
    state_.wait(State::sleeping);
    run_calls();
    queue_.close();
  }
}

// A received packet may have high priority, so reads precede the packets of normal priority. A
// single packet of high priority precedes them, but not twice in a row. With more, the two
// alternate.
bool SendThread::read_ahead() {
  has_skipped_read_ = !has_skipped_read_ && queue_.get_high_priority_count() == 1;
  int read_count = 0;
  if (!has_skipped_read_) {
    while (read_ahead_.receive_next() && ++read_count < kMaxReadsPerSend &&
           queue_.get_high_priority_count() == 0) {
    }
  }
  return read_count != 0;
}

void SendThread::run_calls() {
  MonotonicTime now = posix::read_boot_clock();
  const auto may_run = [&] {
    return state_ == State::running && !posix::ThreadGroup::is_thread_boosted() &&
           !posix::ThreadGroup::has_core_shortage(now) && !preemptions_.is_core_shared(now);
  };
  for (unsigned step_count = 0; step_count < kProbeStepCount;) {
    if (!may_run() || probe_preemptions_.is_core_shared(now)) {
      return;
    }
    sched_yield();
    const MonotonicTime start_time = std::exchange(now, posix::read_boot_clock());
    step_count = probe_preemptions_.record_step(start_time, now) ? step_count + 1 : 0;
  }
  queue_.open();
  LoadMeter load{now};
  Duration hold_time{};
  queue_.take_counts();
  for (unsigned idle_step_count = 0; may_run();) {
    // Each store costs the engine a cache miss.
    if (now - step_time_.load(std::memory_order_relaxed) >= kStepTimeResolution) {
      step_time_.store(now, std::memory_order_relaxed);
    }
    const bool has_read = read_ahead();
    const MonotonicTime send_start_time = has_read ? posix::read_boot_clock() : now;
    const bool has_sent =
        run_queued_call(hold_time == Duration() ? kNever : send_start_time - hold_time);
    const Duration send_time = has_sent ? posix::read_boot_clock() - send_start_time : Duration();
    const bool has_worked = has_read || has_sent;
    if (!has_worked && ++idle_step_count % kIdleStepsPerYield == 0) {
      sched_yield();
    }
    const MonotonicTime start_time = std::exchange(now, posix::read_boot_clock());
    if (!has_worked || now - start_time > kMaxUnpreemptedCall) {
      preemptions_.record_step(start_time, now);
    }
    const LoadMeter window = load;
    if (const std::optional<bool> is_loaded = load.add_time(send_time, now, threshold_percent_)) {
      if (!*is_loaded) {
        return;
      }
      hold_time = choose_packet_hold_time(queue_.take_counts(), window.busy_time,
                                          now - window.window_start);
    }
  }
}

}  // namespace interlock::detail
