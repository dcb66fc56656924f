#pragma once

#include <cstdint>

#include "master/master_policy.hpp"
#include "membership/membership_config.hpp"
#include "requester/requester_limits.hpp"

namespace interlock {

struct EngineConfig {
  MembershipConfig membership;
  RequesterLimits limits;
  MasterPolicy policy;
  // Records that one slice of background work visits.
  std::uint32_t slice_size = 1024;
};

}  // namespace interlock
