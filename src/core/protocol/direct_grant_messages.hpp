// Messages with which a holder of release 0.5.0 grants the next request without the master. Only a
// master of that release plans such grants, and this release declines them. See
// DirectGrantDecliner.
#pragma once

#include "protocol/lock_messages.hpp"

namespace interlock {

// The request that the master will grant next. Its token also identifies the direct grant.
struct Successor {
  MemberId owner = MemberId::none;
  LockId lock = LockId::none;
  std::uint32_t attempt = 0;
  Mode mode = Mode::NL;
  FencingToken token = 0;
  bool takes_writes = false;  // Otherwise a holder that writes the value leaves it to the master.
};

// From the master. `lock` alone blocks `successor` for as long as it holds `mode`. Replaces the
// lock's earlier successor.
struct SuccessorMessage {
  static constexpr MessageType kType = 140;
  static constexpr std::uint32_t kFirstVersion = 8;
  static constexpr bool kNeedsNoAnswer = true;
  LockId lock = LockId::none;
  Mode mode = Mode::NL;
  std::optional<std::uint32_t> attempt;  // Present if the master has yet to grant `mode`.
  std::optional<Successor> successor;    // Absent if it has none, or none any more.
  ModeMask blocked_modes = 0;            // The notices that follow a direct grant of `attempt`.
};

// From a former holder to its successor, which may ignore it.
struct DirectGrantMessage {
  static constexpr MessageType kType = 141;
  static constexpr std::uint32_t kFirstVersion = 8;
  static constexpr bool kNeedsNoAnswer = true;
  MemberId master = MemberId::none;  // See NodeContext::get_master_id().
  LockId lock = LockId::none;
  std::uint32_t attempt = 0;
  FencingToken token = 0;
  ValueField value;
};

// From the former holder to the master. The lock's update or release follows.
struct DirectGrantSentMessage {
  static constexpr MessageType kType = 142;
  static constexpr std::uint32_t kFirstVersion = 8;
  static constexpr bool kNeedsNoAnswer = true;
  MasterHandle handle = 0;
  LockId lock = LockId::none;
  FencingToken token = 0;
  std::optional<ValueField> written_value;
};

// From the successor to the master, ahead of any later message of its lock.
struct DirectGrantAcceptedMessage {
  static constexpr MessageType kType = 143;
  static constexpr std::uint32_t kFirstVersion = 8;
  static constexpr bool kNeedsNoAnswer = true;
  MasterHandle handle = 0;
  LockId lock = LockId::none;
  FencingToken token = 0;
  ValueField value;
};

// From the master. `lock` must neither send nor accept a direct grant with a token up to `token`.
struct DirectGrantRecallMessage {
  static constexpr MessageType kType = 144;
  static constexpr std::uint32_t kFirstVersion = 8;
  MasterHandle handle = 0;
  LockId lock = LockId::none;
  FencingToken token = 0;
};

// The answer, with the same fields.
struct DirectGrantRecalledMessage {
  static constexpr MessageType kType = 145;
  static constexpr std::uint32_t kFirstVersion = 8;
  static constexpr bool kNeedsNoAnswer = true;
  MasterHandle handle = 0;
  LockId lock = LockId::none;
  FencingToken token = 0;
};

}  // namespace interlock
