// Searches for cycles in a part of a WaitForGraph, from which requests can be removed.
//
// A search visits only the vertices of the current scope that are not removed, and its cost is
// linear in the size of the scope. No search recurses.
#pragma once

#include <vector>

#include "deadlock/wait_for_graph.hpp"

namespace interlock::deadlock {

// The requests of a cycle, each followed by the blocker through which it waits for the next.
using Cycle = VertexList;

struct CycleConstraint {
  std::uint64_t min_victim_cost = 0;  // Of each request's transaction.
  // No edge may need the requested mode of a removed request other than the start.
  bool avoids_removed_modes = false;
  WallTime end_time = WallTime::max();  // Each other request has an earlier dispatch_time.
};

class CycleSearch {
 public:
  explicit CycleSearch(const WaitForGraph& graph)
      : graph_(graph), states_(graph.get_vertex_count()) {}

  // Returns every strongly connected component that has a cycle, each in ascending order. Must be
  // the first call.
  std::vector<VertexList> find_all_components();
  // Whether that call put `vertex` in a component. Valid until the scope changes.
  bool is_on_cycle(Vertex vertex) const { return states_[vertex].component_index != kNoIndex; }
  // Whether it also put the first target of `blocker` in the same component.
  bool is_edge_on_cycle(Vertex blocker) const {
    return is_on_cycle(blocker) && states_[graph_[blocker].first_target].component_index ==
                                       states_[blocker].component_index;
  }

  void set_scope(const VertexList& scope);
  // Returns a cycle through the request `start` with the fewest requests, or an empty list. The
  // cycle begins with `start`, which may be removed.
  Cycle find_shortest_cycle(Vertex start, CycleConstraint constraint = {});
  // Returns every vertex of the first cycle that a search of `scope` meets, or an empty list.
  // Changes the current scope.
  VertexList find_first_cycle(const VertexList& scope);
  // Returns, in ascending order, the vertices that lie on every cycle of the strongly connected
  // `scope`. `cycle` is a result of find_first_cycle(scope).
  VertexList find_common_vertices(const VertexList& scope, const VertexList& cycle);
  // Returns the usable vertices of `scope` in topological order, which needs them to be acyclic.
  VertexList sort_topologically(const VertexList& scope);

  void set_removed(Vertex request, bool is_removed) { states_[request].is_removed = is_removed; }
  bool is_removed(Vertex vertex) const { return states_[vertex].is_removed; }
  // Whether `vertex` blocks by the requested mode of a removed request other than `start`.
  bool needs_removed_mode(Vertex vertex, Vertex start) const;

  // The vertices that all calls so far have visited.
  std::uint64_t get_step_count() const { return step_count_; }

 private:
  struct VertexState {
    std::uint32_t scope_number = 0;
    std::uint32_t search_number = 0;  // The latest search that visited the vertex.
    // In Tarjan's search, the lowest reachable index in the component stack, or kNoIndex once
    // the vertex has left that stack. In find_shortest_cycle(), the predecessor. The other
    // searches store a count or an index here.
    std::uint32_t link = 0;
    std::uint32_t component_index = kNoIndex;
    bool is_removed = false;
  };

  struct Frame {
    Vertex vertex = 0;
    std::uint32_t stack_index = 0;
    // The targets that the search has not followed yet.
    Vertex first_target = kNoIndex;
    Vertex second_target = kNoIndex;
  };

  bool is_usable(Vertex vertex) const {
    return vertex != kNoIndex && states_[vertex].scope_number == scope_number_ &&
           !states_[vertex].is_removed;
  }
  bool is_visited(Vertex vertex) const { return states_[vertex].search_number == search_number_; }
  // Calls handle_edge(source, target) for each edge to a visited vertex, until that returns false.
  // Returns the number of components.
  template <typename EdgeHandler>
  std::uint32_t label_components(const VertexList& scope, EdgeHandler&& handle_edge);
  void enter_vertex(Vertex vertex);
  void leave_vertex(std::uint32_t& component_count);
  template <typename Visitor>
  void visit_targets(Vertex vertex, Visitor&& visit) const;
  Cycle trace_cycle(Vertex start, Vertex last) const;

  const WaitForGraph& graph_;
  HugePageVector<VertexState> states_;
  std::uint32_t scope_number_ = 0;
  std::uint32_t search_number_ = 0;
  std::uint64_t step_count_ = 0;
  HugePageVector<Frame> frames_;
  VertexList stack_;
  VertexList next_layer_;
};

}  // namespace interlock::deadlock
