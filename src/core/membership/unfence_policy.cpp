#include "membership/unfence_policy.hpp"

#include <fmt/core.h>

#include <utility>

#include "membership/event_text.hpp"
#include "membership/lease.hpp"

namespace interlock {

std::optional<std::string> UnfencePolicy::find_wait_reason(MonotonicTime now,
                                                           const MembershipRecord& record,
                                                           bool has_running_member) {
  const HostFence* const entry = find_host_fence(record, config_.node);
  const HostFence fence = entry != nullptr ? *entry : HostFence{.state = HostFenceState::fenced};
  const FenceVersion version{fence.member, fence.attempt_count, fence.runner};
  if (std::exchange(version_, version) != version) {
    version_time_ = now;
  }
  if (auto reason = find_fence_wait(now, record, fence, has_running_member)) {
    return reason;
  }
  if (!has_agent() || unfenced_version_ == version_) {
    return std::nullopt;
  }
  if (now >= next_request_time_) {
    next_request_time_ = kNever;
    requested_version_ = version_;
    unfence_wait_ = config_.fence_agent_timeouts.at(config_.node);
    requests_.push_back(
        {.node = config_.node,
         .deadline = now + unfence_wait_,
         .address_hash = fence.state == HostFenceState::fenced ? 0 : fence.address_hash,
         .may_have_joined = may_have_joined(record, config_.node),
         .needs_host_file = needs_host_file(record, config_)});
  }
  return last_result_.error.empty() ? "waiting for the fence agent to unfence this host"
                                    : last_result_.error;
}

void UnfencePolicy::record_result(MonotonicTime now, const AgentResult& result) {
  next_request_time_ = now + kAgentRetryInterval;
  last_result_ = result;
  unfenced_version_ = result.outcome == 0 ? std::optional(requested_version_) : std::nullopt;
}

bool UnfencePolicy::can_unfencing_replace(const HostFence& fence) const {
  return has_agent() && matches_address(fence.address_hash, config_.address);
}

bool UnfencePolicy::needs_fence_of_member(const MembershipRecord& record) const {
  const HostFence* const fence = find_host_fence(record, config_.node);
  return fence != nullptr && fence->state == HostFenceState::member &&
         (!can_unfencing_replace(*fence) || last_result_.outcome == kAgentHostChanged);
}

void UnfencePolicy::store_host_label(MembershipRecord& record) const {
  if (HostFence* const fence = find_host_fence(record, config_.node)) {
    fence->address_hash = hash_address(config_.address, last_result_.host_label);
  }
}

std::optional<std::string> UnfencePolicy::find_fence_wait(MonotonicTime now,
                                                          const MembershipRecord& record,
                                                          const HostFence& fence,
                                                          bool has_running_member) {
  // Unfencing proves that the old processes on this host have ended. That replaces a fence which
  // no member has begun, or which no member is left to finish.
  const bool can_replace_fence =
      can_unfencing_replace(fence) && (fence.attempt_count == 0 || !has_running_member);
  const Duration lifetime = add_drift_allowance(fence.longest_timeout + kMaxAgentOverrun);
  const bool has_runner = fence.runner != MemberId::none;
  // A running attempt may precede the wait for an abandoned one.
  fence_wait_ = std::max(fence_wait_,
                         lifetime * ((has_runner ? 1 : 0) + (fence.departed_runners != 0 ? 1 : 0)));
  if ((has_runner && has_running_member) ||
      (fence.state != HostFenceState::fenced && !can_replace_fence)) {
    return fmt::format(
        "waiting for the fence agent to fence incarnation {} of node {}; see `interlock status`",
        get_incarnation_number(fence.member), config_.node);
  }
  NodeMask unfenced_runners = 0;
  visit_nodes(fence.departed_runners, [&](NodeId node) {
    unfenced_runners |= is_host_fence_pending(record, node) ? get_node_bit(node) : 0;
  });
  // Without a running member, nobody evicts or fences a runner before this node has joined.
  const NodeMask runners =
      fence.departed_runners | (has_runner ? get_node_bit(get_node(fence.runner)) : 0);
  if ((unfenced_runners != 0 && has_running_member) ||
      (runners != 0 && now < version_time_ + lifetime)) {
    return fmt::format(
        "nodes {} departed while they ran the fence agent of node {}; waiting until they are "
        "fenced, and {} ms for that agent to end",
        format_node_list(runners), config_.node, lifetime / std::chrono::milliseconds(1));
  }
  return std::nullopt;
}

}  // namespace interlock
