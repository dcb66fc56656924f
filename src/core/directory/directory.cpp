#include "directory/directory.hpp"

namespace interlock {

DirectoryAnswer Directory::look_up(const HashedName& name) const {
  using Kind = DirectoryAnswer::Kind;
  const Shard& shard = shards_[get_shard(name)];
  const PoolIndex index = get_entry_count() != 0 ? entries_.find(name) : 0;
  const bool has_entry = index != 0 && is_current(entries_[index], shard);
  if (has_entry && context_.view.contains(entries_[index].master)) {
    return {Kind::mastered, get_node(entries_[index].master)};
  }
  if (shard.state == ShardState::registering || (has_entry && !is_registration_finished_)) {
    return {Kind::unknown};
  }
  if (shard.state == ShardState::registered || (has_entry && are_departures_pending_)) {
    return {Kind::orphaned};
  }
  return {Kind::free};
}

void Directory::record_master(const HashedName& name, MemberId master) {
  PoolIndex index = entries_.find(name);
  if (index == 0) {
    index = entries_.insert(name);
  }
  entries_[index].master = master;
  entries_[index].epoch = context_.view.epoch;
}

void Directory::remove_master(const HashedName& name, MemberId master) {
  const PoolIndex index = entries_.find(name);
  if (index != 0 && entries_[index].master == master) {
    entries_.erase(index);
  }
}

std::vector<ShardId> Directory::install_view() {
  shard_map_.assign_shards(context_.view.nodes);
  are_departures_pending_ = true;
  is_registration_finished_ = false;
  sweep_cursor_.reset();
  std::vector<ShardId> unregistered_shards;
  for (std::size_t id = 0; id < kShardCount; ++id) {
    Shard& shard = shards_[id];
    if (shard_map_.get_owner(id) != context_.get_local_node()) {
      shard.state = ShardState::foreign;
    } else if (shard.state == ShardState::foreign) {
      shard = {ShardState::registering, context_.view.epoch};
    }
    if (shard.state == ShardState::registering) {
      unregistered_shards.push_back(id);
    }
  }
  return unregistered_shards;
}

void Directory::advance_shards(ShardState from, ShardState to) {
  for (Shard& shard : shards_) {
    if (shard.state == from) {
      shard.state = to;
    }
  }
}

void Directory::finish_registration() {
  is_registration_finished_ = true;
  advance_shards(ShardState::registering, ShardState::registered);
}

void Directory::resume_lookups() {
  advance_shards(ShardState::registered, ShardState::ready);
  are_departures_pending_ = false;
  sweep_cursor_ = 0;
}

void Directory::run_slice() {
  if (!sweep_cursor_) {
    return;
  }
  sweep_cursor_ =
      entries_.get_records().scan(*sweep_cursor_, context_.slice_size, [this](PoolIndex index) {
        const Entry& entry = entries_[index];
        if (!context_.view.contains(entry.master) ||
            !is_current(entry, shards_[get_shard(HashedName(entry.name.get_view()))])) {
          entries_.erase(index);
        }
      });
}

}  // namespace interlock
