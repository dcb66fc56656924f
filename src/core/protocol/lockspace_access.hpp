// Who may open a lockspace, and what its clients may do. The node decides that, so no
// client can skip a check.
#pragma once

#include "base/status_macros.hpp"
#include "protocol/validation.hpp"

namespace interlock {

inline Status make_user_error(const LockspaceDefinition& definition, std::uint32_t user_id) {
  return {StatusCode::permission_denied,
          fmt::format("uid {} is not a user of lockspace {}", user_id, definition.name)};
}

// Fails with `invalid_argument` for an unknown lockspace.
inline Result<LockspaceId> require_lockspace(const LockspaceTable& table, std::string_view name) {
  INTERLOCK_RETURN_IF_ERROR(validate_lockspace_name(name));
  const std::optional<LockspaceId> lockspace = table.find_lockspace(name);
  if (!lockspace) {
    return make_argument_error("unknown lockspace {}; `interlock lockspace list` shows them", name);
  }
  return *lockspace;
}

// The same, and with `permission_denied`.
inline Result<LockspaceId> authorize_user(const LockspaceTable& table, std::string_view name,
                                          std::uint32_t user_id) {
  const Result<LockspaceId> lockspace = require_lockspace(table, name);
  INTERLOCK_RETURN_IF_ERROR(lockspace.get_status());
  if (const LockspaceDefinition& definition = table.get_definition(*lockspace);
      !definition.permits_user(user_id)) {
    return make_user_error(definition, user_id);
  }
  return *lockspace;
}

inline Status check_disk_access(const LockspaceDefinition& definition, DiskAccess required_access) {
  if (definition.disk_access >= required_access) [[likely]] {
    return {};
  }
  return {StatusCode::permission_denied,
          fmt::format("lockspace {} has disk_access={}, and the operation needs {}",
                      definition.name, get_disk_access_name(definition.disk_access),
                      get_disk_access_name(required_access))};
}

}  // namespace interlock
