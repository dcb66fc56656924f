// Decides which thread runs the IoDriver, and how callers wait for events.
#pragma once

#include <span>

#include "runtime/io_driver.hpp"

namespace interlock::detail {

// A background thread runs every iteration, and wakes the callers that have events. Thread-safe.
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

 private:
  EngineHost& host_;
  IoDriver& driver_;
  std::shared_ptr<WakeSignal> stop_signal_ = WakeSignal::create_pollable();
};

}  // namespace interlock::detail
