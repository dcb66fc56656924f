#include "membership/host_fence.hpp"

#include <fmt/core.h>
#include <xxhash.h>

#include <utility>

#include "membership/node_history.hpp"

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
      return "was not started, since the configuration file is invalid or gives the node another "
             "address, so its options may name a new host";
    case kAgentOptionsStale:
      return "was not started, since its fence_options_file still selects an earlier host of the "
             "node";
    default:
      return fmt::format("exited with status {}", outcome);
  }
}

std::uint64_t hash_address(std::string_view address) {
  return XXH3_64bits(address.data(), address.size());
}

FenceTarget make_fence_target(const MembershipRecord& record, const MembershipConfig& config,
                              std::uint64_t options_digest) {
  FenceTarget target = get_fence_target(record, config.node);
  const std::uint64_t host_hash = hash_address(config.address.substr(0, config.address.rfind(':')));
  std::vector<FenceHost>& former_hosts = target.former_hosts;
  if (target.host.host_hash != host_hash) {
    former_hosts.push_back(std::exchange(target.host, {host_hash}));
  }
  if (options_digest != 0) {
    target.host.options_digest = options_digest;
  }
  // The driver has accepted `options_digest`, so the operator has confirmed it for this host.
  std::erase_if(former_hosts, [=](const FenceHost& former) {
    return former.host_hash == host_hash || former.options_digest == 0 ||
           former.options_digest == options_digest;
  });
  if (former_hosts.size() > FenceTarget::kMaxFormerHostCount) {
    former_hosts.erase(former_hosts.begin());
  }
  return target;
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
  std::erase_if(record.host_fences,
                [&](const HostFence& fence) { return fence.member == member && !may_still_write; });
  for (HostFence& fence : record.host_fences) {
    if (fence.member == member) {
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
