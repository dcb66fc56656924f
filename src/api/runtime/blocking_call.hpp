// Turns an asynchronous operation into a blocking one.
#pragma once

#include "runtime/runtime.hpp"

namespace interlock::detail {

// Owns a private event queue for the duration of one call on one thread.
class BlockingCall {
 public:
  explicit BlockingCall(Runtime& runtime) : runtime_(runtime) {}
  BlockingCall(const BlockingCall&) = delete;
  BlockingCall& operator=(const BlockingCall&) = delete;
  ~BlockingCall();

  // Creates the queue. Needs a Guard, and is called once.
  EventTarget open_queue();

  // Blocks until one operation of the engine ends, and returns its outcome.
  Status wait_for_outcome();
  // The event that ended the last wait_for_outcome().
  const Event& get_event() const { return event_; }

  // Calls operation(engine, target), and waits for the outcome unless that returns an error. An
  // operation that ends at once, such as a local grant, locks the engine's mutex only once.
  template <typename Operation>
  auto run_on_engine(Operation&& operation, const RequestOptions& options = {}) {
    auto result = runtime_.call_engine(
        [&](Engine& engine) {
          auto submission = operation(engine, open_queue());
          if (!submission.is_ok() || take_outcome()) {
            close_queue();
          }
          return submission;
        },
        options);
    runtime_.get_driver().flush();  // A blocking call also sends its thread's batch.
    if (result.is_ok()) {
      if (Status outcome = queue_ != nullptr ? wait_for_outcome() : get_outcome();
          !outcome.is_ok()) {
        return decltype(result)(std::move(outcome));
      }
    }
    return result;
  }

  Status run_on_disk(const DiskOperations::Operation& operation);

 private:
  // These two need a Guard. take_outcome() returns whether the operation has ended.
  bool take_outcome();
  void close_queue();
  Status get_outcome() const;
  void wait_for_event();

  Runtime& runtime_;
  EventQueue* queue_ = nullptr;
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
