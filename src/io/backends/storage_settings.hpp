// What the storage states about itself, in each stamp slot. See docs/reference/voters.md.
#pragma once

#include <optional>

#include "arbiter/stamp.hpp"
#include "membership/membership_record.hpp"

namespace interlock::backends {

// The part of a membership record without which the lock log and the permissions are unusable.
struct StorageSettings {
  arbiter::RecordPosition position;  // Of that record.
  std::uint32_t protocol_version = 0;
  LockspaceTable lockspaces;
  // The user lists of these exceed the slot. They are stored as empty, which admits no user.
  LockspaceMask closed_lockspaces = 0;
  UnknownFields unknown_fields;
};

// Returns a stamp slot with the settings of `record`. Its first voter::kStampSize bytes are zeros.
std::string encode_settings_slot(std::uint64_t revision, const MembershipRecord& record,
                                 std::string_view cluster_id);

// Returns those with the highest position. Omits a slot that is damaged, or has only a stamp.
std::optional<StorageSettings> find_newest_settings(std::string_view stamp_area,
                                                    std::string_view cluster_id);

}  // namespace interlock::backends
