// One round of the resolver: collect waits, collect holds, select victims, confirm, cancel.
//
// Every report precedes every confirmation. So a cycle whose locks are all confirmed unchanged
// existed when its first confirmation was sent. Cycles are confirmed independently of each other.
// A round has no timeout: it waits for its participants until its owner destroys it.
#pragma once

#include <array>
#include <deque>
#include <vector>

#include "deadlock/deadlock_report.hpp"
#include "deadlock/omitted_wait_filter.hpp"
#include "deadlock/victim_registry.hpp"
#include "deadlock/wait_for_graph.hpp"
#include "protocol/outbox.hpp"

namespace interlock::deadlock {

// What the rounds of one resolver share.
struct RoundContext {
  Outbox& outbox;
  std::deque<DeadlockReport>& recent_deadlocks;
  Duration wall_clock_offset{};
  VictimRegistry victims;
  std::uint32_t latest_round_number = 0;
};

class DetectionRound {
 public:
  DetectionRound(RoundContext& context, const WaitQuery& query, NodeMask participants);

  // These ignore a report that the round does not expect.
  void receive_report(MonotonicTime now, NodeId sender, WaitReport report);
  void receive_report(MonotonicTime now, NodeId sender, HoldReport report);
  void receive_report(MonotonicTime now, NodeId sender, const ConfirmationReport& report);
  void receive_report(MonotonicTime now, NodeId sender, const CancelReport& report);

  bool is_runnable() const { return !is_waiting_ || awaited_nodes_ == 0; }
  void run_slice(MonotonicTime now);
  bool is_finished() const { return runner_.is_finished(); }

  std::uint32_t get_number() const { return id_.number; }
  NodeMask get_participants() const { return participants_; }
  NodeMask get_awaited_nodes() const { return awaited_nodes_; }
  // When the round last ran or received a report.
  MonotonicTime get_progress_time() const { return progress_time_; }
  std::uint64_t get_step_count() const { return runner_.get_step_count(); }
  bool has_found_cycle() const { return !cycles_.empty(); }

 private:
  struct MemberText {
    std::string name;
    std::string label;
  };

  struct Cycle {
    VertexList members;  // The victim is the first.
    std::vector<MemberText> texts;
    std::size_t unconfirmed_count = 0;
    bool is_cancel_in_flight = false;
  };

  Task run_round(bool is_complete);
  Task collect_waits(bool is_complete);
  Task collect_omitted_waits();
  Task query_omitted_waits(OmittedWaitQuery query);
  Task collect_holds();
  Task send_confirmations(VertexList members);
  Task wait_for_reports();
  template <typename Message>
  void send_query(NodeMask nodes, const Message& message);
  bool accept_report(MonotonicTime now, NodeId sender, bool is_last);
  void cancel_victim(std::uint32_t cycle_index);
  bool has_matching_names(const Cycle& cycle) const;
  std::vector<RequestKey> list_needed_requests(const Cycle& cycle) const;
  void record_deadlock(MonotonicTime now, Cycle& cycle);

  RoundContext& context_;
  RoundId id_;
  NodeMask participants_;
  MonotonicTime progress_time_;
  bool is_waiting_ = false;
  NodeMask awaited_nodes_ = 0;
  std::array<std::uint32_t, kMaxNodeCount> awaited_report_counts_{};
  std::vector<std::pair<NodeId, PageVector<WaitEntry>>> wait_chunks_;
  std::vector<std::pair<NodeId, PageVector<LockEntry>>> hold_chunks_;
  OmittedWaitFilter filter_;
  WaitTable table_;
  WaitForGraph graph_{table_, runner_};
  std::deque<Cycle> cycles_;
  SliceRunner runner_;
};

}  // namespace interlock::deadlock
