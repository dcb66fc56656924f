// Selects the requests to cancel in one WaitForGraph.
//
// Each victim has a cycle that contains no other victim and no lower victim cost. The victims break
// every cycle, except some that depend on the requested mode of another request.
//
// In a chordless cycle the preference is: the lowest victim cost, a request on all overlapping
// cycles, the later of two converters on one resource, the fewest locks, the latest first request.
//
// The cost is linear for a strongly connected component that needs few victims or only converters.
// Other components are left to BulkSelector, which does not look for overlapping cycles.
#pragma once

#include <vector>

#include "deadlock/cycle_search.hpp"

namespace interlock::deadlock {

struct SelectionLimits {
  // The vertices that methods of quadratic cost may visit, in all components together.
  std::uint64_t step_count = 2'000'000;
};

struct Selection {
  VertexList victims;
  // Each begins with its victim. Only some of BulkSelector's victims have one: it costs a search.
  std::vector<Cycle> cycles;
};

class VictimSelector {
 public:
  // `search` has no removed request.
  VictimSelector(const WaitForGraph& graph, CycleSearch& search, SelectionLimits limits = {})
      : graph_(graph), search_(search), limits_(limits) {}

  // `components` is the result of CycleSearch::find_all_components(). Call it once.
  Selection select_victims(std::vector<VertexList> components);
  // The vertices and edges that the selection has visited.
  std::uint64_t get_step_count() const { return search_.get_step_count() + bulk_step_count_; }

 private:
  // A request that has been removed from the graph, and that may still prove redundant.
  struct Candidate {
    Vertex request = 0;
    Vertex earlier_conversion = kNoIndex;  // One that forms a cycle with it.
  };

  // These two return false if the component is left to BulkSelector.
  bool remove_candidates(const VertexList& component);
  bool restore_redundant_candidates(const VertexList& component);
  bool has_disjoint_cycles(const VertexList& component);
  VertexList rank_cheapest_requests(const Cycle& cycle) const;
  bool remove_common_request(const VertexList& component, VertexList requests);
  std::vector<Candidate> list_later_converters(const VertexList& component) const;
  void remove_preferred_request(const VertexList& component, const Cycle& cycle);
  void add_candidate(Candidate candidate);
  bool has_steps_left() const { return search_.get_step_count() < last_step_; }

  VertexList select_in_bulk(std::vector<VertexList>& components);
  VertexList order_requests(const std::vector<VertexList>& components) const;
  bool needs_other_victim(const Cycle& cycle) const;
  void omit_dependent_cycles();
  void trace_some_cycles(const VertexList& component);

  const WaitForGraph& graph_;
  CycleSearch& search_;
  SelectionLimits limits_;  // Its step count is what remains.
  std::uint64_t last_step_ = 0;
  std::uint64_t bulk_step_count_ = 0;
  std::vector<Candidate> candidates_;  // Of the current component.
  std::vector<Cycle> cycles_;
};

}  // namespace interlock::deadlock
