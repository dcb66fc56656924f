#pragma once

#include <vector>

#include "bench/fault.hpp"
#include "bench/run_state.hpp"

namespace interlock::bench {

struct FaultOutcome {
  Fault fault;
  // From the injection until every survivor grants on all resources again. Empty for an action
  // that stops no node, for a fault that hit no member or left no survivor, and until is_complete.
  std::optional<Duration> recovery_time;
  bool is_complete = true;
};

// Derives recovery times from the membership events that the workers publish.
class RecoveryTracker {
 public:
  RecoveryTracker(std::size_t node_count, RunState& state);

  // Call it just before the injection.
  void add_fault(const Fault& fault, MonotonicTime now);
  // Reads new events, and updates is_recovering and recovery_end_time in the state.
  void update_recoveries(MonotonicTime now);

  bool has_pending_recovery() const { return !pending_.empty(); }
  const std::vector<FaultOutcome>& get_outcomes() const { return outcomes_; }

 private:
  struct Recovery {
    std::size_t outcome_index = 0;
    MonotonicTime start_time;
    std::array<std::uint32_t, kMaxNodeCount> incarnation_numbers{};  // At start_time.
    NodeMask members = 0;
    NodeMask victims = 0;
    // By node: when its pause or isolation ended.
    std::array<MonotonicTime, kMaxNodeCount> undo_times{};
  };

  void read_events();
  bool has_departed(const Recovery& recovery, NodeId node) const;
  void select_losing_side(Recovery& recovery) const;
  NodeMask get_survivors(const Recovery& recovery) const;
  // These return kNever while the time is not known.
  MonotonicTime find_end_time(const Recovery& recovery, NodeId victim, MonotonicTime now) const;
  MonotonicTime find_rebuild_end(NodeId survivor, Incarnation victim) const;
  // Returns whether the recovery has ended.
  bool complete_recovery(Recovery& recovery, MonotonicTime now);
  void publish_state(bool is_recovering);

  std::size_t node_count_;
  RunState& state_;
  std::vector<std::vector<MembershipEvent>> events_;  // By observer.
  std::vector<Recovery> pending_;
  std::vector<FaultOutcome> outcomes_;
};

}  // namespace interlock::bench
