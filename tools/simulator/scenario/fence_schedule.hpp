// Gives every node a fence agent that fails, so that each fence is pending until an operator
// confirms it. Other nodes leave or crash meanwhile.
#pragma once

#include "simulator/scenario/fault_injector.hpp"

namespace interlock::simulator {

class FenceSchedule {
 public:
  static void add_fence_agents(ClusterOptions& options);

  // Starts at once. Its draws are independent of the others of `seed`.
  FenceSchedule(CheckedCluster& cluster, FaultInjector& injector, std::uint64_t seed);

 private:
  void poll_record();
  void delay_fence(NodeId node);

  CheckedCluster& cluster_;
  FaultInjector& injector_;
  Random random_;
  NodeMask delayed_nodes_ = 0;
  std::uint32_t remaining_delay_count_ = 4;
};

}  // namespace interlock::simulator
