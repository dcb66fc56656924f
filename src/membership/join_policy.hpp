// Decides when a starting node may add itself to the record.
#pragma once

#include <optional>
#include <string>

#include "membership/heartbeat_monitor.hpp"
#include "membership/membership_record.hpp"

namespace interlock {

enum class JoinAction : std::uint8_t { join, wait, fail };

struct JoinDecision {
  JoinAction action = JoinAction::join;
  std::string reason;
};

class JoinPolicy {
 public:
  // Both arguments must outlive the policy.
  JoinPolicy(const MembershipConfig& config, const HeartbeatMonitor& heartbeats)
      : config_(config), heartbeats_(heartbeats) {}

  // `heartbeats` must track the members of `record`.
  JoinDecision decide_join(MonotonicTime now, const MembershipRecord& record);

 private:
  JoinDecision decide_replacement(MonotonicTime now, const MemberEntry& previous) const;
  int count_running_newcomers(const MembershipRecord& record) const;

  const MembershipConfig& config_;
  const HeartbeatMonitor& heartbeats_;
  std::optional<MonotonicTime> start_time_;
};

}  // namespace interlock
