// Text forms of the values in operator reports.
#pragma once

#include <string>
#include <vector>

#include "base/member_id.hpp"
#include "base/time.hpp"
#include "membership/membership.hpp"

namespace interlock::admin {

// Returns text such as "85 us", "1.2 ms", "12.3 s" or "5m07s".
std::string format_duration(Duration duration);
// Returns RFC 3339 in UTC, with milliseconds.
std::string format_time(WallTime time);
std::vector<NodeId> list_nodes(NodeMask nodes);
// Returns "node 3" or "nodes 1, 2".
std::string format_nodes(NodeMask nodes);
// Returns "1 NOUN" or "COUNT NOUNs".
std::string format_count(std::uint64_t count, std::string_view noun);

// Returns the enumerator's name, or "unknown" for a value of a later version.
std::string_view get_member_state_name(MemberState state);

}  // namespace interlock::admin
