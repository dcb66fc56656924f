// Compact identities of incarnations, and sets of nodes.
#pragma once

#include <bit>
#include <cstdint>
#include <interlock/types.hpp>

namespace interlock {

// A node and its incarnation number, which is the epoch in which it joined. So an older member
// compares less than a younger one. Incarnation 0 is never a member.
enum class MemberId : std::uint32_t { none = 0 };

inline constexpr std::uint32_t kMaxEpoch = UINT32_MAX / kMaxNodeCount;

constexpr MemberId make_member_id(NodeId node, std::uint32_t incarnation_number) {
  return static_cast<MemberId>(incarnation_number * kMaxNodeCount + node);
}
constexpr NodeId get_node(MemberId member) {
  return static_cast<std::uint32_t>(member) % kMaxNodeCount;
}
constexpr std::uint32_t get_incarnation_number(MemberId member) {
  return static_cast<std::uint32_t>(member) / kMaxNodeCount;
}
constexpr Incarnation get_incarnation(MemberId member) {
  return {get_node(member), get_incarnation_number(member)};
}

// Bit i stands for node i.
using NodeMask = std::uint64_t;

constexpr NodeMask get_node_bit(NodeId node) { return NodeMask{1} << node; }

// Calls visit(node) for each node of `nodes`, in ascending order.
template <typename Visitor>
void visit_nodes(NodeMask nodes, Visitor&& visit) {
  for (; nodes != 0; nodes &= nodes - 1) {
    visit(static_cast<NodeId>(std::countr_zero(nodes)));
  }
}

// Returns those of `nodes` for which predicate(node) is true.
template <typename Predicate>
NodeMask select_nodes(NodeMask nodes, Predicate&& predicate) {
  NodeMask selected_nodes = 0;
  visit_nodes(nodes,
              [&](NodeId node) { selected_nodes |= predicate(node) ? get_node_bit(node) : 0; });
  return selected_nodes;
}

}  // namespace interlock
