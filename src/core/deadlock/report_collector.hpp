// The first task of a round: it collects the waits and the holds, and divides them into parts.
//
// A single slow member reports last and confirms at once, which needs no further query.
#pragma once

#include "deadlock/name_closure.hpp"
#include "deadlock/omitted_wait_filter.hpp"
#include "deadlock/round_task.hpp"

namespace interlock::deadlock {

class ReportCollector : public RoundTask {
 public:
  ReportCollector(RoundState& round, const WaitQuery& query);
  ReportCollector(RoundState& round, const FocusQuery& query);

  // These ignore a report that the task does not expect.
  void receive_report(MonotonicTime now, NodeId sender, WaitReport report);
  void receive_report(MonotonicTime now, NodeId sender, HoldReport report);
  void receive_report(MonotonicTime now, NodeId sender, const EarlyConfirmation& report);

  // It has the parts once the task has finished.
  std::shared_ptr<RoundReports>& get_reports() { return reports_; }
  std::size_t get_entry_count() const { return reports_->get_entry_count(); }
  std::uint64_t get_wait_count() const {
    return std::max<std::uint64_t>(reports_->get_wait_count(), filter_.get_omitted_count());
  }
  // Those that have begun to answer the WaitQuery.
  NodeMask get_answering_nodes() const { return answering_nodes_; }
  // The round's own work makes it slow, and an overlapping round would repeat that work.
  bool is_large() const;
  // A later round covers the same members. This one then has no parts if its waits prove it large.
  void mark_superseded() { is_superseded_ = true; }
  bool is_superseded() const { return is_superseded_; }
  // The round has no parts, unless it has already asked for the holds.
  void abandon() { is_abandoned_ = true; }
  bool is_abandoned() const { return is_abandoned_; }

 private:
  Task collect_all_locks(WaitQuery query);
  Task collect_focused_locks(FocusQuery query);
  Task collect_waits(WaitQuery query);
  // Whether the round will ask none of `nodes` for more locks.
  bool has_all_locks(NodeMask nodes) const;
  Task collect_omitted_waits();
  Task query_omitted_waits(OmittedWaitQuery query);
  Task collect_holds();
  Task query_transaction_holds(NodeMask nodes);
  Task divide_reports();
  void convert_times(MonotonicTime now, WaitReport& report) const;
  void record_first_answer(MonotonicTime now, NodeId sender);

  const bool is_focused_ = false;
  NodeMask answering_nodes_ = 0;
  NodeMask nodes_with_omitted_waits_ = 0;
  NodeMask nodes_with_reported_holds_ = 0;
  NodeMask final_nodes_ = 0;  // The recipient of the final WaitQuery, if any.
  std::array<std::uint32_t, kMaxNodeCount> blocking_lock_counts_{};
  const MonotonicTime start_time_ = round_.progress_time;
  MonotonicTime query_time_ = round_.progress_time;  // Of the latest WaitQuery.
  bool is_superseded_ = false;
  bool is_abandoned_ = false;
  OmittedWaitFilter filter_;
  NameClosure closure_;
  std::shared_ptr<RoundReports> reports_ = std::make_shared<RoundReports>();
};

}  // namespace interlock::deadlock
