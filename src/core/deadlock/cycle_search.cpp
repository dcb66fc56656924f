#include "deadlock/cycle_search.hpp"

#include <algorithm>

namespace interlock::deadlock {

Task CycleSearch::find_all_components(std::vector<VertexList>& components) {
  VertexList vertices;
  vertices.reserve(graph_.get_vertex_count());
  states_.reserve(graph_.get_vertex_count());
  frames_.reserve(graph_.get_vertex_count());
  stack_.reserve(graph_.get_vertex_count());
  for (Vertex vertex = 0; vertex < graph_.get_vertex_count(); ++vertex) {
    vertices.push_back(vertex);
    states_.emplace_back();
    co_await runner_.count_steps();
  }
  co_await find_components(vertices, components);
}

Task CycleSearch::set_scope(const VertexList& scope) {
  ++scope_number_;
  for (const Vertex vertex : scope) {
    states_[vertex].scope_number = scope_number_;
    states_[vertex].is_on_cycle = false;
    co_await runner_.count_steps();
  }
}

// Tarjan's algorithm.
Task CycleSearch::find_components(const VertexList& scope, std::vector<VertexList>& components) {
  co_await set_scope(scope);
  ++search_number_;
  stack_.clear();
  for (const Vertex root : scope) {
    if (graph_.is_request(root) && is_usable(root) && !is_visited(root)) {
      enter_vertex(root);
    }
    while (!frames_.empty()) {
      const Frame frame = frames_.back();
      if (frame.remaining_targets != std::default_sentinel) {
        follow_next_edge(frames_.back());
      } else {
        frames_.pop_back();
        std::uint32_t& link = states_[frame.vertex].link;
        if (link < frame.stack_index) {
          std::uint32_t& parent_link = states_[frames_.back().vertex].link;
          parent_link = std::min(parent_link, link);
        } else if (stack_.back() == frame.vertex) {
          link = kNoIndex;
          stack_.pop_back();
        } else {
          co_await pop_component(frame.stack_index, components);
        }
      }
      co_await runner_.count_steps();
    }
    co_await runner_.count_steps();
  }
}

void CycleSearch::enter_vertex(Vertex vertex) {
  const auto stack_index = static_cast<std::uint32_t>(stack_.size());
  states_[vertex].search_number = search_number_;
  states_[vertex].link = stack_index;
  stack_.push_back(vertex);
  frames_.push_back({vertex, stack_index, graph_.list_targets(vertex)});
}

void CycleSearch::follow_next_edge(Frame& frame) {
  const Vertex target = *frame.remaining_targets;
  ++frame.remaining_targets;
  if (!is_usable(target)) {
    return;
  }
  if (is_visited(target)) {
    states_[frame.vertex].link = std::min(states_[frame.vertex].link, states_[target].link);
  } else {
    enter_vertex(target);
  }
}

Task CycleSearch::pop_component(std::uint32_t stack_index, std::vector<VertexList>& components) {
  components.emplace_back(stack_.begin() + stack_index, stack_.end());
  stack_.resize(stack_index);
  for (const Vertex vertex : components.back()) {
    states_[vertex].link = kNoIndex;
    states_[vertex].is_on_cycle = true;
    co_await runner_.count_steps();
  }
}

// Breadth-first search in which only requests count toward the distance.
Task CycleSearch::find_shortest_cycle(Vertex start, VertexList& cycle) {
  ++search_number_;
  cycle.clear();
  stack_.assign(1, start);
  next_layer_.clear();
  while (!stack_.empty()) {
    const Vertex vertex = stack_.back();
    stack_.pop_back();
    for (const Vertex target : graph_.list_targets(vertex)) {
      if (target == start) {
        co_await trace_cycle(start, vertex, cycle);
        co_return;
      }
      if (is_usable(target) && !is_visited(target)) {
        states_[target].search_number = search_number_;
        states_[target].link = vertex;
        (graph_.is_request(target) ? next_layer_ : stack_).push_back(target);
      }
      co_await runner_.count_steps();
    }
    if (stack_.empty()) {
      stack_.swap(next_layer_);
    }
  }
}

Task CycleSearch::trace_cycle(Vertex start, Vertex last, VertexList& cycle) {
  for (Vertex vertex = last; vertex != start; vertex = states_[vertex].link) {
    if (graph_.get_kind(vertex) != VertexKind::set) {
      cycle.push_back(vertex);
    }
    co_await runner_.count_steps();
  }
  cycle.push_back(start);
  std::reverse(cycle.begin(), cycle.end());
}

Task CycleSearch::find_any_cycle(const VertexList& component, VertexList& cycle) {
  co_await set_scope(component);
  const Vertex start = *std::find_if(component.begin(), component.end(),
                                     [this](Vertex vertex) { return graph_.is_request(vertex); });
  co_await find_shortest_cycle(start, cycle);
}

// A chord of a shortest cycle closes a cycle that avoids the start. So the search repeats among
// the other requests of the cycle until they have no cycle of their own.
Task CycleSearch::find_chordless_cycle(const VertexList& component, VertexList& cycle) {
  std::vector<VertexList> inner_components;
  for (const VertexList* region = &component;; region = &inner_components.front()) {
    co_await find_any_cycle(*region, cycle);
    VertexList scope;
    std::copy_if(cycle.begin() + 1, cycle.end(), std::back_inserter(scope),
                 [this](Vertex vertex) { return graph_.is_request(vertex); });
    for (const Vertex vertex : *region) {
      if (!graph_.is_request(vertex)) {
        scope.push_back(vertex);
      }
      co_await runner_.count_steps();
    }
    inner_components.clear();
    co_await find_components(scope, inner_components);
    if (inner_components.empty()) {
      co_return;
    }
  }
}

}  // namespace interlock::deadlock
