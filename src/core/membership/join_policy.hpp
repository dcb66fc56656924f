// Decides when a starting node may add itself to the record.
#pragma once

#include <array>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "membership/heartbeat_monitor.hpp"
#include "membership/membership_record.hpp"

namespace interlock {

enum class JoinAction : std::uint8_t { join, wait, fail };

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
  // Both arguments must outlive the policy.
  JoinPolicy(const MembershipConfig& config, const HeartbeatMonitor& heartbeats)
      : config_(config), heartbeats_(heartbeats) {}

  // `heartbeats` must track the members of `record`.
  JoinDecision decide_join(MonotonicTime now, const MembershipRecord& record);
  // At most one request for each member, and only after an eviction in a partition.
  std::vector<ProbeRequest> take_probe_requests() { return std::exchange(probe_requests_, {}); }
  void record_probe_result(MemberId member, bool is_reachable);

 private:
  void request_probes(const MembershipRecord& record);
  JoinDecision decide_rejoin(MonotonicTime now, const MembershipRecord& record, Duration delay);
  JoinDecision decide_replacement(MonotonicTime now, const MemberEntry& previous) const;
  int count_running_newcomers(const MembershipRecord& record) const;

  const MembershipConfig& config_;
  const HeartbeatMonitor& heartbeats_;
  std::optional<MonotonicTime> start_time_;
  std::vector<ProbeRequest> probe_requests_;
  std::array<MemberId, kMaxNodeCount> probed_members_{};
  NodeMask reached_nodes_ = 0;
  NodeMask failed_nodes_ = 0;  // At least one probe has failed.
};

}  // namespace interlock
