// Reads the membership records of earlier formats.
#pragma once

#include <string_view>

#include "membership/membership_record.hpp"

namespace interlock {

// Takes the bytes after the header. Throws ProtocolError. Does not validate the result.
MembershipRecord migrate_format_1_record(std::string_view body);

}  // namespace interlock
