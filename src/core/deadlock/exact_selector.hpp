// Searches a small component for victims of which each chordless cycle has exactly one.
//
// That is the exact cover problem, which is NP-complete and can have no solution. So the search has
// a step limit that is linear in the number of requests.
#pragma once

#include <vector>

#include "deadlock/wait_for_graph.hpp"

namespace interlock::deadlock {

inline constexpr std::size_t kMaxExactRequestCount = 64;

// Returns the victims, or an empty list if it finds none. Each has the lowest victim cost of one of
// its cycles. `component` is in ascending order, and none of its edges needs the requested mode of
// a third request. `requests` are its requests, at most kMaxExactRequestCount, with the preferred
// victim first.
VertexList select_one_victim_per_cycle(const WaitForGraph& graph, const VertexList& component,
                                       const VertexList& requests);

// Returns the chordless cycles of `component`, or an empty list at the step limit. Bit i of each
// stands for requests[i]. `requests` are those of `component`, at most kMaxExactRequestCount.
std::vector<std::uint64_t> list_chordless_cycles(const WaitForGraph& graph,
                                                 const VertexList& component,
                                                 const VertexList& requests);

}  // namespace interlock::deadlock
