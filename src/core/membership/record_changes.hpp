// Every change of the membership record, as a function with no I/O. The caller reads the record,
// applies a change, and stores the result with swap_record; after a mismatch it starts again.
// Each function keeps a valid record valid, logs its events, and starts at most one epoch.
#pragma once

#include <optional>
#include <span>

#include "membership/membership_record.hpp"

namespace interlock {

struct Eviction {
  MemberId member = MemberId::none;
  EvictionEvidence evidence;
};

struct Demotion {
  NodeId node = 0;
  DemotionEvidence evidence;
};

// Returns why the node of `config` can never join `record`, or nothing if it can.
std::optional<std::string> find_join_conflict(const MembershipRecord& record,
                                              const MembershipConfig& config);
// Every member, unless `range` includes the active protocol version.
NodeMask find_incompatible_nodes(const MembershipRecord& record, ProtocolRange range);
// The members whose highest protocol version is below `version`.
NodeMask find_nodes_without_version(const MembershipRecord& record, std::uint32_t version);

// Requires no join conflict. Evicts the incompatible members, and the node's listed incarnation, if
// it has one, whose disk heartbeat had the age `previous_heartbeat_age`. A new cluster's
// active version is this release's. Otherwise it rises only if it is below the node's lowest.
void add_member(MembershipRecord& record, const MembershipConfig& config,
                Duration previous_heartbeat_age, WallTime time);
// Both require current members, and start one new epoch.
void evict_members(MembershipRecord& record, std::span<const Eviction> evictions, MemberId decider,
                   WallTime time);
void remove_leaving_member(MembershipRecord& record, MemberId member, bool needs_recovery,
                           bool may_still_write, WallTime time);
// Does nothing unless `member` is a departure.
void remove_departure(MembershipRecord& record, MemberId member, MemberId finisher,
                      const DeparturePhases& phases);
// Requires a serving member other than the last. Starts a new epoch.
void demote_member(MembershipRecord& record, const Demotion& demotion, MemberId decider,
                   WallTime time);
// Requires demoted members that are not drained. Starts a new epoch.
void promote_members(MembershipRecord& record, NodeMask nodes, MemberId decider, WallTime time);

// The operator's changes. `node` must be below kMaxNodeCount.

// Returns the evicted incarnation, which the caller fences after the swap, or MemberId::none if
// `node` is not a member and the record is unchanged.
MemberId evict_node(MembershipRecord& record, NodeId node, WallTime time);
// Makes later joins of `node` wait. Does not evict it. Returns whether the record changed.
bool exclude_node(MembershipRecord& record, NodeId node, WallTime time);
// Undoes exclude_node(), and ends the node's rejoin backoff. Returns whether the record changed.
bool admit_node(MembershipRecord& record, NodeId node, WallTime time);
// Keeps `node` and its later incarnations demoted, except while every member is drained. Returns
// whether the record changed.
bool drain_node(MembershipRecord& record, NodeId node, WallTime time);
// The same, but a serving member first retires, and demotes itself once it has handed over.
bool begin_drain(MembershipRecord& record, NodeId node, WallTime time);
// Begins or ends the retirement of a serving member. A drained one is demoted at its end. Returns
// whether the record has changed.
bool set_retirement(MembershipRecord& record, NodeId node, bool is_retiring, WallTime time);
// Undoes drain_node(), and promotes `node` whatever the cause of its demotion. Returns whether the
// record changed.
bool undrain_node(MembershipRecord& record, NodeId node, WallTime time);

// Shards that move during a recovery stay frozen until its end. So an operator's change of the role
// of `node` must not move any while this is true.
bool must_keep_shards(const MembershipRecord& record, NodeId node);
// These are undrain_node() and the end of a retirement under that rule. The node then stays
// demoted, like one that has joined, until the members promote it.
bool request_undrain(MembershipRecord& record, NodeId node, WallTime time);
bool cancel_retirement(MembershipRecord& record, NodeId node, WallTime time);
// Makes `version` active in a new epoch, if it is higher and every member supports it. Returns
// whether the record changed.
bool raise_protocol_version(MembershipRecord& record, std::uint32_t version);

// Whether one more member may cease to be provisional without exceeding kMaxDepartureCount.
bool has_room_for_departure(const MembershipRecord& record);
// Whether, after one more epoch, each member can still depart in an epoch of its own.
bool has_spare_epoch(const MembershipRecord& record);

}  // namespace interlock
