#include "simulator/checks/wait_graph.hpp"

#include "base/check.hpp"

namespace interlock::simulator {
namespace {

template <typename Predicate>
VertexMask select_vertices(const WaitGraph& graph, Predicate&& is_selected) {
  VertexMask vertices = 0;
  for (std::size_t index = 0; index < graph.vertices.size(); ++index) {
    vertices[index] = is_selected(graph.vertices[index]);
  }
  return vertices;
}

VertexMask find_lock_vertex(const WaitGraph& graph, const Lock& lock) {
  const auto found = graph.lock_vertices.find(&lock);
  return found == graph.lock_vertices.end() ? VertexMask() : VertexMask().set(found->second);
}

VertexMask find_transaction_vertices(const WaitGraph& graph, const Lock& lock) {
  const auto found = graph.transaction_vertices.find(lock.transaction);
  return found == graph.transaction_vertices.end() ? VertexMask() : found->second;
}

VertexMask find_successors(const WaitGraph& graph, const WaitScope& scope, const Lock& lock) {
  const Request& request = lock.request.value();
  if (request.is_grant_in_flight()) {
    return 0;
  }
  VertexMask successors = 0;
  for (const Lock* other : lock.resource->locks) {
    if (!other->overlaps(lock)) {
      continue;
    }
    Mode effective_mode =
        scope.includes_hold(*other) ? other->held_mode.value_or(Mode::NL) : Mode::NL;
    if (scope.includes_request(*other) && is_ahead_of(other->request.value(), request)) {
      successors |= find_lock_vertex(graph, *other);
      effective_mode = other->request.value().mode;
    } else if (scope.includes_grant_ahead_of(*other, request)) {
      effective_mode = other->request.value().mode;
    }
    if (are_in_conflict(effective_mode, request.mode)) {
      successors |= find_transaction_vertices(graph, *other);
    }
  }
  return successors;
}

// Applies the grant rule in the state in which only the requests of `pending` still wait.
bool is_grantable(const WaitGraph& graph, const WaitScope& scope, const Lock& lock,
                  VertexMask pending) {
  const Request& request = lock.request.value();
  return std::none_of(
      lock.resource->locks.begin(), lock.resource->locks.end(), [&](const Lock* other) {
        if (!other->overlaps(lock) || (find_transaction_vertices(graph, *other) & pending) == 0) {
          return false;
        }
        const VertexMask vertex = find_lock_vertex(graph, *other);
        if ((vertex != 0 && (vertex & pending) == 0) ||
            scope.includes_grant_ahead_of(*other, request)) {
          return are_in_conflict(other->request.value().mode, request.mode);
        }
        return (vertex != 0 && is_ahead_of(other->request.value(), request)) ||
               (scope.includes_hold(*other) && other->blocks(request.mode));
      });
}

// Returns the largest subset of all vertices that `select_remaining` leaves unchanged.
template <typename Selector>
VertexMask find_fixed_point(const WaitGraph& graph, Selector&& select_remaining) {
  VertexMask remaining = select_vertices(graph, [](const auto&) { return true; });
  for (VertexMask previous = 0; previous != remaining;) {
    previous = remaining;
    remaining &= select_vertices(
        graph, [&](const WaitGraph::Vertex& vertex) { return select_remaining(vertex, previous); });
  }
  return remaining;
}

}  // namespace

VertexMask WaitGraph::find_deadlocked_vertices() const {
  return find_fixed_point(*this, [](const Vertex& vertex, VertexMask remaining) {
    return (vertex.successors & remaining) != 0;
  });
}

VertexMask WaitGraph::find_reachable_vertices(std::size_t vertex,
                                              const VertexMask& excluded_vertices) const {
  VertexMask reached = vertices[vertex].successors & ~excluded_vertices;
  for (VertexMask previous; previous != reached;) {
    previous = reached;
    for (std::size_t index = 0; index < vertices.size(); ++index) {
      if (reached[index]) {
        reached |= vertices[index].successors & ~excluded_vertices;
      }
    }
  }
  return reached;
}

bool WaitGraph::is_on_cycle(std::size_t vertex, const VertexMask& excluded_vertices) const {
  return find_reachable_vertices(vertex, excluded_vertices)[vertex];
}

VertexMask WaitGraph::find_predecessors(std::size_t vertex,
                                        const VertexMask& excluded_vertices) const {
  VertexMask predecessors = VertexMask().set(vertex);
  for (VertexMask previous; previous != predecessors;) {
    previous = predecessors;
    predecessors |= ~excluded_vertices & select_vertices(*this, [&](const Vertex& other) {
      return (other.successors & previous).any();
    });
  }
  return predecessors;
}

VertexMask WaitGraph::find_component(std::size_t vertex) const {
  return find_predecessors(vertex, 0) & find_reachable_vertices(vertex, 0);
}

VertexMask WaitGraph::find_cycle_neighbors(std::size_t vertex) const {
  const VertexMask component = find_component(vertex);
  VertexMask neighbors = component;
  for (std::size_t index = 0; index < vertices.size() && vertices.size() <= kMaxVertexCount;
       ++index) {
    if (const VertexMask excluded = VertexMask().set(index); component[index] && index != vertex) {
      neighbors &= excluded | find_predecessors(vertex, excluded) |
                   find_reachable_vertices(vertex, excluded);
    }
  }
  return neighbors;
}

WaitGraph build_wait_graph(const Model& model, const WaitScope& scope) {
  WaitGraph graph;
  model.visit_pending_locks([&](const Lock& lock, const Request& request) {
    if (scope.includes_request(lock)) {
      const std::size_t index = graph.vertices.size();
      INTERLOCK_CHECK(index < kVertexCapacity, "vertex_count={}", index + 1);
      graph.lock_vertices.emplace(&lock, index);
      graph.transaction_vertices[lock.transaction].set(index);
      graph.vertices.push_back({.lock = &lock, .request_step = request.submitted.step});
    }
  });
  for (WaitGraph::Vertex& vertex : graph.vertices) {
    vertex.successors = find_successors(graph, scope, *vertex.lock);
  }
  return graph;
}

VertexMask find_ungrantable_vertices(const WaitGraph& graph, const WaitScope& scope) {
  return find_fixed_point(graph, [&](const WaitGraph::Vertex& vertex, VertexMask pending) {
    return !is_grantable(graph, scope, *vertex.lock, pending);
  });
}

}  // namespace interlock::simulator
