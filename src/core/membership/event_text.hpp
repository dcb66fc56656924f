// Names and descriptions of membership events, for logs and operator commands.
#pragma once

#include <string>
#include <string_view>

#include "membership/membership_record.hpp"

namespace interlock {

// Each returns the name that operators see, or "unknown" for a value of a later version.
std::string_view get_membership_event_type_name(MembershipEventType type);
std::string_view get_eviction_cause_name(EvictionCause cause);
std::string_view get_demotion_cause_name(DemotionCause cause);

// Returns text such as "[0,2]".
std::string format_node_list(NodeMask nodes);
// Returns one line, without the time of `event`.
std::string describe_membership_event(const MembershipEvent& event);

}  // namespace interlock
