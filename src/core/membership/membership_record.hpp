// The membership record, and its encoding.
// docs/internals/membership.md specifies the format. The order of the fields below is part of it.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "membership/membership_config.hpp"
#include "protocol/protocol_version.hpp"
#include "protocol/view.hpp"

namespace interlock {

inline constexpr std::uint32_t kRecordFormatVersion = 2;
inline constexpr std::size_t kMaxRecordTextSize = 300;  // A cluster ID or an address.
inline constexpr std::size_t kMaxEventCount = 256;
// With this many departures that need recovery, new members are provisional.
inline constexpr std::size_t kRecoveryBacklogLimit = 256;
// Beyond the backlog limit, each node adds one departure that needs recovery and one that does not.
inline constexpr std::size_t kMaxDepartureCount = kRecoveryBacklogLimit + 2 * kMaxNodeCount;

// A record of a later version may hold other values of each enumeration in this file.

enum class DemotionCause : std::uint8_t {
  none,
  unresponsive,    // Its answer to a ping was overdue.
  slow,            // Its answers were repeatedly overdue, or much slower than those of the others.
  recent_failure,  // It joined soon after its eviction.
  drained,
  pending_takeover,  // It joined or returned while another node was silent or unrecovered.
};

struct MemberEntry {
  static constexpr std::size_t kRequiredFieldCount = 9;

  MemberId id = MemberId::none;
  // Lets a joining process recognize its own entry after a swap whose outcome is unknown.
  std::uint64_t join_token = 0;
  std::string address;
  ProtocolRange protocol_range;
  bool has_recovery_handler = false;
  // It has no lease and hands over no grant, so its departure needs no recovery.
  bool is_provisional = false;
  MembershipTiming timing;
  std::uint32_t role_epoch = 0;  // In which it last joined, was demoted or was promoted.
  DemotionCause demotion_cause = DemotionCause::none;
  // Version 0.3 set these two. They are ignored, and keep their bytes from later fields.
  bool first_retired_flag = false;
  bool second_retired_flag = false;
  bool is_retiring = false;  // It is serving, and hands its resources over for a drain or a leave.
  UnknownFields unknown_fields;

  bool is_demoted() const { return demotion_cause != DemotionCause::none; }
};

// See node_history.hpp.
struct NodeHistory {
  static constexpr std::size_t kRequiredFieldCount = 6;

  NodeId node = 0;
  std::uint8_t rejoin_level = 0;
  bool has_lost_disk = false;  // Its path to the disk caused its last eviction.
  std::optional<WallTime> eviction_time;
  std::uint8_t promotion_level = 0;
  std::optional<WallTime> promotion_time;  // Absent if a demotion has followed.
  bool retired_flag = false;               // As in MemberEntry.
  UnknownFields unknown_fields;
};

enum class HostFenceState : std::uint8_t { member, pending, fenced };

// The newest incarnation of a node that has a fence agent. See host_fence.hpp.
struct HostFence {
  MemberId member = MemberId::none;
  std::uint64_t address_hash = 0;
  HostFenceState state = HostFenceState::member;
  MemberId runner = MemberId::none;  // The member that runs the agent now.
  std::uint32_t attempt_count = 0;
  std::uint32_t last_outcome = 0;
  Duration longest_timeout{};     // Of all attempts.
  NodeMask departed_runners = 0;  // Each departed during an attempt, whose agent may still run.
  UnknownFields unknown_fields;
};

enum class MembershipEventType : std::uint8_t {
  joined,
  left,
  evicted,
  excluded,
  admitted,
  demoted,
  promoted,
  drained,
  undrained,
};

enum class EvictionCause : std::uint8_t {
  none,
  connection_refused,
  heartbeat_stale,
  partition,
  restarted,  // A new process with the same node ID found the disk heartbeat stopped.
  operator_request,
  lease_lapsed,
  incompatible_version,  // A node with no protocol version in common found its heartbeat stopped.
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

// What the decider knew about the member that it demoted.
struct DemotionEvidence {
  DemotionCause cause = DemotionCause::none;
  Duration response_time{};
  Duration threshold{};
  NodeMask reporting_nodes = 0;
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
  MemberId member = MemberId::none;   // Incarnation 0 if the event concerns the node.
  MemberId decider = MemberId::none;  // MemberId::none for an operator.
  EvictionEvidence evidence;
  DeparturePhases phases;
  DemotionEvidence demotion;
  UnknownFields unknown_fields;

  bool is_departure() const {
    return type == MembershipEventType::left || type == MembershipEventType::evicted;
  }
  bool is_role_change() const {
    return type == MembershipEventType::demoted || type == MembershipEventType::promoted;
  }
};

struct MembershipRecord {
  std::string cluster_id;
  std::uint32_t epoch = 0;
  std::uint32_t protocol_version = 0;  // The active version. Every member supports it.
  MembershipTiming timing;             // The highest values of the members.
  std::vector<MemberEntry> members;    // In ascending node order.
  std::vector<Departure> departures;   // Oldest first.
  NodeMask excluded_nodes = 0;
  NodeMask drained_nodes = 0;  // Demoted whenever another member can serve.
  std::vector<NodeHistory> node_histories;
  std::vector<HostFence> host_fences;
  std::vector<MembershipEvent> events;  // Oldest first.
  AddedField<8, LockspaceTable> lockspaces;
  UnknownFields unknown_fields;

  // Returns nullptr if `node` is not a member.
  const MemberEntry* find_member(NodeId node) const;
  NodeMask get_member_nodes() const;
  NodeMask get_demoted_nodes(DemotionCause cause) const;
  NodeMask get_serving_nodes() const { return get_demoted_nodes(DemotionCause::none); }
  // None while every serving member is retiring.
  NodeMask get_retiring_nodes() const;
  // Whether some departure does.
  bool needs_recovery() const;
  View make_view() const;
  MembershipRecord copy_without_events() const;
};

// Omits the oldest events if the result would exceed kMaxRecordSize. The rest of a valid record
// takes about half of that.
std::string encode_record(const MembershipRecord& record);
// Takes arbitrary bytes. Throws ProtocolError, with the cause, unless they hold a valid record.
MembershipRecord decode_record(std::string_view bytes);
// Throws ProtocolError if `record` exceeds a bound or contradicts itself.
void validate_record(const MembershipRecord& record);

}  // namespace interlock
