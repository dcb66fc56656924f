// Decides which members to evict. journal/membership.md states the rules.
#pragma once

#include <vector>

#include "membership/heartbeat_monitor.hpp"
#include "membership/peer_monitor.hpp"
#include "membership/record_changes.hpp"

namespace interlock {

struct EvictionInput {
  MonotonicTime now;
  const MembershipTiming& timing;
  const View& view;
  const HeartbeatSlot& own_slot;  // As this node would write it at `now`.
  const HeartbeatMonitor& heartbeats;
  const PeerMonitor& peers;
  Duration renewal_latency;  // Of this node.
};

struct EvictionPlan {
  std::vector<Eviction> evictions;  // Never includes this node.
  // The number of members that should reach the same decision, and propose it first.
  int proposer_rank = 0;
  bool needs_path_check = false;  // See ControlRequest::checks_path.
};

// Costs O(member count squared), and one group search while a link is timed out.
EvictionPlan decide_evictions(const EvictionInput& input);

}  // namespace interlock
