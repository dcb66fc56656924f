// Arguments and results of the requester's operations.
#pragma once

#include <optional>
#include <string_view>

#include "base/key_range.hpp"
#include "base/time.hpp"
#include "deadlock/thrashing_messages.hpp"
#include "protocol/engine_event.hpp"
#include "protocol/lockspace_table.hpp"

namespace interlock {

struct RequesterSeeds {
  std::uint32_t generation = 0;            // Of lock IDs and transaction handles.
  std::uint64_t transaction_sequence = 0;  // The first transaction ID has the next one.
};

struct LockRequest {
  TransactionHandle transaction = TransactionHandle::none;
  std::string_view name;
  Mode mode = Mode::NL;
  RequestOptions options;
  EventTarget target;         // Receives queued, granted and failed.
  EventTarget notice_target;  // Receives blocking, for as long as the lock exists.
  bool is_adoption = false;   // See CompletionQueue::adopt_lock().
  RangeView range;
  // The request waits for that lock's grant, and is cancelled if that lock has ended. See
  // RequestSequences. Not for a try-lock or an adoption.
  std::optional<LockId> predecessor;
};

struct TransactionRequest {
  std::optional<TransactionId> joined_id;
  std::string_view label;
  std::uint32_t victim_cost = 0;
  EventTarget notice_target;   // Receives abort_requested.
  std::uint64_t sequence = 0;  // From Engine::reserve_transaction_sequences(), or 0 for the next.
  LockspaceId lockspace = kDefaultLockspace;  // Whose quota and admission apply.
  // It adopts a prepared transaction. No quota refuses it, since that one's waiters may fill it.
  bool is_adoption = false;
};

struct StartedTransaction {
  TransactionHandle handle = TransactionHandle::none;
  TransactionId id;
};

// See Admission.
struct ThrashingPeriod {
  MonotonicTime start_time;
  deadlock::ThrashingNotice notice;  // The one that began it.
};

// One lock, for operators. Views are valid until the requester next changes.
struct LockDescription {
  LockId lock = LockId::none;
  std::string_view name;
  TransactionId transaction;
  std::string_view label;
  std::optional<NodeId> master;
  std::optional<Mode> held_mode;
  std::optional<Mode> requested_mode;
  std::uint64_t sequence = 0;  // Orders queued requests; 0 if not queued.
  Duration hold_age{};
  Duration wait_age{};
  bool has_blocked = false;  // It has had a blocking notice.
  bool has_undelivered_grant = false;
  bool is_orphan = false;
  std::optional<TransactionId> original_transaction;  // That of a persistent lock as an orphan.
  RangeView range;
};

}  // namespace interlock
