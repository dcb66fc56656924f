#include "persistent/stored_lock_table.hpp"

#include <array>

#include "base/name.hpp"

namespace interlock {
namespace {

std::uint64_t hash_integers(std::uint64_t first, std::uint64_t second) {
  const std::array integers{first, second};
  return HashedName(
             std::string_view(reinterpret_cast<const char*>(integers.data()), sizeof(integers)))
      .hash;
}

std::uint64_t hash_stored_id(StoredId id) {
  return hash_integers(static_cast<std::uint32_t>(id.origin), id.number);
}

std::uint64_t hash_stored_transaction(TransactionId id) {
  return hash_integers(id.origin, id.sequence);
}

std::uint64_t hash_name_and_mode(std::string_view name, Mode mode) {
  return HashedName(name).hash + static_cast<std::uint64_t>(mode) * 0x9e3779b97f4a7c15;
}

std::uint64_t hash_list_key(std::string_view name, RangeView range, Mode mode) {
  return hash_name_and_mode(name, mode) +
         (range.is_whole() ? 0 : HashedName(range.get_bytes()).hash);
}

}  // namespace

PoolIndex StoredLockTable::find_lock(StoredId id) const {
  return locks_by_id_.find(hash_stored_id(id), [&](PoolIndex lock) {
    return locks_[lock].number == id.number && locks_[lock].origin == id.origin;
  });
}

PoolIndex StoredLockTable::find_group(StoredId id) const {
  return groups_by_id_.find(hash_stored_id(id),
                            [&](PoolIndex group) { return groups_[group].id == id; });
}

PoolIndex StoredLockTable::find_prepared_group(std::string_view global_id) const {
  return groups_by_global_id_.find(HashedName(global_id).hash, [&](PoolIndex group) {
    return groups_[group].global_id.get_view() == global_id;
  });
}

StoredLock StoredLockTable::get_lock(PoolIndex lock) const {
  const LockRecord& record = locks_[lock];
  return {{record.origin, record.number},
          record.name.get_view(),
          record.group,
          {record.holder, record.predecessor, static_cast<Mode>(record.mode), record.is_orphan != 0,
           record.is_unconfirmed != 0, record.overlapping_member,
           static_cast<ReleaseEffect>(record.release_effect), record.is_on_page != 0},
          ranges_.get_range(lock)};
}

StoredGroup StoredLockTable::get_group(PoolIndex group) const {
  const GroupRecord& record = groups_[group];
  return {record.id, record.transaction, record.label.get_view(), record.global_id.get_view()};
}

bool StoredLockTable::visit_name(std::string_view name, Mode mode, const Visitor& visit) const {
  return visit_overlapping(name, {}, mode, visit);
}

bool StoredLockTable::visit_overlapping(std::string_view name, RangeView range, Mode mode,
                                        const Visitor& visit) const {
  return visit_range(name, {}, mode, visit) &&
         range_fronts_.visit_overlapping(
             hash_name_and_mode(name, mode), match_name(name, mode), range,
             [&](PoolIndex front) { return locks_by_name_.visit_list(front, visit); });
}

bool StoredLockTable::visit_range(std::string_view name, RangeView range, Mode mode,
                                  const Visitor& visit) const {
  return locks_by_name_.visit_list(
      find_name_front(hash_list_key(name, range, mode), name, range, mode), visit);
}

bool StoredLockTable::visit_group(PoolIndex group, const Visitor& visit) const {
  const IndexList<LockRecord>& list = groups_[group].locks;
  for (PoolIndex lock = list.get_front(); lock != 0; lock = list.get_next(locks_, lock)) {
    if (!visit(lock)) {
      return false;
    }
  }
  return true;
}

bool StoredLockTable::visit_transaction(TransactionId transaction, const Visitor& visit) const {
  return groups_by_transaction_.visit_list(find_transaction_front(transaction), visit);
}

ScanCursor StoredLockTable::scan_locks(std::uint32_t cursor, std::uint32_t slot_count,
                                       const std::function<void(PoolIndex)>& visit) const {
  return locks_.scan(cursor, slot_count, visit);
}

ScanCursor StoredLockTable::scan_groups(std::uint32_t cursor, std::uint32_t slot_count,
                                        const std::function<void(PoolIndex)>& visit) const {
  return groups_.scan(cursor, slot_count, visit);
}

void StoredLockTable::move_to_front(PoolIndex lock) {
  unlink_name(lock);
  link_name(lock, true);
}

void StoredLockTable::move_to_back(PoolIndex lock) {
  unlink_name(lock);
  link_name(lock, false);
}

void StoredLockTable::trim_memory(TrimBudget& budget) {
  locks_.trim_memory(budget);
  groups_.trim_memory(budget);
  texts_.trim_memory(budget);
  locks_by_id_.trim_memory(budget);
  groups_by_id_.trim_memory(budget);
  groups_by_global_id_.trim_memory(budget);
  locks_by_name_.trim_memory(budget);
  ranges_.trim_memory(budget);
  range_fronts_.trim_memory(budget);
  groups_by_transaction_.trim_memory(budget);
}

PoolIndex StoredLockTable::find_or_insert_group(StoredId id) {
  PoolIndex group = find_group(id);
  if (group == 0) {
    group = groups_.allocate();
    groups_[group].id = id;
    groups_by_id_.insert(hash_stored_id(id), group);
    ++empty_group_count_;
    ++undefined_group_count_;
  }
  return group;
}

void StoredLockTable::define_group(PoolIndex index, const StoredGroup& group) {
  GroupRecord& record = groups_[index];
  if (!record.is_defined || record.transaction != group.transaction) {
    if (std::exchange(record.is_defined, true)) {
      groups_by_transaction_.erase(hash_stored_transaction(record.transaction), index);
    } else {
      --undefined_group_count_;
    }
    record.transaction = group.transaction;
    groups_by_transaction_.push_back(hash_stored_transaction(group.transaction),
                                     find_transaction_front(group.transaction), index);
  }
  // An unchanged text may be a view of the record itself.
  if (record.label.get_view() != group.label) {
    assign_text(record.label, group.label);
  }
  if (const std::string_view old_id = record.global_id.get_view(); old_id != group.global_id) {
    groups_by_global_id_.erase(HashedName(old_id).hash, index);
    assign_text(record.global_id, group.global_id);
    if (!group.global_id.empty()) {
      groups_by_global_id_.insert(HashedName(group.global_id).hash, index);
    }
  }
}

void StoredLockTable::remove_group(PoolIndex group) {
  GroupRecord& record = groups_[group];
  INTERLOCK_CHECK(record.lock_count == 0, "group={} lock_count={}", group, record.lock_count);
  if (record.is_defined) {
    groups_by_transaction_.erase(hash_stored_transaction(record.transaction), group);
  } else {
    --undefined_group_count_;
  }
  groups_by_global_id_.erase(HashedName(record.global_id.get_view()).hash, group);
  groups_by_id_.erase(hash_stored_id(record.id), group);
  assign_text(record.label, {});
  assign_text(record.global_id, {});
  groups_.free(group);
  --empty_group_count_;
}

PoolIndex StoredLockTable::insert_lock(const StoredLock& lock) {
  const PoolIndex index = locks_.allocate();
  LockRecord& record = locks_[index];
  record.number = lock.id.number;
  record.origin = lock.id.origin;
  assign_text(record.name, lock.name);
  if (!lock.range.is_whole()) {
    ranges_.set_range(index, lock.range);
    text_size_ += get_stored_size(lock.range);
  }
  store_state(index, lock.state);
  locks_by_id_.insert(hash_stored_id(lock.id), index);
  link_name(index, false);
  link_group(index, lock.group);
  return index;
}

void StoredLockTable::assign_state(PoolIndex lock, const StoredLockState& state) {
  if (static_cast<Mode>(locks_[lock].mode) == state.mode) {
    store_state(lock, state);
    return;
  }
  unlink_name(lock);
  store_state(lock, state);
  link_name(lock, false);
}

void StoredLockTable::assign_group(PoolIndex lock, PoolIndex group) {
  unlink_group(lock);
  link_group(lock, group);
}

void StoredLockTable::remove_lock(PoolIndex lock) {
  LockRecord& record = locks_[lock];
  unlink_group(lock);
  unlink_name(lock);
  locks_by_id_.erase(hash_stored_id({record.origin, record.number}), lock);
  if (const RangeView range = ranges_.get_range(lock); !range.is_whole()) {
    text_size_ -= get_stored_size(range);
    ranges_.set_range(lock, {});
  }
  assign_text(record.name, {});
  locks_.free(lock);
}

void StoredLockTable::prefetch_slots(StoredId id, std::string_view name, Mode mode) const {
  locks_by_id_.prefetch_slot(hash_stored_id(id));
  locks_by_name_.prefetch_front(hash_name_and_mode(name, mode));
}

PoolIndex StoredLockTable::find_name_front(std::uint64_t hash, std::string_view name,
                                           RangeView range, Mode mode) const {
  return locks_by_name_.find_front(hash, [&](PoolIndex lock) {
    return match_name(name, mode)(lock) && ranges_.get_range(lock) == range;
  });
}

PoolIndex StoredLockTable::find_transaction_front(TransactionId transaction) const {
  return groups_by_transaction_.find_front(
      hash_stored_transaction(transaction),
      [&](PoolIndex group) { return groups_[group].transaction == transaction; });
}

void StoredLockTable::link_name(PoolIndex lock, bool is_front) {
  const std::string_view name = locks_[lock].name.get_view();
  const RangeView range = ranges_.get_range(lock);
  const auto mode = static_cast<Mode>(locks_[lock].mode);
  const std::uint64_t hash = hash_list_key(name, range, mode);
  const PoolIndex front = find_name_front(hash, name, range, mode);
  if (is_front) {
    locks_by_name_.push_front(hash, front, lock);
  } else {
    locks_by_name_.push_back(hash, front, lock);
  }
  if (!range.is_whole() && (is_front || front == 0)) {
    range_fronts_.insert_record(hash_name_and_mode(name, mode), match_name(name, mode), lock);
    if (front != 0) {
      range_fronts_.erase_record(hash_name_and_mode(name, mode), match_name(name, mode), front);
    }
  }
}

void StoredLockTable::unlink_name(PoolIndex lock) {
  const std::string_view name = locks_[lock].name.get_view();
  const RangeView range = ranges_.get_range(lock);
  const auto mode = static_cast<Mode>(locks_[lock].mode);
  const std::uint64_t hash = hash_list_key(name, range, mode);
  if (!range.is_whole() && find_name_front(hash, name, range, mode) == lock) {
    if (const PoolIndex next = locks_[lock].key_links.next; next != lock) {
      range_fronts_.insert_record(hash_name_and_mode(name, mode), match_name(name, mode), next);
    }
    range_fronts_.erase_record(hash_name_and_mode(name, mode), match_name(name, mode), lock);
  }
  locks_by_name_.erase(hash, lock);
}

void StoredLockTable::link_group(PoolIndex lock, PoolIndex group) {
  locks_[lock].group = group;
  groups_[group].locks.push_back(locks_, lock);
  empty_group_count_ -= groups_[group].lock_count++ == 0 ? 1 : 0;
}

void StoredLockTable::unlink_group(PoolIndex lock) {
  GroupRecord& group = groups_[locks_[lock].group];
  group.locks.erase(locks_, lock);
  empty_group_count_ += --group.lock_count == 0 ? 1 : 0;
}

void StoredLockTable::store_state(PoolIndex lock, const StoredLockState& state) {
  LockRecord& record = locks_[lock];
  record.holder = state.holder;
  record.predecessor = state.predecessor;
  record.overlapping_member = state.overlapping_member;
  record.mode = static_cast<std::uint64_t>(state.mode);
  record.is_orphan = state.is_orphan ? 1 : 0;
  record.is_unconfirmed = state.is_unconfirmed ? 1 : 0;
  record.release_effect = static_cast<std::uint64_t>(state.release_effect);
  record.is_on_page = state.is_on_page ? 1 : 0;
}

void StoredLockTable::assign_text(WideStoredName& text, std::string_view bytes) {
  text_size_ = text_size_ - text.get_view().size() + bytes.size();
  texts_.clear(text);
  texts_.assign(text, bytes);
}

}  // namespace interlock
