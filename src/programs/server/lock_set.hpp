#pragma once

#include <interlock/interlock.hpp>
#include <map>
#include <optional>
#include <set>
#include <string>

#include "base/time.hpp"
#include "lock/mode.hpp"
#include "runtime/server_hooks.hpp"
#include "server/client_lock_table.hpp"
#include "server/lock_owners.hpp"

namespace interlock::server {

// Whether a conversion between the two modes both gains and loses rights.
constexpr bool is_exchange(Mode mode, Mode other) {
  return !is_at_least(mode, other) && !is_at_least(other, mode);
}

// The locks of one connection.
//
// Invariants:
//   1. The two lists hold exactly the records of the table that name this connection.
//   2. Only records that permit writes are indexed. Those that are not indexed yet are at the back
//      of their list, so a connection that never writes pays nothing for the index.
//
// No operation takes time that grows with the number of held locks, beyond a logarithm.
// Not thread-safe.
class LockSet {
 public:
  explicit LockSet(ConnectionId connection) : connection_(connection) {}

  std::size_t get_size() const { return transaction_locks_.size() + notxn_locks_.size(); }
  std::size_t get_transaction_lock_count() const { return transaction_locks_.size(); }
  // Whether any lock has been granted. `blocking_request` is the lock of a request without ASYNC.
  bool has_held_lock(LockId blocking_request);
  // Returns null if the lock is unknown or another connection's.
  ClientLock* find_lock(LockId lock);
  // Returns null if there is no lock of that kind.
  ClientLock* find_any_lock(bool is_transactional);

  // Every call passes the same `table`, which must exist until clear().
  ClientLock& add_lock(ClientLockTable& table, LockId lock, std::string_view name,
                       bool is_transactional, const KeyRange& range = {});
  void remove_lock(ClientLock& record);
  // Forgets the locks, whose table is about to be destroyed. The ASYNC requests stay.
  void clear();

  // A conversion to `mode` was requested, and may take effect at any moment.
  void begin_conversion(ClientLock& record, Mode mode);
  // The lock has no pending request, and is held in `mode`.
  void set_held_mode(ClientLock& record, Mode mode);
  // Whether a lock on `name` is held in CW, PW or EX, and is not converting to another mode.
  // Returns nothing if it has indexed one slice of the locks, and must be called again.
  std::optional<bool> has_write_lock(std::string_view name);

  bool has_async_requests() const { return !async_requests_.empty(); }
  // The locks that have a pending ASYNC request.
  const auto& get_async_requests() const { return async_requests_; }
  // Whether a lock of the transaction on exactly `range` of `name` has one.
  bool has_async_request(std::string_view name, const KeyRange& range) const {
    return !async_names_.empty() && async_names_.contains({std::string(name), range});
  }
  void add_async_request(LockId lock, MonotonicTime time);
  // Returns whether there was such a request.
  bool end_async_request(LockId lock);
  // Ends one of the requests, of which there must be some, and returns its lock.
  LockId take_async_request();

  LockOwners& get_owners() { return owners_; }
  bool has_owner_work() const { return owners_.has_work(); }

  // `snapshot` is the state before the lock's latest request, if LOCK.REVERT can undo that.
  void set_snapshot(LockId lock, const std::optional<LockSnapshot>& snapshot);
  std::optional<LockSnapshot> take_snapshot(LockId lock);
  // Whether a conversion of `lock` with KEEP may still keep the mode that preceded it.
  bool keeps_prior_mode(LockId lock);

 private:
  using Names = std::multiset<std::pair<std::string, KeyRange>>;
  using List = boost::intrusive::list<ClientLock>;

  struct AsyncRequest {
    MonotonicTime time;
    std::optional<Names::iterator> name;
  };

  List& get_list(bool is_transactional) {
    return is_transactional ? transaction_locks_ : notxn_locks_;
  }
  void set_permits_writes(ClientLock& record, bool permits_writes);
  void reposition_lock(ClientLock& record);

  ConnectionId connection_;
  ClientLockTable* table_ = nullptr;
  List transaction_locks_;
  List notxn_locks_;
  Names async_names_;
  std::map<LockId, AsyncRequest> async_requests_;
  LockOwners owners_;
  std::map<LockId, LockSnapshot> snapshots_;
  std::map<LockId, KeyRange> transaction_ranges_;  // Of its range locks.
};

}  // namespace interlock::server
