#pragma once

#include "base/member_id.hpp"
#include "base/time.hpp"

namespace interlock {

enum class RebuildPhase : std::uint8_t {
  flushing,     // Waiting for each member's flush marker.
  registering,  // Masters register their resources with the new owners of directory shards.
  restoring,    // Requesters report the locks of departed masters.
  fencing,      // Waiting for the fences and leases of departed incarnations.
  recovering,   // Waiting for the recovery handler.
  resuming,     // Purging departed incarnations' locks and granting again.
  complete,
};

struct RebuildProgress {
  RebuildPhase phase = RebuildPhase::flushing;
  NodeMask awaited_nodes = 0;  // The members for which the phase waits.
  MonotonicTime start_time;
};

}  // namespace interlock
