// The wait-for graph of one WaitTable, in a size that is linear in the table's.
//
// Request r waits for (a) each request ahead of it in its resource's queues, and (b) each request
// of a transaction that has another lock on the resource whose effective mode conflicts with r.
// The effective mode is the requested mode of a lock queued ahead of r, otherwise the held mode.
//
// The requests for one mode on one resource share a linked list of blockers, and each leads to the
// part of it that is ahead. A conversion has a second list, of the conversions behind it.
//
// Only locks that overlap wait for each other. So a resource with n ranges has such lists for each
// biclique of overlap_cover.hpp. That makes O(n log n) vertices, and O(log n) lists per request.
//
// Invariants:
//   1. A request waits for another exactly when a path of intermediate vertices connects them.
//   2. Every cycle contains a request and a blocker.
//   3. The vertex of a request equals its index in WaitTable::get_locks().
//   4. The second target of a blocker is the preceding vertex, or kNoIndex at the end of its list.
#pragma once

#include <span>

#include "deadlock/overlap_cover.hpp"
#include "deadlock/wait_table.hpp"
#include "lock/mode.hpp"

namespace interlock::deadlock {

using Vertex = std::uint32_t;
using VertexList = HugePageVector<Vertex>;

enum class VertexKind : std::uint8_t {
  request,      // Leads to its lists of blockers. Only its second target can be a fork.
  fork,         // Leads likewise to further lists of one request.
  transaction,  // Leads to one request of a transaction, and to its other requests.
  // The other kinds are blockers. Their first target is:
  held_mode,       // the transaction of a lock that blocks by its held mode;
  requested_mode,  // the transaction of a lock that blocks by its requested mode alone;
  queue_position,  // a compatible request, which blocks only by being ahead.
};

struct VertexData {
  Vertex first_target = kNoIndex;
  Vertex second_target = kNoIndex;
  std::uint32_t lock_index = 0;
  VertexKind kind = VertexKind::request;
  // Its first target waits only for what the rest of its list leads to, so no chordless cycle uses
  // it.
  bool is_redundant = false;

  bool is_blocker() const { return kind >= VertexKind::held_mode; }
};

class WaitForGraph {
 public:
  // `table` must outlive the graph.
  explicit WaitForGraph(const WaitTable& table);

  const WaitTable& get_table() const { return table_; }
  std::uint32_t get_vertex_count() const { return vertices_.size(); }
  const VertexData& operator[](Vertex vertex) const { return vertices_[vertex]; }
  bool is_request(Vertex vertex) const { return vertex < table_.get_wait_count(); }
  const ReportedLock& get_lock(Vertex vertex) const {
    return table_.get_locks()[is_request(vertex) ? vertex : vertices_[vertex].lock_index];
  }
  const ReportedTransaction& get_transaction(Vertex vertex) const {
    return table_.get_transactions()[get_lock(vertex).transaction_index];
  }
  // Calls visit(blocker) with the first vertex of each list that `request` leads to.
  template <typename Visitor>
  void visit_awaited_lists(Vertex request, Visitor&& visit) const {
    Vertex vertex = request;
    for (; vertex != kNoIndex && !vertices_[vertex].is_blocker();
         vertex = vertices_[vertex].second_target) {
      if (vertices_[vertex].first_target != kNoIndex) {
        visit(vertices_[vertex].first_target);
      }
    }
    if (vertex != kNoIndex) {
      visit(vertex);
    }
  }

 private:
  enum class Queue : std::uint8_t { granted, converting, waiting };

  // The fields of a ReportedLock that the edges depend on, stored by resource.
  struct QueuedLock {
    std::uint64_t sequence = 0;
    std::uint32_t index = 0;
    Vertex transaction = kNoIndex;
    Queue queue = Queue::granted;
    Mode held_mode = Mode::NL;
    Mode effective_mode = Mode::NL;  // For the requests behind it.

    bool is_request_for(Mode mode) const {
      return queue != Queue::granted && effective_mode == mode;
    }
  };

  bool can_wait(std::uint32_t lock_index) const;
  // Returns the vertex of each transaction, which is kNoIndex if it has no request.
  VertexList add_requests_and_transactions();
  // `locks` are in the order of their queues.
  void add_resource(std::span<const QueuedLock> locks);
  void add_resource_with_ranges(std::span<const QueuedLock> locks);
  void add_blockers_ahead(std::span<const QueuedLock> locks, Mode mode);
  void add_conversions_behind(std::span<const QueuedLock> conversions, Mode mode);
  // `requests` and `blockers` are indexes in `locks`. Only the requests for `mode` get lists.
  void add_overlapping_blockers(std::span<const QueuedLock> locks, RangeIndexSpan requests,
                                RangeIndexSpan blockers, Mode mode);
  void add_awaited_list(Vertex request, Vertex blockers);
  // These return the list `blockers`, extended by `lock` if that blocks a request for `mode`.
  Vertex add_blocker_ahead(const QueuedLock& lock, Mode mode, Vertex blockers, bool has_same_range);
  Vertex add_blocker_behind(const QueuedLock& conversion, Mode mode, Vertex blockers);
  Vertex add_vertex(const VertexData& data);

  const WaitTable& table_;
  HugePageVector<VertexData> vertices_;
};

}  // namespace interlock::deadlock
