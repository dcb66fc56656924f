// The messages of deadlock detection, in the order in which a round uses them.
#pragma once

#include <optional>
#include <string_view>
#include <vector>

#include "base/page_allocator.hpp"
#include "deadlock/wait_source.hpp"
#include "protocol/frame.hpp"

namespace interlock::deadlock {

// The most elements in one message. The largest element is a LockText, of 518 bytes.
inline constexpr std::size_t kMaxChunkSize = 256;

// Starts every message. `number` is 0 in a message that belongs to no round.
struct RoundId {
  std::uint32_t epoch = 0;
  std::uint32_t number = 0;
  bool is_conversion_only = false;  // The round ignores queued new requests.
};

// One node's part of a transaction.
struct TransactionEntry {
  TransactionId id;
  std::uint32_t victim_cost = 0;
  std::uint32_t lock_count = 0;
  WallTime first_request_time;
};

struct LockEntry {
  LockVersion lock;
  TransactionEntry transaction;
  std::uint64_t name_hash = 0;  // Seeded with the round number, so a collision does not recur.
  std::optional<Mode> held_mode;
};

struct WaitEntry {
  LockEntry lock;
  Mode requested_mode = Mode::NL;
  std::uint64_t sequence = 0;
  std::uint64_t first_waiter_sequence = 0;
  bool is_plain = false;
};

// Master to every member. It follows the `queued` messages of a conversion deadlock on each
// connection, so a round that a recipient then requests finds that recipient's conversion.
struct ConversionAlert {
  static constexpr MessageType kType = kFirstDeadlockMessageType;
  RoundId round;
};

// Member to resolver. A round with all members starts after each of these.
struct RoundRequest {
  static constexpr MessageType kType = kFirstDeadlockMessageType + 1;
  RoundId round;
};

struct WaitQuery {
  static constexpr MessageType kType = kFirstDeadlockMessageType + 2;
  RoundId round;
  bool is_complete = false;  // The round covers every wait of every member.
};

struct WaitReport {
  static constexpr MessageType kType = kFirstDeadlockMessageType + 3;
  RoundId round;
  bool is_last = false;
  PageVector<WaitEntry> entries;
  // Set in the last answer to a WaitQuery: the plain waits that were left out, and see WaitSource.
  std::uint32_t omitted_count = 0;
  std::vector<TransactionId> joined_transactions;  // If full, there may be more.
};

struct QueuePosition {
  std::uint64_t name_hash = 0;
  std::uint64_t sequence = 0;
};

// Asks for the omitted waits that are ahead of one of `positions` or belong to one of
// `transactions`, or for all. Follows in each round in which any member omitted a wait, and is
// answered by WaitReport.
struct OmittedWaitQuery {
  static constexpr MessageType kType = kFirstDeadlockMessageType + 10;
  RoundId round;
  bool includes_all = false;
  std::vector<QueuePosition> positions;     // At most one per name_hash.
  std::vector<TransactionId> transactions;  // Ascending.

  bool is_empty() const { return !includes_all && positions.empty() && transactions.empty(); }
};

// Asks for the blocking locks of some blocked transactions. Each query has its own last report.
struct HoldQuery {
  static constexpr MessageType kType = kFirstDeadlockMessageType + 4;
  RoundId round;
  PageVector<TransactionId> transactions;
};

struct HoldReport {
  static constexpr MessageType kType = kFirstDeadlockMessageType + 5;
  RoundId round;
  bool is_last = false;
  PageVector<LockEntry> entries;
};

struct LockCheck {
  std::uint32_t member_index = 0;  // The lock's index in its cycle.
  LockVersion lock;
  bool must_be_queued = false;
};

struct ConfirmationQuery {
  static constexpr MessageType kType = kFirstDeadlockMessageType + 6;
  RoundId round;
  std::uint32_t cycle_index = 0;
  std::vector<LockCheck> checks;
};

struct LockText {
  std::uint32_t member_index = 0;
  std::string_view name;
  std::string_view label;
};

// Lists the locks of the query that are unchanged.
struct ConfirmationReport {
  static constexpr MessageType kType = kFirstDeadlockMessageType + 7;
  RoundId round;
  std::uint32_t cycle_index = 0;
  std::vector<LockText> unchanged_locks;
};

struct CancelCommand {
  static constexpr MessageType kType = kFirstDeadlockMessageType + 8;
  RoundId round;
  std::uint32_t cycle_index = 0;
  LockVersion victim;
};

struct CancelReport {
  static constexpr MessageType kType = kFirstDeadlockMessageType + 9;
  RoundId round;
  std::uint32_t cycle_index = 0;
  bool is_cancelled = false;
};

}  // namespace interlock::deadlock
