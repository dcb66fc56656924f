#include "membership/lockspace_changes.hpp"

#include "base/status_macros.hpp"
#include "protocol/feature_gate.hpp"
#include "protocol/validation.hpp"

namespace interlock {
namespace {

using QuotaField = std::optional<std::uint32_t> LockspaceDefinition::*;

Status validate_definition(const LockspaceDefinition& definition) {
  INTERLOCK_RETURN_IF_ERROR(validate_lockspace_name(definition.name));
  if (definition.share == 0 || definition.share > kMaxLockspaceShare) {
    return make_argument_error("share is from 1 to {}, not {}", kMaxLockspaceShare,
                               definition.share);
  }
  if (definition.disk_access > DiskAccess::read_write) {
    return make_argument_error("disk_access={} is unknown",
                               static_cast<int>(definition.disk_access));
  }
  if (definition.user_ids && definition.user_ids->size() > kMaxLockspaceUserCount) {
    return make_argument_error("a lockspace lists at most {} users, not {}", kMaxLockspaceUserCount,
                               definition.user_ids->size());
  }
  return {};
}

// Each named lockspace must have the quota, so that their sum is bounded.
Status validate_quota(const LockspaceTable& table, std::string_view name, QuotaField field) {
  std::uint64_t sum = 0;
  for (const LockspaceDefinition& definition : std::span(table.definitions).subspan(1)) {
    if (!(definition.*field)) {
      return make_argument_error("lockspace {} needs {}", definition.name, name);
    }
    sum += (definition.*field).value_or(0);
  }
  if (const std::uint32_t quota = (table.definitions[0].*field).value_or(0);
      quota > kMaxLockspaceQuota) {
    return make_argument_error("{} is at most {}, not {}", name, kMaxLockspaceQuota, quota);
  }
  return sum > kMaxLockspaceQuota
             ? make_argument_error("the sum of {} over the named lockspaces is at most {}, not {}",
                                   name, kMaxLockspaceQuota, sum)
             : Status();
}

}  // namespace

Status validate_lockspaces(const LockspaceTable& table) {
  if (table.marker.empty() && table.definitions.empty()) {
    return {};
  }
  if (table.marker.size() != kLockspaceMarkerSize || table.definitions.empty() ||
      table.definitions[0].name != kDefaultLockspaceName) {
    return make_argument_error("the lockspaces lack their marker or the default lockspace");
  }
  if (table.definitions.size() > kMaxLockspaceCount) {
    return make_argument_error("a cluster has at most {} lockspaces, including the default one",
                               kMaxLockspaceCount);
  }
  for (std::size_t index = 0; index < table.definitions.size(); ++index) {
    const LockspaceDefinition& definition = table.definitions[index];
    INTERLOCK_RETURN_IF_ERROR(validate_definition(definition));
    if (table.find_lockspace(definition.name) != index) {
      return make_argument_error("lockspace {} is listed twice", definition.name);
    }
  }
  INTERLOCK_RETURN_IF_ERROR(
      validate_quota(table, "max_lock_count", &LockspaceDefinition::max_lock_count));
  INTERLOCK_RETURN_IF_ERROR(
      validate_quota(table, "max_transaction_count", &LockspaceDefinition::max_transaction_count));
  return validate_quota(table, "max_pending_request_count",
                        &LockspaceDefinition::max_pending_request_count);
}

Status put_lockspace(MembershipRecord& record, const LockspaceDefinition& definition,
                     LockspaceMarkerSeed seed) {
  INTERLOCK_RETURN_IF_ERROR(
      require_protocol_version(record.protocol_version, kLockspaceProtocolVersion, "lockspaces"));
  LockspaceTable table = record.lockspaces.value;
  if (table.is_empty()) {
    table.definitions.push_back(table.get_definition(kDefaultLockspace));
    table.marker.push_back('\0');
    table.marker.append(seed.begin(), seed.end());
  }
  if (const std::optional<LockspaceId> lockspace = table.find_lockspace(definition.name)) {
    table.definitions[*lockspace] = definition;
  } else {
    table.definitions.push_back(definition);
  }
  INTERLOCK_RETURN_IF_ERROR(validate_lockspaces(table));
  record.lockspaces.value = std::move(table);
  return {};
}

void carry_over_settings(const MembershipRecord& newest, MembershipRecord& record) {
  record.protocol_version = std::max(record.protocol_version, newest.protocol_version);
  LockspaceTable& table = record.lockspaces.value;
  if (table.is_empty()) {
    table = newest.lockspaces.value;
  }
  for (const LockspaceDefinition& definition : newest.lockspaces.value.definitions) {
    if (const std::optional<LockspaceId> lockspace = table.find_lockspace(definition.name)) {
      table.definitions[*lockspace] = definition;
    } else {
      table.definitions.push_back(definition);
    }
  }
}

}  // namespace interlock
