// Names with a chosen directory node. Unlike those that begin with "@", they have a witness.
#pragma once

#include <fmt/core.h>

#include "directory/shard_map.hpp"

namespace interlock::simulator {

inline std::string find_name_in_shard_of(NodeId node, NodeId node_count) {
  ShardMap map;
  map.assign_shards((NodeMask{1} << node_count) - 1);
  for (int number = 0;; ++number) {
    if (std::string name = fmt::format("table/{}", number);
        map.get_owner(get_shard(HashedName(name))) == node) {
      return name;
    }
  }
}

}  // namespace interlock::simulator
