#include "master/invalidation_marks.hpp"

#include <algorithm>

namespace interlock {

bool InvalidationMarks::contains(const HashedName& name) const {
  const auto shard = is_empty() ? shards_.end() : shards_.find(get_shard(name));
  return shard != shards_.end() &&
         std::any_of(shard->second.begin(), shard->second.end(),
                     [&](const Mark& mark) { return mark.id == 0 || mark.name_hash == name.hash; });
}

// The name may already have a mark, but the removal of that one may be in flight.
void InvalidationMarks::mark_name(const HashedName& name) {
  const ShardId shard = get_shard(name);
  const std::vector<Mark>& marks = shards_[shard];
  if (marks.size() >= kMaxMarkCountPerShard || (!marks.empty() && marks.front().id == 0)) {
    mark_shard(shard);
    return;
  }
  const std::uint64_t author = static_cast<std::uint32_t>(context_.self);
  const std::uint64_t id = author << 32 | ++mark_count_;
  publish_change({.shard = shard, .name_hash = name.hash, .mark_id = id, .is_new = true});
  remove_marks(name, id);
}

void InvalidationMarks::mark_shard(ShardId shard) {
  if (const std::vector<Mark>& marks = shards_[shard]; marks.empty() || marks.front().id != 0) {
    publish_change({.shard = shard});
  }
}

void InvalidationMarks::unmark_name(const HashedName& name) {
  if (contains(name)) {
    remove_marks(name, 0);
  }
}

void InvalidationMarks::remove_marks(const HashedName& name, std::uint64_t kept_id) {
  std::vector<std::uint64_t> ids;
  for (const Mark& mark : shards_.at(get_shard(name))) {
    if (mark.name_hash == name.hash && mark.id != 0 && mark.id != kept_id) {
      ids.push_back(mark.id);
    }
  }
  for (const std::uint64_t id : ids) {
    publish_change({get_shard(name), name.hash, id, true});
  }
}

void InvalidationMarks::publish_change(const InvalidationMarkMessage& message) {
  handle_message(context_.self, message);
  context_.outbox.broadcast(context_.view.nodes & ~get_node_bit(context_.get_local_node()),
                            message);
}

void InvalidationMarks::handle_message(MemberId /*sender*/,
                                       const InvalidationMarkMessage& message) {
  if (message.shard >= kShardCount) {
    throw ProtocolError(fmt::format("an invalidation mark names shard={}", message.shard));
  }
  std::vector<Mark>& marks = shards_[message.shard];
  if (message.mark_id == 0 || (!marks.empty() && marks.front().id == 0)) {
    marks = std::vector<Mark>(1);
    return;
  }
  if (!message.is_new) {
    std::erase_if(marks, [&](const Mark& mark) { return mark.id == message.mark_id; });
  }
  if (!message.is_removal) {
    marks.push_back({message.name_hash, message.mark_id});
  } else if (marks.empty()) {
    shards_.erase(message.shard);
  }
}

void InvalidationMarks::send_name_marks(MemberId master, const HashedName& name) const {
  if (!contains(name)) {
    return;
  }
  for (const Mark& mark : shards_.at(get_shard(name))) {
    if (mark.id == 0 || mark.name_hash == name.hash) {
      context_.send(master, InvalidationMarkMessage{get_shard(name), mark.name_hash, mark.id});
    }
  }
}

void InvalidationMarks::send_marks(const View& previous_view, const ShardMap& previous_map,
                                   const ShardMap& shard_map) const {
  NodeMask joined_nodes = 0;
  visit_nodes(context_.view.nodes, [&](NodeId node) {
    joined_nodes |= previous_view.contains(context_.view.members[node]) ? 0 : get_node_bit(node);
  });
  for (const auto& [shard, marks] : shards_) {
    const NodeId owner = shard_map.get_owner(shard);
    const NodeMask nodes =
        joined_nodes | (owner != previous_map.get_owner(shard) ? get_node_bit(owner) : 0);
    for (const Mark& mark : marks) {
      context_.outbox.broadcast(nodes & ~get_node_bit(context_.get_local_node()),
                                InvalidationMarkMessage{shard, mark.name_hash, mark.id});
    }
  }
}

}  // namespace interlock
