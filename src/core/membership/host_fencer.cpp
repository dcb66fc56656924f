#include "membership/host_fencer.hpp"

#include <bit>
#include <utility>

namespace interlock {

void HostFencer::install_record(MonotonicTime now, const MembershipRecord& record, MemberId self) {
  for (const HostFence& fence : record.host_fences) {
    const NodeId node = get_node(fence.member);
    Attempt& attempt = attempts_[node];
    if (const MemberEntry* member = record.find_member(node);
        member != nullptr && member->protocol_range.maximum < kFirstHostLabelVersion) {
      old_release_members_[node] = member->id;
    }
    if (fence.runner == self) {
      if (!std::exchange(attempt.is_started, true)) {
        // A later attempt may follow the replacement of the host, whose label it must not accept.
        requests_.push_back({.node = node,
                             .deadline = attempt.deadline,
                             .address_hash = fence.address_hash,
                             .ignores_host_label = fence.attempt_count == 1 &&
                                                   old_release_members_[node] == fence.member});
      }
    } else if (fence.state != HostFenceState::pending || fence.runner != MemberId::none) {
      attempt = {};
    } else if (attempt.target != fence.member || attempt.number != fence.attempt_count + 1) {
      attempt = {fence.member, fence.attempt_count + 1, now + get_claim_delay(record, fence)};
    }
  }
}

// Each attempt starts with another member, since an agent may fail on one host only.
Duration HostFencer::get_claim_delay(const MembershipRecord& record, const HostFence& fence) const {
  const unsigned index =
      std::popcount(record.get_member_nodes() & (get_node_bit(config_.node) - 1));
  const auto rank = static_cast<int>((index + fence.attempt_count) % record.members.size());
  return rank * config_.timing.renewal_interval +
         (fence.attempt_count == 0 ? Duration::zero() : kAgentRetryInterval);
}

std::optional<std::vector<HostFence>> HostFencer::propose_change(MonotonicTime now,
                                                                 const MembershipRecord& record,
                                                                 MemberId self, bool has_lease) {
  std::vector<HostFence> fences = record.host_fences;
  bool is_changed = false;
  for (HostFence& fence : fences) {
    Attempt& attempt = attempts_[get_node(fence.member)];
    const Duration timeout = config_.fence_agent_timeouts[get_node(fence.member)];
    if (fence.runner == self && attempt.outcome) {
      fence.runner = MemberId::none;
      fence.last_outcome = *attempt.outcome;
      fence.state = fence.last_outcome == 0 ? HostFenceState::fenced : fence.state;
      is_changed = true;
    } else if (fence.runner == MemberId::none && now >= attempt.due_time && has_lease &&
               config_.has_fence_agent(get_node(fence.member))) {
      attempt.deadline = std::min(attempt.deadline, now + timeout);
      fence.runner = self;
      fence.attempt_count = attempt.number;
      fence.longest_timeout = std::max(fence.longest_timeout, timeout);
      is_changed = true;
    }
  }
  return is_changed ? std::optional(std::move(fences)) : std::nullopt;
}

}  // namespace interlock
