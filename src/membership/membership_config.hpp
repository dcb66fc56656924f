#pragma once

#include <cstdint>
#include <string>

#include "base/member_id.hpp"
#include "base/time.hpp"

namespace interlock {

// Every member must use the same values.
struct MembershipTiming {
  Duration lease_period = std::chrono::milliseconds(300);
  Duration renewal_interval = std::chrono::milliseconds(50);
  Duration suspicion_timeout = std::chrono::seconds(1);
};

struct MembershipConfig {
  std::string cluster_id;
  NodeId node = 0;
  std::string address;  // "host:port" at which peers reach this node.
  bool has_recovery_handler = false;
  MembershipTiming timing;
  // Wall time minus monotonic time. Dates eviction events and ranks deadlock victims only.
  Duration wall_clock_offset{};
  // Different for each start of a node.
  std::uint64_t random_seed = 0;
  // The newest record revision that this process has seen. An older disk is refused.
  std::uint64_t minimum_revision = 0;
};

}  // namespace interlock
