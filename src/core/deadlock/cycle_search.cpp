#include "deadlock/cycle_search.hpp"

#include <algorithm>
#include <numeric>
#include <utility>

namespace interlock::deadlock {

void CycleSearch::set_scope(const VertexList& scope) {
  ++scope_number_;
  step_count_ += scope.size();
  for (const Vertex vertex : scope) {
    states_[vertex].scope_number = scope_number_;
    states_[vertex].component_index = kNoIndex;
  }
}

// Tarjan's algorithm.
template <typename EdgeHandler>
std::uint32_t CycleSearch::label_components(const VertexList& scope, EdgeHandler&& handle_edge) {
  set_scope(scope);
  ++search_number_;
  stack_.clear();
  frames_.clear();
  std::uint32_t component_count = 0;
  for (const Vertex root : scope) {
    if (graph_.is_request(root) && is_usable(root) && !is_visited(root)) {
      enter_vertex(root);
    }
    while (!frames_.empty()) {
      Frame& frame = frames_.back();
      // The second target of a blocker is adjacent in memory.
      const Vertex target = std::exchange(
          frame.second_target != kNoIndex ? frame.second_target : frame.first_target, kNoIndex);
      if (target == kNoIndex) {
        leave_vertex(component_count);
      } else if (is_visited(target)) {
        if (!handle_edge(states_[frame.vertex], states_[target])) {
          return component_count;
        }
      } else if (is_usable(target)) {
        enter_vertex(target);
      }
    }
  }
  return component_count;
}

std::vector<VertexList> CycleSearch::find_all_components() {
  VertexList scope(graph_.get_vertex_count());
  std::iota(scope.begin(), scope.end(), 0);
  frames_.reserve(scope.size());
  stack_.reserve(scope.size());
  const std::uint32_t component_count =
      label_components(scope, [](VertexState& source, const VertexState& target) {
        source.link = std::min(source.link, target.link);
        return true;
      });
  std::vector<VertexList> components(component_count);
  for (const Vertex vertex : scope) {
    if (is_on_cycle(vertex)) {
      components[states_[vertex].component_index].push_back(vertex);
    }
  }
  return components;
}

// Until the search meets a cycle, the component stack is the current path.
VertexList CycleSearch::find_first_cycle(const VertexList& scope) {
  VertexList cycle;
  label_components(scope, [&](const VertexState& /*source*/, const VertexState& target) {
    if (target.link != kNoIndex) {
      cycle.assign(stack_.begin() + target.link, stack_.end());
    }
    return cycle.empty();
  });
  return cycle;
}

template <typename Visitor>
void CycleSearch::visit_targets(Vertex vertex, Visitor&& visit) const {
  for (const Vertex target : {graph_[vertex].first_target, graph_[vertex].second_target}) {
    if (is_usable(target)) {
      visit(target);
    }
  }
}

// Kahn's algorithm.
VertexList CycleSearch::sort_topologically(const VertexList& scope) {
  VertexList vertices;
  std::ranges::copy_if(scope, std::back_inserter(vertices),
                       [this](Vertex vertex) { return is_usable(vertex); });
  for (const Vertex vertex : vertices) {
    states_[vertex].link = 0;
  }
  for (const Vertex vertex : vertices) {
    visit_targets(vertex, [this](Vertex target) { ++states_[target].link; });
  }
  std::erase_if(vertices, [this](Vertex vertex) { return states_[vertex].link != 0; });
  for (std::size_t index = 0; index < vertices.size(); ++index) {
    visit_targets(vertices[index], [&](Vertex target) {
      if (--states_[target].link == 0) {
        vertices.push_back(target);
      }
    });
  }
  step_count_ += scope.size();
  return vertices;
}

// A *bypass* is a path between two vertices of `cycle` that contains no third one. With a part of
// `cycle` it forms a cycle that avoids the vertices between its ends. So a vertex is common exactly
// if no bypass skips it, and no cycle is disjoint from `cycle`.
VertexList CycleSearch::find_common_vertices(const VertexList& scope, const VertexList& cycle) {
  for (const Vertex vertex : cycle) {
    set_removed(vertex, true);
  }
  const bool has_disjoint_cycle = !find_first_cycle(scope).empty();
  VertexList vertices = has_disjoint_cycle ? VertexList() : sort_topologically(scope);
  for (const Vertex vertex : cycle) {
    set_removed(vertex, false);
  }
  if (has_disjoint_cycle) {
    return {};
  }
  vertices.insert(vertices.begin(), cycle.begin(), cycle.end());
  // The indexes in `cycle` at which the bypasses through a vertex begin and end. For a vertex of
  // `cycle`, they are its own index.
  struct BypassEnds {
    std::uint32_t max_source = 0;
    std::uint32_t min_target = kNoIndex;
    std::uint32_t max_target = 0;
  };
  const std::uint32_t length = cycle.size();
  HugePageVector<BypassEnds> ends(vertices.size());
  for (std::uint32_t index = 0; index < vertices.size(); ++index) {
    states_[vertices[index]].link = index;
    ends[index] = index < length ? BypassEnds{index, index, index} : BypassEnds();
  }
  // A backward bypass skips the indexes below its target, and those above its source.
  std::uint32_t min_common_index = 0;
  for (std::uint32_t index = 0; index < vertices.size(); ++index) {
    visit_targets(vertices[index], [&](Vertex target) {
      const std::uint32_t source = ends[index].max_source;
      if (const std::uint32_t target_index = states_[target].link; target_index >= length) {
        ends[target_index].max_source = std::max(ends[target_index].max_source, source);
      } else if (target_index <= source) {
        min_common_index = std::max(min_common_index, target_index);
      }
    });
  }
  const auto merge_targets = [&](std::uint32_t index) {
    BypassEnds merged;
    visit_targets(vertices[index], [&](Vertex target) {
      merged.min_target = std::min(merged.min_target, ends[states_[target].link].min_target);
      merged.max_target = std::max(merged.max_target, ends[states_[target].link].max_target);
    });
    return merged;
  };
  for (std::uint32_t index = vertices.size() - 1; index >= length; --index) {
    ends[index] = merge_targets(index);
  }
  VertexList common_vertices;
  for (std::uint32_t index = 0; index < length; ++index) {
    if (index >= min_common_index) {
      common_vertices.push_back(cycle[index]);
    }
    const BypassEnds targets = merge_targets(index);
    if (targets.min_target <= index) {
      break;
    }
    min_common_index = std::max(min_common_index, targets.max_target);
  }
  step_count_ += 2 * scope.size();
  std::ranges::sort(common_vertices);
  return common_vertices;
}

void CycleSearch::enter_vertex(Vertex vertex) {
  const auto stack_index = static_cast<std::uint32_t>(stack_.size());
  ++step_count_;
  states_[vertex].search_number = search_number_;
  states_[vertex].link = stack_index;
  stack_.push_back(vertex);
  if (const Vertex target = graph_[vertex].first_target; target != kNoIndex) {
    __builtin_prefetch(&states_[target]);
    __builtin_prefetch(&graph_[target]);
  }
  frames_.push_back(
      {vertex, stack_index, graph_[vertex].first_target, graph_[vertex].second_target});
}

void CycleSearch::leave_vertex(std::uint32_t& component_count) {
  const Frame frame = frames_.back();
  frames_.pop_back();
  if (const std::uint32_t link = states_[frame.vertex].link; link < frame.stack_index) {
    std::uint32_t& parent_link = states_[frames_.back().vertex].link;
    parent_link = std::min(parent_link, link);
    return;
  }
  const std::uint32_t index = stack_.back() == frame.vertex ? kNoIndex : component_count++;
  for (; stack_.size() > frame.stack_index; stack_.pop_back()) {
    states_[stack_.back()].link = kNoIndex;
    states_[stack_.back()].component_index = index;
  }
}

bool CycleSearch::needs_removed_mode(Vertex vertex, Vertex start) const {
  const VertexData& data = graph_[vertex];
  return data.kind == VertexKind::requested_mode && data.lock_index != start &&
         is_removed(data.lock_index);
}

// Breadth-first search in which only requests count toward the distance.
Cycle CycleSearch::find_shortest_cycle(Vertex start, CycleConstraint constraint) {
  const auto violates_constraint = [&](Vertex vertex) {
    return graph_.is_request(vertex) &&
           ((constraint.min_victim_cost != 0 &&
             graph_.get_transaction(vertex).victim_cost < constraint.min_victim_cost) ||
            (constraint.end_time != WallTime::max() &&
             graph_.get_lock(vertex).dispatch_time >= constraint.end_time));
  };
  ++search_number_;
  stack_.assign(1, start);
  next_layer_.clear();
  while (!stack_.empty()) {
    const Vertex vertex = stack_.back();
    stack_.pop_back();
    ++step_count_;
    const bool is_skipped = constraint.avoids_removed_modes && needs_removed_mode(vertex, start);
    for (const Vertex target :
         {is_skipped ? kNoIndex : graph_[vertex].first_target, graph_[vertex].second_target}) {
      if (target == start) {
        return trace_cycle(start, vertex);
      }
      if (is_usable(target) && !is_visited(target) && !violates_constraint(target)) {
        states_[target].search_number = search_number_;
        states_[target].link = vertex;
        (graph_.is_request(target) ? next_layer_ : stack_).push_back(target);
      }
    }
    if (stack_.empty()) {
      stack_.swap(next_layer_);
    }
  }
  return {};
}

Cycle CycleSearch::trace_cycle(Vertex start, Vertex last) const {
  Cycle cycle;
  for (Vertex vertex = last, successor = start; vertex != start;) {
    if (graph_.is_request(vertex) ||
        (graph_[vertex].is_blocker() && graph_[vertex].first_target == successor)) {
      cycle.push_back(vertex);
    }
    successor = std::exchange(vertex, states_[vertex].link);
  }
  cycle.push_back(start);
  std::reverse(cycle.begin(), cycle.end());
  return cycle;
}

}  // namespace interlock::deadlock
