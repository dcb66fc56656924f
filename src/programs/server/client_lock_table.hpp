#pragma once

#include <array>
#include <boost/intrusive/list.hpp>
#include <cstdint>
#include <interlock/types.hpp>
#include <map>
#include <memory>
#include <set>
#include <string_view>
#include <tuple>

#include "base/name_store.hpp"
#include "base/page_allocator.hpp"

namespace interlock::server {

// Counts from 1, and is never reused.
using ConnectionId = std::uint64_t;

// A client's own name for one of its threads or tasks. See LockOwners.
using OwnerId = std::uint64_t;
inline constexpr OwnerId kNoOwner = 0;

// A list with these hooks is cleared and destroyed in constant time.
using LockListHook =
    boost::intrusive::list_base_hook<boost::intrusive::link_mode<boost::intrusive::normal_link>>;

// One lock of a connection, held or requested.
struct ClientLock : LockListHook {
  LockId lock = LockId::none;
  ConnectionId connection = 0;
  OwnerId owner = kNoOwner;
  StoredName name;
  bool is_transactional = true;
  bool is_adoption = false;
  std::optional<Mode> held_mode;
  bool permits_writes = false;  // It can guard a DISK.WRITE.
  bool is_indexed = false;      // It is in the table's index of names.
  // LockOwners sets these two, and only for a NOTXN lock.
  bool is_queued = false;
  bool has_blocked = false;
};

// The locks of several connections, by ID, and some of them also by connection and name.
//
// It is a direct-mapped table on the low bits of the ID, with a tree for collisions. Any IDs work.
// The library's are dense in their low bits, so consecutive locks share cache lines and growth
// moves nothing. journal/node-socket.md has the figures of a plain hash table. Records never move.
// Not thread-safe.
class ClientLockTable {
 public:
  // Returns null if there is no such record.
  ClientLock* find_record(LockId lock);
  // `lock` must not be in the table.
  ClientLock& insert_record(LockId lock, ConnectionId connection, std::string_view name);
  void erase_record(ClientLock& record);
  void trim_memory(TrimBudget& budget) { names_.trim_memory(budget); }

  void set_indexed(ClientLock& record, bool is_indexed);
  bool has_indexed_record(ConnectionId connection, std::string_view name) const;

 private:
  static constexpr std::size_t kChunkSize = 4096;
  static constexpr std::size_t kChunkCount = 4096;

  struct Chunk {
    PageVector<ClientLock> slots = PageVector<ClientLock>(kChunkSize);
    std::uint32_t record_count = 0;
  };

  std::unique_ptr<Chunk>& get_chunk(LockId lock) {
    return chunks_[static_cast<std::uint64_t>(lock) / kChunkSize % kChunkCount];
  }
  static ClientLock& get_slot(Chunk& chunk, LockId lock) {
    return chunk.slots[static_cast<std::uint64_t>(lock) % kChunkSize];
  }
  ClientLock& allocate_record(LockId lock);

  std::array<std::unique_ptr<Chunk>, kChunkCount> chunks_;
  std::unique_ptr<Chunk> spare_chunk_;  // The chunk that emptied last. Earlier ones are freed.
  NameStore names_;
  // Trees, because the rehash of millions of entries would stall every connection.
  std::map<LockId, ClientLock> collisions_;
  std::set<std::tuple<ConnectionId, std::string_view, LockId>> name_index_;
};

}  // namespace interlock::server
