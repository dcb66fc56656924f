// Every change of the membership record, as a function with no I/O. The caller reads the record,
// applies a change, and stores the result with swap_record; after a mismatch it starts again.
// Each function keeps a valid record valid, and logs its event.
#pragma once

#include <optional>
#include <span>

#include "membership/membership_record.hpp"

namespace interlock {

struct Eviction {
  MemberId member = MemberId::none;
  EvictionEvidence evidence;
};

// Returns why the node of `config` can never join `record`, or nothing if it can.
std::optional<std::string> find_join_conflict(const MembershipRecord& record,
                                              const MembershipConfig& config);
// How long `node` must wait before it joins.
Duration get_rejoin_delay(const MembershipRecord& record, NodeId node);

// Requires no join conflict. Evicts the node's listed incarnation, if it has one, whose disk
// heartbeat had the age `previous_heartbeat_age`.
void add_member(MembershipRecord& record, const MembershipConfig& config,
                Duration previous_heartbeat_age, WallTime time);
// Both require current members, and start one new epoch.
void evict_members(MembershipRecord& record, std::span<const Eviction> evictions, MemberId decider,
                   WallTime time);
void remove_leaving_member(MembershipRecord& record, MemberId member, bool needs_recovery,
                           WallTime time);
// Does nothing unless `member` is a departure.
void remove_departure(MembershipRecord& record, MemberId member, MemberId finisher,
                      const DeparturePhases& phases);

// The operator's changes. `node` must be below kMaxNodeCount.

// Returns the evicted incarnation, which the caller fences after the swap, or MemberId::none if
// `node` is not a member and the record is unchanged.
MemberId evict_node(MembershipRecord& record, NodeId node, WallTime time);
// Makes later joins of `node` wait. Does not evict it. Returns whether the record changed.
bool keep_node_out(MembershipRecord& record, NodeId node, WallTime time);
// Undoes keep_node_out(), and ends the node's rejoin backoff. Returns whether the record changed.
bool admit_node(MembershipRecord& record, NodeId node, WallTime time);

}  // namespace interlock
