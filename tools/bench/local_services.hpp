// What each coordinator of a run on one host needs besides its node processes: the storage, and the
// faults that signal no node. The constructor and the methods throw.
#pragma once

#include <functional>
#include <map>

#include "bench/plan.hpp"
#include "bench/run_state.hpp"
#include "bench/slow_faults.hpp"
#include "cluster/child_process.hpp"
#include "config/cluster_config.hpp"

namespace interlock::bench {

// Creates the cluster's configuration, and runs its disk service or its voters.
class LocalStorage {
 public:
  // `default_settings` precede those of the plan.
  LocalStorage(const Plan& plan, const std::vector<std::string>& default_settings);

  void inject_voter_fault(FaultAction action, std::size_t voter_id);

 private:
  const Plan& plan_;
  const ClusterConfig config_;  // Holds the reservation of the ports.
  std::vector<ChildProcess> processes_;
  std::vector<std::string> initial_voter_states_;  // From before the first join.
};

// The actions isolate, heal, starve, drop, drain and undrain.
class EnvironmentFaults {
 public:
  // Keeps the coordinator running until its argument returns true.
  using Poller = std::function<void(const std::function<bool()>&)>;

  EnvironmentFaults(const Plan& plan, RunState& state, Poller poll_until)
      : plan_(plan), state_(state), poll_until_(std::move(poll_until)) {}

  // Ignores the other actions. `process` is that of `node`, or 0 if it does not run.
  void inject_fault(const Fault& fault, NodeId node, pid_t process);
  // Returns whether the node was starved.
  bool end_starvation(NodeId node) { return starvations_.erase(node) != 0; }
  void end_starvations() { starvations_.clear(); }
  void await_operator_command();

 private:
  void start_operator_command(FaultAction action, NodeId node);
  void set_links_blocked(NodeId node, NodeMask peers, bool is_blocked);

  const Plan& plan_;
  RunState& state_;
  const Poller poll_until_;
  std::map<NodeId, CpuStarvation> starvations_;
  std::optional<ChildProcess> operator_command_;
};

}  // namespace interlock::bench
