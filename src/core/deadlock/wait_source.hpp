// What deadlock detection reads from, and does to, one node's requester.
#pragma once

#include <cstdint>
#include <interlock/types.hpp>
#include <optional>
#include <span>
#include <string_view>
#include <vector>

#include "base/key_range.hpp"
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
  // Ranges are not granted in one order. So a new request for one has the sequence of the last
  // conversion that it is known to be behind, and its master repeats its answer for each later one.
  std::uint64_t first_waiter_sequence = 0;
  MonotonicTime queued_time;
  // It is a new request, and on this node its transaction has had no other queued request and no
  // blocking lock during the wait. Unless another part has, only the requests behind it in its
  // queue can wait for it. The flag is cleared only together with a rise of the edge change count.
  bool is_leaf = false;
  RangeView range;
  // More than one holder may have blocked it when it was queued. Each is reported only after its
  // blocking notice, so a round can see some of the cycles that the request has closed.
  bool has_several_blockers = false;
  MonotonicTime dispatch_time;                     // No master can have queued it earlier.
  MonotonicTime first_confirmation_time = kNever;  // See WaitSource::record_confirmation().
};

// A held lock whose mode conflicts with one of its blocking notices. Every lock that blocks a
// queued request gets one.
struct HoldRecord {
  LockVersion lock;
  TransactionSummary transaction;
  std::string_view name;
  Mode held_mode = Mode::NL;
  RangeView range;
};

enum class LockSet : std::uint8_t { non_leaf_waits, leaf_waits, conversions, blocking_locks };

// The most locks that one call of a WaitSource scans or prefetches.
inline constexpr std::size_t kLockBatchSize = 64;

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

  virtual std::uint32_t get_lock_count(LockSet set) const = 0;
  // Appends the next batch of `set` from `cursor`, which is 0 at first. Returns the next cursor, or
  // 0 after the last batch. A scan covers each lock that stays in the set throughout.
  virtual std::uint32_t scan_locks(LockSet set, std::uint32_t cursor,
                                   std::vector<LockId>& locks) const = 0;
  // Starts to load the records of a batch, so that their cache misses overlap.
  virtual void prefetch_locks(std::span<const LockId> locks) const = 0;
  // Appends up to one batch of the latest non-leaf waits that were queued at `time` or later.
  virtual void list_recent_waits(MonotonicTime time, std::vector<LockId>& locks) const = 0;
  // Appends the waits and the blocking locks whose HashedName has `name_hash`. Returns false, with
  // only some, if over `max_count` locks have that name.
  virtual bool try_list_named_locks(std::uint64_t name_hash, std::size_t max_count,
                                    std::vector<LockId>& locks) = 0;
  // Appends at least the waits of the transaction part that has `lock`. Returns false, with only
  // some, if they exceed a batch.
  virtual bool try_list_part_waits(LockId lock, std::vector<LockId>& locks) const = 0;

  // Empty if `lock` no longer has a queued request.
  virtual std::optional<WaitRecord> find_wait(LockId lock) const = 0;
  // Appends the ID of each lock of `transaction` that has had a blocking notice. The cost does not
  // depend on the transaction's other locks.
  virtual void list_blocking_locks(TransactionId transaction, std::vector<LockId>& locks) const = 0;
  // Empty if `lock` is no longer held.
  virtual std::optional<HoldRecord> find_hold(LockId lock) const = 0;
  // The same, with the strongest mode that the lock has held without interruption, and in one
  // transaction, since it had `lock.version`.
  virtual std::optional<HoldRecord> find_hold_since(LockVersion lock) const = 0;

  // A round has confirmed the request of `lock`, for which find_wait() has just returned a record.
  virtual void record_confirmation(MonotonicTime now, LockId lock) = 0;
  // Ends the request with StatusCode::deadlock if the lock is unchanged. Returns whether it was.
  virtual bool cancel_victim(LockVersion lock) = 0;
  virtual void handle_thrashing_notice(deadlock::ThrashingNotice notice) = 0;
};

}  // namespace interlock
