#pragma once

#include <cstdint>

#include "master/master_policy.hpp"
#include "membership/membership_config.hpp"

namespace interlock {

// At a limit, a new request or transaction gets StatusCode::retryable.
struct RequesterLimits {
  std::uint32_t max_lock_count = 16'000'000;
  std::uint32_t max_transaction_count = 4'000'000;
  // New requests sent to one node and not yet answered.
  std::uint32_t max_unanswered_request_count = 32768;
};

struct EngineConfig {
  MembershipConfig membership;
  RequesterLimits limits;
  MasterPolicy policy;
  // Records that one slice of background work visits.
  std::uint32_t slice_size = 1024;
};

}  // namespace interlock
