// The table of all persistent locks, in memory.
#pragma once

#include <functional>

#include "base/range_store.hpp"
#include "persistent/keyed_lists.hpp"
#include "persistent/keyed_range_sets.hpp"
#include "protocol/stored_id.hpp"

namespace interlock {

// The persistent locks of one transaction handle, or one lock outside any transaction.
struct StoredGroup {
  StoredId id;
  TransactionId transaction;
  std::string_view label;
  std::string_view global_id;  // Empty unless it is prepared. No two groups have the same.
};

// What the release of a predecessor's retained locks would have done to a lock, had no recovery
// handler adopted it.
enum class ReleaseEffect : std::uint8_t { refused, ends_lock, keeps_orphan };

struct StoredLockState {
  MemberId holder = MemberId::none;  // Of an orphan, the last one.
  // The failed member from which a recovery handler has adopted it, if any.
  MemberId predecessor = MemberId::none;
  Mode mode = Mode::NL;
  bool is_orphan = false;       // Its holder has given it up.
  bool is_unconfirmed = false;  // It is an adoption that the application may not have received.
  // The last member whose recovery handler has adopted a conflicting lock beside it, if any.
  MemberId overlapping_member = MemberId::none;
  // It applies to an orphan, which then results from an adoption that was never delivered.
  ReleaseEffect release_effect = ReleaseEffect::refused;
  bool is_on_page = false;  // A holder has seen that its name is that of a page.

  bool operator==(const StoredLockState&) const = default;
};

struct StoredLock {
  StoredId id;
  std::string_view name;
  PoolIndex group = 0;
  StoredLockState state;
  RangeView range;
};

// The most bytes that `range` adds to the log's record of a lock.
inline std::size_t get_stored_size(RangeView range) {
  return range.is_whole() ? 0 : 2 + range.get_bytes().size();
}

// The queries of LockStore, which makes every change. The index of a lock or a group is stable, and
// a view is valid until its lock or group changes. Visitors must not change the table, except
// through get_annotation(). A lock takes 72 bytes and two index slots, plus a name over 22 bytes.
// Not thread-safe.
class StoredLockTable {
 public:
  // Returns whether the visit continues.
  using Visitor = std::function<bool(PoolIndex)>;

  // The caller's own state of a lock. It is not logged, and starts as zero.
  struct Annotation {
    std::uint32_t guard : 28 = 0;
    std::uint32_t flags : 4 = 0;
  };

  // These three return 0 if there is none.
  PoolIndex find_lock(StoredId id) const;
  PoolIndex find_group(StoredId id) const;
  PoolIndex find_prepared_group(std::string_view global_id) const;
  StoredLock get_lock(PoolIndex lock) const;
  StoredGroup get_group(PoolIndex group) const;
  std::uint32_t get_lock_count() const { return locks_.get_size(); }
  std::uint32_t get_lock_count(PoolIndex group) const { return groups_[group].lock_count; }
  std::uint32_t get_group_count() const { return groups_.get_size(); }
  Annotation& get_annotation(PoolIndex lock) { return locks_[lock].annotation; }

  // These five return false if `visit` has. Their cost depends only on what they visit.
  bool visit_name(std::string_view name, Mode mode, const Visitor& visit) const;
  bool visit_overlapping(std::string_view name, RangeView range, Mode mode,
                         const Visitor& visit) const;
  bool visit_range(std::string_view name, RangeView range, Mode mode, const Visitor& visit) const;
  bool visit_group(PoolIndex group, const Visitor& visit) const;
  // Visits groups, not locks.
  bool visit_transaction(TransactionId transaction, const Visitor& visit) const;
  // As Pool::scan(). The cursor is an index.
  ScanCursor scan_locks(std::uint32_t cursor, std::uint32_t slot_count,
                        const std::function<void(PoolIndex)>& visit) const;
  ScanCursor scan_groups(std::uint32_t cursor, std::uint32_t slot_count,
                         const std::function<void(PoolIndex)>& visit) const;
  // Makes `lock` the first or the last that visit_range() visits. The order is not logged.
  void move_to_front(PoolIndex lock);
  void move_to_back(PoolIndex lock);

  void trim_memory(TrimBudget& budget);

 protected:
  // A group that is not defined has only its ID. Replay can find a lock before its group.
  PoolIndex find_or_insert_group(StoredId id);
  void define_group(PoolIndex index, const StoredGroup& group);
  // The group must have no lock.
  void remove_group(PoolIndex group);
  PoolIndex insert_lock(const StoredLock& lock);
  void assign_state(PoolIndex lock, const StoredLockState& state);
  void assign_group(PoolIndex lock, PoolIndex group);
  void remove_lock(PoolIndex lock);
  // Starts to load the index slots that insert_lock() uses.
  void prefetch_slots(StoredId id, std::string_view name, Mode mode) const;

  bool has_empty_or_undefined_group() const {
    return empty_group_count_ != 0 || undefined_group_count_ != 0;
  }
  // Of all names, ranges, labels and global IDs.
  std::uint64_t get_text_size() const { return text_size_; }

 private:
  struct LockRecord {
    std::uint64_t number : 56;
    std::uint64_t mode : 3;
    std::uint64_t is_orphan : 1;
    std::uint64_t is_unconfirmed : 1;
    std::uint64_t release_effect : 2;
    std::uint64_t is_on_page : 1;
    MemberId origin;
    MemberId holder;
    MemberId predecessor;
    MemberId overlapping_member;
    PoolIndex group;
    ListLinks links;      // In its group.
    ListLinks key_links;  // By name, range and mode.
    Annotation annotation;
    WideStoredName name;
  };
  static_assert(sizeof(LockRecord) == 72);

  struct GroupRecord {
    StoredId id;
    TransactionId transaction;
    ListLinks key_links;  // By transaction, if it is defined.
    IndexList<LockRecord> locks;
    std::uint32_t lock_count = 0;
    WideStoredName label;
    WideStoredName global_id;
    bool is_defined = false;
  };

  // Returns a predicate on the index of a lock.
  auto match_name(std::string_view name, Mode mode) const {
    return [this, name, mode](PoolIndex lock) {
      return static_cast<Mode>(locks_[lock].mode) == mode && locks_[lock].name.get_view() == name;
    };
  }
  PoolIndex find_name_front(std::uint64_t hash, std::string_view name, RangeView range,
                            Mode mode) const;
  PoolIndex find_transaction_front(TransactionId transaction) const;
  void link_name(PoolIndex lock, bool is_front);
  void unlink_name(PoolIndex lock);
  void link_group(PoolIndex lock, PoolIndex group);
  void unlink_group(PoolIndex lock);
  void store_state(PoolIndex lock, const StoredLockState& state);
  void assign_text(WideStoredName& text, std::string_view bytes);

  Pool<LockRecord> locks_;
  Pool<GroupRecord> groups_;
  NameStore texts_;
  RangeStore ranges_;
  SegmentedIndex locks_by_id_;
  // By name and mode: the front of each list in locks_by_name_ whose range is not whole.
  KeyedRangeSets range_fronts_{ranges_};
  SegmentedIndex groups_by_id_;
  SegmentedIndex groups_by_global_id_;
  KeyedLists<LockRecord> locks_by_name_{locks_};
  KeyedLists<GroupRecord> groups_by_transaction_{groups_};
  std::uint64_t text_size_ = 0;
  std::uint32_t empty_group_count_ = 0;
  std::uint32_t undefined_group_count_ = 0;
};

}  // namespace interlock
