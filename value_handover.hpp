// Carries value blocks from a demoted master to its successors.
#pragma once

#include <string>
#include <vector>

#include "base/page_containers.hpp"
#include "master/resource_table.hpp"
#include "protocol/takeover_messages.hpp"

namespace interlock {

// A demoted master's copy is the latest if it records no writer, and its successor has had no write
// since. The successor can vouch for that only if it took over directly, so each further change of
// masters discards the copies. They take effect when every lock is restored.
class ValueHandover {
 public:
  ValueHandover(NodeContext& context, const ShardMap& shard_map, ResourceTable& resources,
                ValueStore& values)
      : context_(context), shard_map_(shard_map), resources_(resources), values_(values) {}

  // Needs the new shard map, and precedes Master::clear().
  void handle_master_change(const View& previous_view);
  void record_write(PoolIndex resource) {
    if (senders_ != 0) [[unlikely]] {
      written_names_.insert(resources_.get_name(resource).hash);
    }
  }
  // Throws ProtocolError.
  void handle_message(MemberId sender, const ValueHandoverMessage& message);
  // Needs every member's locks to be restored.
  void apply_values();

 private:
  struct Entry {
    std::string name;
    ValueBlock value;
  };

  void send_values();
  void discard_values();

  NodeContext& context_;
  const ShardMap& shard_map_;
  ResourceTable& resources_;
  ValueStore& values_;
  NodeMask senders_ = 0;  // The members that the latest change of masters demoted.
  std::vector<Entry> entries_;
  PageHashSet<std::uint64_t> written_names_;  // By hash.
};

}  // namespace interlock
