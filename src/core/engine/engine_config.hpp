#pragma once

#include <cstdint>
#include <memory>

#include "base/job_executor.hpp"
#include "membership/membership_config.hpp"
#include "protocol/fencing_clock.hpp"
#include "protocol/lock_policy.hpp"
#include "protocol/log_storage.hpp"
#include "protocol/requester_limits.hpp"
#include "protocol/session_description.hpp"

namespace interlock {

struct EngineConfig {
  MembershipConfig membership;
  RequesterLimits limits;
  LockPolicy policy;
  // Records that one slice of background work visits.
  std::uint32_t slice_size = 1024;
  // The sequences of this incarnation's transaction IDs are above it.
  std::uint64_t first_transaction_sequence = 0;
  // The value of the FencingClock's counter at which this node starts a new epoch.
  std::uint64_t token_renewal_threshold = FencingClock::kCounterLimit / 2;
  JobExecutor job_executor = run_job_inline;
  OwnerDescriber describe_owner = describe_unknown_owner;
  // See DetectorConfig.
  std::function<bool(LockId)> is_owner_closed = [](LockId) { return false; };
  LogLayout log_layout;
};

}  // namespace interlock
