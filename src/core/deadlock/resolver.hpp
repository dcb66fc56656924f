// Decides when rounds start and which members take part, for one term.
//
// One round runs at a time, with a pause after it that grows with its work. A round that is stalled
// by late members keeps waiting for them, and further rounds run without them meanwhile. Those
// start only beside a round with all members: otherwise members that are late in turn would never
// be in one round together. Stalled rounds with all members also overlap, so a cycle through a slow
// member does not wait for an earlier round.
//
// Beside a round of many parts, and in the pause after one, a request starts a *focused* round.
// It asks only for what the recent waits and the conversions lead to. See NameClosure.
#pragma once

#include <memory>
#include <vector>

#include "deadlock/burst_detector.hpp"
#include "deadlock/detection_round.hpp"

namespace interlock::deadlock {

class Resolver {
 public:
  Resolver(RoundContext context, Term term, NodeMask members)
      : context_(std::move(context)), term_(term), members_(members) {}

  // The rounds in progress continue without `departed_nodes`, which may also have joined again.
  void set_members(MonotonicTime now, NodeMask members, NodeMask departed_nodes);
  void receive_request(MonotonicTime now, NodeId sender, const RoundRequest& request);

  template <typename Report>
  void receive_report(MonotonicTime now, NodeId sender, Report&& report) {
    context_.nodes_in_term |= get_node_bit(sender);
    if (DetectionRound* const round = find_round(report.round.number)) {
      round->receive_report(now, sender, std::forward<Report>(report));
      update_deadline(now);
    }
  }

  void run_timers(MonotonicTime now);
  MonotonicTime get_next_deadline() const {
    return std::min(deadline_, rounds_.empty() ? context_.survivors.get_expiry_time() : kNever);
  }
  bool is_idle() const;

 private:
  struct ScheduledRound {
    std::unique_ptr<DetectionRound> round;
    bool is_current = true;  // It started after the latest request.
  };

  DetectionRound* find_round(std::uint32_t number) const;
  void request_round();
  // Returns the members for the round that is needed next, or 0 if none can start.
  NodeMask select_participants(MonotonicTime now) const;
  MonotonicTime get_earliest_start_time() const {
    return std::max(earliest_start_time_, bursts_.get_end_time());
  }
  void start_round(MonotonicTime now, NodeMask participants);
  bool needs_focus(const ScheduledRound& scheduled) const;
  // Returns kNever unless a focused round is needed.
  MonotonicTime get_focus_time() const;
  void run_focused_round(MonotonicTime now);
  void run_slice(MonotonicTime now);
  void schedule_next_round(MonotonicTime now, const ScheduledRound& finished);
  void finish_round(MonotonicTime now, std::size_t round_index);
  void update_deadline(MonotonicTime now);
  // Returns the number of the oldest round in progress, or else of the next round.
  std::uint32_t get_oldest_round_number() const;

  RoundContext context_;
  Term term_;
  NodeMask members_;
  std::vector<ScheduledRound> rounds_;  // Oldest first.
  // The participants of each finished round that started after the latest request.
  std::vector<NodeMask> examined_groups_{~NodeMask{0}};
  MonotonicTime earliest_start_time_ = MonotonicTime::min();
  Duration start_delay_{};         // From a request that finds the resolver idle.
  bool has_large_rounds_ = false;  // True of the latest finished round with all members.
  int pause_shift_ = 0;            // The pause after a round is divided by 2 to this power.
  std::uint32_t finished_round_count_ = 0;  // Without the focused ones.
  // A victim of a round up to this count closely follows another.
  std::uint32_t last_successive_round_number_ = 0;
  std::unique_ptr<DetectionRound> focused_round_;
  bool is_focus_requested_ = false;
  MonotonicTime earliest_focus_time_ = MonotonicTime::min();
  bool has_long_rounds_ = false;  // needs_focus() of the latest finished round with all members.
  BurstDetector bursts_;
  MonotonicTime deadline_ = kNever;
};

}  // namespace interlock::deadlock
