// A witness's records of the locks of one owner at one master.
#pragma once

#include <functional>
#include <vector>

#include "base/index_list.hpp"
#include "base/range_store.hpp"
#include "base/segmented_index.hpp"
#include "directory/shard_map.hpp"
#include "lock/interval_forest.hpp"
#include "protocol/takeover_messages.hpp"

namespace interlock {

// The records are indexed by name at all times, so a takeover can use them at once. Those of one
// name form a list, whose head is in `heads_` and whose other records are in `followers_`. From its
// second record on, a name also has a *group* for each bound that its records imply. So an update
// and a search take O(1) for plain locks, and O(log n) for ranges. Not thread-safe.
class WitnessRecordSet {
 public:
  // What the records of one name imply.
  struct Bound {
    // The modes in which a grant could violate exclusion, order or a copy of the value.
    ModeMask excluded_modes = 0;
    bool is_assigned = false;
    bool has_retained_lock = false;  // An assignment counts as one.

    bool operator==(const Bound&) const = default;
  };

  struct TakenRecord {
    WitnessRecord witness_record;
    EncodedRange range;
  };

  explicit WitnessRecordSet(MemberId owner, bool is_exact = false)
      : owner_(owner), is_exact_(is_exact) {}

  WitnessRecordSet(const WitnessRecordSet&) = delete;
  WitnessRecordSet& operator=(const WitnessRecordSet&) = delete;

  MemberId get_owner() const { return owner_; }
  // Whether the records were already retained locks.
  bool is_exact() const { return is_exact_; }
  // Includes obsolete records.
  std::uint32_t get_size() const { return records_.get_size(); }

  // Throws ProtocolError.
  void apply_record(const WitnessRecordMessage& message);
  // Makes the present records of `shards` obsolete, which every other method then ignores.
  void reset_shards(const std::vector<ShardId>& shards);
  // Visits the next `slot_count` slots. Returns false once no obsolete record remains.
  bool erase_obsolete_records(std::uint32_t slot_count);

  void prefetch_slot(std::uint64_t name_hash) const { heads_.prefetch_slot(name_hash); }
  void prefetch_record(std::uint64_t name_hash) const {
    records_.prefetch_record(heads_.find_first(name_hash));
  }
  // Only the records that overlap `range` count.
  Bound get_bound(const HashedName& name, RangeView range = {}) const;
  bool has_records(const HashedName& name) const { return find_head(name) != 0; }
  // Erases at most `max_count` records of `name`, and returns those that were not obsolete.
  std::vector<TakenRecord> take_records(const HashedName& name, std::uint64_t max_count);
  // Calls visit(name) for the records in the next `slot_count` slots. `visit` must take a record of
  // that name. Returns false once the set is empty. No record may be applied after the first call.
  bool drain_names(std::uint32_t slot_count, const std::function<void(const HashedName&)>& visit);

  // Calls visit(name, record, range) for the current records in the slots from `cursor`.
  template <typename Visitor>
  ScanCursor scan_records(std::uint32_t cursor, std::uint32_t slot_count, Visitor&& visit) const {
    return records_.scan(cursor, slot_count, [&](PoolIndex index) {
      if (const Record& record = records_[index]; !is_obsolete(record)) {
        visit(HashedName(record.name.get_view()), record.witness_record, ranges_.get_range(index));
      }
    });
  }

  std::uint64_t get_visited_node_count() const { return forest_.get_visited_node_count(); }
  void trim_memory(TrimBudget& budget);

 private:
  struct Record {
    StoredName name;
    WitnessRecord witness_record;
    ShardId shard = 0;
    std::uint32_t generation = 0;  // Of its shard, when it was applied.
    std::uint32_t key = 0;         // The handle, and its kind in the lowest bit.
    ListLinks links;
  };

  // The records of one name that have the same bound and generation. It is never empty.
  struct Group {
    Bound bound;
    std::uint32_t generation = 0;
    std::uint32_t plain_record_count = 0;
    IntervalForest::Tree range_records = 0;
    ListLinks links;
  };

  static std::uint64_t get_follower_hash(const HashedName& name, std::uint32_t key) {
    return name.hash + key * 0x9e3779b97f4a7c15U;
  }
  std::uint32_t get_generation(ShardId shard) const {
    return generations_.empty() ? 0 : generations_[shard];
  }
  bool is_obsolete(const Record& record) const {
    return record.generation != get_generation(record.shard);
  }
  bool has_name(PoolIndex index, const HashedName& name) const {
    return records_[index].name.get_view() == name.bytes;
  }
  PoolIndex find_head(const HashedName& name) const {
    return heads_.find(name.hash, [&](PoolIndex index) { return has_name(index, name); });
  }
  // `head` is 0 if `name` has no record.
  PoolIndex insert_record(const HashedName& name, PoolIndex head, std::uint32_t key);
  void erase_record(const HashedName& name, PoolIndex head, PoolIndex index);
  // Returns the group that the record at `index` belongs in, or 0.
  PoolIndex find_group(IndexList<Group> groups, PoolIndex index) const;
  void add_to_group(PoolIndex head, PoolIndex index);
  // Does nothing if the name has no groups.
  void remove_from_group(PoolIndex head, PoolIndex index);

  MemberId owner_;
  bool is_exact_;
  Pool<Record> records_;
  NameStore names_;
  RangeStore ranges_;
  IntervalForest forest_{ranges_};
  Pool<Group> groups_;
  SparseArray<PoolIndex> first_groups_;     // By head. 0 only if the name has no other record.
  SegmentedIndex heads_;                    // By name hash.
  SegmentedIndex followers_;                // By get_follower_hash().
  std::vector<std::uint32_t> generations_;  // By shard. Empty until the first reset.
  PoolIndex obsolete_cursor_ = 0;
  PoolIndex drain_cursor_ = 0;
};

}  // namespace interlock
