#pragma once

#include <array>
#include <string_view>

#include "base/member_id.hpp"
#include "base/time.hpp"

namespace interlock {

enum class RebuildPhase : std::uint8_t {
  flushing,     // Waiting for each serving member's flush marker.
  registering,  // Masters register their resources with the new owners of directory shards.
  restoring,    // Requesters report the locks of former masters.
  fencing,      // Waiting for the leases of departed incarnations, and demoted members' reports.
  recovering,   // Waiting for the recovery handler.
  resuming,     // Ending retained locks, and unfreezing the remaining resources.
  complete,
};

// Returns the enumerator's name, or "unknown" for a value that a later version reported.
constexpr std::string_view get_rebuild_phase_name(RebuildPhase phase) {
  constexpr std::array kNames{"flushing",   "registering", "restoring", "fencing",
                              "recovering", "resuming",    "complete"};
  static_assert(kNames.size() == static_cast<std::size_t>(RebuildPhase::complete) + 1);
  return phase <= RebuildPhase::complete ? kNames[static_cast<std::size_t>(phase)] : "unknown";
}

struct RebuildProgress {
  RebuildPhase phase = RebuildPhase::flushing;
  NodeMask awaited_nodes = 0;  // The members for which the phase waits.
  MonotonicTime start_time;
  bool may_delay_requests = true;  // See Rebuild::may_delay_requests().
};

}  // namespace interlock
