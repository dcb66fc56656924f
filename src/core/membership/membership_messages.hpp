// The messages between members, and the heartbeat slot that each member writes on the disk.
#pragma once

#include <optional>
#include <string_view>

#include "membership/membership_record.hpp"
#include "protocol/codec.hpp"
#include "protocol/frame.hpp"

namespace interlock {

struct PeerHeartbeatMessage {
  static constexpr MessageType kType = kFirstMembershipMessageType;
  std::uint32_t epoch = 0;
};

struct RecordAnnouncementMessage {
  static constexpr MessageType kType = kFirstMembershipMessageType + 1;
  std::uint64_t revision = 0;
  MembershipRecord record;  // Without events.
};

// The receiver answers at once with a PongMessage.
struct PingMessage {
  static constexpr MessageType kType = kFirstMembershipMessageType + 2;
};

struct PongMessage {
  static constexpr MessageType kType = kFirstMembershipMessageType + 3;
};

// Replaces the sender's previous report. The masks refer to the members of `epoch`.
struct ResponseReportMessage {
  static constexpr MessageType kType = kFirstMembershipMessageType + 4;
  std::uint32_t epoch = 0;
  NodeMask late_nodes = 0;
  NodeMask slow_nodes = 0;
};

// Fills at least one packet. See link_prober.hpp.
struct LinkProbeMessage {
  static constexpr MessageType kType = kFirstMembershipMessageType + 5;
  std::uint8_t hop_limit = 0;  // Unless it is 0, the receiver probes its own links with one less.
  std::string_view padding;
};

// The masks refer to the members of `epoch`.
struct HeartbeatSlot {
  // A joining node reads these from members of any version, to learn whether they still run.
  static constexpr std::size_t kRequiredFieldCount = 8;
  MemberId member = MemberId::none;
  std::uint32_t epoch = 0;
  std::uint64_t sequence = 0;    // Rises with each renewal, from 1.
  bool is_established = false;   // It has exchanged messages with every older member.
  NodeMask contacted_nodes = 0;  // At least one message has arrived.
  NodeMask silent_nodes = 0;     // No message for half of suspicion_timeout.
  NodeMask timed_out_nodes = 0;  // No message for suspicion_timeout.
  NodeMask refusing_nodes = 0;   // A connection was refused, and no message has arrived since.
  Duration lapsed_duration{};    // The total time for which it has run without a lease.
  bool lacks_recovery_handler = false;  // See MembershipListener::is_recovery_handler_running().
};

// Returns nothing for an empty or malformed slot. Ignores bytes that a later version appends.
inline std::optional<HeartbeatSlot> decode_heartbeat_slot(std::string_view bytes) {
  if (bytes.empty()) {
    return std::nullopt;
  }
  try {
    HeartbeatSlot slot;
    Decoder(bytes).read(slot);
    return slot.lapsed_duration >= Duration::zero() ? std::optional(slot) : std::nullopt;
  } catch (const ProtocolError&) {
    return std::nullopt;
  }
}

}  // namespace interlock
