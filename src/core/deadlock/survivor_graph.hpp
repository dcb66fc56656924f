// An acyclic subgraph of a WaitForGraph, which grows as its requests are found to be no victims.
//
// At first no blocker leads anywhere. The owner connects each blocker to a request or a union of
// requests, or temporarily to a terminal. One depth-first search then finds the terminals that
// each vertex reaches, so a thousand reachability queries cost about as much as one. The search
// skips unconnected blockers 64 at a time, so its cost depends only on the connected ones.
#pragma once

#include "deadlock/terminal_set.hpp"
#include "deadlock/wait_for_graph.hpp"

namespace interlock::deadlock {

class SurvivorGraph {
 public:
  explicit SurvivorGraph(const WaitForGraph& graph);

  Vertex get_terminal_vertex(Terminal terminal) const { return first_terminal_ + terminal; }
  // Returns a vertex that reaches the same vertices as `request`.
  Vertex get_request_vertex(Vertex request) const;
  // Returns a vertex that leads to `first` and `second`, either of which may be kNoIndex. Call it
  // at most once per request.
  Vertex add_union(Vertex first, Vertex second);
  // A `target` of kNoIndex disconnects `blocker`.
  void connect_blocker(Vertex blocker, Vertex target);

  // Discards the results that the two queries below share. Needed after connect_blocker(), and
  // between queries of different kinds.
  void begin_search();
  // The same, and faster if many calls of find_terminals() follow.
  void begin_terminal_search();
  // `vertex` may be kNoIndex. The graph must have no cycle.
  TerminalSet find_terminals(Vertex vertex);
  // Returns the position of `vertex` in the postorder of the search. The graph may have cycles.
  std::uint32_t find_postorder_number(Vertex vertex);

 private:
  struct VertexState {
    Vertex first_target = kNoIndex;
    Vertex second_target = kNoIndex;
    std::uint32_t search_number = 0;  // `value` is valid up to this search.
    std::uint32_t value = 0;          // An index in sets_, or a postorder number.
  };

  struct Frame {
    Vertex vertex = 0;
    Vertex first_target = 0;
    Vertex second_target = 0;
  };

  // Returns the first vertex from `vertex` on that is not an unconnected blocker within its list.
  // Maps kNoIndex to the vertex of kNoTerminal.
  Vertex skip_unconnected_blockers(Vertex vertex) const;
  // Returns the value of `root`. The value of a vertex is combine() of the values of its targets.
  template <typename Combiner>
  std::uint32_t evaluate_vertex(Vertex root, Combiner&& combine);
  std::uint32_t unite_sets(std::uint32_t first_index, std::uint32_t second_index);

  const Vertex first_terminal_;
  PageVector<VertexState> states_;
  // A bit per vertex. It is clear for an unconnected blocker, unless that ends its list.
  PageVector<std::uint64_t> connected_words_;
  PageVector<TerminalSet> sets_;  // Set i has terminal i alone, and set 0 is empty.
  PageVector<Frame> frames_;
  std::uint32_t search_number_ = 0;
  VertexList postorder_;
  VertexList previous_postorder_;
};

}  // namespace interlock::deadlock
