// What deadlock detection reads from, and does to, one node's requester.
#pragma once

#include <cstdint>
#include <interlock/types.hpp>
#include <optional>
#include <string_view>
#include <vector>

#include "base/time.hpp"
#include "deadlock/thrashing_messages.hpp"

namespace interlock {

// One lock in one state. The version changes with every new request, end of a request, change of
// held mode, attach and detach. So a lock that has the same version at two instants was unchanged
// between them.
struct LockVersion {
  LockId lock = LockId::none;
  std::uint32_t version = 0;
};

// One node's part of a transaction. A lock outside any transaction has an ID of its own.
struct TransactionSummary {
  TransactionId id;
  std::uint32_t victim_cost = 0;
  std::uint32_t lock_count = 0;
  MonotonicTime first_request_time;
  std::string_view label;
  std::uint32_t part_index = 0;  // Distinguishes the parts of one transaction on one node.
};

// The position of a request whose grant is undelivered. It is first in its queue and waits for
// nothing, but its mode is not held yet.
inline constexpr std::uint64_t kGrantedSequence = 0;

// A queued request. It keeps its position, and so its edges, through the death of its master.
// Views are valid until the requester next changes.
struct WaitRecord {
  LockVersion lock;
  TransactionSummary transaction;
  std::string_view name;
  std::optional<Mode> held_mode;  // Set for a conversion.
  Mode requested_mode = Mode::NL;
  // Orders the conversions of a resource, and separately its new requests.
  std::uint64_t sequence = 0;
  // For a conversion: new requests with a lower sequence had left the queue before it arrived.
  // One that is still reported has its grant in flight, and does not wait for this conversion.
  std::uint64_t first_waiter_sequence = 0;
  MonotonicTime queued_time;
  // It is a new request, and on this node its transaction has had no other queued request and no
  // blocking lock during the wait. Unless another part has, only the requests behind it in its
  // queue can wait for it. The flag is cleared only together with a rise of the edge change count.
  bool is_leaf = false;
};

// A held lock whose mode conflicts with one of its blocking notices. Every lock that blocks a
// queued request gets one.
struct HoldRecord {
  LockVersion lock;
  TransactionSummary transaction;
  std::string_view name;
  Mode held_mode = Mode::NL;
};

class WaitSource {
 public:
  virtual ~WaitSource() = default;

  // When the oldest of the current waits was queued, or kNever if there is none.
  virtual MonotonicTime get_oldest_wait_time() const = 0;
  // Rises whenever this node may have gained an edge: a queued request, a blocking notice, an
  // attach or a detach. No cycle closes without a rise on some node.
  virtual std::uint64_t get_edge_change_count() const = 0;

  // Up to `max_count` distinct transactions of which a part that joined by ID has a queued request
  // or a blocking lock. One may be listed until that part ends.
  virtual std::vector<TransactionId> list_joined_transactions(std::size_t max_count) const = 0;

  // These append the IDs of queued requests. The cost of the first does not depend on the number
  // of leaf waits.
  virtual void list_non_leaf_waits(std::vector<LockId>& locks) const = 0;
  virtual void list_leaf_waits(std::vector<LockId>& locks) const = 0;
  virtual std::uint32_t get_leaf_wait_count() const = 0;
  // Empty if `lock` no longer has a queued request.
  virtual std::optional<WaitRecord> find_wait(LockId lock) const = 0;
  // Appends the ID of each lock of `transaction` that has had a blocking notice. The cost does not
  // depend on the transaction's other locks.
  virtual void list_blocking_locks(TransactionId transaction, std::vector<LockId>& locks) const = 0;
  // Appends those of all transactions and returns true, unless there are more than `max_count`.
  virtual bool try_list_all_blocking_locks(std::size_t max_count,
                                           std::vector<LockId>& locks) const = 0;
  // Empty if `lock` is no longer held.
  virtual std::optional<HoldRecord> find_hold(LockId lock) const = 0;
  // The same, with the strongest mode that the lock has held without interruption, and in one
  // transaction, since it had `lock.version`.
  virtual std::optional<HoldRecord> find_hold_since(LockVersion lock) const = 0;

  // Ends the request with StatusCode::deadlock if the lock is unchanged. Returns whether it was.
  virtual bool cancel_victim(LockVersion lock) = 0;
  virtual void handle_thrashing_notice(deadlock::ThrashingNotice notice) = 0;
};

}  // namespace interlock
