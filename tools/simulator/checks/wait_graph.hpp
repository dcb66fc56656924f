// The deadlock oracle: the wait-for graph of docs/internals/deadlocks.md, and a brute-force
// execution of the grant rule that must agree with it.
#pragma once

#include <bitset>
#include <boost/container/flat_map.hpp>
#include <vector>

#include "simulator/checks/model.hpp"

namespace interlock::simulator {

inline constexpr std::size_t kVertexCapacity = 512;
// The limit for random workloads, since the cost of each change is quadratic in it.
inline constexpr std::size_t kMaxVertexCount = 64;

// Bit i stands for vertex i.
using VertexMask = std::bitset<kVertexCapacity>;

// The locks that an analysis covers. Requests and held modes newer than `latest_time` add no edge.
struct WaitScope {
  TrueTime latest_time = kEndOfTime;
  bool includes_evicted_members = false;

  bool includes_member(const Member& member) const {
    return includes_evicted_members
               ? !member.has_exited
               : member.is_live() && !member.is_paused && member.resume_time <= latest_time;
  }
  bool includes_hold(const Lock& lock) const {
    return lock.held_mode && lock.held_since.time <= latest_time && includes_member(*lock.owner);
  }
  bool includes_request(const Lock& lock) const {
    return lock.request && lock.request->can_wait() && !lock.request->is_cancelled &&
           lock.request->get_start_time() <= latest_time &&
           (lock.request->predecessor == nullptr ||
            (lock.request->queued && lock.request->queued->time <= latest_time)) &&
           lock.held_since.time <= latest_time && includes_member(*lock.owner);
  }
  // Whether `lock` has an undelivered grant, and is therefore first in a queue that is served no
  // later than that of `request`.
  bool includes_grant_ahead_of(const Lock& lock, const Request& request) const {
    return lock.request && lock.request->accepted && !lock.request->is_cancelled &&
           lock.request->accepted->time <= latest_time && lock.held_since.time <= latest_time &&
           includes_member(*lock.owner) &&
           (lock.request->kind == RequestKind::conversion || request.kind == RequestKind::new_lock);
  }
};

struct WaitGraph {
  struct Vertex {
    const Lock* lock = nullptr;
    Step request_step = 0;
    VertexMask successors;

    bool operator==(const Vertex&) const = default;
  };

  std::vector<Vertex> vertices;
  boost::container::flat_map<const Lock*, std::size_t> lock_vertices;
  boost::container::flat_map<TransactionNumber, VertexMask> transaction_vertices;

  bool operator==(const WaitGraph&) const = default;

  // Returns the vertices from which a cycle can be reached.
  VertexMask find_deadlocked_vertices() const;
  bool is_on_cycle(std::size_t vertex, const VertexMask& excluded_vertices) const;
  // Returns the strongly connected component of `vertex`, which is empty if that is on no cycle.
  VertexMask find_component(std::size_t vertex) const;
  // Returns a superset of the vertices on a simple cycle with `vertex`: its component, without each
  // vertex for which one other lies on all paths in both directions.
  VertexMask find_cycle_neighbors(std::size_t vertex) const;

 private:
  // Includes `vertex`.
  VertexMask find_predecessors(std::size_t vertex, const VertexMask& excluded_vertices) const;
  VertexMask find_reachable_vertices(std::size_t vertex, const VertexMask& excluded_vertices) const;
};

// The vertices are the requests that can wait, at most kVertexCapacity.
WaitGraph build_wait_graph(const Model& model, const WaitScope& scope);

// Ends each transaction that has no request pending, grants what the grant rule allows, and
// repeats. Returns the vertices that are never granted. Every vertex must be queued, with no grant
// in flight.
VertexMask find_ungrantable_vertices(const WaitGraph& graph, const WaitScope& scope);

}  // namespace interlock::simulator
