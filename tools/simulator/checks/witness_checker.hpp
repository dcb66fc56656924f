// Checks that a witness which may trust a shard's records has a bound for each lock that would
// otherwise end with its master. So a missing record needs no further fault to show.
#pragma once

#include <map>
#include <string>

#include "directory/shard_map.hpp"
#include "protocol/takeover_messages.hpp"
#include "simulator/cluster/simulated_cluster.hpp"

namespace interlock::simulator {

// Follows the records that each master sends. Throws Violation at a WitnessCompleteMessage.
class WitnessChecker : private ClusterObserver {
 public:
  // `cluster` must have no lock yet.
  explicit WitnessChecker(SimulatedCluster& cluster) : cluster_(cluster) {
    cluster.add_observer(*this);
  }

 private:
  // By name, and then by handle and WitnessRecord::is_assignment.
  using Records = std::map<std::string, std::map<std::pair<MasterHandle, bool>, Mode>, std::less<>>;

  void handle_send(MemberId sender, MemberId receiver, std::string_view bytes) override;
  void check_records(NodeId master, NodeId witness, const Records& records,
                     const WitnessCompleteMessage& message);
  const ShardMap& get_shard_map(NodeMask directory_nodes);

  SimulatedCluster& cluster_;
  std::map<std::pair<MemberId, MemberId>, Records> records_;  // By the two master IDs.
  std::map<NodeMask, ShardMap> shard_maps_;
};

}  // namespace interlock::simulator
