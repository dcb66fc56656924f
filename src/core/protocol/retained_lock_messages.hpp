// Messages about the locks that a failed incarnation keeps until its recovery.
#pragma once

#include "protocol/lock_messages.hpp"

namespace interlock {

// From the node that recovers `owner` to every serving member. A receiver in another epoch drops
// it.
struct RetainedLockQuery {
  static constexpr MessageType kType = 40;
  std::uint32_t epoch = 0;
  std::uint64_t query = 0;
  MemberId owner = MemberId::none;
  std::string released_name;  // If it is empty, the query lists locks and releases none.
  std::uint32_t cursor = 0;
};

struct RetainedLockReport {
  static constexpr MessageType kType = 41;
  std::uint32_t epoch = 0;
  std::uint64_t query = 0;
  std::vector<RetainedLock> locks;
  std::optional<std::uint32_t> next_cursor;
};

// A request with kFailIfRetained waits for a recovery. It keeps its position until it is withdrawn.
struct RetainedLockConflict {
  static constexpr MessageType kType = 42;
  LockId lock = LockId::none;
  std::uint32_t attempt = 0;
};

}  // namespace interlock
