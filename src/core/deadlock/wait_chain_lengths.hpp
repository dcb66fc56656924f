// The longest chain of waits that remains after the cancel of a request.
//
// The requests of a chain are granted one after another, so its length, in requests, predicts how
// long the transactions behind a deadlock stay blocked. Not thread-safe.
#pragma once

#include "deadlock/cycle_search.hpp"

namespace interlock::deadlock {

class WaitChainLengths {
 public:
  // Takes time linear in the size of `graph`.
  explicit WaitChainLengths(const WaitForGraph& graph);

  // Returns an upper bound of compute_remaining_length() for every request of `component`.
  std::uint32_t compute_max_length(const VertexList& component) const;
  // Returns the length of the longest chain that ends at the transaction of `victim`, which is on
  // every cycle of `component`. That is the current scope of `search`. Takes time linear in it.
  std::uint32_t compute_remaining_length(CycleSearch& search, const VertexList& component,
                                         Vertex victim);

 private:
  template <typename Visitor>
  void extend_chain(VertexList& lengths, Vertex vertex, Visitor&& visit_target) const;

  const WaitForGraph& graph_;
  // By vertex: the longest chain that leads to it and has no vertex of a cycle.
  VertexList outer_lengths_;
  VertexList lengths_;  // Used within compute_remaining_length().
};

}  // namespace interlock::deadlock
