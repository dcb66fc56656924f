// Which member is the directory node of a name.
#pragma once

#include <array>
#include <bitset>
#include <cstdint>
#include <optional>

#include "base/name.hpp"
#include "protocol/view.hpp"

namespace interlock {

// Shards below kHashedShardCount are selected by the name's hash. Shard kHashedShardCount + N holds
// the names that start with "@N/", where N is a node ID without leading zeros.
using ShardId = std::uint16_t;
inline constexpr std::size_t kHashedShardCount = 4096;
inline constexpr std::size_t kShardCount = kHashedShardCount + kMaxNodeCount;
using ShardSet = std::bitset<kShardCount>;

ShardId get_shard(const HashedName& name);
constexpr ShardId get_home_shard(NodeId node) { return kHashedShardCount + node; }

// Rendezvous hashing over node IDs, so a membership change moves only the shards of the nodes that
// left or joined. A home shard belongs to its node whenever that is in `nodes`.
class ShardMap {
 public:
  void assign_shards(NodeMask nodes);
  NodeId get_owner(ShardId shard) const { return owners_[shard]; }
  NodeId get_directory_node(const HashedName& name) const { return get_owner(get_shard(name)); }
  // The owner that `shard` would have without `master`. There is none if `master` is the only node.
  std::optional<NodeId> find_successor(ShardId shard, NodeId master) const {
    const NodeId successor = owners_[shard] != master ? owners_[shard] : successors_[shard];
    return successor != master ? std::optional(successor) : std::nullopt;
  }
  // The same, but there is none for the home shard of `master`.
  std::optional<NodeId> find_witness(ShardId shard, NodeId master) const {
    return shard != get_home_shard(master) ? find_successor(shard, master) : std::nullopt;
  }

 private:
  std::array<std::uint8_t, kShardCount> owners_{};
  std::array<std::uint8_t, kShardCount> successors_{};  // The owner itself if it has no witness.
};

}  // namespace interlock
