// Decides whether a CRUSH rule lets a pool survive the loss of a host.
#pragma once

#include <nlohmann/json.hpp>

namespace interlock::rbd {

// Returns whether the rule yields `replica_count` OSDs, no two of which can share a host.
// `crush_map` is the output of `osd crush dump`. A host is the bucket that contains an OSD.
bool separates_hosts(const nlohmann::json& crush_map, int rule_id, int replica_count);

}  // namespace interlock::rbd
