// What forbids a step of a rolling upgrade. Each function is pure, and each text is an imperative
// or a cause with no unescaped bytes of a user.
#pragma once

#include "admin/client/cluster_client.hpp"

namespace interlock::admin {

// The disk service or a voter.
struct ServiceRelease {
  std::string name;
  std::optional<std::string> release;  // Empty if it has not answered.
};

// Returns the steps that must precede the activation of kMaxProtocolVersion by a command of
// `release`. Returns none if that version is active.
std::vector<std::string> list_finalization_blockers(const ClusterConfig& config,
                                                    const MembershipRecord& record,
                                                    const std::vector<ServiceRelease>& services,
                                                    std::string_view release);

// Returns why the cluster could not bear another failure once `node` has stopped. `record` is at
// least as new as that of `survey`.
std::vector<std::string> list_node_stop_risks(const Survey& survey, const MembershipRecord& record,
                                              NodeId node);
// Whether `node` can retire now, without freezing the shards that move.
bool can_hand_over(const Survey& survey, const MembershipRecord& record, NodeId node);
// Whether another member answers and will stay, so that it can take those shards now or later.
bool has_successor(const Survey& survey, const MembershipRecord& record, NodeId node);
// Returns why the other voters could not replace `voter_id`, or let it catch up afterwards.
std::vector<std::string> list_voter_stop_risks(const Survey& survey, std::size_t voter_id);

}  // namespace interlock::admin
