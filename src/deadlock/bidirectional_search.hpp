// Finds a cycle through one removed request by searching forward and backward in turn.
//
// It stops when the two searches meet or either one ends, so it visits far fewer vertices than a
// forward search of a large component. The first search reverses the edges of the whole graph.
#pragma once

#include <array>
#include <vector>

#include "deadlock/cycle_search.hpp"

namespace interlock::deadlock {

class BidirectionalSearch {
 public:
  // Uses the current scope and the removed requests of `search`.
  BidirectionalSearch(const WaitForGraph& graph, SliceRunner& runner, const CycleSearch& search)
      : graph_(graph), runner_(runner), search_(search) {}

  // Like CycleSearch::find_shortest_cycle(), but the cycle need not be the shortest. The scope
  // must have no cycle.
  Task find_cycle(Vertex start, VertexList& cycle);

 private:
  struct Visit {
    std::uint32_t search_number = 0;
    Vertex previous = 0;  // The neighbor toward the start.
  };

  struct Direction {
    std::vector<Visit> visits;  // By vertex.
    VertexList queue;
    std::size_t queue_index = 0;
  };

  Task reverse_edges();
  // Returns whether the other direction has visited `vertex` too.
  bool visit_vertex(std::size_t direction_index, Vertex vertex, Vertex previous);
  Task trace_cycle(Vertex start, Vertex forward_end, Vertex backward_end, VertexList& cycle);

  const WaitForGraph& graph_;
  SliceRunner& runner_;
  const CycleSearch& search_;
  AdjacencyLists reversed_edges_;
  std::array<Direction, 2> directions_;  // Forward, then backward.
  std::uint32_t search_number_ = 0;
};

}  // namespace interlock::deadlock
