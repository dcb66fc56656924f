// The rules for the lockspaces of a membership record, and their change. No function does I/O.
#pragma once

#include <span>

#include "membership/membership_record.hpp"

namespace interlock {

inline constexpr std::size_t kMaxLockspaceUserCount = 32;
inline constexpr std::uint32_t kMaxLockspaceShare = 10'000;
// For one quota, and for the sum of that quota over the named lockspaces. With a node's configured
// limit, that stays below the 2^28 indexes of its tables.
inline constexpr std::uint32_t kMaxLockspaceQuota = 100'000'000;

using LockspaceMarkerSeed = std::span<const std::uint8_t, kLockspaceMarkerSize - 1>;

// Returns `invalid_argument`, with the cause, if `table` exceeds a bound or breaks an invariant.
Status validate_lockspaces(const LockspaceTable& table);

// Adds `definition`, or replaces the one with its name. `seed` must be unpredictable, and becomes
// the marker of an empty table. After an error nothing has changed.
//
// It starts no epoch. A member announces each record before its next message, so no member receives
// a name whose lockspace it does not know.
Status put_lockspace(MembershipRecord& record, const LockspaceDefinition& definition,
                     LockspaceMarkerSeed seed);

// Gives a rebuilt `record` the higher protocol version of the two, and each lockspace definition of
// `newest`. The marker and the lockspace IDs of `record` stay, since its lock log has them. The
// result may exceed the limits of validate_lockspaces().
void carry_over_settings(const MembershipRecord& newest, MembershipRecord& record);

}  // namespace interlock
