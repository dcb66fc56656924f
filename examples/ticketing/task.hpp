// The coroutine type of the database. A Task starts at its call, and runs until it first waits.
//
// A Task owns its frame, and must outlive whatever it waits for: await it, or pass it to
// EventLoop::spawn(). It reports errors by value, so that no unwinding frees a buffer that a disk
// operation has borrowed. Not thread-safe.
#pragma once

#include <coroutine>
#include <exception>
#include <utility>
#include <vector>

namespace ticketing {

template <typename Value>
struct TaskResult {
  Value value{};

  void return_value(Value result) { value = std::move(result); }
  Value take_value() { return std::move(value); }
};

template <>
struct TaskResult<void> {
  void return_void() {}
  void take_value() {}
};

template <typename Value = void>
class [[nodiscard]] Task {
 public:
  struct Promise;
  using promise_type = Promise;
  using Handle = std::coroutine_handle<Promise>;

  struct FinalAwaiter : std::suspend_always {
    std::coroutine_handle<> await_suspend(Handle handle) const noexcept {
      return handle.promise().caller;
    }
  };

  struct Promise : TaskResult<Value> {
    std::coroutine_handle<> caller = std::noop_coroutine();

    Task get_return_object() { return Task(Handle::from_promise(*this)); }
    std::suspend_never initial_suspend() { return {}; }
    FinalAwaiter final_suspend() noexcept { return {}; }
    void unhandled_exception() { std::terminate(); }
  };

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

  bool is_done() const { return handle_.done(); }

  // The caller continues as soon as the task ends, before any other coroutine runs.
  bool await_ready() const { return is_done(); }
  void await_suspend(std::coroutine_handle<> caller) { handle_.promise().caller = caller; }
  Value await_resume() { return handle_.promise().take_value(); }

 private:
  explicit Task(Handle handle) : handle_(handle) {}

  Handle handle_;
};

// Awaits function(index) for each index below `count`, at most `max_concurrency` at a time.
template <typename Function>
Task<> run_concurrently(std::size_t count, std::size_t max_concurrency, const Function& function) {
  std::size_t next_index = 0;
  const auto run_worker = [&]() -> Task<> {
    while (next_index < count) {
      co_await function(next_index++);
    }
  };
  std::vector<Task<>> workers;
  while (workers.size() < max_concurrency && next_index < count) {
    workers.push_back(run_worker());
  }
  while (!workers.empty()) {
    co_await std::move(workers.back());
    workers.pop_back();
  }
}

}  // namespace ticketing
