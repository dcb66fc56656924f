#include "deadlock/survivor_search.hpp"

#include <algorithm>
#include <bit>
#include <iterator>

#include "deadlock/exact_selector.hpp"

namespace interlock::deadlock {
namespace {

// The vertices that one call of list_spared_requests() may visit.
constexpr std::uint64_t kMaxSparingStepCount = 1'000'000;

// Returns false, and appends nothing, if the chordless cycles are too many to list.
bool try_append_exact_survivors(const WaitForGraph& graph, const CycleSearch& search,
                                const VertexList& component, std::vector<Survivor>& survivors) {
  VertexList requests;
  std::uint64_t victim_mask = 0;
  for (const Vertex vertex : component) {
    if (graph.is_request(vertex)) {
      victim_mask |= search.is_removed(vertex) ? std::uint64_t{1} << requests.size() : 0;
      requests.push_back(vertex);
    }
  }
  const std::vector<std::uint64_t> cycles = list_chordless_cycles(graph, component, requests);
  for (std::uint64_t victims = victim_mask; victims != 0; victims &= victims - 1) {
    const int victim_index = std::countr_zero(victims);
    std::uint64_t mask = 0;
    for (const std::uint64_t cycle : cycles) {
      mask |= ((cycle >> victim_index) & 1) != 0 ? cycle & ~victim_mask : 0;
    }
    for (; mask != 0; mask &= mask - 1) {
      survivors.push_back({requests[std::countr_zero(mask)], requests[victim_index]});
    }
  }
  return !cycles.empty();
}

// One linear search that covers the searches of all survivors in `component`: their cycles consist
// of survivors, and of requests that were dispatched before the latest survival_time.
bool may_have_spared_request(const WaitForGraph& graph, CycleSearch& search,
                             const VertexList& component) {
  WallTime end_time;
  for (const Vertex vertex : component) {
    if (graph.is_request(vertex)) {
      end_time = std::max(end_time, graph.get_lock(vertex).survival_time);
    }
  }
  if (end_time == WallTime()) {
    return false;
  }
  VertexList scope;
  std::ranges::copy_if(component, std::back_inserter(scope), [&](Vertex vertex) {
    return !graph.is_request(vertex) || graph.get_lock(vertex).survival_time != WallTime() ||
           graph.get_lock(vertex).dispatch_time < end_time;
  });
  return scope.size() == component.size() || !search.find_first_cycle(scope).empty();
}

}  // namespace

void append_survivors(const WaitForGraph& graph, const CycleSearch& search,
                      const VertexList& component, const Cycle& cycle,
                      std::vector<Survivor>& survivors) {
  const auto is_request = [&](Vertex vertex) { return graph.is_request(vertex); };
  if (const auto request_count = std::ranges::count_if(component, is_request);
      request_count != std::ranges::count_if(cycle, is_request) &&
      std::cmp_less_equal(request_count, kMaxExactRequestCount) &&
      try_append_exact_survivors(graph, search, component, survivors)) {
    return;
  }
  const VertexList& vertices = cycle.empty() ? component : cycle;
  const auto victim =
      std::ranges::find_if(vertices, [&](Vertex vertex) { return search.is_removed(vertex); });
  for (const Vertex vertex : vertices) {
    if (victim != vertices.end() && is_request(vertex) && !search.is_removed(vertex)) {
      survivors.push_back({vertex, *victim});
    }
  }
}

VertexList list_spared_requests(const WaitForGraph& graph, CycleSearch& search,
                                const std::vector<VertexList>& components) {
  const std::uint64_t last_step = search.get_step_count() + kMaxSparingStepCount;
  VertexList requests;
  for (const VertexList& component : components) {
    if (!may_have_spared_request(graph, search, component)) {
      continue;
    }
    search.set_scope(component);
    for (const Vertex vertex : component) {
      if (!graph.is_request(vertex) || graph.get_lock(vertex).survival_time == WallTime()) {
        continue;
      }
      const CycleConstraint constraint{.end_time = graph.get_lock(vertex).survival_time};
      if (search.get_step_count() >= last_step ||
          !search.find_shortest_cycle(vertex, constraint).empty()) {
        requests.push_back(vertex);
      }
    }
  }
  return requests;
}

}  // namespace interlock::deadlock
