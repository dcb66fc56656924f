// A source decides when a node's transactions start, and fills their scripts.
#pragma once

#include <memory>
#include <vector>

#include "bench/plan.hpp"
#include "bench/random.hpp"
#include "bench/script.hpp"

namespace interlock::bench {

// What the load balancer knows of the cluster.
struct ClusterState {
  NodeMask active_nodes = 0;   // The nodes that share the load.
  NodeMask blocked_peers = 0;  // The nodes from which this one is isolated.
  // When this node last resumed from a pause. Its earlier arrivals went to the other nodes.
  MonotonicTime resume_time;
  // Whether a fault has been injected, and some survivor does not yet grant on all resources.
  bool is_recovering = false;
  MonotonicTime recovery_end_time = kNever;  // Of the latest fault.
};

// Not thread-safe. A source starts nothing before the first update_cluster_state().
class Source {
 public:
  virtual ~Source() = default;

  // Returns when fill_script() is due, or kNever while no session is free or nothing is left.
  virtual MonotonicTime get_next_start() const = 0;
  // Fills `script`, which has no steps. Returns false if the call produced no transaction.
  virtual bool fill_script(Script& script, MonotonicTime now) = 0;
  // Called once for each script that was filled.
  virtual void end_script(const Script& /*script*/, bool /*is_committed*/) {}
  virtual void update_cluster_state(const ClusterState& /*state*/, MonotonicTime /*now*/) {}
};

using SourceList = std::vector<std::unique_ptr<Source>>;

inline MonotonicTime get_next_start(const SourceList& sources) {
  MonotonicTime start = kNever;
  for (const std::unique_ptr<Source>& source : sources) {
    start = std::min(start, source->get_next_start());
  }
  return start;
}

inline void update_sources(const SourceList& sources, const ClusterState& state,
                           MonotonicTime now) {
  for (const std::unique_ptr<Source>& source : sources) {
    source->update_cluster_state(state, now);
  }
}

// The times from `start` to just before `end`.
struct Window {
  MonotonicTime start = kNever;
  MonotonicTime end = kNever;

  bool contains(MonotonicTime time) const { return time >= start && time < end; }
};

// `origin` is the start of the load.
inline Window make_measured_window(const Plan& plan, MonotonicTime origin) {
  return {origin + plan.window_start, plan.has_window_end ? origin + plan.window_end : kNever};
}

struct SourceContext {
  const Plan& plan;
  NodeId node = 0;
  // Differs between the runs of one node: before and after each rejoin, and during calibration.
  std::uint32_t run_index = 0;
  MonotonicTime origin;      // The plan's offsets count from here.
  MonotonicTime start_time;  // Later than `origin` after a rejoin.
  MonotonicTime end_time;    // Every intended start is earlier.
  Window window;             // The transactions whose intended start is in it are measured.
  // From the first fault of the run to the first fault of this node, which is a survivor until
  // then.
  Window survival;
  // The node's plan.worker_count threads divide its loops and traces. The first runs the rest.
  std::uint32_t worker_index = 0;

  Random make_random(std::uint64_t stream) const {
    return {plan.options.seed, node + kMaxNodeCount * worker_index, run_index, stream};
  }
  // Returns a number from which counting up in steps of kMaxNodeCount repeats no other run's.
  std::uint64_t get_first_unique_number() const {
    return (std::uint64_t{run_index} << 44) + (std::uint64_t{worker_index} << 40) + node;
  }
};

// Returns the node of `nodes`, which is not empty, at `index` modulo their number.
inline NodeId select_node(NodeMask nodes, std::uint64_t index) {
  for (index %= std::popcount(nodes); index > 0; --index) {
    nodes &= nodes - 1;
  }
  return std::countr_zero(nodes);
}

}  // namespace interlock::bench
