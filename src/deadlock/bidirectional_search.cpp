#include "deadlock/bidirectional_search.hpp"

#include <algorithm>

namespace interlock::deadlock {

Task BidirectionalSearch::reverse_edges() {
  for (Vertex vertex = 0; vertex < graph_.get_vertex_count(); ++vertex) {
    reversed_edges_.add_vertex();
    for (Direction& direction : directions_) {
      direction.visits.emplace_back();
    }
    co_await runner_.count_steps(2);
  }
  for (Vertex vertex = 0; vertex < graph_.get_vertex_count(); ++vertex) {
    for (const Vertex target : graph_.list_targets(vertex)) {
      reversed_edges_.add_edge(target, vertex);
      co_await runner_.count_steps();
    }
  }
}

Task BidirectionalSearch::find_cycle(Vertex start, VertexList& cycle) {
  if (search_number_++ == 0) {
    co_await reverse_edges();
  }
  cycle.clear();
  for (Direction& direction : directions_) {
    direction.visits[start].search_number = search_number_;
    direction.queue.assign(1, start);
    direction.queue_index = 0;
  }
  for (std::size_t index = 0; directions_[index].queue_index < directions_[index].queue.size();
       index = 1 - index) {
    const bool is_forward = index == 0;
    const Vertex vertex = directions_[index].queue[directions_[index].queue_index++];
    const auto neighbors =
        is_forward ? graph_.list_targets(vertex) : reversed_edges_.list_targets(vertex);
    for (const Vertex neighbor : neighbors) {
      if (visit_vertex(index, neighbor, vertex)) {
        const Vertex forward_end = is_forward ? vertex : neighbor;
        const Vertex backward_end = is_forward ? neighbor : vertex;
        co_await trace_cycle(start, forward_end, backward_end, cycle);
        co_return;
      }
      co_await runner_.count_steps(2);
    }
  }
}

bool BidirectionalSearch::visit_vertex(std::size_t direction_index, Vertex vertex,
                                       Vertex previous) {
  if (directions_[1 - direction_index].visits[vertex].search_number == search_number_) {
    return true;
  }
  Direction& direction = directions_[direction_index];
  if (search_.is_usable(vertex) && direction.visits[vertex].search_number != search_number_) {
    direction.visits[vertex] = {search_number_, previous};
    direction.queue.push_back(vertex);
  }
  return false;
}

// An edge leads from `forward_end` to `backward_end`.
Task BidirectionalSearch::trace_cycle(Vertex start, Vertex forward_end, Vertex backward_end,
                                      VertexList& cycle) {
  const std::array<Vertex, 2> ends{forward_end, backward_end};
  cycle.push_back(start);
  for (std::size_t index = 0; index < ends.size(); ++index) {
    for (Vertex vertex = ends[index]; vertex != start;
         vertex = directions_[index].visits[vertex].previous) {
      if (graph_.get_kind(vertex) != VertexKind::set) {
        cycle.push_back(vertex);
      }
      co_await runner_.count_steps();
    }
    if (index == 0) {
      std::reverse(cycle.begin() + 1, cycle.end());
    }
  }
}

}  // namespace interlock::deadlock
