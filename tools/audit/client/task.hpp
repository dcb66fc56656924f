// A coroutine without a result. It starts when it is awaited or start() is called.
//
// Ownership: a Task owns its frame, so destroying a suspended Task destroys the Tasks it awaits.
// Not thread-safe.
#pragma once

#include <coroutine>
#include <exception>
#include <utility>

namespace audit {

class [[nodiscard]] Task {
 public:
  struct promise_type;  // NOLINT(readability-identifier-naming): the language fixes this name.
  using Handle = std::coroutine_handle<promise_type>;

  struct FinalAwaiter : std::suspend_always {
    std::coroutine_handle<> continuation;
    std::coroutine_handle<> await_suspend(std::coroutine_handle<>) const noexcept {
      return continuation;
    }
  };

  struct promise_type {
    std::coroutine_handle<> continuation = std::noop_coroutine();

    Task get_return_object() { return Task(Handle::from_promise(*this)); }
    std::suspend_always initial_suspend() { return {}; }
    FinalAwaiter final_suspend() noexcept { return {{}, continuation}; }
    void return_void() {}
    void unhandled_exception() { std::terminate(); }
  };

  Task(Task&& other) noexcept : handle_(std::exchange(other.handle_, {})) {}
  ~Task() {
    if (handle_) {
      handle_.destroy();
    }
  }

  void start() { handle_.resume(); }

  bool await_ready() const { return false; }
  Handle await_suspend(std::coroutine_handle<> caller) {
    handle_.promise().continuation = caller;
    return handle_;
  }
  void await_resume() {}

 private:
  explicit Task(Handle handle) : handle_(handle) {}

  Handle handle_;
};

}  // namespace audit
