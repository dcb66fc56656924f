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
inline constexpr std::uint32_t kAgentOptionsStale = 260;

// Asks the driver to run the fence agent of `node`: to unfence it if it is the local node, and
// otherwise to fence it.
struct AgentRequest {
  NodeId node = 0;
  MonotonicTime deadline;
  std::uint64_t address_hash = 0;  // Of the incarnation to fence.
  // Options with one of these digests select an earlier host of the node. The driver uses them only
  // if they have the operator's confirmation for the present one.
  std::vector<FenceHost> former_hosts;
  bool is_new_host = false;  // The unfencing precedes the node's first join on this host.
};

// Reported once no process of the attempt can run any more.
struct AgentResult {
  NodeId node = 0;
  std::uint32_t outcome = 0;  // 0 for success.
  std::string error;
  std::uint64_t options_digest = 0;  // Of a successful unfencing. See FenceTarget.
};

// Completes "the agent ...".
std::string describe_agent_outcome(std::uint32_t outcome);
std::uint64_t hash_address(std::string_view address);
// Returns the fence target of the node of `config`, once it has joined `record` with options of
// `options_digest`.
FenceTarget make_fence_target(const MembershipRecord& record, const MembershipConfig& config,
                              std::uint64_t options_digest);

// Returns null if the newest incarnation of `node` had no fence agent, or left with no write lock.
template <typename Record>
auto* find_host_fence(Record& record, NodeId node) {
  const auto fence = std::find_if(record.host_fences.begin(), record.host_fences.end(),
                                  [node](auto& entry) { return get_node(entry.member) == node; });
  return fence == record.host_fences.end() ? nullptr : &*fence;
}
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
