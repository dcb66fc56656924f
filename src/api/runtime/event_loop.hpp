// Runs the IoDriver on the threads that wait for events, or else on a background thread.
#pragma once

#include <span>

#include "runtime/io_driver.hpp"
#include "runtime/loop_ownership.hpp"
#include "runtime/spin_policy.hpp"

namespace interlock::detail {

// One waiting caller reads the sockets itself, so that its round trips need no thread hand-off.
// Other callers wait until whichever thread runs the loop has events for them. Thread-safe.
class EventLoop {
 public:
  // Throws std::system_error.
  EventLoop(EngineHost& host, IoDriver& driver) : host_(host), driver_(driver) {}

  // The body of the background thread. Returns after request_stop().
  void run_background();
  // Called once, after EngineHost::is_stopped() has become true.
  void request_stop() { stop_signal_->deliver(); }

  // Implements CompletionQueue::poll().
  std::size_t poll_queue(EventQueue& queue, std::span<Event> events, Duration timeout);
  // Implements CompletionQueue::take_events().
  std::size_t take_local_events(EventQueue& queue, std::span<Event> events);

 private:
  // The state of one poll_queue() call.
  struct Poll {
    bool has_changed() const { return queue.get_change_count() != change_count; }

    EventQueue& queue;
    std::span<Event> events;
    MonotonicTime now;
    MonotonicTime deadline;
    std::size_t event_count = 0;
    std::uint32_t change_count = 0;  // The queue's, at the last take_events().
    int watched_descriptor = -1;
    bool is_exported = false;
    bool is_watched_readable = false;
    bool is_loop_readable = false;
  };

  // Tells the engine whether `queue` is congested. Needs the engine's mutex.
  void update_congestion(EventQueue& queue, std::size_t taken_count, MonotonicTime now);
  // Returns whether there were events or an interrupt.
  bool take_events(Poll& poll);
  // These return whether the call is complete.
  bool wait_as_owner(Poll& poll);
  bool finish_wait(Poll& poll);
  void wait_as_follower(Poll& poll);

  // Calls sleep() unless the queue has changed. A change meanwhile sets `signal`.
  template <typename Sleep>
  void sleep_on_queue(Poll& poll, const std::shared_ptr<WakeSignal>& signal, Sleep&& sleep);
  // Updates the readiness flags of `poll`. With `blocks`, first waits for them, owner_signal_ or
  // owner_timer_.
  void poll_descriptors(Poll& poll, bool blocks);

  EngineHost& host_;
  IoDriver& driver_;
  std::shared_ptr<WakeSignal> stop_signal_ = WakeSignal::create_pollable();
  LoopOwnership ownership_{driver_.get_descriptor(), stop_signal_->get_descriptor()};
  // Used by the caller that owns the loop.
  std::shared_ptr<WakeSignal> owner_signal_ = WakeSignal::create_pollable();
  Timer owner_timer_;
  SpinPolicy owner_spin_policy_;
};

}  // namespace interlock::detail
