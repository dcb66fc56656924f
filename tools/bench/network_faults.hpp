// The faults `isolate` and `drop`, which only the node's own process can apply.
#pragma once

#include "bench/run_state.hpp"
#include "posix/periodic_thread.hpp"

namespace interlock::bench {

// Makes `node` follow `control`. Both must outlive it. Not thread-safe.
class NetworkFaults {
 public:
  NetworkFaults(Node& node, const NodeControl& control) : node_(node), control_(control) {}

  // Costs little if nothing has changed. Throws.
  void apply_faults(MonotonicTime now);

 private:
  Node& node_;
  const NodeControl& control_;
  NodeMask blocked_peers_ = 0;
  MonotonicTime next_loss_update_time_ = kNever;  // kNever while no packet is dropped.
};

// Applies the faults from a thread, to each incarnation of a node that runs its own event loop.
class NetworkFaultThread {
 public:
  NetworkFaultThread(RunState& state, NodeId node_id) : state_(state), node_id_(node_id) {}

  // Call it after each join, and with null before that node is destroyed. It then waits until the
  // node may rejoin.
  void set_node(Node* node);

 private:
  RunState& state_;
  const NodeId node_id_;
  std::optional<posix::PeriodicThread> thread_;
};

// An isolated node that rejoined would only be evicted again. Returns false if the run ends first.
bool wait_until_connected(const RunState& state, NodeId node);

}  // namespace interlock::bench
