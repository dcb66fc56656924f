// The directory role: who masters the names of this node's shards.
#pragma once

#include <array>
#include <functional>
#include <map>
#include <vector>

#include "base/name_table.hpp"
#include "directory/report_table.hpp"
#include "directory/shard_map.hpp"
#include "protocol/node_context.hpp"

namespace interlock {

struct DirectoryAnswer {
  enum class Kind : std::uint8_t {
    mastered,  // By `master`, a serving member.
    unknown,   // Its shard has moved here or its master has ended, and registration is incomplete.
    orphaned,  // No member masters it, but locks that a former master granted may be in force.
    free,
  };
  Kind kind = Kind::free;
  NodeId master = 0;
  Coverage coverage;  // Of an orphaned name.
  // An orphaned or free name is that only if none of these serving members masters it.
  NodeMask predecessors = 0;
};

// The masters of which a witness has complete records.
struct WitnessedMasters {
  NodeMask nodes = 0;
  // For each: the shards in which its records are incomplete after all, ascending.
  std::map<NodeId, std::vector<ShardId>> incomplete_shards;
  // For each whose records also cover the departures: the shards in which they do not, ascending.
  std::map<NodeId, std::vector<ShardId>> frozen_shards;
};

// A name that this node masters itself has no entry: the caller looks in the master's table first.
// Entries of lost shards and former masters are ignored at once, and erased in slices.
class Directory {
 public:
  explicit Directory(NodeContext& context) : context_(context) {}

  const ShardMap& get_shard_map() const { return shard_map_; }
  bool is_local(const HashedName& name) const {
    return shard_map_.get_directory_node(name) == context_.get_local_node();
  }

  // Starts to load the cache lines that look_up(name) reads first.
  void prefetch_entry(const HashedName& name) const {
    prefetch_cache_line(&shards_[get_shard(name)]);
    if (get_entry_count() != 0) {
      entries_.prefetch_slot(name.hash);
    }
  }

  // These need is_local(name).
  DirectoryAnswer look_up(const HashedName& name) const;
  // A master needs no witness for a name that `is_assigned` to it.
  void record_master(const HashedName& name, NodeId master, bool is_assigned);
  // Does nothing unless the entry names `master`.
  void remove_master(const HashedName& name, NodeId master);

  // Whether a registration or a PredecessorMessage of `epoch` applies to `shard`. One of an earlier
  // epoch does unless its sender has been asked to repeat it.
  bool accepts_registration(ShardId shard, std::uint32_t epoch) const {
    const ShardState state = shards_[shard].state;
    return state != ShardState::foreign &&
           (epoch == context_.view.epoch || state != ShardState::registering);
  }
  // A *predecessor* may master names of the shard that have no entry.
  void set_predecessor(ShardId shard, NodeId node, bool is_predecessor) {
    NodeMask& nodes = shards_[shard].predecessors;
    nodes = is_predecessor ? nodes | get_node_bit(node) : nodes & ~get_node_bit(node);
  }

  // The steps of a rebuild. install_view() returns the shards that need registrations. `masters`
  // have just ended.
  std::vector<ShardId> install_view(const View& previous_view, const WitnessedMasters& masters);
  void finish_registration();
  bool is_registration_finished() const { return is_registration_finished_; }
  // Frees the names of each orphaned shard for which is_restored(coverage) holds.
  void resume_lookups(const std::function<bool(Coverage)>& is_restored);

  // Calls visit(shard, coverage) for each shard that is not restored.
  void visit_orphaned_shards(const std::function<void(ShardId, Coverage)>& visit) const;
  // Runs one slice of a scan from `cursor` over the entries of former masters, and returns the next
  // cursor.
  ScanCursor scan_orphaned_entries(std::uint32_t cursor,
                                   const std::function<void(const HashedName&)>& visit) const;

  bool has_background_work() const { return sweep_cursor_.has_value(); }
  void run_slice();
  void trim_memory(TrimBudget& budget) { entries_.trim_memory(budget); }

  std::uint32_t get_entry_count() const { return entries_.get_records().get_size(); }

 private:
  enum class ShardState : std::uint8_t {
    foreign,
    registering,
    orphaning,  // A predecessor has ended. The entries stay valid, but resent requests are awaited.
    registered,
    ready,
  };

  struct Shard {
    ShardState state = ShardState::foreign;
    std::uint32_t owned_since_epoch = 0;
    Coverage coverage;
    NodeMask predecessors = 0;
  };
  struct Entry {
    StoredName name;
    bool is_assigned = false;
    MemberId master_id = MemberId::none;
    std::uint32_t epoch = 0;
  };

  struct FormerMaster {
    Coverage coverage;
    std::vector<ShardId> incomplete_shards;  // See WitnessedMasters.
  };

  static bool is_current(const Entry& entry, const Shard& shard) {
    return shard.state != ShardState::foreign && entry.epoch >= shard.owned_since_epoch;
  }
  void reassign_shards(const View& previous_view, const WitnessedMasters& masters);
  Coverage get_coverage(const Entry& entry) const;

  NodeContext& context_;
  ShardMap shard_map_;
  std::array<Shard, kShardCount> shards_;
  NameTable<Entry> entries_;
  bool is_registration_finished_ = false;
  bool may_have_orphaned_entries_ = true;
  // By the master ID of an orphaned entry.
  std::map<MemberId, FormerMaster> former_masters_;
  ScanCursor sweep_cursor_;
};

}  // namespace interlock
