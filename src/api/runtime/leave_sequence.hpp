// The steps from Node::leave() to Engine::leave(). See journal/leave.md.
#pragma once

#include "dispatch/dispatcher.hpp"

namespace interlock::detail {

// A client learns that its I/O is refused only from its stop, after which none of its operations
// runs. So the write locks of an unfinished update are retained. Not thread-safe.
class LeaveSequence {
 public:
  LeaveSequence(Dispatcher& dispatcher, Duration grace_period)
      : dispatcher_(dispatcher), grace_period_(grace_period) {}

  // The first call starts the leave. Returns false if the disk operations have not drained in time;
  // the node must then stop without recording its departure.
  bool run_steps();
  MonotonicTime get_next_deadline() const { return std::min(phase_end_time_, next_count_time_); }

 private:
  enum class Phase : std::uint8_t {
    not_started,
    ending_transactions,    // New transactions are refused, and the handover runs.
    draining_disk,          // New disk operations do not start.
    awaiting_lease_expiry,  // The clients have stopped.
    handing_over,
    departing,
  };

  void begin_phase(Phase phase, MonotonicTime end_time);
  bool has_client_work() const;
  bool should_await_handover();
  void stop_clients();

  Dispatcher& dispatcher_;
  DispatchContext& context_ = dispatcher_.get_context();
  const Duration grace_period_;
  Phase phase_ = Phase::not_started;
  MonotonicTime phase_end_time_ = kNever;
  MonotonicTime next_count_time_ = kNever;
  std::optional<std::uint64_t> handover_progress_;
  MonotonicTime handover_progress_time_;
  MonotonicTime blocking_start_time_ = kNever;  // Since then, some lock has blocked at each count.
};

}  // namespace interlock::detail
