#include "runtime/send_thread.hpp"

#include <sched.h>

#include "posix/signals.hpp"
#include "runtime/clock.hpp"

namespace interlock::detail {
namespace {

// An idle step takes about 30 ns, and a yield about 1 µs.
constexpr unsigned kIdleStepsPerYield = 256;

}  // namespace

SendThread::SendThread(transport::SendQueue& queue, std::uint32_t threshold_percent)
    : queue_(queue),
      direct_load_(threshold_percent),
      policy_(threshold_percent),
      thread_(posix::start_thread_without_signals([this] { run_thread(); })) {}

void SendThread::record_direct_sends(MonotonicTime start_time, MonotonicTime end_time) {
  if (!direct_load_.record_sends(start_time, end_time)) {
    return;
  }
  const std::lock_guard lock(mutex_);
  if (end_time >= next_start_time_) {
    next_start_time_ = kNever;
    state_changed_.notify_one();
  }
}

void SendThread::stop() {
  {
    const std::lock_guard lock(mutex_);
    is_stopping_ = true;
  }
  state_changed_.notify_one();
  if (thread_.joinable()) {
    thread_.join();
  }
}

void SendThread::run_thread() {
  pthread_setname_np(pthread_self(), "interlock-send");
  std::unique_lock lock(mutex_);
  while (!is_stopping_) {
    state_changed_.wait(lock, [this] { return next_start_time_ == kNever || is_stopping_; });
    lock.unlock();
    serve_queue();
    queue_.close();
    lock.lock();
    next_start_time_ = policy_.get_next_start_time();
  }
}

void SendThread::serve_queue() {
  MonotonicTime now = read_clock();
  policy_.start_run(now);
  for (unsigned idle_step_count = 0; !is_stopping_.load(std::memory_order_relaxed);) {
    const bool has_sent = queue_.send_next();
    if (!has_sent && ++idle_step_count % kIdleStepsPerYield == 0) {
      sched_yield();
    }
    const MonotonicTime start_time = std::exchange(now, read_clock());
    const SendPolicy::Phase phase = policy_.record_step(start_time, now, has_sent);
    if (phase == SendPolicy::Phase::stopped) {
      return;
    }
    if (phase == SendPolicy::Phase::sending && !queue_.is_open()) {
      queue_.open();
    }
  }
}

}  // namespace interlock::detail
