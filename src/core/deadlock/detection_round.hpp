// One round of the resolver: collect waits, collect holds, confirm, select victims, cancel.
//
// Every report precedes every confirmation. So all locks that are confirmed unchanged existed
// together when the first confirmation was sent, and each cycle among them is real.
// A single slow member reports last and confirms at once, which keeps that order without a query.
// A round has no timeout: it waits for its participants until they depart or the term ends.
#pragma once

#include <array>
#include <deque>

#include "deadlock/confirmation_cache.hpp"
#include "deadlock/detector_config.hpp"
#include "deadlock/omitted_wait_filter.hpp"
#include "deadlock/round_pacer.hpp"
#include "deadlock/victim_registry.hpp"
#include "protocol/outbox.hpp"

namespace interlock::deadlock {

// What the rounds of one resolver share.
struct RoundContext {
  Outbox& outbox;
  std::deque<DeadlockReport>& recent_deadlocks;
  const DetectorConfig& config;
  VictimRegistry victims;
  std::uint32_t latest_round_number = 0;
  NodeMask nodes_in_term = 0;  // The members that have sent a message in this term.
  NodeMask slow_nodes = 0;     // The members whose latest answer to a WaitQuery was or is late.

  bool needs_executor(const RoundAnalysis& analysis) const {
    return analysis.get_entry_count() > config.max_inline_lock_count;
  }
  // Freeing a large analysis takes milliseconds, so a job does it.
  void release_analysis(SharedAnalysis analysis) const;
};

class DetectionRound {
 public:
  DetectionRound(RoundContext& context, MonotonicTime now, const WaitQuery& query,
                 NodeMask participants);

  // These ignore a report that the round does not expect.
  void receive_report(MonotonicTime now, NodeId sender, WaitReport report);
  void receive_report(MonotonicTime now, NodeId sender, HoldReport report);
  void receive_report(MonotonicTime now, NodeId sender, ConfirmationReport report);
  void receive_report(MonotonicTime now, NodeId sender, const CancelReport& report);
  void receive_report(MonotonicTime now, NodeId sender, const EarlyConfirmation& report);
  void remove_participants(NodeMask nodes);

  // When run_slice() is next due. kNever while the round waits for reports.
  MonotonicTime get_run_time() const { return is_blocked() ? kNever : run_time_; }
  void run_slice(MonotonicTime now);
  bool is_finished() const { return runner_.is_finished(); }
  // These two need is_finished().
  std::uint64_t get_wait_count() const {
    return std::max<std::uint64_t>(analysis_->get_table().get_wait_count(),
                                   filter_.get_omitted_count());
  }
  SharedAnalysis take_analysis() { return std::move(analysis_); }

  std::uint32_t get_number() const { return id_.number; }
  NodeMask get_participants() const { return participants_; }
  // 0 unless the round can do nothing but wait.
  NodeMask get_awaited_nodes() const { return is_waiting_ ? awaited_nodes_ : 0; }
  // Those of them that have not begun to answer the WaitQuery.
  NodeMask get_silent_nodes() const { return get_awaited_nodes() & ~answering_nodes_; }
  // From this time on, the nodes that the round awaits count as late.
  MonotonicTime get_stall_time() const;
  // From this time on, another round may ask the same late members.
  MonotonicTime get_overlap_time() const;
  // Its own work makes it slow, and an overlapping round would repeat that work.
  bool is_large() const;
  // A later round covers the same members. This one then ends early if its waits prove it large.
  void mark_superseded() { is_superseded_ = true; }
  bool is_superseded() const { return is_superseded_; }
  std::uint64_t get_step_count() const { return runner_.get_step_count(); }
  bool has_found_cycle() const { return has_found_cycle_; }
  bool has_cancelled_victim() const { return uncancelled_count_ < sent_victim_count_; }

 private:
  using LockSpan = std::span<const std::uint32_t>;
  using ChunkSender = void (DetectionRound::*)(NodeId, LockSpan);

  bool is_blocked() const { return is_waiting_ && awaited_nodes_ != 0; }
  Task run_round(WaitQuery query);
  Task collect_waits(WaitQuery query);
  // Whether the round will ask none of `nodes` for more locks.
  bool has_all_locks(NodeMask nodes) const;
  Task collect_omitted_waits();
  Task query_omitted_waits(OmittedWaitQuery query);
  Task collect_holds();
  Task confirm_locks();
  Task cancel_victims();
  Task run_job(void (RoundAnalysis::*job)());
  // Sends one chunk to each node in turn.
  Task send_chunks(const LocksByNode& locks, ChunkSender send_chunk);
  void send_confirmation_query(NodeId node, LockSpan locks);
  void send_cancel_command(NodeId node, LockSpan victims);
  template <typename Report, typename Query>
  void send_query(NodeMask nodes, const Query& query);
  Task wait_for_reports();
  bool accept_report(MonotonicTime now, NodeId sender, MessageType type, bool is_last);
  void record_deadlocks(MonotonicTime now, NodeId victim_node);
  void send_thrashing_notice();

  RoundContext& context_;
  RoundId id_;
  NodeMask participants_;
  NodeMask answering_nodes_ = 0;  // Those that have begun to answer the WaitQuery.
  NodeMask nodes_with_omitted_waits_ = 0;
  NodeMask nodes_with_reported_holds_ = 0;
  NodeMask final_nodes_ = 0;  // The recipient of the final WaitQuery, if any.
  NodeMask early_confirmed_nodes_ = 0;
  ConfirmationCache early_confirmations_;
  const MonotonicTime start_time_;
  MonotonicTime query_time_ = start_time_;  // Of the latest WaitQuery.
  MonotonicTime progress_time_;             // When the round last ran or received a report.
  MonotonicTime run_time_ = MonotonicTime::min();
  bool is_waiting_ = false;
  MonotonicTime wait_start_time_;
  Duration total_wait_duration_{};  // Before wait_start_time_.
  NodeMask awaited_nodes_ = 0;
  MessageType awaited_type_ = 0;
  std::array<std::uint32_t, kMaxNodeCount> awaited_report_counts_{};
  std::array<std::uint32_t, kMaxNodeCount> cancel_report_counts_{};
  std::size_t sent_victim_count_ = 0;
  std::size_t uncancelled_count_ = 0;
  bool is_superseded_ = false;
  bool has_found_cycle_ = false;
  bool has_selected_victims_ = false;
  OmittedWaitFilter filter_;
  SharedAnalysis analysis_ = std::make_shared<RoundAnalysis>();
  RoundPacer pacer_;
  SliceRunner runner_;
};

}  // namespace interlock::deadlock
