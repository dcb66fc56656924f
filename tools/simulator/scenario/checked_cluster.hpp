// A SimulatedCluster whose membership is recorded in a History, which checks its deadlines
// periodically. Client records the lock operations, and FaultInjector the faults.
#pragma once

#include "simulator/checks/history.hpp"
#include "simulator/cluster/simulated_cluster.hpp"
#include "simulator/scenario/coverage.hpp"

namespace interlock::simulator {

class CheckedCluster : public SimulatedCluster, private ClusterObserver {
 public:
  explicit CheckedCluster(const ClusterOptions& options);

  // Runs the simulation, and returns false at the timeout.
  bool try_wait_until_stable();
  // Each runs the simulation, and throws Violation if its condition does not become true in time.
  void wait_until_stable();
  void wait_until_all_joined();
  // Every lock must have been released. `timeout` must cover the longest idle lifetime.
  void wait_until_empty(Duration timeout);

  bool has_orphans() const;

  // How much the timing settings can prolong a series of failures, beyond the default settings.
  Duration get_timing_allowance() const { return timing_allowance_; }
  const MembershipTiming& get_timing() const { return timing_; }

  History& get_history() { return history_; }
  void increment_counter(std::string_view group, std::string_view name) {
    ++coverage_[{group, name}];
  }
  // Includes the statistics of every engine so far.
  Coverage get_coverage() const;

 private:
  void handle_event(NodeId node, const EngineEvent& event) override;
  void handle_epoch_change(NodeId node, const View& view) override;
  void handle_renewal(MemberId member, TrueTime time) override {
    history_.record_renewal(member, time);
  }
  void handle_fence(MemberId member) override;
  void handle_process_exit(NodeId node, const Engine& engine) override;

  bool is_waiting_for_lease(NodeId node) const;
  void check_deadlines();
  // Describes the first table of a running node that is not empty.
  std::optional<std::string> find_leak() const;

  const MembershipTiming timing_;
  const Duration timing_allowance_;
  History history_;
  Coverage coverage_;
};

}  // namespace interlock::simulator
