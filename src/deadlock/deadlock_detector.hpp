// One node's part of deadlock detection: it reports local waits, and on the oldest member it also
// runs the resolver. Deterministic and free of I/O.
#pragma once

#include <deque>
#include <string>
#include <vector>

#include "deadlock/wait_source.hpp"
#include "protocol/outbox.hpp"
#include "protocol/view.hpp"

namespace interlock {

struct DeadlockParticipant {
  NodeId node = 0;
  TransactionId transaction;
  std::string label;
  std::string name;
  std::optional<Mode> held_mode;
  Mode requested_mode = Mode::NL;
};

// A cycle that was broken. Each participant waits for the next, and the first is the victim.
struct DeadlockReport {
  WallTime time;
  std::vector<DeadlockParticipant> cycle;
};

class DeadlockDetector {
 public:
  // `view` is updated in place by its owner. Wall time is monotonic time plus wall_clock_offset.
  DeadlockDetector(const View& view, Outbox& outbox, WaitSource& source,
                   Duration wall_clock_offset);

  // The epoch changed: abandons the round in progress. Nothing else is called before the first.
  void handle_epoch_change(MonotonicTime now, MemberId self);
  // The local master saw a conversion deadlock: starts a round without waiting for the threshold.
  void request_immediate_round(MonotonicTime now);
  // Takes the deadlock message types, from members only, the local node included. The sender's
  // epoch is never later than this node's. Throws ProtocolError.
  void receive_message(MonotonicTime now, NodeId sender, MessageType type,
                       std::string_view payload);
  // Runs timers and one bounded slice of work.
  void advance_time(MonotonicTime now);
  // Read after every batch of input, so it must be cheap. A time in the past means more slices.
  MonotonicTime get_next_deadline() const;

  // The latest cycles that this node resolved, oldest first.
  const std::deque<DeadlockReport>& get_recent_deadlocks() const;
};

}  // namespace interlock
