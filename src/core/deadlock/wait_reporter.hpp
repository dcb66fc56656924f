// One member's side of deadlock detection, for one term: it requests rounds and answers queries.
//
// No cycle is missed, because a change of the local edges causes a request unless a complete round
// has covered it. The request is deferred while no local wait is older than kWaitThreshold and the
// latest complete round found no wait in the cluster: a cycle then needs a wait that is newer than
// that round, and the node of that wait sends the request.
#pragma once

#include <deque>
#include <span>

#include "deadlock/confirmation_log.hpp"
#include "deadlock/resolver_election.hpp"
#include "deadlock/round_pacer.hpp"
#include "protocol/outbox.hpp"
#include "protocol/session_description.hpp"

namespace interlock::deadlock {

// Most waits end sooner than this. Also the least time between two requests for a round.
inline constexpr Duration kWaitThreshold = std::chrono::milliseconds(5);

struct ReporterContext {
  Outbox& outbox;
  WaitSource& source;
  const OwnerDescriber& describe_owner;
  const std::function<bool(LockId)>& is_owner_closed;
  ResolverElection& election;
  ConfirmationLog& confirmations;
  Duration wall_clock_offset{};
  std::uint32_t max_unfiltered_wait_count = 0;
  Term term;
  NodeId local_node = 0;
};

class WaitReporter {
 public:
  WaitReporter(const ReporterContext& context, MonotonicTime now)
      : context_(context), earliest_request_time_(now), work_time_(now) {}

  const Term& get_term() const { return context_.term; }
  // Requests a round even if no local edge has changed.
  void schedule_round_request() { covered_change_count_.reset(); }

  void request_round(MonotonicTime now);
  void receive_message(MonotonicTime now, const WaitQuery& query);
  void receive_message(MonotonicTime now, OmittedWaitQuery query);
  void receive_message(MonotonicTime now, HoldQuery query);
  void receive_message(MonotonicTime now, ConfirmationQuery query);
  void receive_message(MonotonicTime now, CancelCommand command);

  void run_timers(MonotonicTime now);
  MonotonicTime get_next_deadline() const;

 private:
  MonotonicTime get_request_time() const;
  SliceRunner& add_task(MonotonicTime now);
  Task report_waits(SliceRunner& runner, WaitQuery query);
  Task append_holds(SliceRunner& runner, std::span<const LockId> locks, WaitReport& report,
                    std::vector<LockCheck>& checks);
  Task send_early_confirmations(SliceRunner& runner, RoundId round,
                                std::span<const LockCheck> checks);
  Task report_omitted_waits(SliceRunner& runner, OmittedWaitQuery query);
  void append_wait(WaitReport& report, const WaitRecord& wait);
  Task report_holds(SliceRunner& runner, HoldQuery query);
  Task confirm_locks(SliceRunner& runner, ConfirmationQuery query);
  // Moves `query` to the log.
  Task check_locks(SliceRunner& runner, ConfirmationQuery& query, ConfirmationReport& report);
  void append_confirmation(const LockCheck& check, ConfirmationReport& report) const;
  Task cancel_victims(SliceRunner& runner, CancelCommand command);
  template <typename Record>
  LockEntry make_entry(RoundId round, const Record& record) const;
  template <typename Report>
  void send_chunk(Report& report, bool is_last);

  ReporterContext context_;
  const NodeId resolver_ = get_node(context_.term.resolver);
  // The edge change count that a round is certain to cover. Empty if a request is due.
  std::optional<std::uint64_t> covered_change_count_;
  bool has_cluster_waits_ = false;
  MonotonicTime earliest_request_time_;
  MonotonicTime work_time_;  // A time that has come, for get_next_deadline().
  // Queries in progress. The resolver's limit on concurrent rounds bounds them.
  std::deque<SliceRunner> tasks_;
  RoundPacer pacer_;
  MonotonicTime resume_time_ = MonotonicTime::min();  // Of tasks_.
  std::uint32_t cancel_count_ = 0;                    // Since the latest complete round began.
};

}  // namespace interlock::deadlock
