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
  // Returns what `record` must store about this node from its join on, or nothing if it has that
  // or its protocol version has no fence targets.
  std::optional<FenceTarget> find_new_fence_target(const MembershipRecord& record) const;
  // See JoinPolicy::get_required_duration().
  Duration get_required_duration() const { return fence_wait_ + unfence_wait_; }

 private:
  // Changes whenever an attempt to fence this node starts or ends, and with its former hosts.
  using FenceVersion = std::tuple<MemberId, std::uint32_t, MemberId, std::vector<FenceHost>>;

  std::optional<std::string> find_fence_wait(MonotonicTime now, const MembershipRecord& record,
                                             const HostFence& fence, bool has_running_member);
  bool has_agent() const { return config_.has_fence_agent(config_.node); }

  const MembershipConfig& config_;
  std::vector<AgentRequest>& requests_;
  FenceVersion version_;
  MonotonicTime version_time_;  // When version_ was first seen.
  // An unfencing counts only for the version at which it was requested.
  FenceVersion requested_version_;
  std::optional<FenceVersion> unfenced_version_;
  MonotonicTime next_request_time_ = MonotonicTime::min();  // kNever during a request.
  std::string last_error_;
  std::uint64_t options_digest_ = 0;  // Of the last unfencing.
  Duration fence_wait_{};
  Duration unfence_wait_{};
};

}  // namespace interlock
