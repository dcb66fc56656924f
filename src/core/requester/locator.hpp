// Asks the cluster who masters a name.
#pragma once

#include <map>
#include <string>

#include "directory/shard_map.hpp"
#include "protocol/lock_messages.hpp"
#include "protocol/node_context.hpp"

namespace interlock {

class Locator {
 public:
  Locator(NodeContext& context, const ShardMap& shard_map)
      : context_(context), shard_map_(shard_map) {}

  Status locate(std::string_view name, EventTarget target);
  void handle_located(MemberId sender, const LocatedMessage& message);
  // Needs every flush marker of the epoch.
  void resend_lost_queries();
  // Ends with `status` each query that began at or before `time`.
  void fail_older(MonotonicTime time, StatusCode status);

 private:
  struct Query {
    std::string name;
    EventTarget target;
    MonotonicTime start_time;
    std::uint32_t epoch = 0;
  };

  void send_query(std::uint64_t id, Query& query);

  NodeContext& context_;
  const ShardMap& shard_map_;
  std::map<std::uint64_t, Query> queries_;
  std::uint64_t last_query_id_ = 0;
};

}  // namespace interlock
