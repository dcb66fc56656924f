#include "bench/run_state.hpp"

namespace interlock::bench {

NodeMask RunState::get_member_nodes(std::size_t node_count) const {
  NodeMask nodes = 0;
  for (NodeId node = 0; node < node_count; ++node) {
    nodes |= controls[node].incarnation_number != 0 ? get_node_bit(node) : 0;
  }
  return nodes;
}

NodeMask RunState::get_active_nodes(std::size_t node_count) const {
  NodeMask nodes = 0;
  visit_nodes(get_member_nodes(node_count),
              [&](NodeId node) { nodes |= controls[node].is_suspended ? 0 : get_node_bit(node); });
  return nodes;
}

void RunState::mirror_membership(const Node& local_node, std::size_t node_count) {
  std::array<std::uint32_t, kMaxNodeCount> numbers{};
  for (const Incarnation& member : local_node.get_membership().members) {
    numbers.at(member.node) = member.number;
  }
  for (NodeId node = 0; node < node_count; ++node) {
    if (node != local_node.get_incarnation().node) {
      controls[node].incarnation_number = numbers.at(node);
    }
  }
  ++version;
}

void RunState::merge_node_results(NodeId node, std::size_t worker_count, Results& total) const {
  for (const Results& each : std::span(results.at(node)).first(worker_count)) {
    total.merge_results(each);
  }
}

}  // namespace interlock::bench
