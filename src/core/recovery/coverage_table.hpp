// The Coverage of each frozen resource.
#pragma once

#include "base/page_containers.hpp"
#include "base/pool.hpp"
#include "directory/report_table.hpp"
#include "directory/shard_map.hpp"

namespace interlock {

// Nearly all frozen resources of a shard have the same one, so only the exceptions take memory.
// `shard` is that of `resource`. Not thread-safe.
class CoverageTable {
 public:
  bool is_empty() const { return shards_.empty() && exceptions_.empty(); }

  void insert(PoolIndex resource, ShardId shard, Coverage coverage) {
    Shard& entry = shards_.try_emplace(shard, Shard{coverage}).first->second;
    if (entry.coverage == coverage) {
      ++entry.resource_count;
    } else {
      exceptions_.emplace(resource, coverage);
    }
  }

  Coverage get_coverage(PoolIndex resource, ShardId shard) const {
    const auto exception = exceptions_.find(resource);
    return exception != exceptions_.end() ? exception->second : shards_.at(shard).coverage;
  }

  void erase(PoolIndex resource, ShardId shard) {
    if (exceptions_.erase(resource) == 0 && --shards_.at(shard).resource_count == 0) {
      shards_.erase(shard);
    }
  }

 private:
  struct Shard {
    Coverage coverage;
    std::uint32_t resource_count = 0;  // Those that are no exception.
  };

  PageHashMap<ShardId, Shard> shards_;
  PageHashMap<PoolIndex, Coverage> exceptions_;
};

}  // namespace interlock
