// The names whose value block a writer has left invalid.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <vector>

#include "directory/shard_map.hpp"
#include "protocol/node_context.hpp"
#include "protocol/takeover_messages.hpp"

namespace interlock {

// A mark outlives its resource and its master, since every member keeps a copy. A valid write
// removes it. A removal names the mark's ID, so a late one cannot remove a newer mark. A shard with
// too many marks is marked as a whole, which bounds the memory. Every error is towards "invalid".
class InvalidationMarks {
 public:
  static constexpr std::size_t kMaxMarkCountPerShard = 64;

  explicit InvalidationMarks(NodeContext& context) : context_(context) {}

  bool is_empty() const { return shards_.empty(); }
  bool contains(const HashedName& name) const;
  void mark_name(const HashedName& name);
  void mark_shard(ShardId shard);
  void unmark_name(const HashedName& name);

  // Throws ProtocolError.
  void handle_message(MemberId sender, const InvalidationMarkMessage& message);
  // Precedes the assignment of `name` to `master`, which may not have its former master's marks
  // yet.
  void send_name_marks(MemberId master, const HashedName& name) const;
  // Sends all marks to the members that are not in `previous_view`, and those of each shard that
  // has moved since `previous_map` to its owner in `shard_map`.
  void send_marks(const View& previous_view, const ShardMap& previous_map,
                  const ShardMap& shard_map) const;

 private:
  struct Mark {
    std::uint64_t name_hash = 0;
    std::uint64_t id = 0;  // 0 covers the whole shard, and is then its only mark.
  };

  void remove_marks(const HashedName& name, std::uint64_t kept_id);
  void publish_change(const InvalidationMarkMessage& message);

  NodeContext& context_;
  boost::unordered_flat_map<ShardId, std::vector<Mark>> shards_;  // No vector is empty.
  std::uint32_t mark_count_ = 0;
};

}  // namespace interlock
