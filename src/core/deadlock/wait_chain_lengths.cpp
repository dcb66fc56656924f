#include "deadlock/wait_chain_lengths.hpp"

#include <algorithm>

namespace interlock::deadlock {

template <typename Visitor>
void WaitChainLengths::extend_chain(VertexList& lengths, Vertex vertex,
                                    Visitor&& visit_target) const {
  const std::uint32_t length = lengths[vertex] + (graph_.is_request(vertex) ? 1 : 0);
  for (const Vertex target : {graph_[vertex].first_target, graph_[vertex].second_target}) {
    if (target != kNoIndex) {
      lengths[target] = std::max(lengths[target], length);
      visit_target(target);
    }
  }
}

// Kahn's algorithm, which stops at the cycles.
WaitChainLengths::WaitChainLengths(const WaitForGraph& graph)
    : graph_(graph), outer_lengths_(graph.get_vertex_count()), lengths_(graph.get_vertex_count()) {
  VertexList source_counts(graph.get_vertex_count());
  for (Vertex vertex = 0; vertex < graph.get_vertex_count(); ++vertex) {
    for (const Vertex target : {graph[vertex].first_target, graph[vertex].second_target}) {
      if (target != kNoIndex) {
        ++source_counts[target];
      }
    }
  }
  VertexList pending;
  for (Vertex vertex = 0; vertex < graph.get_vertex_count(); ++vertex) {
    if (source_counts[vertex] == 0) {
      pending.push_back(vertex);
    }
  }
  while (!pending.empty()) {
    const Vertex vertex = pending.back();
    pending.pop_back();
    extend_chain(outer_lengths_, vertex, [&](Vertex target) {
      if (--source_counts[target] == 0) {
        pending.push_back(target);
      }
    });
  }
}

std::uint32_t WaitChainLengths::compute_max_length(const VertexList& component) const {
  std::uint32_t outer_length = 0;
  for (const Vertex vertex : component) {
    outer_length = std::max(outer_length, outer_lengths_[vertex]);
  }
  return outer_length + component.size();
}

std::uint32_t WaitChainLengths::compute_remaining_length(CycleSearch& search,
                                                         const VertexList& component,
                                                         Vertex victim) {
  for (const Vertex vertex : component) {
    lengths_[vertex] = outer_lengths_[vertex];
  }
  search.set_removed(victim, true);
  for (const Vertex vertex : search.sort_topologically(component)) {
    extend_chain(lengths_, vertex, [](Vertex /*target*/) {});
  }
  search.set_removed(victim, false);
  return lengths_[victim];
}

}  // namespace interlock::deadlock
