#pragma once

#include <array>
#include <boost/unordered/unordered_flat_map.hpp>
#include <cstdint>
#include <interlock/types.hpp>
#include <memory>
#include <utility>

#include "base/page_allocator.hpp"

namespace interlock::server {

// Counts from 1, and is never reused.
using ConnectionId = std::uint64_t;

struct PendingReply;

// One lock of a connection, held or requested.
struct LockRecord {
  LockId lock = LockId::none;
  ConnectionId connection = 0;
  PendingReply* reply = nullptr;  // The unsent reply that awaits this lock's request.
  std::uint32_t index = 0;        // In the connection's list of locks.
  bool is_transactional = true;
  bool is_held = false;
  bool has_async_request = false;
};

// The locks of all connections, by ID.
//
// It is a direct-mapped table on the low bits of the ID, with a hash table for collisions. Any IDs
// work. The library's are dense in their low bits, so consecutive locks share cache lines and
// growth moves nothing. journal/node-socket.md has the figures of a plain hash table. Not
// thread-safe.
class LockRecordTable {
 public:
  // Returns null if there is no such record. The address is valid until the next insertion.
  LockRecord* find_record(LockId lock) {
    if (const std::unique_ptr<Chunk>& chunk = get_chunk(lock); chunk && lock != LockId::none) {
      if (LockRecord& record = get_slot(*chunk, lock); record.lock == lock) [[likely]] {
        return &record;
      }
    }
    const auto entry = collisions_.find(lock);
    return entry == collisions_.end() ? nullptr : &entry->second;
  }

  // record.lock must not be in the table.
  LockRecord& insert_record(const LockRecord& record) {
    std::unique_ptr<Chunk>& chunk = get_chunk(record.lock);
    if (!chunk) [[unlikely]] {
      chunk = spare_chunk_ ? std::move(spare_chunk_) : std::make_unique<Chunk>();
    }
    LockRecord& slot = get_slot(*chunk, record.lock);
    if (slot.lock != LockId::none) [[unlikely]] {
      return collisions_[record.lock] = record;
    }
    ++chunk->record_count;
    return slot = record;
  }

  void erase_record(LockRecord& record) {
    const LockId lock = std::exchange(record.lock, LockId::none);
    if (!collisions_.empty() && collisions_.erase(lock) != 0) {
      return;
    }
    if (std::unique_ptr<Chunk>& chunk = get_chunk(lock); --chunk->record_count == 0) {
      spare_chunk_ = std::move(chunk);
    }
  }

 private:
  static constexpr std::size_t kChunkSize = 4096;
  static constexpr std::size_t kChunkCount = 4096;

  struct Chunk {
    PageVector<LockRecord> slots = PageVector<LockRecord>(kChunkSize);
    std::uint32_t record_count = 0;
  };

  std::unique_ptr<Chunk>& get_chunk(LockId lock) {
    return chunks_[static_cast<std::uint64_t>(lock) / kChunkSize % kChunkCount];
  }
  static LockRecord& get_slot(Chunk& chunk, LockId lock) {
    return chunk.slots[static_cast<std::uint64_t>(lock) % kChunkSize];
  }

  std::array<std::unique_ptr<Chunk>, kChunkCount> chunks_;
  std::unique_ptr<Chunk> spare_chunk_;  // The chunk that emptied last. Earlier ones are freed.
  boost::unordered_flat_map<LockId, LockRecord> collisions_;
};

}  // namespace interlock::server
