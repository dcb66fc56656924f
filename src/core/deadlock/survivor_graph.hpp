// An acyclic subgraph of a WaitForGraph, which grows as its requests are found to be no victims.
//
// The requests divide each list of blockers into segments. A segment is one vertex, which leads to
// the segment ahead of it and to the targets of its connected blockers. It joins the graph at its
// first use, so the segments of victims cost nothing. A request needs no vertex besides its
// segments, and a transaction needs one only if it has several requests. Not thread-safe.
#pragma once

#include "deadlock/acyclic_graph.hpp"
#include "deadlock/sparse_bitset.hpp"
#include "deadlock/wait_for_graph.hpp"

namespace interlock::deadlock {

class SurvivorGraph {
 public:
  using Index = AcyclicGraph::Index;  // Of a segment or a transaction.
  using IndexSpan = AcyclicGraph::IndexSpan;

  // Only `requests`, and the blockers that they lead to, may be used.
  SurvivorGraph(const WaitForGraph& graph, std::span<const Vertex> requests);

  Index get_segment(Vertex blocker) const { return segments_[blocker]; }
  // Returns a value that does not descend from `segments` to any segment that reaches them.
  std::uint64_t get_source_rank(IndexSpan segments) const;
  // Returns a lower bound of the source rank of the segments that reach any of `segments`.
  std::uint64_t get_target_rank(IndexSpan segments) const;
  void prefetch_segments(IndexSpan segments) const;

  Index add_transaction(std::uint32_t transaction_index);
  void add_segments(IndexSpan segments);
  // Adds an edge from each of `sources` to each of `targets`. None may close a cycle.
  void add_edges(IndexSpan sources, IndexSpan targets);
  // A path within one list is found only if either of its ends has been added.
  bool has_path(IndexSpan sources, IndexSpan targets);

  void commit_changes();
  // Removes what was added since commit_changes().
  void roll_back_changes();
  std::uint64_t get_step_count() const { return acyclic_graph_.get_step_count(); }

 private:
  // Returns the number of segments. The first and the last are sentinels.
  Index divide_lists(std::span<const Vertex> requests);
  // These return the nearest added segment of the same list, or kNoIndex. That may be `index`
  // itself, as it is for a transaction.
  Index find_segment_ahead(Index index) const;
  Index find_segment_behind(Index index) const;

  const WaitForGraph& graph_;
  HugePageVector<Index> segments_;              // By vertex.
  HugePageVector<std::uint32_t> list_numbers_;  // By segment. The front of a list is last.
  const Index segment_count_;
  SparseBitset added_segments_;
  std::vector<Index> uncommitted_segments_;
  AcyclicGraph acyclic_graph_;
  std::vector<Index> sources_;
  std::vector<Index> targets_;
};

}  // namespace interlock::deadlock
