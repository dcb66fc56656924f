#include "membership/host_fence.hpp"

#include <fmt/core.h>
#include <xxhash.h>

namespace interlock {

std::string describe_agent_outcome(std::uint32_t outcome) {
  switch (outcome) {
    case kAgentTimeout:
      return "did not finish within fence_timeout_ms";
    case kAgentNotStarted:
      return "could not be started";
    case kAgentAbandoned:
      return "lost the node that ran it";
    case kAgentHostChanged:
      return "was not started, since its options may select another host: their `# "
             "interlock_host=` "
             "line is not the one with which the node joined, or the configuration file is invalid "
             "or gives the node another address";
    default:
      return fmt::format("exited with status {}", outcome);
  }
}

std::uint64_t hash_address(std::string_view address, std::string_view host_label) {
  const std::uint64_t label_hash =
      host_label.empty() ? 0 : XXH3_64bits(host_label.data(), host_label.size());
  return XXH3_64bits(address.data(), address.size()) ^ (label_hash << 32);
}

bool matches_address(std::uint64_t address_hash, std::string_view address) {
  return static_cast<std::uint32_t>(address_hash ^ hash_address(address)) == 0;
}

// A command that replaces the record adds a host fence for each node whose events it may lack.
bool may_have_joined(const MembershipRecord& record, NodeId node) {
  return find_host_fence(record, node) != nullptr || record.events.size() >= kMaxEventCount ||
         std::ranges::any_of(record.events, [node](const MembershipEvent& event) {
           return get_node(event.member) == node && get_incarnation_number(event.member) != 0;
         });
}

bool needs_host_file(const MembershipRecord& record, const MembershipConfig& config) {
  const HostFence* fence = find_host_fence(record, config.node);
  return fence != nullptr && (fence->address_hash != hash_address(config.address) ||
                              record.protocol_version >= kFirstHostLabelVersion);
}

bool is_exempt_from_host_fence(const MembershipRecord& record, NodeId node) {
  const HostFence* fence = find_host_fence(record, node);
  return fence == nullptr || get_incarnation_number(fence->member) == 0;
}

bool is_host_fence_pending(const MembershipRecord& record, NodeId node) {
  const HostFence* fence = find_host_fence(record, node);
  return fence != nullptr && fence->state == HostFenceState::pending;
}

bool awaits_host_fence(const MembershipRecord& record, MemberId member) {
  return is_host_fence_pending(record, get_node(member)) &&
         find_host_fence(record, get_node(member))->member == member;
}

void reset_host_fence(MembershipRecord& record, MemberId member, const MembershipConfig& config) {
  std::erase_if(record.host_fences,
                [&](const HostFence& fence) { return get_node(fence.member) == config.node; });
  if (config.has_fence_agent(config.node)) {
    record.host_fences.push_back({.member = member, .address_hash = hash_address(config.address)});
  }
}

void update_host_fences(MembershipRecord& record, MemberId member, bool may_still_write) {
  for (HostFence& fence : record.host_fences) {
    if (fence.member == member && !may_still_write) {
      fence.member = make_member_id(get_node(member), 0);
      fence.state = HostFenceState::fenced;
    } else if (fence.member == member) {
      fence.state = HostFenceState::pending;
    } else if (fence.runner == member) {
      fence.runner = MemberId::none;
      fence.last_outcome = kAgentAbandoned;
      fence.departed_runners |= get_node_bit(get_node(member));
    }
  }
}

bool confirm_host_fence(MembershipRecord& record, NodeId node) {
  const bool is_pending = is_host_fence_pending(record, node);
  if (is_pending) {
    find_host_fence(record, node)->state = HostFenceState::fenced;
  }
  return is_pending;
}

}  // namespace interlock
