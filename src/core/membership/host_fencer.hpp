// Decides when a member runs the fence agent of a departed node.
#pragma once

#include <map>

#include "membership/host_fence.hpp"

namespace interlock {

// An attempt is claimed in the record before its agent starts, and its outcome is stored there. So
// one attempt runs at a time, and a node that wants to rejoin knows of each one.
class HostFencer {
 public:
  // The arguments must outlive the fencer.
  HostFencer(const MembershipConfig& config, std::vector<AgentRequest>& requests)
      : config_(config), requests_(requests) {}

  // Requests the attempts that `record` grants to `self`.
  void install_record(MonotonicTime now, const MembershipRecord& record, MemberId self);
  void record_result(const AgentResult& result) { attempts_[result.node].outcome = result.outcome; }
  // Returns the host fences of the installed `record` with this member's claims and outcomes, or
  // nothing if it has none to add.
  std::optional<std::vector<HostFence>> propose_change(MonotonicTime now,
                                                       const MembershipRecord& record,
                                                       MemberId self, bool has_lease);

 private:
  // This member's next or current attempt on one node.
  struct Attempt {
    MemberId target = MemberId::none;
    std::uint32_t number = 0;
    MonotonicTime due_time = kNever;
    // Counts from the first proposal of the claim, which precedes the claim's commit.
    MonotonicTime deadline = kNever;
    bool is_started = false;
    std::optional<std::uint32_t> outcome;
  };

  Duration get_claim_delay(const MembershipRecord& record, const HostFence& fence) const;

  const MembershipConfig& config_;
  std::vector<AgentRequest>& requests_;
  std::map<NodeId, Attempt> attempts_;
  // The newest incarnation of each node that this member has seen with a release before 0.6.0.
  std::map<NodeId, MemberId> old_release_members_;
};

}  // namespace interlock
