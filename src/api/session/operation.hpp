// What a session submits to the engine, and the replies that it reads.
#pragma once

#include <array>
#include <cstdint>
#include <interlock/interlock.hpp>
#include <stdexcept>

#include "base/member_id.hpp"

namespace interlock::detail {

// Thrown on the engine's side for shared memory that no correct client writes.
class SessionError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

// A client's name for a lock or a transaction. The engine issues the index, and the client adds the
// generation, so a call knows its handle without waiting. A lock's handle is its public LockId.
using Handle = std::uint64_t;

inline constexpr int kHandleIndexBitCount = 28;
inline constexpr std::uint32_t kMaxHandleGeneration = (1U << 25) - 1;

constexpr Handle make_handle(std::uint32_t generation, std::uint32_t index) {
  return Handle{generation & kMaxHandleGeneration} << kHandleIndexBitCount | index;
}
constexpr std::uint32_t get_handle_index(Handle handle) {
  return handle % (Handle{1} << kHandleIndexBitCount);
}
constexpr std::uint64_t get_handle_generation(Handle handle) {
  return handle >> kHandleIndexBitCount;
}

// Names a completion ring. 0 is none, and kSessionPort is the ring of the submitting session.
using PortId = std::uint32_t;
inline constexpr PortId kSessionPort = UINT32_MAX;

// The comments name the fields of Operation that a type uses, and after "->" its reply.
enum class OperationType : std::uint8_t {
  padding,            // The next operation is at the start of the ring.
  request_lock,       // lock, transaction, mode, argument (timeout), notice_*, payload (name).
  find_lock,          // transaction, payload (name) -> the Handle of its strongest lock, or 0.
  convert,            // lock, mode, argument (timeout), notice_context (request number).
  release,            // lock.
  cancel,             // lock -> bool.
  get_value,          // lock -> ValueReply.
  set_value,          // lock, payload.
  get_fencing_token,  // lock -> FencingToken.
  prefetch_lock,      // mode, payload (name).
  prefetch_release,   // lock.
  locate,             // payload (name).
  begin_transaction,  // transaction, argument (sequence), lock (joined origin), size (victim
                      // cost), notice_*, payload (label).
  request_admission,  // transaction, or 0 to count one that NodePage::is_leaving has refused.
  set_label,          // transaction, payload. With kAcknowledgeFlag it has an event.
  set_victim_cost,    // transaction, size.
  attach_lock,        // transaction, lock.
  detach_lock,        // transaction, lock.
  cancel_requests,    // transaction -> bool.
  // transaction, payload (global ID), size (the call's time, or 0), argument (its last savepoint).
  prepare_transaction,
  bind_global_id,      // transaction, payload.
  end_transaction,     // transaction.
  read_disk,           // argument (offset), size, lock (buffer address or descriptor tag),
                       // transaction (the block that is the buffer, or 0).
  write_disk,          // The same.
  flush_disk,          //
  transfer_fast_lock,  // argument (block), size (slot).
  transfer_upgrade,    // Empties the session's UpgradeSlot.
  sample_fast_grant,   // mode, payload (name).
  open_queue,          // argument (block), lock (descriptor or its tag) -> PortId.
  close_queue,         // argument (port).
  subscribe,           // notice_*.
  unsubscribe,         // argument (port).
  refill_ring,         // argument (port): moves its overflow to the ring. size (the
  // ProcessState::token, or 0).
  await_lease,          // argument (deadline): CompletionKind::lease follows then, or at a renewal.
  issue_indexes,        // Refills the ring of handle indexes.
  issue_sequences,      // -> the first of kSequenceRangeSize transaction sequence numbers.
  complete_recovery,    // argument (MemberId).
  list_retained_locks,  // argument (MemberId).
  take_retained_locks,  // -> QueryResultReply, from the session's latest list.
  release_retained_lock,  // argument (MemberId), payload (name).
  query_locks,  // argument (LockQueryType), lock and transaction (TransactionId), size (key),
  // notice_context (is_prefix),
  // payload (name).
  take_query_result,     // argument (port), size (key) -> QueryResultReply.
  discard_query_result,  // argument (port), size (key).
  // lock -> LockStateReply. Or transaction -> is_persistent, if it is prepared, and the savepoint
  // `argument` is 0 or precedes that prepare.
  get_lock_state,
  withdraw_conversion,  // lock, argument (request number), size (1: ends only its persistence).
  // lock. The application has an adoption, or a conversion between CW and PR. With argument 1, it
  // will never receive that adoption.
  confirm_grant,
  get_membership,  // -> MembershipReply.
  // argument (1: only the lock_count of the lockspace's quota, which 0.5.0 ignores) -> Statistics.
  get_statistics,
  // The next three have a DataSlotAddress in `transaction`, and the page's `size`.
  request_grant_data,    // lock, argument (deadline). For the next request with its `context`.
  read_page,             // lock, argument (deadline).
  attach_page,           // lock, argument (version), notice_*. With kDurableFlag it is on the disk.
  confirm_page_written,  // argument (version), payload (name).
  find_unwritten_page,   // payload (the previous name) -> UnwrittenPageReply.
  // As request_lock, but it waits for the grant of the port's previous request of either type.
  request_next_lock,
  // lock, or else transaction; payload (RangeView). Precedes the operation with kRangeFlag that
  // has the same handle, since a name may fill its payload.
  stage_range,
};

// Returns the event that ends a failed operation, or nothing if its type has no events.
constexpr std::optional<EventType> get_failure_event_type(OperationType type) {
  switch (type) {
    case OperationType::request_lock:
    case OperationType::request_next_lock:
    case OperationType::convert:
      return EventType::failed;
    case OperationType::release:
    case OperationType::set_label:
    case OperationType::prepare_transaction:
    case OperationType::end_transaction:
    case OperationType::query_locks:
      return EventType::released;
    case OperationType::request_admission:
      return EventType::admitted;
    case OperationType::read_page:
      return EventType::page_read;
    case OperationType::locate:
      return EventType::located;
    case OperationType::read_disk:
    case OperationType::write_disk:
    case OperationType::flush_disk:
      return EventType::disk_completed;
    default:
      return std::nullopt;
  }
}

enum OperationFlag : std::uint16_t {
  kNoWaitFlag = 1 << 0,
  kNotifyBlockersFlag = 1 << 1,
  kAcknowledgeFlag = 1 << 2,
  kTimeoutFlag = 1 << 3,
  kInvalidateValueFlag = 1 << 4,
  kAdoptionFlag = 1 << 5,
  kDurableFlag = 1 << 6,    // A conversion follows the earlier writes even if it keeps its mode.
  kUnorderedFlag = 1 << 7,  // The write barrier ignores this write or conversion.
  // The session gets a reply when the operation is accepted or refused. Without this flag only a
  // refusal is reported: as a reply to a session's port, or as the final event to a queue's.
  kReplyFlag = 1 << 8,
  kBatchFlag = 1 << 9,  // A session's port also gets a refusal as an event.
  kPersistentFlag = 1 << 10,
  kFailIfRetainedFlag = 1 << 11,
  kHoldFlag = 1 << 12,    // The request comes from "hold at least".
  kRevertFlag = 1 << 13,  // A down-conversion undoes a grant that the application never received.
  kOrphanFlag = 1 << 14,  // A request adopts an orphan, and a release leaves one.
  kTransactionFilterFlag = 1 << 15,
  // Only for taking a result: its elements end with a KeyRange, which layout 5 does not have.
  kRangeResultFlag = kHoldFlag,
  // Only for a new lock, and for find_lock: see OperationType::stage_range.
  kRangeFlag = kRevertFlag,
};

inline constexpr std::uint64_t kSequenceRangeSize = std::uint64_t{1} << 16;
// Only with Operation::may_end_mode(): another client of the process may have an earlier write.
inline constexpr OperationFlag kSiblingWritesFlag = kTransactionFilterFlag;

inline constexpr std::size_t kMaxOperationPayloadSize = 255;

struct Operation {
  // Orders the operations of one client. If one call returns before another starts, on any
  // threads, it has the lower ticket and runs first.
  std::uint64_t ticket = 0;
  OperationType type = OperationType::padding;
  Mode mode = Mode::NL;
  std::uint16_t flags = 0;
  std::uint32_t payload_size = 0;
  PortId port = 0;         // Receives the events, with `context`.
  PortId notice_port = 0;  // For a conversion, a release or an end: the queue of the call, or 0.
  std::uint64_t context = 0;
  std::uint64_t notice_context = 0;
  Handle lock = 0;
  Handle transaction = 0;
  std::uint64_t argument = 0;
  std::uint64_t size = 0;

  bool has_flag(OperationFlag flag) const { return (flags & flag) != 0; }
  void set_flag(OperationFlag flag, bool is_set = true) {
    flags = is_set ? flags | flag : flags & ~flag;
  }
  // The `size` of such an operation is the time of its call, on the node's clock.
  bool is_request() const {
    return type == OperationType::request_lock || type == OperationType::request_next_lock ||
           type == OperationType::convert;
  }
  bool may_end_mode() const {
    return type == OperationType::release || type == OperationType::convert ||
           type == OperationType::end_transaction;
  }
  // For a new lock.
  bool is_adoption() const { return has_flag(kAdoptionFlag) || has_flag(kOrphanFlag); }

  void set_options(const RequestOptions& options) {
    set_flag(kNoWaitFlag, options.no_wait);
    set_flag(kNotifyBlockersFlag, options.notify_blockers);
    set_flag(kAcknowledgeFlag, options.acknowledge);
    set_flag(kPersistentFlag, options.persistent);
    set_flag(kFailIfRetainedFlag, options.fail_if_retained);
    set_flag(kOrphanFlag, options.adopt_orphan);
    set_flag(kDurableFlag, options.release_data != nullptr);
    set_flag(kTimeoutFlag, options.timeout.has_value());
    argument = options.timeout ? options.timeout->count() : 0;
  }
  RequestOptions get_request_options() const {
    RequestOptions options{.no_wait = has_flag(kNoWaitFlag),
                           .notify_blockers = has_flag(kNotifyBlockersFlag),
                           .acknowledge = has_flag(kAcknowledgeFlag),
                           .persistent = has_flag(kPersistentFlag),
                           .fail_if_retained = has_flag(kFailIfRetainedFlag),
                           .adopt_orphan = has_flag(kOrphanFlag)};
    if (has_flag(kTimeoutFlag)) {
      options.timeout.emplace(argument);
    }
    return options;
  }
  void set_options(const ReleaseOptions& options) {
    set_flag(kAcknowledgeFlag, options.acknowledge);
    set_flag(kInvalidateValueFlag, options.invalidate_value);
    set_flag(kOrphanFlag, options.orphan);
  }
  ReleaseOptions get_release_options() const {
    return {.acknowledge = has_flag(kAcknowledgeFlag),
            .invalidate_value = has_flag(kInvalidateValueFlag),
            .orphan = has_flag(kOrphanFlag)};
  }
};

// The engine never dereferences a context.
inline std::uint64_t encode_context(void* context) {
  return reinterpret_cast<std::uintptr_t>(context);
}
inline void* decode_context(std::uint64_t context) {
  return reinterpret_cast<void*>(context);  // NOLINT(performance-no-int-to-ptr)
}

struct ValueReply {
  ValueBlock value;
  bool has_pending_request = false;  // Its grant may change the value.
};

struct LockStateReply {
  FencingToken fencing_token = 0;
  Mode mode = Mode::NL;
  bool is_persistent = false;
  bool has_request = false;
};

struct MembershipReply {
  std::uint32_t epoch = 0;
  bool is_rebuilding = false;
  std::uint32_t member_count = 0;
  std::uint32_t total_count = 0;
  std::array<MemberId, 7 * kMaxNodeCount> incarnations{};  // The members, then the unrecovered.
};

// The next bytes of an EncodedList.
struct QueryResultReply {
  std::uint16_t size = 0;
  bool is_last = true;
  std::array<char, sizeof(MembershipReply) - 4> bytes{};
};

}  // namespace interlock::detail
