#include "deadlock/cancel_plan.hpp"

namespace interlock::deadlock {

CancelPlan::CancelPlan(const WaitForGraph& graph, const CycleSearch& search,
                       const std::vector<VertexList>& components)
    : requests_(graph.get_table().get_wait_count()), components_(1) {
  for (const VertexList& vertices : components) {
    const std::uint32_t index = components_.size();
    Component& component = components_.emplace_back();
    for (const Vertex vertex : vertices) {
      if (graph.is_request(vertex)) {
        requests_[vertex].own_component_index = index;
        component.request_nodes |= get_node_bit(graph.get_lock(vertex).node);
      } else if (graph[vertex].kind == VertexKind::requested_mode &&
                 search.is_edge_on_cycle(vertex)) {
        requests_[graph[vertex].lock_index].mode_component_index = index;
      }
    }
  }
}

NodeMask CancelPlan::get_possible_victim_nodes(Vertex request) const {
  return components_[requests_[request].own_component_index].request_nodes |
         components_[requests_[request].mode_component_index].request_nodes;
}

void CancelPlan::add_victim(Vertex request, NodeId node) {
  requests_[request].is_victim = true;
  components_[requests_[request].own_component_index].victim_nodes |= get_node_bit(node);
}

void CancelPlan::drop_dependent_victims(Vertex request) {
  components_[requests_[request].own_component_index].victim_nodes = 0;
  components_[requests_[request].mode_component_index].victim_nodes = 0;
}

bool CancelPlan::is_victim(Vertex request) const {
  return requests_[request].is_victim &&
         components_[requests_[request].own_component_index].victim_nodes != 0;
}

bool CancelPlan::is_needed(Vertex request) const {
  const NodeMask victim_nodes = components_[requests_[request].own_component_index].victim_nodes |
                                components_[requests_[request].mode_component_index].victim_nodes;
  return (victim_nodes & ~acknowledged_nodes_) != 0;
}

}  // namespace interlock::deadlock
