// Messages that move resources from a live master to their directory node.
// docs/internals/handover.md explains them.
#pragma once

#include <array>

#include "protocol/takeover_messages.hpp"

namespace interlock {

// With the longest names and values, a message stays below kMaxPayloadSize.
inline constexpr std::size_t kMaxHandoverLockCount = 256;

// The sender may master names of the receiver's `shards` that it has not registered. With
// `is_finished`, it no longer does.
struct PredecessorMessage {
  static constexpr MessageType kType = 21;
  std::uint32_t epoch = 0;
  std::vector<std::uint16_t> shards;
  bool is_finished = false;
  FencingToken last_token = 0;  // Of the sender's FencingClock.
};

// A LookupMessage for this name is a probe of ForwardedRequestTable. Every version accepts the
// name, but no resource has it: a name of this size ends with a lockspace's tag, whose marker is
// random.
inline constexpr std::array<char, kMaxNameSize + 1> kProbeNameBytes{};
inline constexpr std::string_view kProbeName(kProbeNameBytes.data(), kProbeNameBytes.size());

// Asks a predecessor whether it masters `name`.
struct LookupMessage {
  static constexpr MessageType kType = 26;
  std::string_view name;
};

struct LookupReply {
  static constexpr MessageType kType = 27;
  std::string_view name;
  bool is_mastered = false;     // For kProbeName: the sender may hold requests for any name.
  FencingToken last_token = 0;  // Of the sender's FencingClock.
  // For kProbeName: the hashes of the names for which the sender holds requests.
  AddedField<9, std::vector<std::uint64_t>> held_name_hashes;
};

// Identifies one of a sender's concurrent rounds. It is 0 before version 9, where none overlap.
using RoundNumber = AddedField<9, std::uint32_t>;

struct BoundLock {
  LockId lock = LockId::none;
  MasterHandle handle = 0;
};

// The receiver buffers its messages about `locks` until a ResumeMessage from the sender, or a
// RebindMessage from `destination`. It follows every earlier answer about them.
struct SuspendMessage {
  static constexpr MessageType kType = 28;
  NodeId destination = 0;
  std::vector<BoundLock> locks;
  // Only for `destination` itself. Its witnesses must have them before it replies.
  std::vector<WitnessRecordMessage> records;
  AddedField<9, std::uint32_t> round;
};

// Answers one SuspendMessage of `round`, and follows every message that was not buffered.
struct SuspendReply {
  static constexpr MessageType kType = 29;
  AddedField<9, std::uint32_t> round;
};

// `locks` stay with the sender. Also ends the records of the SuspendMessages of `round`.
struct ResumeMessage {
  static constexpr MessageType kType = 30;
  std::vector<BoundLock> locks;
  AddedField<9, std::uint32_t> round;
};

struct TransferredLock {
  // These two are those of its resource. An empty name continues the previous lock's resource.
  std::string_view name;
  ValueField value;
  LockReference reference;
  MasterHandle handle = 0;
  std::optional<Mode> held_mode;
  ModeMask notified_modes = 0;
  bool is_revocable = false;
  bool is_delegation = false;
  bool is_persistent = false;
  std::optional<ModeRequest> request;
  std::uint64_t sequence = 0;  // The position of `request`.
  AddedField<8, RangeView> range;
};

// The receiver is now the master of these resources.
struct TransferMessage {
  static constexpr MessageType kType = 62;
  std::vector<TransferredLock> locks;
  bool is_continued = false;        // The next message has further locks of the last resource.
  std::uint64_t last_sequence = 0;  // Also covers the requests whose grants are undelivered.
  FencingToken last_token = 0;      // Of the sender's FencingClock.
};

struct ReboundLock {
  LockId lock = LockId::none;
  MasterHandle previous_handle = 0;
  MasterHandle handle = 0;
};

// The sender is now the master of these suspended locks. It precedes every answer about them.
struct RebindMessage {
  static constexpr MessageType kType = 63;
  std::vector<ReboundLock> locks;
};

}  // namespace interlock
