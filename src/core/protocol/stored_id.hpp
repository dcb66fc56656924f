// The identity of a persistent lock, or of a group of them, in the lock log.
#pragma once

#include <compare>
#include <cstdint>

#include "base/member_id.hpp"

namespace interlock {

// Unlike a LockId, it never repeats.
struct StoredId {
  MemberId origin = MemberId::none;  // The incarnation that issued it.
  std::uint64_t number = 0;          // From 1, and below 2^56.

  auto operator<=>(const StoredId&) const = default;
};

}  // namespace interlock
