#include "membership/connected_group.hpp"

#include <algorithm>
#include <boost/unordered/unordered_flat_map.hpp>

namespace interlock {
namespace {

// A fully connected group is an independent set in the graph of broken links. This is branch and
// reduce on that graph, with its connected components solved separately and memoized.
class GroupSizeSolver {
 public:
  explicit GroupSizeSolver(const BrokenLinks& broken_links) : broken_links_(broken_links) {}

  NodeMask get_compatible_nodes(NodeMask nodes, NodeId node) const {
    return nodes & ~broken_links_[node] & ~get_node_bit(node);
  }

  int compute_largest_size(NodeMask nodes) {
    int size = 0;
    while (nodes != 0) {
      const NodeMask component = find_first_component(nodes);
      size += std::has_single_bit(component) ? 1 : solve_component(component);
      nodes &= ~component;
    }
    return size;
  }

 private:
  NodeMask find_first_component(NodeMask nodes) const {
    NodeMask component = 0;
    for (NodeMask frontier = nodes & -nodes; frontier != 0;) {
      component |= frontier;
      NodeMask neighbors = 0;
      visit_nodes(frontier, [&](NodeId node) { neighbors |= broken_links_[node]; });
      frontier = neighbors & nodes & ~component;
    }
    return component;
  }

  int solve_component(NodeMask nodes) {
    if (const auto entry = component_sizes_.find(nodes); entry != component_sizes_.end()) {
      return entry->second;
    }
    // Some largest group contains any node with a single broken link, so it needs no branch.
    NodeId pivot = 0;
    int pivot_degree = 0;
    for (NodeMask rest = nodes; rest != 0 && pivot_degree != 1; rest &= rest - 1) {
      const auto node = static_cast<NodeId>(std::countr_zero(rest));
      const int degree = std::popcount(broken_links_[node] & nodes);
      if (degree == 1 || degree > pivot_degree) {
        pivot = node;
        pivot_degree = degree;
      }
    }
    int size = 1 + compute_largest_size(get_compatible_nodes(nodes, pivot));
    if (pivot_degree > 1) {
      size = std::max(size, compute_largest_size(nodes & ~get_node_bit(pivot)));
    }
    component_sizes_.emplace(nodes, size);
    return size;
  }

  const BrokenLinks& broken_links_;
  boost::unordered_flat_map<NodeMask, int> component_sizes_;
};

}  // namespace

NodeMask find_largest_connected_group(const BrokenLinks& broken_links, NodeMask candidates) {
  GroupSizeSolver solver(broken_links);
  NodeMask group = 0;
  for (int missing_count = solver.compute_largest_size(candidates); missing_count != 0;) {
    const auto node = static_cast<NodeId>(std::countr_zero(candidates));
    const NodeMask compatible_nodes = solver.get_compatible_nodes(candidates, node);
    if (1 + solver.compute_largest_size(compatible_nodes) == missing_count) {
      group |= get_node_bit(node);
      candidates = compatible_nodes;
      --missing_count;
    } else {
      candidates &= ~get_node_bit(node);
    }
  }
  return group;
}

}  // namespace interlock
