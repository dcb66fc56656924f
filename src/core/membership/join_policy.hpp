// Decides when a starting node may add itself to the record.
#pragma once

#include <array>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "membership/heartbeat_monitor.hpp"
#include "membership/lease.hpp"
#include "membership/unfence_policy.hpp"

namespace interlock {

enum class JoinAction : std::uint8_t {
  join,
  wait,
  evict_previous,  // And then wait. No member is left to make that incarnation's fence pending.
  fail,
};

struct JoinDecision {
  JoinAction action = JoinAction::join;
  std::string reason;
};

// Asks the driver to connect to `member` until that succeeds, and to report each result.
struct ProbeRequest {
  MemberId member = MemberId::none;
  std::string address;
};

class JoinPolicy {
 public:
  // The arguments must outlive the policy.
  JoinPolicy(const MembershipConfig& config, const MembershipTiming& timing,
             const HeartbeatMonitor& heartbeats, UnfencePolicy& unfence_policy)
      : config_(config),
        timing_(timing),
        heartbeats_(heartbeats),
        unfence_policy_(unfence_policy),
        trial_lease_(config.timing.lease_period) {}

  // `heartbeats` must track the members of `record`.
  JoinDecision decide_join(MonotonicTime now, const MembershipRecord& record);
  // The sum of the finite waits that decide_join() has imposed, each kind once. A timeout of the
  // join must not count them, since the next attempt would start them again.
  Duration get_required_duration() const {
    return heartbeat_wait_ + rejoin_wait_ + unfence_policy_.get_required_duration();
  }
  // At most one request for each member, and only after an eviction in a partition.
  std::vector<ProbeRequest> take_probe_requests() { return std::exchange(probe_requests_, {}); }
  void record_probe_result(MemberId member, bool is_reachable);
  // The disk has answered the periodic read that was sent at `send_time`.
  void record_disk_read(MonotonicTime now, MonotonicTime send_time) {
    trial_lease_.record_renewal(now, send_time);
  }

 private:
  void request_probes(const MembershipRecord& record);
  JoinDecision decide_rejoin(MonotonicTime now, const MembershipRecord& record, Duration delay);
  JoinDecision decide_disk_check(MonotonicTime now, Duration delay) const;
  JoinDecision decide_version_change(MonotonicTime now, const MembershipRecord& record) const;
  JoinDecision decide_replacement(MonotonicTime now, const MemberEntry& previous) const;
  bool is_running(NodeId node) const;
  bool has_stopped(MonotonicTime now, NodeId node, Duration required_age) const;
  int count_unestablished_members(const MembershipRecord& record) const;

  const MembershipConfig& config_;
  const MembershipTiming& timing_;
  const HeartbeatMonitor& heartbeats_;
  UnfencePolicy& unfence_policy_;
  Lease trial_lease_;  // The lease that this node would have if its reads were renewals.
  std::optional<MonotonicTime> start_time_;
  Duration heartbeat_wait_{};  // Until a heartbeat counts as stopped.
  Duration rejoin_wait_{};
  std::vector<ProbeRequest> probe_requests_;
  std::array<MemberId, kMaxNodeCount> probed_members_{};
  NodeMask reached_nodes_ = 0;
  NodeMask failed_nodes_ = 0;  // At least one probe has failed.
};

}  // namespace interlock
