// Finds the survivors of a round's victims, and the earlier survivors that the round must spare.
// SurvivorTable defines the term.
#pragma once

#include <vector>

#include "deadlock/cycle_search.hpp"

namespace interlock::deadlock {

struct Survivor {
  Vertex request = 0;
  Vertex victim = 0;
};

// Appends the survivors of the removed requests of `component`. `cycle` is that of its only victim,
// or else empty. If the chordless cycles are too many to list, the survivors are the requests of
// `cycle`, or without one those of `component`.
void append_survivors(const WaitForGraph& graph, const CycleSearch& search,
                      const VertexList& component, const Cycle& cycle,
                      std::vector<Survivor>& survivors);

// Returns each request of `components` that is on a cycle whose requests were all dispatched before
// its survival_time. Beyond a step limit, it returns each survivor. Changes the scope of `search`.
VertexList list_spared_requests(const WaitForGraph& graph, CycleSearch& search,
                                const std::vector<VertexList>& components);

}  // namespace interlock::deadlock
