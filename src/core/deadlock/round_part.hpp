// The task that resolves one part of a round: find cycles, confirm, select victims, cancel.
//
// The parts of a round share no lock, so they proceed independently.
#pragma once

#include "deadlock/round_task.hpp"

namespace interlock::deadlock {

class RoundPart : public RoundTask {
 public:
  RoundPart(RoundState& round, RoundId id, SharedAnalysis analysis);

  // These ignore a report that the task does not expect.
  void receive_report(MonotonicTime now, NodeId sender, ConfirmationReport report);
  void receive_report(MonotonicTime now, NodeId sender, const CancelReport& report);
  void remove_participants(NodeMask nodes);

  // These need is_finished().
  bool has_cycle() const { return has_cycle_; }
  bool has_cancelled_victim() const { return uncancelled_count_ < sent_victim_count_; }
  std::uint32_t get_chained_count() const { return analysis_->get_chained_count(); }
  std::vector<ThrashingNotice>& get_thrashing_notices() {
    return analysis_->get_thrashing_notices();
  }
  SharedAnalysis take_analysis() { return std::move(analysis_); }

 private:
  using LockSpan = std::span<const std::uint32_t>;
  using ChunkSender = void (RoundPart::*)(NodeId, LockSpan);

  Task resolve_cycles();
  Task run_analysis(void (RoundAnalysis::*job)());
  Task confirm_locks();
  Task mark_survivors();
  Task cancel_victims();
  Task drop_new_survivors();
  // Sends one chunk to each node in turn.
  Task send_chunks(const LocksByNode& locks, ChunkSender send_chunk);
  void send_confirmation_query(NodeId node, LockSpan locks);
  void send_cancel_command(NodeId node, LockSpan victims);
  // Whether they are too many to record in one step, as each node's cancels are acknowledged.
  bool has_many_survivors() const;
  void record_survivor(MonotonicTime now, Survivor survivor, NodeMask victim_nodes);
  Task record_many_survivors();
  void record_deadlocks(MonotonicTime now, NodeId victim_node);

  SharedAnalysis analysis_;
  VictimRegistry::Observer observer_;
  std::array<std::uint32_t, kMaxNodeCount> cancel_report_counts_{};
  MonotonicTime cancel_start_time_;
  std::array<WallTime, kMaxNodeCount> cancel_times_{};  // The latest of each node, or 0.
  std::size_t sent_victim_count_ = 0;
  std::size_t uncancelled_count_ = 0;
  bool has_cycle_ = false;
  bool has_selected_victims_ = false;
};

}  // namespace interlock::deadlock
