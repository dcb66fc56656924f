#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <string>

#include "base/member_id.hpp"
#include "base/time.hpp"
#include "protocol/frame.hpp"

namespace interlock {

// A member renews and sends heartbeats by its own values, and judges the others by the highest
// values of all members. So a rolling restart can change them.
struct MembershipTiming {
  Duration lease_period = std::chrono::milliseconds(300);
  Duration renewal_interval = std::chrono::milliseconds(50);
  Duration suspicion_timeout = std::chrono::seconds(1);

  bool operator==(const MembershipTiming&) const = default;

  // Limited, so that silence is noticed in time to bound the delay of a request.
  Duration get_peer_heartbeat_interval() const {
    return std::min<Duration>(std::max(suspicion_timeout / 4, renewal_interval),
                              std::chrono::milliseconds(500));
  }
  // A longer gap between the timers or the renewals of a node shows that it was paused.
  Duration get_pause_threshold() const {
    return std::max(suspicion_timeout / 4, 3 * renewal_interval);
  }
  // A running member that has not renewed for this long has lost the disk. That must be known
  // before suspicion_timeout, also with a longer lease_period.
  Duration get_outage_threshold() const {
    return std::min(lease_period, std::max(suspicion_timeout * 3 / 10, 2 * renewal_interval));
  }
  // A leaving member waits this long for each of its swaps.
  Duration get_leave_timeout() const { return 3 * suspicion_timeout; }
  // A member that refuses connections has crashed if its disk heartbeat is this old.
  Duration get_crash_threshold() const { return renewal_interval * 5 / 2; }
};

inline MembershipTiming get_highest_timing(const MembershipTiming& first,
                                           const MembershipTiming& second) {
  return {std::max(first.lease_period, second.lease_period),
          std::max(first.renewal_interval, second.renewal_interval),
          std::max(first.suspicion_timeout, second.suspicion_timeout)};
}

struct ProtocolRange {
  std::uint32_t minimum = kMinProtocolVersion;
  std::uint32_t maximum = kMaxProtocolVersion;
};

struct MembershipConfig {
  std::string cluster_id;
  NodeId node = 0;
  std::string address;  // "host:port" at which peers reach this node.
  bool has_recovery_handler = false;
  MembershipTiming timing;
  // Whether this node measures response times, proposes demotions, and joins demoted after a
  // failure.
  bool demotes_automatically = false;
  ProtocolRange protocol_range;
  // The active version of a cluster that this node is the first to join.
  std::uint32_t initial_protocol_version = kMaxProtocolVersion;
  // Wall time minus monotonic time. Dates events, aligns the heartbeat timers of the members and
  // ranks deadlock victims. Safety never depends on it.
  Duration wall_clock_offset{};
  // Different for each start of a node.
  std::uint64_t random_seed = 0;
  // The newest record revision that this process has seen. An older disk is refused.
  std::uint64_t minimum_revision = 0;
  // By node; zero for one without a fence agent.
  std::array<Duration, kMaxNodeCount> fence_agent_timeouts{};
  // Only a node's fence agent ends its writes to the lock log, as on a SAN.
  bool is_log_fenced_by_agents = false;

  bool has_fence_agent(NodeId id) const { return fence_agent_timeouts[id] != Duration::zero(); }
};

}  // namespace interlock
