// One round of the resolver: a ReportCollector, and then a RoundPart for each part of its reports.
//
// Every report precedes every confirmation. So all locks that are confirmed unchanged existed
// together when the first confirmation was sent, and each cycle among them is real.
// A round has no timeout: it waits for its participants until they depart or the term ends.
#pragma once

#include <map>

#include "deadlock/report_collector.hpp"
#include "deadlock/round_part.hpp"

namespace interlock::deadlock {

class DetectionRound {
 public:
  // `query` is a WaitQuery or a FocusQuery.
  template <typename Query>
  DetectionRound(RoundContext& context, MonotonicTime now, const Query& query,
                 NodeMask participants)
      : state_{context, participants, now},
        id_(query.round),
        start_time_(now),
        collector_(state_, query) {}

  // Ignores a report that the round does not expect.
  template <typename Report>
  void receive_report(MonotonicTime now, NodeId sender, Report&& report) {
    if constexpr (!std::is_same_v<std::decay_t<Report>, ConfirmationReport> &&
                  !std::is_same_v<std::decay_t<Report>, CancelReport>) {
      const NodeMask awaited_nodes = collector_.get_awaited_nodes();
      collector_.receive_report(now, sender, std::forward<Report>(report));
      last_answer_time_ = collector_.get_awaited_nodes() != awaited_nodes ? now : last_answer_time_;
    } else if (const auto part = parts_.find(report.round.part_index); part != parts_.end()) {
      part->second.receive_report(now, sender, std::forward<Report>(report));
    }
  }
  void remove_participants(NodeMask nodes);

  // When run_slice() is next due. kNever while the round waits for reports.
  MonotonicTime get_run_time() const;
  void run_slice(MonotonicTime now);
  bool is_finished() const {
    return collector_.is_finished() && parts_.empty() && !has_next_part();
  }
  // Needs is_finished(). No other call may follow.
  void release_reports() { state_.context.release_data(std::move(collector_.get_reports())); }

  std::uint32_t get_number() const { return id_.number; }
  NodeMask get_participants() const { return state_.participants; }
  // 0 unless the round can do nothing but wait.
  NodeMask get_awaited_nodes() const;
  // Those of them that have not begun to answer the WaitQuery.
  NodeMask get_silent_nodes() const {
    return collector_.get_awaited_nodes() & ~collector_.get_answering_nodes();
  }
  // From this time on, the nodes that the round awaits count as late.
  MonotonicTime get_stall_time() const;
  // From this time on, another round may ask the same late members.
  MonotonicTime get_overlap_time() const;
  const ReportCollector& get_collector() const { return collector_; }
  MonotonicTime get_start_time() const { return start_time_; }
  void abandon() { collector_.abandon(); }
  void mark_superseded() { collector_.mark_superseded(); }

  // These need is_finished().
  std::uint64_t get_step_count() const { return collector_.get_step_count() + part_step_count_; }
  bool has_found_cycle() const { return has_found_cycle_; }
  bool has_cancelled_victim() const { return has_cancelled_victim_; }
  // The most chained transactions behind one reported cycle.
  std::uint32_t get_chained_count() const { return chained_count_; }
  void send_thrashing_notices();

 private:
  bool has_next_part() const { return next_part_index_ < part_count_; }
  bool can_start_part() const;
  // Needs a part that can run or start. Returns the steps that it has used.
  std::uint64_t run_part_slice(MonotonicTime now);

  RoundState state_;
  const RoundId id_;
  const MonotonicTime start_time_;
  MonotonicTime wait_start_time_ = kNever;  // kNever unless the latest slice has blocked the round.
  Duration total_wait_duration_{};          // Before wait_start_time_.
  MonotonicTime last_answer_time_ = start_time_;  // When a member last completed its reports.
  MonotonicTime slice_time_ = start_time_;
  Duration
      slice_delay_{};  // The latest time between two slices in which the round was not blocked.
  ReportCollector collector_;
  std::map<std::uint32_t, RoundPart> parts_;  // Those in progress, by index.
  std::uint32_t part_count_ = 0;
  std::uint32_t next_part_index_ = 0;
  // Of the finished parts.
  std::uint64_t part_step_count_ = 0;
  std::uint32_t chained_count_ = 0;
  // Each has the highest chained_count among the parts that have cancelled a victim.
  std::map<LockspaceId, ThrashingNotice> thrashing_notices_;
  bool has_found_cycle_ = false;
  bool has_cancelled_victim_ = false;
};

}  // namespace interlock::deadlock
