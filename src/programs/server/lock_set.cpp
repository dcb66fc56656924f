#include "server/lock_set.hpp"

#include <algorithm>

#include "server/limits.hpp"

namespace interlock::server {
namespace {

bool needs_indexing(const ClientLock& record) {
  return record.permits_writes && !record.is_indexed;
}

}  // namespace

ClientLock* LockSet::find_lock(LockId lock) {
  ClientLock* record = table_ == nullptr ? nullptr : table_->find_record(lock);
  return record != nullptr && record->connection == connection_ ? record : nullptr;
}

bool LockSet::has_held_lock(LockId blocking_request) {
  if (get_size() > async_requests_.size() + (blocking_request == LockId::none ? 0 : 1)) {
    return true;
  }
  const auto is_held = [](const ClientLock& record) { return record.held_mode.has_value(); };
  return std::ranges::any_of(transaction_locks_, is_held) ||
         std::ranges::any_of(notxn_locks_, is_held);
}

ClientLock* LockSet::find_any_lock(bool is_transactional) {
  List& list = get_list(is_transactional);
  return list.empty() ? nullptr : &list.front();
}

ClientLock& LockSet::add_lock(ClientLockTable& table, LockId lock, std::string_view name,
                              bool is_transactional, const KeyRange& range) {
  table_ = &table;
  ClientLock& record = table.insert_record(lock, connection_, name);
  record.is_transactional = is_transactional;
  get_list(is_transactional).push_front(record);
  if (is_transactional && !range.is_whole()) {
    transaction_ranges_.emplace(lock, range);
  }
  return record;
}

void LockSet::remove_lock(ClientLock& record) {
  get_list(record.is_transactional).erase(List::s_iterator_to(record));
  owners_.remove_lock(record);
  snapshots_.erase(record.lock);
  transaction_ranges_.erase(record.lock);
  table_->erase_record(record);
}

void LockSet::add_async_request(LockId lock, MonotonicTime time) {
  AsyncRequest& request = async_requests_[lock];
  request.time = time;
  if (const ClientLock& record = *find_lock(lock); record.is_transactional) {
    const auto range = transaction_ranges_.find(lock);
    request.name = async_names_.emplace(
        record.name.get_view(), range != transaction_ranges_.end() ? range->second : KeyRange());
  }
}

bool LockSet::end_async_request(LockId lock) {
  const auto request = async_requests_.extract(lock);
  if (request && request.mapped().name) {
    async_names_.erase(*request.mapped().name);
  }
  return !request.empty();
}

LockId LockSet::take_async_request() {
  const LockId lock = async_requests_.begin()->first;
  end_async_request(lock);
  return lock;
}

void LockSet::set_snapshot(LockId lock, const std::optional<LockSnapshot>& snapshot) {
  if (snapshot) {
    snapshots_[lock] = *snapshot;
  } else {
    snapshots_.erase(lock);
  }
}

std::optional<LockSnapshot> LockSet::take_snapshot(LockId lock) {
  const auto entry = snapshots_.extract(lock);
  return entry ? std::optional(entry.mapped()) : std::nullopt;
}

bool LockSet::keeps_prior_mode(LockId lock) {
  const auto entry = snapshots_.find(lock);
  return entry != snapshots_.end() &&
         is_exchange(entry->second.mode, find_lock(lock)->held_mode.value_or(Mode::NL));
}

void LockSet::clear() {
  owners_ = {};
  snapshots_.clear();
  transaction_ranges_.clear();
  transaction_locks_.clear();
  notxn_locks_.clear();
  table_ = nullptr;
}

void LockSet::begin_conversion(ClientLock& record, Mode mode) {
  set_permits_writes(record, record.permits_writes && is_at_least(mode, Mode::CW));
}

void LockSet::set_held_mode(ClientLock& record, Mode mode) {
  record.held_mode = mode;
  set_permits_writes(record, is_at_least(mode, Mode::CW));
}

void LockSet::set_permits_writes(ClientLock& record, bool permits_writes) {
  if (record.permits_writes != permits_writes) {
    record.permits_writes = permits_writes;
    table_->set_indexed(record, false);
    reposition_lock(record);
  }
}

void LockSet::reposition_lock(ClientLock& record) {
  List& list = get_list(record.is_transactional);
  list.erase(List::s_iterator_to(record));
  list.insert(needs_indexing(record) ? list.end() : list.begin(), record);
}

std::optional<bool> LockSet::has_write_lock(std::string_view name) {
  std::size_t indexed_count = 0;
  for (List* list : {&transaction_locks_, &notxn_locks_}) {
    for (; indexed_count < kMaxLocksPerSlice && !list->empty() && needs_indexing(list->back());
         ++indexed_count) {
      table_->set_indexed(list->back(), true);
      reposition_lock(list->back());
    }
  }
  if (table_ != nullptr && table_->has_indexed_record(connection_, name)) {
    return true;
  }
  return indexed_count < kMaxLocksPerSlice ? std::optional(false) : std::nullopt;
}

}  // namespace interlock::server
