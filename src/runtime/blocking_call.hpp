// Turns an asynchronous operation into a blocking one.
#pragma once

#include "runtime/runtime.hpp"

namespace interlock::detail {

// Owns a private event queue for the duration of one call on one thread.
class BlockingCall {
 public:
  explicit BlockingCall(Runtime& runtime);
  BlockingCall(const BlockingCall&) = delete;
  BlockingCall& operator=(const BlockingCall&) = delete;
  ~BlockingCall();

  EventTarget get_target() const { return {.queue = queue_->get_id()}; }

  // Blocks until one operation of the engine ends, and returns its outcome.
  Status wait_for_outcome();
  // The event that ended the last wait_for_outcome().
  const Event& get_event() const { return event_; }

  // Calls operation(engine, target), and waits for the outcome unless that returns an error.
  template <typename Operation>
  auto run_on_engine(Operation&& operation, const RequestOptions& options = {}) {
    auto result = runtime_.call_engine(
        [&](Engine& engine) { return operation(engine, get_target()); }, options);
    if (result.is_ok()) {
      if (Status outcome = wait_for_outcome(); !outcome.is_ok()) {
        return decltype(result)(std::move(outcome));
      }
    }
    return result;
  }

  Status run_on_disk(const DiskOperations::Operation& operation);

 private:
  void wait_for_event();

  Runtime& runtime_;
  EventQueue* queue_;
  Event event_;
};

// Calls operation(engine, target), and blocks until `released` only with options.acknowledge.
template <typename Operation>
Status run_release(Runtime& runtime, const ReleaseOptions& options, Operation&& operation) {
  if (options.acknowledge) {
    return BlockingCall(runtime).run_on_engine(operation);
  }
  return runtime.call_engine([&](Engine& engine) { return operation(engine, EventTarget{}); });
}

inline Status release_lock(Runtime& runtime, LockId lock, const ReleaseOptions& options) {
  return run_release(runtime, options, [&](Engine& engine, EventTarget target) {
    return engine.release_lock(lock, options, target);
  });
}

}  // namespace interlock::detail
