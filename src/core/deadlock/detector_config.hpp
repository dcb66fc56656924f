#pragma once

#include <cstdint>

#include "base/job_executor.hpp"
#include "base/time.hpp"
#include "protocol/session_description.hpp"

namespace interlock::deadlock {

struct DetectorConfig {
  Duration wall_clock_offset{};  // Wall time minus monotonic time.
  // With more leaf waits or more blocking locks than this, a node reports only those that can be on
  // a cycle, at the cost of a round trip.
  std::uint32_t max_unfiltered_wait_count = 0;
  // A round with more locks than this passes its analysis to `job_executor`.
  std::uint32_t max_inline_lock_count = 0;
  // A round with more locks than this is divided into parts, and focused rounds run beside it.
  std::uint32_t part_lock_count = 0;
  JobExecutor job_executor = run_job_inline;
  OwnerDescriber describe_owner = describe_unknown_owner;
  // Whether the lock belongs to a closed connection, whose cleanup waits for a lease or a write.
  std::function<bool(LockId)> is_owner_closed = [](LockId) { return false; };
};

}  // namespace interlock::deadlock
