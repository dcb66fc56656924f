// A request for a mode, as the master sees it.
#pragma once

#include <cstdint>
#include <interlock/types.hpp>

namespace interlock {

using RequestFlags = std::uint8_t;
inline constexpr RequestFlags kNoWait = 1;
inline constexpr RequestFlags kNotifyBlockers = 2;
inline constexpr RequestFlags kAdoption = 4;
// The lock is a delegation: the node will grant its mode locally until a recall.
inline constexpr RequestFlags kDelegation = 8;
// The requester expects a conversion, and asks for the right to make it without a message.
inline constexpr RequestFlags kUpgradeExpected = 16;
// The request is a prefetch: the master records a revocable lock at once, or refuses it.
inline constexpr RequestFlags kReservation = 32;
// From this request on, the lock is retained in any mode if its node fails.
inline constexpr RequestFlags kPersistent = 64;
// See RetainedLockConflict.
inline constexpr RequestFlags kFailIfRetained = 128;

// One request of one lock. An answer to any attempt but the latest is ignored.
struct ModeRequest {
  std::uint32_t attempt = 0;
  Mode mode = Mode::NL;
  RequestFlags flags = 0;

  bool has_flag(RequestFlags flag) const { return (flags & flag) != 0; }
};

}  // namespace interlock
