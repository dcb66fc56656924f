// Selects the requests to cancel in one WaitForGraph.
//
// Each victim comes with a cycle that contains no other victim. The victims break every cycle,
// except that a victim is omitted if its cycle needs the requested mode of another victim.
//
// In a chordless cycle the preference is: a request on all overlapping cycles, the later of two
// converters on one resource, the lowest victim cost, the fewest locks, the latest first request.
//
// The cost is linear for a strongly connected component that needs few victims or only converters,
// and at most quadratic in the size of any other component.
#pragma once

#include <vector>

#include "deadlock/cycle_search.hpp"

namespace interlock::deadlock {

class VictimSelector {
 public:
  VictimSelector(const WaitForGraph& graph, SliceRunner& runner)
      : graph_(graph), runner_(runner), search_(graph, runner) {}

  // Appends one cycle per victim, in the form of CycleSearch::find_shortest_cycle(). Call it once.
  Task select_victims(std::vector<VertexList>& cycles);

 private:
  // A request that has been removed from the graph, and that may still prove redundant.
  struct Candidate {
    Vertex request = 0;
    bool is_later_converter = false;
    VertexList cycle;  // Empty if none is known yet.
  };

  Task resolve_component(const VertexList& component, std::vector<VertexList>& cycles);
  Task rank_requests(const VertexList& cycle, VertexList& requests);
  Task remove_common_request(const VertexList& component, VertexList requests);
  Task remove_later_converters(const VertexList& component);
  Task remove_preferred_request(const VertexList& component, const VertexList& requests);
  Task remove_all_requests(const VertexList& component);
  Task restore_redundant_candidates(std::vector<VertexList>& cycles);
  Task omit_dependent_cycles(std::vector<VertexList>& cycles);
  void add_candidate(Candidate candidate);
  bool is_cheaper(Vertex first, Vertex second) const;

  const WaitForGraph& graph_;
  SliceRunner& runner_;
  CycleSearch search_;
  std::vector<Candidate> candidates_;  // Of the current component.
};

}  // namespace interlock::deadlock
