// One node's part of deadlock detection: it reports local waits, and on the elected member it also
// runs the resolver. Deterministic and free of I/O. Not thread-safe.
#pragma once

#include <deque>
#include <memory>

#include "base/slice_pacer.hpp"
#include "deadlock/deadlock_report.hpp"
#include "deadlock/detector_config.hpp"
#include "deadlock/wait_source.hpp"
#include "protocol/outbox.hpp"
#include "protocol/view.hpp"

namespace interlock {

namespace deadlock {
class ConfirmationLog;
class Resolver;
class ResolverElection;
class WaitReporter;
struct Term;
}  // namespace deadlock

class DeadlockDetector {
 public:
  // `view` is updated in place by its owner.
  DeadlockDetector(const View& view, Outbox& outbox, WaitSource& source,
                   deadlock::DetectorConfig config);
  ~DeadlockDetector();

  // Rounds continue unless the resolver has departed. Nothing else is called before the first call.
  void handle_epoch_change(MonotonicTime now, MemberId self);
  // Requests a round, without waiting for the threshold.
  void request_immediate_round(MonotonicTime now) { round_request_time_ = now; }
  // Takes the deadlock message types, from members only, the local node included. The sender's
  // epoch is never later than this node's. Throws ProtocolError.
  void receive_message(MonotonicTime now, NodeId sender, MessageType type,
                       std::string_view payload);
  // Runs timers and one bounded slice of work, or a few if the call is late.
  void run_timers(MonotonicTime now);
  // Read after every batch of input, so it must be cheap. A time in the past means more slices.
  MonotonicTime get_next_deadline() const;

  const deadlock::Term& get_term() const;
  // The latest cycles that this node resolved, oldest first.
  const std::deque<DeadlockReport>& get_recent_deadlocks() const { return recent_deadlocks_; }

 private:
  // Replaces the reporter and the resolver if the term has changed or its resolver has departed.
  void install_term(MonotonicTime now);
  template <typename Query>
  void receive_query(MonotonicTime now, NodeId sender, std::string_view payload);
  template <typename Report>
  void receive_report(MonotonicTime now, NodeId sender, std::string_view payload);
  template <typename Message>
  void receive_election_message(MonotonicTime now, NodeId sender, std::string_view payload);

  const View& view_;
  Outbox& outbox_;
  WaitSource& source_;
  const deadlock::DetectorConfig config_;
  SlicePacer pacer_;
  MemberId self_ = MemberId::none;
  std::array<MemberId, kMaxNodeCount> members_{};  // At the latest epoch change.
  MonotonicTime round_request_time_ = kNever;      // One request serves a batch of input.
  std::deque<DeadlockReport> recent_deadlocks_;
  const std::unique_ptr<deadlock::ResolverElection> election_;
  const std::unique_ptr<deadlock::ConfirmationLog> confirmations_;
  std::unique_ptr<deadlock::WaitReporter> reporter_;  // Null while there is no resolver.
  std::unique_ptr<deadlock::Resolver> resolver_;      // Only on the resolver.
};

}  // namespace interlock
