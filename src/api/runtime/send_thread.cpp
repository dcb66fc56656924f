#include "runtime/send_thread.hpp"

#include <sched.h>

#include "posix/clock.hpp"
#include "posix/signals.hpp"
#include "session/completion_ring.hpp"

namespace interlock::detail {
namespace {

constexpr Duration kLoadWindow = std::chrono::milliseconds(16);
constexpr Duration kMaxUnpreemptedCall = std::chrono::microseconds(200);
// An idle step takes about 30 ns, and a yield about 1 µs.
constexpr unsigned kIdleStepsPerYield = 256;
// The kernel often wakes a thread on the core of its waker. It takes work only once this many
// consecutive steps, each with a yield, have shown that it has a core to itself.
constexpr unsigned kProbeStepCount = 256;

}  // namespace

std::optional<bool> SendThread::LoadMeter::add_time(Duration duration, MonotonicTime now) {
  busy_time += duration;
  if (now - window_start < kLoadWindow) {
    return std::nullopt;
  }
  const Duration elapsed = now - std::exchange(window_start, now);
  return std::exchange(busy_time, {}) / threshold_percent > elapsed / 100;
}

SendThread::SendThread(transport::SendQueue& queue, std::uint32_t threshold_percent)
    : queue_(queue),
      direct_load_{threshold_percent},
      thread_(posix::start_thread_without_signals([this] { run_thread(); })) {}

void SendThread::wake_futex(std::uintptr_t address, bool is_shared) {
  if (queue_.is_open() && futex_addresses_.get_size() < decltype(futex_addresses_)::kCapacity) {
    futex_addresses_.push_value(address | std::uintptr_t{is_shared});
  } else {
    WaitWord::wake(address, is_shared);
  }
}

bool SendThread::run_next_call() {
  const bool has_sent = queue_.send_next();
  return wake_next_futex() || has_sent;
}

bool SendThread::wake_next_futex() {
  std::uintptr_t address = 0;
  if (futex_addresses_.take_values({&address, 1}) == 0) {
    return false;
  }
  WaitWord::wake(address & ~std::uintptr_t{1}, (address & 1) != 0);
  return true;
}

void SendThread::record_direct_calls(MonotonicTime start_time, MonotonicTime end_time) {
  if (queue_.is_open()) {
    return;
  }
  while (wake_next_futex()) {  // The thread may have stopped just before wake_futex().
  }
  State expected = State::sleeping;
  if (direct_load_.add_time(end_time - start_time, end_time) == true &&
      state_.compare_exchange_strong(expected, State::running)) {
    state_.notify_one();
  }
}

void SendThread::stop() {
  state_ = State::stopped;
  state_.notify_one();
  if (thread_.joinable()) {
    thread_.join();
  }
  while (wake_next_futex()) {
  }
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

void SendThread::run_calls() {
  MonotonicTime now = posix::read_boot_clock();
  const auto may_run = [&] { return state_ == State::running && !policy_.is_core_shared(now); };
  for (unsigned step_count = 0; step_count < kProbeStepCount;) {
    if (!may_run()) {
      return;
    }
    sched_yield();
    const MonotonicTime start_time = std::exchange(now, posix::read_boot_clock());
    step_count = policy_.record_step(start_time, now) ? step_count + 1 : 0;
  }
  queue_.open();
  LoadMeter load{direct_load_.threshold_percent, now};
  for (unsigned idle_step_count = 0; may_run();) {
    const bool has_worked = run_next_call();
    if (!has_worked && ++idle_step_count % kIdleStepsPerYield == 0) {
      sched_yield();
    }
    const MonotonicTime start_time = std::exchange(now, posix::read_boot_clock());
    if (!has_worked || now - start_time > kMaxUnpreemptedCall) {
      policy_.record_step(start_time, now);
    }
    if (load.add_time(has_worked ? now - start_time : Duration(), now) == false) {
      return;
    }
  }
}

}  // namespace interlock::detail
