#pragma once

#include <algorithm>
#include <cstdint>
#include <string>

#include "base/member_id.hpp"
#include "base/time.hpp"
#include "protocol/frame.hpp"

namespace interlock {

// Every member must use the same values.
struct MembershipTiming {
  Duration lease_period = std::chrono::milliseconds(300);
  Duration renewal_interval = std::chrono::milliseconds(50);
  Duration suspicion_timeout = std::chrono::seconds(1);

  bool operator==(const MembershipTiming&) const = default;

  Duration get_peer_heartbeat_interval() const {
    return std::max(suspicion_timeout / 4, renewal_interval);
  }
  // A longer gap between the timers or the renewals of a node shows that it was paused.
  Duration get_pause_threshold() const {
    return std::max(suspicion_timeout / 4, 3 * renewal_interval);
  }
  // A member that refuses connections has crashed if its disk heartbeat is this old.
  Duration get_crash_threshold() const { return renewal_interval * 5 / 2; }
  // Covers lease_period on another node if both clock rates are within 1.5% of real time.
  Duration get_lease_wait() const { return lease_period + lease_period / 32; }
};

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
  ProtocolRange protocol_range;
  // Wall time minus monotonic time. Dates events, aligns the heartbeat timers of the members and
  // ranks deadlock victims. Safety never depends on it.
  Duration wall_clock_offset{};
  // Different for each start of a node.
  std::uint64_t random_seed = 0;
  // The newest record revision that this process has seen. An older disk is refused.
  std::uint64_t minimum_revision = 0;
};

}  // namespace interlock
