// The wait-for graph of one WaitTable, in a size that is linear in the table's.
//
// Request r waits for (a) each request ahead of it in its resource's queues, and (b) each request
// of a transaction that has another lock on the resource whose effective mode conflicts with r.
// The effective mode is the requested mode of a lock queued ahead of r, otherwise the held mode.
//
// Invariants:
//   1. A request waits for another exactly when a path of intermediate vertices connects them.
//      The exception is a resource that no cycle can cross: its requests have no outgoing edges.
//   2. Every cycle contains a request and an intermediate vertex.
//   3. The vertex of a request equals its index in WaitTable::get_locks().
//   4. A request lists the locks that block it before its queue, and a queue lists its head first.
#pragma once

#include <array>
#include <iterator>
#include <vector>

#include "deadlock/sliced_task.hpp"
#include "deadlock/wait_table.hpp"
#include "lock/mode.hpp"

namespace interlock::deadlock {

using Vertex = std::uint32_t;
using VertexList = PageVector<Vertex>;

enum class VertexKind : std::uint8_t {
  request,
  held_lock,       // Leads to the transaction of a lock that blocks by its held mode.
  requested_lock,  // Leads to the transaction of a lock that blocks by its requested mode alone.
  set,             // A transaction, or a union of two vertices, such as a prefix of a queue.
};

class WaitForGraph {
 public:
  // The targets of one vertex's edges, the latest edge first. It is its own iterator.
  class TargetRange {
   public:
    TargetRange(const WaitForGraph& graph, std::uint32_t edge_index)
        : graph_(&graph), edge_index_(edge_index) {}

    TargetRange begin() const { return *this; }
    std::default_sentinel_t end() const { return {}; }
    bool operator==(std::default_sentinel_t) const { return edge_index_ == kNoIndex; }
    Vertex operator*() const { return graph_->edges_[edge_index_].target; }
    void operator++() { edge_index_ = graph_->edges_[edge_index_].next_index; }

   private:
    const WaitForGraph* graph_;
    std::uint32_t edge_index_;
  };

  // `table` must outlive the graph, and must not change after build_edges() has started.
  WaitForGraph(const WaitTable& table, SliceRunner& runner) : table_(table), runner_(runner) {}

  // Leaves the graph without vertices if no resource can be on a cycle.
  Task build_edges();

  std::uint32_t get_vertex_count() const { return vertices_.size(); }
  VertexKind get_kind(Vertex vertex) const { return vertices_[vertex].kind; }
  bool is_request(Vertex vertex) const { return vertex < table_.get_wait_count(); }
  // These three are defined for every kind except `set`.
  std::uint32_t get_lock_index(Vertex vertex) const { return vertices_[vertex].lock_index; }
  const ReportedLock& get_lock(Vertex vertex) const {
    return table_.get_locks()[get_lock_index(vertex)];
  }
  const ReportedTransaction& get_transaction(Vertex vertex) const {
    return table_.get_transactions()[get_lock(vertex).transaction_index];
  }

  TargetRange list_targets(Vertex vertex) const {
    return {*this, vertices_[vertex].first_edge_index};
  }

 private:
  struct Edge {
    Vertex target = 0;
    std::uint32_t next_index = kNoIndex;  // The next edge from the same vertex.
  };

  struct VertexData {
    std::uint32_t first_edge_index = kNoIndex;
    std::uint32_t lock_index = kNoIndex;
    VertexKind kind = VertexKind::set;
  };

  // One resource's locks, as indexes into the table.
  struct ResourceLocks {
    VertexList queue;
    PageVector<std::uint32_t> holders;
    ModeMask requested_modes = 0;
  };

  // For each requested mode, the vertex that stands for the locks that block it, or kNoIndex.
  using BlockerSets = std::array<Vertex, kModeCount>;

  Task add_request_vertices();
  Task add_resource(std::uint32_t resource_index);
  Task add_edges_to_locks_ahead(const ResourceLocks& locks);
  Task add_edges_to_converters_behind(const ResourceLocks& locks);
  // Returns the vertex of the lock, or kNoIndex if `blocked_modes` is empty.
  Vertex add_blocker(BlockerSets& sets, ModeMask blocked_modes, VertexKind kind,
                     std::uint32_t lock_index);
  void add_edge_to_own_hold(Vertex request);
  Vertex add_union(Vertex set, Vertex member);
  Vertex add_vertex(VertexKind kind, std::uint32_t lock_index);
  void add_edge(Vertex source, Vertex target);

  const WaitTable& table_;
  SliceRunner& runner_;
  PageVector<VertexData> vertices_;
  PageVector<Edge> edges_;
  // For each transaction, the vertex of its latest holder in add_edges_to_locks_ahead().
  VertexList latest_holds_;
};

}  // namespace interlock::deadlock
