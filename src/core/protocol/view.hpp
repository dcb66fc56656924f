// The membership as the lock protocol sees it.
#pragma once

#include <algorithm>
#include <array>
#include <string>
#include <vector>

#include "base/member_id.hpp"
#include "base/time.hpp"
#include "protocol/lockspace_table.hpp"
#include "protocol/unknown_fields.hpp"

namespace interlock {

// An incarnation that is no longer a member, and whose locks are still in force.
struct Departure {
  static constexpr std::size_t kRequiredFieldCount = 6;

  MemberId member = MemberId::none;
  bool is_graceful = false;     // It left by itself, and stopped handing over grants first.
  bool needs_recovery = false;  // It may have left writes unfinished.
  // It had a handler, or a member has had one since. Only a member with a handler may recover it.
  bool had_recovery_handler = false;
  Duration lease_period{};
  MemberId recoverer = MemberId::none;  // The incarnation that last claimed its recovery.
  // Its recovery handler has completed. Only its persistent locks remain, until they have guards.
  bool is_repaired = false;
  UnknownFields unknown_fields;
};

struct View {
  // Rises by one with each change of `members` or their roles. `departures` also shrinks,
  // or is repaired, within an epoch. A node may skip epochs.
  std::uint32_t epoch = 0;
  // The active version. It changes only with the epoch, and nothing of a later one may be sent.
  std::uint32_t protocol_version = 0;
  NodeMask nodes = 0;
  // Members that are no directory node, master or witness. Never all of `nodes`.
  NodeMask demoted_nodes = 0;
  // Serving members that hand their resources over, and are no directory node or witness. Never
  // all.
  NodeMask retiring_nodes = 0;
  NodeMask nodes_with_recovery_handler = 0;
  std::array<MemberId, kMaxNodeCount> members{};     // MemberId::none outside `nodes`.
  std::array<std::string, kMaxNodeCount> addresses;  // "host:port" of each member.
  std::vector<Departure> departures;
  // The epoch in which each member last joined, was demoted or was promoted. It reveals a demotion
  // and a promotion in epochs that this node has skipped.
  std::array<std::uint32_t, kMaxNodeCount> role_epochs{};
  // The random number with which each member joined.
  std::array<std::uint64_t, kMaxNodeCount> join_tokens{};
  LockspaceTable lockspaces;  // It changes within an epoch.

  NodeMask get_serving_nodes() const { return nodes & ~demoted_nodes; }
  NodeMask get_directory_nodes() const { return get_serving_nodes() & ~retiring_nodes; }
  bool is_demoted(NodeId node) const { return (demoted_nodes & get_node_bit(node)) != 0; }

  bool contains(MemberId member) const {
    return member != MemberId::none && members[get_node(member)] == member;
  }

  bool has_departure(MemberId member) const {
    return std::ranges::find(departures, member, &Departure::member) != departures.end();
  }

  // Returns the member of `candidates` that joined first, or MemberId::none. A join never changes
  // the result once there is one.
  MemberId get_oldest_member(NodeMask candidates) const {
    MemberId oldest = MemberId::none;
    visit_nodes(candidates & nodes, [&](NodeId node) {
      if (oldest == MemberId::none || members[node] < oldest) {
        oldest = members[node];
      }
    });
    return oldest;
  }

  // The member that writes the lock log. It stays so until it departs.
  MemberId get_keeper() const { return get_oldest_member(nodes); }

  // Returns the member of `candidates` that has claimed a recovery, or else the oldest one.
  MemberId select_recoverer(NodeMask candidates) const {
    NodeMask claimants = 0;
    for (const Departure& departure : departures) {
      claimants |= contains(departure.recoverer) ? get_node_bit(get_node(departure.recoverer)) : 0;
    }
    return get_oldest_member((claimants & candidates) != 0 ? claimants & candidates : candidates);
  }
};

}  // namespace interlock
