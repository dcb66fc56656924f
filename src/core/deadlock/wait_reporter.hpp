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
#include "deadlock/report_window.hpp"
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
      : context_(context), start_time_(now), earliest_request_time_(now), work_time_(now) {}

  const Term& get_term() const { return context_.term; }
  // Requests a round even if no local edge has changed.
  void schedule_round_request() { covered_change_count_.reset(); }

  void request_round(MonotonicTime now);
  void receive_message(MonotonicTime now, const WaitQuery& query);
  void receive_message(MonotonicTime now, const FocusQuery& query);
  void receive_message(MonotonicTime now, OmittedWaitQuery query);
  void receive_message(MonotonicTime now, HoldQuery query);
  void receive_message(MonotonicTime now, ConfirmationQuery query);
  void receive_message(MonotonicTime now, CancelCommand command);
  void record_probe_reply(MonotonicTime now) {
    work_time_ = now;
    window_.record_probe_reply(now);
  }

  void run_timers(MonotonicTime now);
  MonotonicTime get_next_deadline() const;

 private:
  // The queries of each are answered in their order.
  enum QueueIndex : std::uint8_t { kFocusedQueue, kCancelQueue, kMainQueue, kQueueCount };

  struct TaskQueue {
    std::deque<SliceRunner> tasks;
    MonotonicTime resume_time = MonotonicTime::min();
  };

  using LockVisitor = std::function<void(LockId)>;

  MonotonicTime get_request_time() const;
  WallTime get_wall_time(MonotonicTime time) const {
    return WallTime(time.time_since_epoch() + context_.wall_clock_offset);
  }
  // Uses the queue of the focused round instead if that is `round`.
  SliceRunner& add_task(MonotonicTime now, RoundId round, QueueIndex index = kMainQueue);
  MonotonicTime get_run_time(const TaskQueue& queue) const;
  void run_slice(MonotonicTime now, TaskQueue& queue);
  Task visit_locks(SliceRunner& runner, LockSet set, LockVisitor visit);
  Task report_waits(SliceRunner& runner, WaitQuery query);
  Task report_recent_names(SliceRunner& runner, RoundId round);
  Task report_named_locks(SliceRunner& runner, FocusQuery query);
  void append_awaited_names(WaitReport& report, LockId lock, TransactionId transaction);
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
  bool try_delay_next_cancel();
  template <typename Record>
  LockEntry make_entry(RoundId round, const Record& record) const;
  template <typename Report>
  void send_chunk(Report& report, bool is_last);
  // Follows the sending of a report of about `byte_count` bytes.
  void record_report(std::size_t byte_count);

  ReporterContext context_;
  const NodeId resolver_ = get_node(context_.term.resolver);
  const MonotonicTime start_time_;  // Of the term on this member.
  // The edge change count that a round is certain to cover. Empty if a request is due.
  std::optional<std::uint64_t> covered_change_count_;
  bool has_cluster_waits_ = false;
  MonotonicTime earliest_request_time_;
  MonotonicTime work_time_;  // A time that has come, for get_next_deadline().
  // Queries in progress. The resolver's limit on concurrent rounds bounds them.
  std::array<TaskQueue, kQueueCount> queues_;
  RoundPacer pacer_;
  ReportWindow window_;
  std::uint32_t cancel_count_ = 0;          // Since the latest complete round began.
  std::uint32_t focused_round_number_ = 0;  // Of the latest.
  // The next focused round begins with the waits since this time, and with these conversions.
  MonotonicTime focus_time_ = MonotonicTime::min();
  std::uint32_t conversion_cursor_ = 0;
};

}  // namespace interlock::deadlock
