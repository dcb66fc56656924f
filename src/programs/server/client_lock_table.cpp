#include "server/client_lock_table.hpp"

#include <utility>

namespace interlock::server {

ClientLock* ClientLockTable::find_record(LockId lock) {
  if (const std::unique_ptr<Chunk>& chunk = get_chunk(lock); chunk && lock != LockId::none) {
    if (ClientLock& record = get_slot(*chunk, lock); record.lock == lock) [[likely]] {
      return &record;
    }
  }
  const auto entry = collisions_.find(lock);
  return entry == collisions_.end() ? nullptr : &entry->second;
}

ClientLock& ClientLockTable::allocate_record(LockId lock) {
  std::unique_ptr<Chunk>& chunk = get_chunk(lock);
  if (!chunk) [[unlikely]] {
    chunk = spare_chunk_ ? std::move(spare_chunk_) : std::make_unique<Chunk>();
  }
  ClientLock& slot = get_slot(*chunk, lock);
  if (slot.lock != LockId::none) [[unlikely]] {
    return collisions_[lock];
  }
  ++chunk->record_count;
  return *std::construct_at(&slot);
}

ClientLock& ClientLockTable::insert_record(LockId lock, ConnectionId connection,
                                           std::string_view name) {
  ClientLock& record = allocate_record(lock);
  record.lock = lock;
  record.connection = connection;
  names_.assign(record.name, name);
  return record;
}

void ClientLockTable::erase_record(ClientLock& record) {
  set_indexed(record, false);
  names_.clear(record.name);
  const LockId lock = std::exchange(record.lock, LockId::none);
  if (!collisions_.empty() && collisions_.erase(lock) != 0) {
    return;
  }
  if (std::unique_ptr<Chunk>& chunk = get_chunk(lock); --chunk->record_count == 0) {
    spare_chunk_ = std::move(chunk);
  }
}

void ClientLockTable::set_indexed(ClientLock& record, bool is_indexed) {
  if (std::exchange(record.is_indexed, is_indexed) == is_indexed) {
    return;
  }
  const std::tuple key(record.connection, record.name.get_view(), record.lock);
  if (is_indexed) {
    name_index_.insert(key);
  } else {
    name_index_.erase(key);
  }
}

bool ClientLockTable::has_indexed_record(ConnectionId connection, std::string_view name) const {
  const auto entry = name_index_.lower_bound({connection, name, LockId::none});
  return entry != name_index_.end() && std::get<ConnectionId>(*entry) == connection &&
         std::get<std::string_view>(*entry) == name;
}

}  // namespace interlock::server
