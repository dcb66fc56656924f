// The data of one part of a round, and the two computations on it that can be long.
//
// It refers to nothing else in the engine, so those two can run as jobs on another thread. The
// round calls only get_entry_count() while a job is running. Not thread-safe.
#pragma once

#include <array>
#include <memory>
#include <vector>

#include "deadlock/cancel_plan.hpp"
#include "deadlock/deadlock_report.hpp"
#include "deadlock/round_reports.hpp"
#include "deadlock/survivor_search.hpp"

namespace interlock::deadlock {

// Indexes in WaitTable::get_locks(), by node.
using LocksByNode = std::array<PageVector<std::uint32_t>, kMaxNodeCount>;

struct VictimCycle {
  std::uint32_t victim_index = 0;
  std::vector<DeadlockParticipant> participants;
};

// The methods are in the order of their use.
class RoundAnalysis {
 public:
  // `entries` point into `reports`.
  RoundAnalysis(std::shared_ptr<const RoundReports> reports, PartEntries entries)
      : reports_(std::move(reports)), entries_(std::move(entries)) {}
  RoundAnalysis(const RoundAnalysis&) = delete;
  RoundAnalysis& operator=(const RoundAnalysis&) = delete;

  std::size_t get_entry_count() const { return entry_count_; }

  // Job: finds the locks that any cycle needs.
  void find_locks_on_cycles();
  const WaitTable& get_table() const { return table_; }
  bool has_cycle() const { return !components_.empty(); }
  // The most chained transactions that wait for one deadlock, directly or not, and are on no cycle.
  std::uint32_t get_chained_count() const { return chained_count_; }
  const LocksByNode& get_locks_on_cycles() const { return locks_on_cycles_; }
  // Those of them that are queued requests.
  const VertexList& get_requests_on_cycles() const { return requests_on_cycles_; }
  LockCheck make_check(std::uint32_t lock_index) const;
  // The reports of `node` follow the order of get_locks_on_cycles()[node].
  void add_confirmation(NodeId node, ConfirmationReport report);
  void discard_confirmations(NodeId node) { confirmations_[node].clear(); }
  void exclude_lock(std::uint32_t lock_index) { table_.exclude_lock(lock_index); }
  void raise_survival_time(Vertex request, WallTime time) {
    table_.raise_survival_time(request, time);
  }

  // Job: selects the victims among the locks that are confirmed and not excluded.
  void select_victims();
  // Includes the victims that the plan has dropped since.
  const LocksByNode& get_victims() const { return victims_; }
  const std::vector<Survivor>& get_survivors() const { return survivors_; }
  CancelPlan& get_plan() { return plan_; }
  // The cycles of up to kMaxRecentDeadlockCount victims.
  std::vector<VictimCycle>& get_victim_cycles() { return victim_cycles_; }
  // One for each deadlock with a victim and kThrashingChainedCount. None has its round_duration.
  std::vector<ThrashingNotice>& get_thrashing_notices() { return thrashing_notices_; }

 private:
  struct LockText {
    std::string_view name;  // Empty unless the lock is confirmed.
    std::string_view label;
    std::uint32_t process_id = 0;
    std::optional<Mode> held_mode;  // See LockConfirmation.
  };

  struct GraphState {
    explicit GraphState(const WaitTable& table) : graph(table), search(graph) {}

    WaitForGraph graph;
    CycleSearch search;
  };

  void fill_table();
  void find_components();
  void count_chained_transactions();
  void describe_thrashing_deadlocks(const VertexList& victims, std::span<const Cycle> cycles,
                                    const HugePageVector<LockText>& texts);
  HugePageVector<LockText> read_confirmations() const;
  // Returns whether any lock on a cycle is excluded, or has lost a request or a mode.
  bool exclude_unconfirmed_locks(const HugePageVector<LockText>& texts);
  VictimCycle describe_cycle(const Cycle& cycle, const HugePageVector<LockText>& texts) const;

  // These two are empty once table_ is filled.
  std::shared_ptr<const RoundReports> reports_;
  PartEntries entries_;
  const std::size_t entry_count_ = entries_.waits.size() + entries_.holds.size();
  std::uint32_t chained_count_ = 0;
  // The requests of each component with kThrashingChainedCount, and its chained transactions.
  std::vector<std::pair<VertexList, std::uint32_t>> thrashing_components_;
  std::vector<ThrashingNotice> thrashing_notices_;
  WaitTable table_;
  std::unique_ptr<GraphState> graph_state_;
  std::vector<VertexList> components_;
  LocksByNode locks_on_cycles_;
  VertexList requests_on_cycles_;
  std::array<std::vector<ConfirmationReport>, kMaxNodeCount> confirmations_;
  CancelPlan plan_;
  LocksByNode victims_;
  std::vector<Survivor> survivors_;
  std::vector<VictimCycle> victim_cycles_;
};

// A job that is running keeps its analysis alive, also after the end of its round or its engine.
using SharedAnalysis = std::shared_ptr<RoundAnalysis>;

}  // namespace interlock::deadlock
