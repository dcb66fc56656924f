#include "directory/shard_map.hpp"

#include <charconv>
#include <optional>

#define XXH_INLINE_ALL
#include <xxhash.h>

namespace interlock {
namespace {

std::optional<NodeId> parse_home_node(std::string_view name) {
  if (!name.starts_with('@')) {
    return std::nullopt;
  }
  const char* end = name.data() + name.size();
  NodeId node = 0;
  const auto result = std::from_chars(name.data() + 1, end, node);
  if (result.ec != std::errc{} || result.ptr == end || *result.ptr != '/' ||
      node >= kMaxNodeCount || result.ptr - name.data() != (node < 10 ? 2 : 3)) {
    return std::nullopt;
  }
  return node;
}

NodeId select_owner(std::size_t shard, NodeMask nodes) {
  if (shard >= kHashedShardCount && (nodes & get_node_bit(shard - kHashedShardCount)) != 0) {
    return shard - kHashedShardCount;
  }
  NodeId owner = 0;
  std::uint64_t highest_weight = 0;
  visit_nodes(nodes, [&](NodeId node) {
    const std::uint32_t pair = shard * kMaxNodeCount + node;
    const std::uint64_t weight = XXH3_64bits(&pair, sizeof(pair));
    if (weight >= highest_weight) {
      highest_weight = weight;
      owner = node;
    }
  });
  return owner;
}

}  // namespace

ShardId get_shard(const HashedName& name) {
  const std::optional<NodeId> home_node = parse_home_node(name.bytes);
  return home_node ? kHashedShardCount + *home_node : name.hash % kHashedShardCount;
}

void ShardMap::assign_shards(NodeMask nodes) {
  for (std::size_t shard = 0; shard < kShardCount; ++shard) {
    owners_[shard] = select_owner(shard, nodes);
  }
}

}  // namespace interlock
