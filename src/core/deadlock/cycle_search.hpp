// Searches for cycles in a part of a WaitForGraph, from which requests can be removed.
//
// A search visits only the vertices of the current scope that are not removed, and its cost is
// linear in the size of the scope. No search recurses.
#pragma once

#include <vector>

#include "deadlock/wait_for_graph.hpp"

namespace interlock::deadlock {

class CycleSearch {
 public:
  CycleSearch(const WaitForGraph& graph, SliceRunner& runner) : graph_(graph), runner_(runner) {}

  // Appends every strongly connected component that has a cycle. Must be the first call.
  Task find_all_components(std::vector<VertexList>& components);
  // The same within `scope`, which becomes the current scope.
  Task find_components(const VertexList& scope, std::vector<VertexList>& components);
  // Whether the latest find_components() put `vertex`, which was in its scope, in a component.
  bool is_on_cycle(Vertex vertex) const { return states_[vertex].is_on_cycle; }

  Task set_scope(const VertexList& scope);
  // Sets `cycle` to a cycle through the request `start` with the fewest requests, or clears it.
  // The cycle begins with `start`, which may be removed, and omits the vertices of kind `set`.
  Task find_shortest_cycle(Vertex start, VertexList& cycle);
  // Sets `cycle` to a chordless cycle of `component`. Changes the current scope.
  Task find_chordless_cycle(const VertexList& component, VertexList& cycle);
  // Sets `cycle` to a shortest cycle through some request of `component`, the new scope.
  Task find_any_cycle(const VertexList& component, VertexList& cycle);

  void set_removed(Vertex request, bool is_removed) { states_[request].is_removed = is_removed; }
  bool is_removed(Vertex vertex) const { return states_[vertex].is_removed; }
  // Whether `vertex` is in the current scope and is not removed.
  bool is_usable(Vertex vertex) const {
    return states_[vertex].scope_number == scope_number_ && !states_[vertex].is_removed;
  }

 private:
  struct VertexState {
    std::uint32_t scope_number = 0;
    std::uint32_t search_number = 0;  // The latest search that visited the vertex.
    // In find_components(), the lowest reachable index in the component stack, or kNoIndex once
    // the vertex has left that stack. In find_shortest_cycle(), the predecessor.
    std::uint32_t link = 0;
    bool is_removed = false;
    bool is_on_cycle = false;
  };

  struct Frame {
    Vertex vertex = 0;
    std::uint32_t stack_index = 0;
    WaitForGraph::TargetRange remaining_targets;
  };

  bool is_visited(Vertex vertex) const { return states_[vertex].search_number == search_number_; }
  void enter_vertex(Vertex vertex);
  void follow_next_edge(Frame& frame);
  Task pop_component(std::uint32_t stack_index, std::vector<VertexList>& components);
  Task trace_cycle(Vertex start, Vertex last, VertexList& cycle);

  const WaitForGraph& graph_;
  SliceRunner& runner_;
  PageVector<VertexState> states_;
  std::uint32_t scope_number_ = 0;
  std::uint32_t search_number_ = 0;
  PageVector<Frame> frames_;
  VertexList stack_;
  VertexList next_layer_;
};

}  // namespace interlock::deadlock
