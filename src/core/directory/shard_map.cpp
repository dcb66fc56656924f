#include "directory/shard_map.hpp"

#include <algorithm>
#include <charconv>
#include <tuple>

#define XXH_INLINE_ALL
#include <xxhash.h>

namespace interlock {
namespace {

// `name` starts with '@'.
[[gnu::noinline]] std::optional<NodeId> parse_home_node(std::string_view name) {
  const char* end = name.data() + name.size();
  NodeId node = 0;
  const auto result = std::from_chars(name.data() + 1, end, node);
  if (result.ec != std::errc{} || result.ptr == end || *result.ptr != '/' ||
      node >= kMaxNodeCount || result.ptr - name.data() != (node < 10 ? 2 : 3)) {
    return std::nullopt;
  }
  return node;
}

// Returns the two nodes with the highest weights, or the only one twice.
std::pair<NodeId, NodeId> select_nodes_by_weight(std::size_t shard, NodeMask nodes) {
  using WeightedNode = std::optional<std::pair<std::uint64_t, NodeId>>;
  WeightedNode first;
  WeightedNode second;
  visit_nodes(nodes, [&](NodeId node) {
    const std::uint32_t pair = shard * kMaxNodeCount + node;
    const WeightedNode candidate({XXH3_64bits(&pair, sizeof(pair)), node});
    second = std::max(second, std::min(first, candidate));
    first = std::max(first, candidate);
  });
  const NodeId owner = first ? first->second : 0;
  return {owner, second ? second->second : owner};
}

// Returns the owner and its successor.
std::pair<NodeId, NodeId> select_nodes(std::size_t shard, NodeMask nodes) {
  const NodeMask home_bit =
      shard >= kHashedShardCount ? get_node_bit(shard - kHashedShardCount) : 0;
  if ((nodes & home_bit) != 0 && nodes != home_bit) {
    return {shard - kHashedShardCount, select_nodes_by_weight(shard, nodes & ~home_bit).first};
  }
  return select_nodes_by_weight(shard, nodes);
}

}  // namespace

ShardId get_shard(const HashedName& name) {
  const std::optional<NodeId> home_node =
      name.bytes.starts_with('@') ? parse_home_node(name.bytes) : std::nullopt;
  return home_node ? kHashedShardCount + *home_node : name.hash % kHashedShardCount;
}

void ShardMap::assign_shards(NodeMask nodes) {
  for (std::size_t shard = 0; shard < kShardCount; ++shard) {
    std::tie(owners_[shard], successors_[shard]) = select_nodes(shard, nodes);
  }
}

}  // namespace interlock
