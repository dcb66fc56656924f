// The part of the membership record that tracks fence agents, and its changes.
// journal/fence-agents.md gives the reasons for the rules.
#pragma once

#include "membership/membership_record.hpp"

namespace interlock {

// An agent may outlive the deadline of its request by this much.
inline constexpr Duration kMaxAgentOverrun = std::chrono::seconds(2);
inline constexpr Duration kAgentRetryInterval = std::chrono::milliseconds(500);
// The outcomes of an attempt other than the agent's exit status.
inline constexpr std::uint32_t kAgentTimeout = 256;
inline constexpr std::uint32_t kAgentNotStarted = 257;
inline constexpr std::uint32_t kAgentAbandoned = 258;
inline constexpr std::uint32_t kAgentHostChanged = 259;
// A node that supports this protocol version writes a host file, and records its host label.
inline constexpr std::uint32_t kFirstHostLabelVersion = 9;

// Asks the driver to run the fence agent of `node`: to unfence it if it is the local node, and
// otherwise to fence it.
struct AgentRequest {
  NodeId node = 0;
  MonotonicTime deadline;
  // Of the incarnation to fence, or of the one whose fence the unfencing replaces, or 0.
  std::uint64_t address_hash = 0;
  bool may_have_joined = false;  // For an unfencing. See may_have_joined().
  bool needs_host_file = false;  // For an unfencing. See needs_host_file().
  // For the first attempt on an incarnation of a release that does not record its host label.
  bool ignores_host_label = false;
};

// Reported once no process of the attempt can run any more.
struct AgentResult {
  NodeId node = 0;
  std::uint32_t outcome = 0;  // 0 for success.
  std::string error;
  std::string host_label;  // That of the options with which the local node was unfenced.
};

// Completes "the agent ...".
std::string describe_agent_outcome(std::uint32_t outcome);
// Identifies the host of an incarnation. `host_label` is that of its fence options, and changes
// only the upper half, so the record keeps the format and the values of earlier versions.
std::uint64_t hash_address(std::string_view address, std::string_view host_label = {});
// Whether `address_hash` is that of `address`, with any label.
bool matches_address(std::uint64_t address_hash, std::string_view address);
// Returns false only if `record` proves that no incarnation of `node` has existed.
bool may_have_joined(const MembershipRecord& record, NodeId node);
// Whether `record` shows that the newest incarnation of the node of `config` had another address or
// a host label, or may be of a release with host files. Other files then prove no first host.
bool needs_host_file(const MembershipRecord& record, const MembershipConfig& config);

// Returns null if the newest incarnation of `node` had no fence agent. One that left with no write
// lock leaves a `fenced` entry with incarnation number 0, or none if its release is before 0.6.0.
template <typename Record>
auto* find_host_fence(Record& record, NodeId node) {
  const auto fence = std::find_if(record.host_fences.begin(), record.host_fences.end(),
                                  [node](auto& entry) { return get_node(entry.member) == node; });
  return fence == record.host_fences.end() ? nullptr : &*fence;
}
// Whether the newest incarnation of `node` had no fence agent, or left with no write lock.
bool is_exempt_from_host_fence(const MembershipRecord& record, NodeId node);
// Whether the newest incarnation of `node` has departed, and its host is not fenced yet.
bool is_host_fence_pending(const MembershipRecord& record, NodeId node);
// The same for the incarnation `member`.
bool awaits_host_fence(const MembershipRecord& record, MemberId member);

// Part of the join of `member`.
void reset_host_fence(MembershipRecord& record, MemberId member, const MembershipConfig& config);
// Part of the departure of `member`.
void update_host_fences(MembershipRecord& record, MemberId member, bool may_still_write);
// An operator states that the host of `node` can no longer write. Returns whether the record
// changed.
bool confirm_host_fence(MembershipRecord& record, NodeId node);

}  // namespace interlock
