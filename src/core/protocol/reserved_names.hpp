// The names that only the engine may lock or release.
#pragma once

#include "protocol/page_messages.hpp"
#include "protocol/validation.hpp"

namespace interlock {

// `name` has no lockspace tag. Before `active_version` has pages, no name is reserved, so a
// cluster that may still roll back accepts the same names on every node.
inline bool is_reserved_name(std::string_view name, std::uint32_t active_version) {
  return name.starts_with(kPageGuardPrefix) && active_version >= kFirstPageProtocolVersion;
}

inline Status validate_application_name(std::string_view name, std::uint32_t active_version) {
  return is_reserved_name(name, active_version)
             ? make_argument_error("the names that start with {} are reserved", kPageGuardPrefix)
             : validate_name(name);
}

}  // namespace interlock
