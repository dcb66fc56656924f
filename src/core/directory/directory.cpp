#include "directory/directory.hpp"

#include <algorithm>

#include "base/sparse_scan.hpp"

namespace interlock {
namespace {

const std::vector<ShardId>& get_incomplete_shards(const WitnessedMasters& masters, NodeId node) {
  static const std::vector<ShardId> kNoShards;
  const auto shards = masters.incomplete_shards.find(node);
  return shards != masters.incomplete_shards.end() ? shards->second : kNoShards;
}

// `shard` is absent for the resources that `node` mastered outside its own shards.
Coverage make_coverage(const View& previous_view, const WitnessedMasters& masters, NodeId node,
                       std::optional<ShardId> shard) {
  const auto frozen_shards = masters.frozen_shards.find(node);
  const bool covers_departures =
      frozen_shards != masters.frozen_shards.end() &&
      !(shard && std::ranges::binary_search(frozen_shards->second, *shard));
  const Coverage coverage{previous_view.members[node], covers_departures ? previous_view.epoch : 0};
  return shard == get_home_shard(node) ? coverage.copy_without_master() : coverage;
}

}  // namespace

DirectoryAnswer Directory::look_up(const HashedName& name) const {
  using Kind = DirectoryAnswer::Kind;
  const Shard& shard = shards_[get_shard(name)];
  const PoolIndex index = get_entry_count() != 0 ? entries_.find(name) : 0;
  const bool has_entry = index != 0 && is_current(entries_[index], shard);
  if (has_entry && context_.is_serving(entries_[index].master_id)) {
    return {Kind::mastered, get_node(entries_[index].master_id)};
  }
  const bool has_orphaned_entry = has_entry && may_have_orphaned_entries_;
  if (shard.state == ShardState::registering || shard.state == ShardState::orphaning ||
      (has_orphaned_entry && !is_registration_finished_)) {
    return {Kind::unknown};
  }
  if (!has_orphaned_entry) {
    return {shard.state == ShardState::ready ? Kind::free : Kind::orphaned, 0, shard.coverage,
            shard.predecessors};
  }
  const Coverage coverage = get_coverage(entries_[index]);
  return {Kind::orphaned, 0,
          shard.state == ShardState::ready || coverage == shard.coverage ? coverage : Coverage(),
          shard.predecessors};
}

Coverage Directory::get_coverage(const Entry& entry) const {
  const auto master = former_masters_.find(entry.master_id);
  const ShardId shard = get_shard(HashedName(entry.name.get_view()));
  if (master == former_masters_.end() ||
      std::ranges::binary_search(master->second.incomplete_shards, shard)) {
    return {};
  }
  const Coverage coverage = master->second.coverage;
  const bool is_unwitnessed =
      entry.is_assigned || shard == get_home_shard(get_node(entry.master_id));
  return is_unwitnessed ? coverage.copy_without_master() : coverage;
}

void Directory::record_master(const HashedName& name, NodeId master, bool is_assigned) {
  PoolIndex index = entries_.find(name);
  if (index == 0) {
    index = entries_.insert(name);
  }
  entries_[index].is_assigned = is_assigned;
  entries_[index].master_id = context_.get_master_id(master);
  entries_[index].epoch = context_.view.epoch;
}

void Directory::remove_master(const HashedName& name, NodeId master) {
  const PoolIndex index = entries_.find(name);
  if (index != 0 && entries_[index].master_id == context_.get_master_id(master)) {
    entries_.erase(index);
  }
}

std::vector<ShardId> Directory::install_view(const View& previous_view,
                                             const WitnessedMasters& masters) {
  if (context_.has_shard_change(previous_view)) {
    reassign_shards(previous_view, masters);
    visit_nodes(masters.nodes, [&](NodeId node) {
      former_masters_.emplace(
          make_member_id(node, previous_view.role_epochs[node]),
          FormerMaster{make_coverage(previous_view, masters, node, std::nullopt),
                       get_incomplete_shards(masters, node)});
    });
    may_have_orphaned_entries_ = true;
    is_registration_finished_ = false;
    sweep_cursor_.reset();
  }
  std::vector<ShardId> unregistered_shards;
  for (std::size_t id = 0; id < kShardCount; ++id) {
    if (shards_[id].state == ShardState::registering) {
      shards_[id].owned_since_epoch = context_.view.epoch;  // Voids an incomplete registration.
      shards_[id].predecessors = 0;
      unregistered_shards.push_back(id);
    }
  }
  return unregistered_shards;
}

void Directory::reassign_shards(const View& previous_view, const WitnessedMasters& masters) {
  const NodeId local_node = context_.get_local_node();
  const NodeMask changed_masters = context_.get_changed_masters(previous_view);
  if ((changed_masters & get_node_bit(local_node)) != 0) {
    shards_ = {};
    entries_.clear();
  }
  // A second master that ends before it has registered may have had locks of the witnessed one.
  const bool is_only_loss =
      std::has_single_bit(changed_masters & previous_view.get_serving_nodes());
  const auto find_coverage = [&](NodeId master, ShardId shard) {
    return is_only_loss && (masters.nodes & get_node_bit(master)) != 0 &&
                   !std::ranges::binary_search(get_incomplete_shards(masters, master), shard)
               ? make_coverage(previous_view, masters, master, shard)
               : Coverage();
  };
  const ShardMap previous_map = shard_map_;
  shard_map_.assign_shards(context_.view.get_directory_nodes());
  for (std::size_t id = 0; id < kShardCount; ++id) {
    Shard& shard = shards_[id];
    if (shard_map_.get_owner(id) != local_node) {
      shard.state = ShardState::foreign;
    } else if (shard.state == ShardState::foreign || shard.state == ShardState::registering) {
      const NodeId previous_owner = previous_map.get_owner(id);
      const bool is_witness = previous_map.find_successor(id, previous_owner) == local_node;
      shard = {ShardState::registering, context_.view.epoch,
               is_witness ? find_coverage(previous_owner, id) : Coverage()};
    } else if (const NodeMask ended_nodes = shard.predecessors & changed_masters) {
      shard.coverage = shard.state == ShardState::ready
                           ? find_coverage(std::countr_zero(ended_nodes), id)
                           : Coverage();
      shard.state = ShardState::orphaning;
      shard.predecessors &= ~ended_nodes;
    }
  }
}

void Directory::finish_registration() {
  is_registration_finished_ = true;
  for (Shard& shard : shards_) {
    if (shard.state == ShardState::registering || shard.state == ShardState::orphaning) {
      shard.state = ShardState::registered;
    }
  }
}

void Directory::resume_lookups(const std::function<bool(Coverage)>& is_restored) {
  if (!may_have_orphaned_entries_) {
    return;
  }
  for (Shard& shard : shards_) {
    if (shard.state == ShardState::registered && is_restored(shard.coverage)) {
      shard.state = ShardState::ready;
    }
  }
  if (is_registration_finished_ && is_restored({})) {
    may_have_orphaned_entries_ = false;
    former_masters_.clear();
    sweep_cursor_ = 0;
  }
}

void Directory::visit_orphaned_shards(const std::function<void(ShardId, Coverage)>& visit) const {
  for (std::size_t id = 0; id < kShardCount; ++id) {
    if (shards_[id].state != ShardState::foreign && shards_[id].state != ShardState::ready) {
      visit(id, shards_[id].coverage);
    }
  }
}

ScanCursor Directory::scan_orphaned_entries(
    std::uint32_t cursor, const std::function<void(const HashedName&)>& visit) const {
  return run_sparse_scan(entries_.get_records(), cursor, context_.slice_size, [&](PoolIndex index) {
    const bool is_orphaned = !context_.is_serving(entries_[index].master_id);
    if (is_orphaned) {
      visit(HashedName(entries_[index].name.get_view()));
    }
    return is_orphaned;
  });
}

void Directory::run_slice() {
  if (!sweep_cursor_) {
    return;
  }
  sweep_cursor_ =
      entries_.get_records().scan(*sweep_cursor_, context_.slice_size, [this](PoolIndex index) {
        const Entry& entry = entries_[index];
        if (!context_.is_serving(entry.master_id) ||
            !is_current(entry, shards_[get_shard(HashedName(entry.name.get_view()))])) {
          entries_.erase(index);
        }
      });
}

}  // namespace interlock
