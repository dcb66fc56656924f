// The directory role: who masters the names of this node's shards.
#pragma once

#include <array>
#include <vector>

#include "base/name_table.hpp"
#include "directory/shard_map.hpp"
#include "protocol/node_context.hpp"

namespace interlock {

struct DirectoryAnswer {
  enum class Kind : std::uint8_t {
    mastered,  // By `master`, a member.
    unknown,   // Its shard has moved here or its master has departed, and registration is
               // incomplete.
    orphaned,  // No member masters it, but a departed master's locks may be in force.
    free,
  };
  Kind kind = Kind::free;
  NodeId master = 0;
};

// A name that this node masters itself has no entry: the caller looks in the master's table first.
// Entries of lost shards and departed masters are ignored at once, and erased in slices.
class Directory {
 public:
  explicit Directory(NodeContext& context) : context_(context) {}

  const ShardMap& get_shard_map() const { return shard_map_; }
  bool is_local(const HashedName& name) const {
    return shard_map_.get_directory_node(name) == context_.get_local_node();
  }

  // These need is_local(name).
  DirectoryAnswer look_up(const HashedName& name) const;
  void record_master(const HashedName& name, MemberId master);
  // Does nothing unless the entry names `master`.
  void remove_master(const HashedName& name, MemberId master);

  // The steps of a rebuild. install_view() returns the shards that need registrations.
  std::vector<ShardId> install_view();
  void finish_registration();
  void resume_lookups();

  bool has_background_work() const { return sweep_cursor_.has_value(); }
  void run_slice();
  void trim_memory(TrimBudget& budget) { entries_.trim_memory(budget); }

  std::uint32_t get_entry_count() const { return entries_.get_records().get_size(); }

 private:
  enum class ShardState : std::uint8_t { foreign, registering, registered, ready };

  struct Shard {
    ShardState state = ShardState::foreign;
    std::uint32_t owned_since_epoch = 0;
  };
  struct Entry {
    StoredName name;
    MemberId master = MemberId::none;
    std::uint32_t epoch = 0;
  };

  static bool is_current(const Entry& entry, const Shard& shard) {
    return shard.state != ShardState::foreign && entry.epoch >= shard.owned_since_epoch;
  }
  void advance_shards(ShardState from, ShardState to);

  NodeContext& context_;
  ShardMap shard_map_;
  std::array<Shard, kShardCount> shards_;
  NameTable<Entry> entries_;
  bool is_registration_finished_ = false;
  bool are_departures_pending_ = true;
  ScanCursor sweep_cursor_;
};

}  // namespace interlock
