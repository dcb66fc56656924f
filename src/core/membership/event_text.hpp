// Names and descriptions of membership events, for logs and operator commands.
#pragma once

#include <string>
#include <string_view>

#include "membership/membership_record.hpp"

namespace interlock {

// Both return the enumerator's name.
std::string_view get_membership_event_type_name(MembershipEventType type);
std::string_view get_eviction_cause_name(EvictionCause cause);

// Returns one line, without the time of `event`.
std::string describe_membership_event(const MembershipEvent& event);

}  // namespace interlock
