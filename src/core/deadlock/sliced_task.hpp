// Coroutines that divide a long computation into slices of bounded work. Not thread-safe.
#pragma once

#include <coroutine>
#include <cstdint>
#include <utility>

namespace interlock::deadlock {

// A coroutine that starts when it is awaited. Destroying it destroys the tasks that it awaits.
class [[nodiscard]] Task {
 public:
  struct promise_type {  // NOLINT(readability-identifier-naming): the language requires this name.
    struct FinalAwaiter : std::suspend_always {
      std::coroutine_handle<> await_suspend(std::coroutine_handle<promise_type> handle) noexcept {
        return handle.promise().continuation;
      }
    };

    Task get_return_object() {
      return Task(std::coroutine_handle<promise_type>::from_promise(*this));
    }
    std::suspend_always initial_suspend() { return {}; }
    FinalAwaiter final_suspend() noexcept { return {}; }
    void return_void() {}
    void unhandled_exception() { throw; }

    std::coroutine_handle<> continuation = std::noop_coroutine();
  };

  Task() = default;
  Task(Task&& other) noexcept : handle_(std::exchange(other.handle_, {})) {}
  Task& operator=(Task&& other) noexcept {
    std::swap(handle_, other.handle_);
    return *this;
  }
  ~Task() {
    if (handle_) {
      handle_.destroy();
    }
  }

  bool await_ready() const { return false; }
  std::coroutine_handle<> await_suspend(std::coroutine_handle<> continuation) {
    handle_.promise().continuation = continuation;
    return handle_;
  }
  void await_resume() const {}

 private:
  friend class SliceRunner;
  explicit Task(std::coroutine_handle<promise_type> handle) : handle_(handle) {}

  std::coroutine_handle<promise_type> handle_;
};

// Work is counted in steps, not in time, so that a run is deterministic. A step is about 10 ns.
inline constexpr std::uint64_t kSliceStepCount = 8192;
// A slice goes on to another task while it has used fewer steps than this.
inline constexpr std::uint64_t kMinSliceStepCount = 1024;
// The steps for one lock or transaction that is looked up, encoded or inserted in a hash table.
inline constexpr std::uint64_t kRecordStepCount = 16;

// Owns one task and runs it a slice at a time. Declare it after the data that the task uses.
class SliceRunner {
 public:
  struct Awaiter {
    bool await_ready() const { return runner->step_count_ < runner->slice_end_; }
    void await_suspend(std::coroutine_handle<> handle) const { runner->suspended_ = handle; }
    void await_resume() const {}

    SliceRunner* runner;
  };

  SliceRunner() = default;
  SliceRunner(const SliceRunner&) = delete;
  SliceRunner& operator=(const SliceRunner&) = delete;

  void start_task(Task task) {
    task_ = std::move(task);
    suspended_ = task_.handle_;
  }
  void run_slice(std::uint64_t max_step_count = kSliceStepCount) {
    slice_end_ = step_count_ + max_step_count;
    suspended_.resume();
  }
  bool is_finished() const { return task_.handle_.done(); }
  std::uint64_t get_step_count() const { return step_count_; }

  // Awaiting the result suspends the task if the slice has no steps left.
  Awaiter count_steps(std::uint64_t step_count = 1) {
    step_count_ += step_count;
    return {this};
  }
  // Awaiting the result always suspends the task.
  Awaiter end_slice() {
    slice_end_ = 0;
    return {this};
  }

 private:
  Task task_;
  std::coroutine_handle<> suspended_;
  std::uint64_t step_count_ = 0;
  std::uint64_t slice_end_ = 0;
};

}  // namespace interlock::deadlock
