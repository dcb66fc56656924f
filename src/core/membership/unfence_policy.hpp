// Keeps a starting node out until no fence agent can hit it, and until its host is unfenced.
#pragma once

#include <tuple>

#include "membership/host_fence.hpp"

namespace interlock {

class UnfencePolicy {
 public:
  // The arguments must outlive the policy.
  UnfencePolicy(const MembershipConfig& config, std::vector<AgentRequest>& requests)
      : config_(config), requests_(requests) {}

  // Returns what the node waits for, or nothing if it may join `record`. Call it only when no other
  // rule delays the join.
  std::optional<std::string> find_wait_reason(MonotonicTime now, const MembershipRecord& record,
                                              bool has_running_member);
  void record_result(MonotonicTime now, const AgentResult& result);
  // Whether the previous incarnation is still a member, and ran on a host that must be fenced.
  bool needs_fence_of_member(const MembershipRecord& record) const;
  // Completes the join that `record` proposes.
  void store_host_label(MembershipRecord& record) const;
  // See JoinPolicy::get_required_duration().
  Duration get_required_duration() const { return fence_wait_ + unfence_wait_; }

 private:
  // Changes whenever an attempt to fence this node starts or ends.
  using FenceVersion = std::tuple<MemberId, std::uint32_t, MemberId>;

  std::optional<std::string> find_fence_wait(MonotonicTime now, const MembershipRecord& record,
                                             const HostFence& fence, bool has_running_member);
  // The driver compares the host labels too.
  bool can_unfencing_replace(const HostFence& fence) const;
  bool has_agent() const { return config_.has_fence_agent(config_.node); }

  const MembershipConfig& config_;
  std::vector<AgentRequest>& requests_;
  FenceVersion version_;
  MonotonicTime version_time_;  // When version_ was first seen.
  // An unfencing counts only for the version at which it was requested.
  FenceVersion requested_version_;
  std::optional<FenceVersion> unfenced_version_;
  MonotonicTime next_request_time_ = MonotonicTime::min();  // kNever during a request.
  AgentResult last_result_;
  Duration fence_wait_{};
  Duration unfence_wait_{};
};

}  // namespace interlock
