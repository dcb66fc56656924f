// A request for a mode, as the master sees it.
#pragma once

#include <cstdint>
#include <interlock/types.hpp>
#include <optional>

namespace interlock {

using RequestFlags = std::uint16_t;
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
// The application has converted the lock down, but disk writes still need its held mode. This
// conversion has a position, and is not granted until an update repeats it without the flag.
inline constexpr RequestFlags kBehindWrites = 256;
// A new lock of a page, which is granted at once, also on a frozen resource. See PageLocks.
inline constexpr RequestFlags kUnconditional = 0x4000;
// Since version 8, with kReservation: the application has already requested the lock.
inline constexpr RequestFlags kClaimed = 0x8000;

// One request of one lock. An answer to any attempt but the latest is ignored.
struct ModeRequest {
  std::uint32_t attempt = 0;
  Mode mode = Mode::NL;
  RequestFlags flags = 0;

  bool has_flag(RequestFlags flag) const { return (flags & flag) != 0; }
  // Whether it only asks the master to confirm `held_mode`.
  bool is_acknowledgement(std::optional<Mode> held_mode) const {
    return held_mode == mode && !has_flag(kBehindWrites);
  }
};

}  // namespace interlock
