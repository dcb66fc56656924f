// The membership record, which is the only durable cluster state, and its encoding.
// docs/membership.md specifies the format. The order of the fields below is part of it.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "membership/membership_config.hpp"
#include "protocol/view.hpp"

namespace interlock {

inline constexpr std::uint32_t kRecordFormatVersion = 1;
inline constexpr std::size_t kMaxRecordTextSize = 300;  // A cluster ID or an address.
inline constexpr std::size_t kMaxEventCount = 256;
// With this many departures that need recovery, new members are provisional.
inline constexpr std::size_t kRecoveryBacklogLimit = 256;
// Beyond the backlog limit, each node adds one departure that needs recovery and one that does not.
inline constexpr std::size_t kMaxDepartureCount = kRecoveryBacklogLimit + 2 * kMaxNodeCount;

struct MemberEntry {
  MemberId id = MemberId::none;
  // Lets a joining process recognize its own entry after a swap whose outcome is unknown.
  std::uint64_t join_token = 0;
  std::string address;
  ProtocolRange protocol_range;
  bool has_recovery_handler = false;
  // It has no lease and hands over no grant, so its departure needs no recovery.
  bool is_provisional = false;
};

// Delays the next join of a node that the members could not reach.
struct RejoinBackoff {
  NodeId node = 0;
  std::uint8_t level = 0;
};

enum class MembershipEventType : std::uint8_t { joined, left, evicted, kept_out, admitted };

enum class EvictionCause : std::uint8_t {
  none,
  connection_refused,
  heartbeat_stale,
  partition,
  restarted,  // A new process with the same node ID found the disk heartbeat stopped.
  operator_request,
};

// What the decider knew about the member that it evicted.
struct EvictionEvidence {
  EvictionCause cause = EvictionCause::none;
  bool was_established = true;
  Duration heartbeat_age{};
  Duration peer_silence{};
  NodeMask unreachable_nodes = 0;  // Its link to each of these was down in some direction.
  NodeMask refused_nodes = 0;      // Its port refused each of these.
};

// Times from the finishing member's installation of a departure. Zero until it is finished.
struct DeparturePhases {
  Duration until_fenced{};
  Duration until_lease_expired{};
  Duration until_finished{};
};

struct MembershipEvent {
  MembershipEventType type = MembershipEventType::joined;
  WallTime time;
  std::uint32_t epoch = 0;            // After the event.
  NodeMask nodes = 0;                 // The members after the event.
  MemberId member = MemberId::none;   // Incarnation 0 for kept_out and admitted.
  MemberId decider = MemberId::none;  // MemberId::none for an operator.
  EvictionEvidence evidence;
  DeparturePhases phases;
};

struct MembershipRecord {
  std::string cluster_id;
  std::uint32_t epoch = 0;
  std::uint32_t protocol_version = 0;  // The highest that every member supports.
  MembershipTiming timing;
  std::vector<MemberEntry> members;   // In ascending node order.
  std::vector<Departure> departures;  // Oldest first.
  NodeMask kept_out_nodes = 0;
  std::vector<RejoinBackoff> rejoin_backoffs;
  std::vector<MembershipEvent> events;  // Oldest first.

  // Returns nullptr if `node` is not a member.
  const MemberEntry* find_member(NodeId node) const;
  NodeMask get_member_nodes() const;
  View make_view() const;
};

// The result of a valid record never exceeds kMaxRecordSize.
std::string encode_record(const MembershipRecord& record);
// Takes arbitrary bytes. Throws ProtocolError, with the cause, unless they hold a valid record.
MembershipRecord decode_record(std::string_view bytes);
// Throws ProtocolError if `record` exceeds a bound or contradicts itself.
void validate_record(const MembershipRecord& record);

}  // namespace interlock
