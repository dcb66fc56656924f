// The backoffs of a node that fails repeatedly, which the record keeps across its incarnations.
// They compare the wall clocks of different hosts, so a wrong clock can change a delay.
#pragma once

#include "membership/membership_record.hpp"

namespace interlock {

// How long `node` must wait before it joins.
Duration get_rejoin_delay(const MembershipRecord& record, NodeId node);
// Whether that delay counts only while the disk answers `node` in time to keep a lease.
bool needs_disk_check(const MembershipRecord& record, NodeId node);
// Whether the members evicted `node` shortly before `time`.
bool has_failed_recently(const MembershipRecord& record, NodeId node, WallTime time);
// How long the demoted `node` must be healthy before its promotion.
Duration get_promotion_delay(const MembershipRecord& record, NodeId node);

// Must precede the removal of the entry of `node`.
void record_eviction(MembershipRecord& record, NodeId node, const EvictionEvidence& evidence,
                     WallTime time);
// Both are for automatic changes only.
void record_demotion(MembershipRecord& record, NodeId node, WallTime time);
void record_promotion(MembershipRecord& record, NodeId node, WallTime time);
// Returns whether `node` had a backoff.
bool end_rejoin_backoff(MembershipRecord& record, NodeId node);
void erase_node_history(MembershipRecord& record, NodeId node);

}  // namespace interlock
