// One member's side of deadlock detection, for one epoch: it requests rounds and answers queries.
//
// No cycle is missed, because a change of the local edges causes a request unless a complete round
// has covered it. The request is deferred while no local wait is older than kWaitThreshold and the
// latest complete round found no wait in the cluster: a cycle then needs a wait that is newer than
// that round, and the node of that wait sends the request.
#pragma once

#include <array>
#include <deque>

#include "deadlock/messages.hpp"
#include "deadlock/sliced_task.hpp"
#include "protocol/outbox.hpp"

namespace interlock::deadlock {

// Most waits end sooner than this. Also the least time between two requests for a general round.
inline constexpr Duration kWaitThreshold = std::chrono::milliseconds(5);

struct ReporterContext {
  Outbox& outbox;
  WaitSource& source;
  Duration wall_clock_offset{};
  std::uint32_t max_unfiltered_wait_count = 0;
  std::uint32_t epoch = 0;
  NodeMask members = 0;
  NodeId resolver = 0;
};

class WaitReporter {
 public:
  WaitReporter(const ReporterContext& context, MonotonicTime now)
      : context_(context), earliest_request_time_(now), work_time_(now) {}

  // The alert is sent by the next advance_time(), after the master's own messages.
  void schedule_conversion_alert(MonotonicTime now);

  void receive_message(MonotonicTime now, const ConversionAlert& alert);
  void receive_message(MonotonicTime now, const WaitQuery& query);
  void receive_message(MonotonicTime now, OmittedWaitQuery query);
  void receive_message(MonotonicTime now, HoldQuery query);
  void receive_message(MonotonicTime now, const ConfirmationQuery& query);
  void receive_message(MonotonicTime now, const CancelCommand& command);

  void advance_time(MonotonicTime now);
  MonotonicTime get_next_deadline() const;

 private:
  using JobQueue = std::deque<SliceRunner>;

  MonotonicTime get_request_time() const;
  SliceRunner& add_job(MonotonicTime now, RoundId round);
  Task report_waits(SliceRunner& runner, RoundId round);
  Task report_omitted_waits(SliceRunner& runner, OmittedWaitQuery query);
  void append_wait(WaitReport& report, const WaitRecord& wait);
  Task report_holds(SliceRunner& runner, HoldQuery query);
  template <typename Record>
  LockEntry make_entry(RoundId round, const Record& record) const;
  template <typename Report>
  void send_chunk(Report& report, bool is_last);

  ReporterContext context_;
  // The edge change count that a round is certain to cover. Empty until the epoch's first request.
  std::optional<std::uint64_t> covered_change_count_;
  bool has_cluster_waits_ = false;
  MonotonicTime earliest_request_time_;
  MonotonicTime work_time_;  // A time that has come, for get_next_deadline().
  bool is_alert_scheduled_ = false;
  // Queries in progress: those of conversion-only rounds, then the others. The resolver's limit on
  // concurrent rounds bounds them.
  std::array<JobQueue, 2> job_queues_;
};

}  // namespace interlock::deadlock
