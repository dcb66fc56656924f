// One node's part of deadlock detection: it reports local waits, and on the oldest member it also
// runs the resolver. Deterministic and free of I/O. Not thread-safe.
#pragma once

#include <deque>
#include <memory>

#include "base/slice_pacer.hpp"
#include "deadlock/deadlock_report.hpp"
#include "deadlock/wait_source.hpp"
#include "protocol/outbox.hpp"
#include "protocol/view.hpp"

namespace interlock {

namespace deadlock {
class Resolver;
class WaitReporter;
}  // namespace deadlock

class DeadlockDetector {
 public:
  // `view` is updated in place by its owner. Wall time is monotonic time plus wall_clock_offset.
  // With more than `max_unfiltered_wait_count` plain waits, the node reports only those that can be
  // on a cycle, at the cost of a round trip.
  DeadlockDetector(const View& view, Outbox& outbox, WaitSource& source, Duration wall_clock_offset,
                   std::uint32_t max_unfiltered_wait_count);
  ~DeadlockDetector();

  // The epoch changed: abandons the round in progress. Nothing else is called before the first.
  void handle_epoch_change(MonotonicTime now, MemberId self);
  // The local master saw a conversion deadlock: starts a round without waiting for the threshold.
  void request_immediate_round(MonotonicTime now);
  // Takes the deadlock message types, from members only, the local node included. The sender's
  // epoch is never later than this node's. Throws ProtocolError.
  void receive_message(MonotonicTime now, NodeId sender, MessageType type,
                       std::string_view payload);
  // Runs timers and one bounded slice of work, or a few if the call is late.
  void advance_time(MonotonicTime now);
  // Read after every batch of input, so it must be cheap. A time in the past means more slices.
  MonotonicTime get_next_deadline() const;

  // The latest cycles that this node resolved, oldest first.
  const std::deque<DeadlockReport>& get_recent_deadlocks() const;

 private:
  template <typename Query>
  void receive_query(MonotonicTime now, NodeId sender, std::string_view payload);
  template <typename Report>
  void receive_report(MonotonicTime now, NodeId sender, std::string_view payload);

  const View& view_;
  Outbox& outbox_;
  WaitSource& source_;
  Duration wall_clock_offset_;
  std::uint32_t max_unfiltered_wait_count_;
  SlicePacer pacer_;
  std::uint32_t epoch_ = 0;
  NodeId resolver_node_ = 0;
  std::deque<DeadlockReport> recent_deadlocks_;
  std::unique_ptr<deadlock::WaitReporter> reporter_;
  std::unique_ptr<deadlock::Resolver> resolver_;  // Only on the oldest member.
};

}  // namespace interlock
