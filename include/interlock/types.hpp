// Value types of the C++ API. They own no resources of a node and may be copied between threads.
#pragma once

#include <array>
#include <chrono>
#include <compare>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <utility>

#define INTERLOCK_API __attribute__((visibility("default")))

namespace interlock {

inline constexpr std::size_t kMaxNodeCount = 64;
inline constexpr std::size_t kMaxNameSize = 255;
inline constexpr std::size_t kMaxKeySize = 127;
inline constexpr std::size_t kMaxValueSize = 64;
inline constexpr std::size_t kMaxPageSize = std::size_t{64} * 1024;
inline constexpr std::size_t kMaxLabelSize = 255;
inline constexpr std::size_t kMaxGlobalIdSize = 255;

// Once the SQLite extension has formatted the shared disk, a write fails with `invalid_argument`
// unless its offset has this bit set, which needs Node::allow_owner_writes(). Such a write can
// destroy the databases.
inline constexpr std::uint64_t kDiskOwnerFlag = std::uint64_t{1} << 59;

// From 0 to kMaxNodeCount - 1.
using NodeId = std::uint32_t;

// Null, concurrent read, concurrent write, protected read, protected write, exclusive.
enum class Mode : std::uint8_t { NL, CR, CW, PR, PW, EX };

// Returns "NL", "CR", "CW", "PR", "PW" or "EX".
INTERLOCK_API std::string_view get_mode_name(Mode mode);
// Accepts both spellings (CW or SX) in any letter case.
INTERLOCK_API std::optional<Mode> parse_mode(std::string_view text);

enum class StatusCode : std::uint8_t {
  ok,
  conflict,          // A try-lock would have had to wait.
  timeout,           // The request's timeout expired.
  cancelled,         // The owner or an operator cancelled the request.
  deadlock,          // The request was the victim of a deadlock cycle.
  retryable,         // A later attempt may succeed. See RetryCause.
  fenced,            // This incarnation is no longer a member, and all its locks are lost.
  invalid_argument,  // Bad input. Nothing was changed.
  io_error,          // The disk or the operating system reported an error.
  // A down-conversion with `acknowledge` has lowered the mode, or such a release with
  // `release_data` has ended the lock, but that may not be visible yet.
  unacknowledged,
  // The feature needs a later version than the cluster or the node has. Nothing was changed.
  unsupported,
  // The lockspace does not permit the user, or the disk operation. Nothing was changed.
  permission_denied,
};

// Returns the enumerator's name, such as "deadlock".
INTERLOCK_API std::string_view get_status_code_name(StatusCode code);

// Why an operation ended with StatusCode::retryable.
enum class RetryCause : std::uint8_t {
  none,             // The code is not `retryable`.
  limit,            // A limit on locks, transactions, operations or memory was reached.
  queue_overload,   // The application is behind with the events of its completion queue.
  master_overload,  // The resource's master is behind with its answers.
  thrashing,        // The transaction waited and blocked another in a thrashing period. Roll back.
  recovery,         // The failure of a node has delayed the operation too long.
  disk_outage,      // A lapsed lease or an unfinished write has delayed it too long.
  not_member,       // The node is joining or leaving.
};

// Returns the enumerator's name, such as "thrashing".
INTERLOCK_API std::string_view get_retry_cause_name(RetryCause cause);

class [[nodiscard]] Status {
 public:
  Status() = default;
  Status(StatusCode code, std::string message, RetryCause retry_cause = RetryCause::none)
      : code_(code),
        retry_cause_(code == StatusCode::retryable ? retry_cause : RetryCause::none),
        message_(std::move(message)) {}
  // The code is `retryable`.
  Status(RetryCause retry_cause, std::string message)
      : Status(StatusCode::retryable, std::move(message), retry_cause) {}

  bool is_ok() const { return code_ == StatusCode::ok; }
  StatusCode get_code() const { return code_; }
  RetryCause get_retry_cause() const { return retry_cause_; }
  const std::string& get_message() const { return message_; }

 private:
  StatusCode code_ = StatusCode::ok;
  RetryCause retry_cause_ = RetryCause::none;
  std::string message_;
};

// A value, or the Status that says why there is none. Reading the value of a failed result throws
// std::bad_optional_access.
template <typename Value>
class [[nodiscard]] Result {
 public:
  Result(Value value) : value_(std::move(value)) {}
  Result(Status status) : status_(std::move(status)) {}

  bool is_ok() const { return value_.has_value(); }
  const Status& get_status() const { return status_; }
  Value& operator*() & { return value_.value(); }
  const Value& operator*() const& { return value_.value(); }
  Value&& operator*() && { return std::move(value_).value(); }
  Value* operator->() { return &value_.value(); }
  const Value* operator->() const { return &value_.value(); }

 private:
  Status status_;
  std::optional<Value> value_;
};

// Names one lock on the node that issued it. From 1 to 2^53 - 1, so a double holds it exactly.
enum class LockId : std::uint64_t { none = 0 };

// Orders the PW and EX grants of one resource: a later grant has a higher token, also after a
// rebuild or a cold start. From 1 to 2^63 - 1, which a double does not hold exactly.
using FencingToken = std::uint64_t;

// Names one transaction in the whole cluster. Never reused, even after a cold start.
struct TransactionId {
  std::uint64_t origin = 0;
  std::uint64_t sequence = 0;

  auto operator<=>(const TransactionId&) const = default;
};

// The text form is 32 hexadecimal digits.
INTERLOCK_API std::string format_transaction_id(TransactionId id);
INTERLOCK_API std::optional<TransactionId> parse_transaction_id(std::string_view text);

// A resource's value block, as read with a lock's latest grant. It is invalid until a PW or EX
// holder writes it, and again after the resource's last lock ends or a writer fails. A change of
// master invalidates it unless a lock above CR is held.
struct ValueBlock {
  bool is_valid = false;
  std::uint8_t size = 0;
  std::array<char, kMaxValueSize> bytes{};

  std::string_view get_bytes() const { return {bytes.data(), size}; }
};

// The keys of a resource from `begin` up to but not including `end`. Keys have up to kMaxKeySize
// arbitrary bytes, and are ordered as by memcmp(), a prefix first. The default is the whole range,
// which a plain lock covers.
struct KeyRange {
  std::string begin;               // The empty key is the lowest.
  std::optional<std::string> end;  // Without one, the range has no upper bound.

  bool is_whole() const { return begin.empty() && !end; }
  auto operator<=>(const KeyRange&) const = default;
};

// Returns `value` + 2^63 as 8 big-endian bytes, so that these keys are ordered as their integers.
INTERLOCK_API std::string make_integer_key(std::int64_t value);

// The integers from `begin` up to but not including `end`. std::nullopt is an open end.
inline KeyRange make_integer_range(std::optional<std::int64_t> begin,
                                   std::optional<std::int64_t> end) {
  if (end == INT64_MIN) {
    begin = begin.value_or(INT64_MIN);  // No integer is lower, so the range is empty.
  }
  return {begin ? make_integer_key(*begin) : std::string(),
          end ? std::optional(make_integer_key(*end)) : std::nullopt};
}

// Rises along every chain of conflicting locks, also across failures and cold starts. It has the
// range of a FencingToken.
using CommitNumber = std::uint64_t;

enum class PageState : std::uint8_t {
  // The mode is NL or CR, the page exceeds the buffer, or no answer came in time.
  unknown,
  current,  // The buffer has the page that was attached last.
  on_disk,  // No node has an unwritten version.
  // The buffer has the newest unwritten version. The latest is that one or the disk's.
  copy_or_disk,
  // A failed node, which is not recovered yet, may have had the latest version. The buffer has the
  // newest unwritten version of the members, unless page_size is 0.
  awaits_recovery,
};

// What a grant carries. It must stay valid until the request's outcome. Only the poll or the
// blocking call that returns a grant writes it.
struct GrantData {
  std::span<std::byte> page_buffer;  // The only input. If it is empty, no page is read.
  ValueBlock value;
  PageState page_state = PageState::unknown;
  std::size_t page_size = 0;
  std::uint64_t page_version = 0;
};

struct PageImage {
  std::span<const std::byte> bytes;  // 1 to kMaxPageSize.
  std::uint64_t version = 0;         // It must rise with each change of the page.
  // Otherwise the node keeps a copy until a Node::confirm_page_written() covers `version`.
  bool is_on_disk = false;
};

// What a holder of PW or EX passes to the next holder. The call copies it.
struct ReleaseData {
  std::optional<std::string_view> value;
  std::optional<PageImage> page;
};

struct UnwrittenPage {
  std::string name;
  std::uint64_t version = 0;
};

struct RequestOptions {
  // Fail with StatusCode::conflict instead of waiting.
  bool no_wait = false;
  // With no_wait: send blocking notices to the holders that cause the conflict.
  bool notify_blockers = false;
  // For a down-conversion: complete only when the new mode is visible to every later request. At
  // its timeout it ends with StatusCode::unacknowledged, in a `granted` event: the old mode is
  // gone.
  bool acknowledge = false;
  // Fail with StatusCode::timeout after this long. Must not be negative. With 0, the request is a
  // try-lock that reports `timeout`.
  std::optional<std::chrono::nanoseconds> timeout;
  // From this grant on, the lock outlives its process and its node, as an orphan, unless it is in
  // NL. A conversion cannot both lower a lock and make it persistent.
  bool persistent = false;
  // Fail with StatusCode::conflict instead of waiting for the recovery of a failed node.
  bool fail_if_retained = false;
  // For a new lock: take over an orphan with this name and mode, ahead of every waiter, or fail
  // with StatusCode::conflict. An orphan of the same transaction ID is preferred. It stays
  // persistent.
  bool adopt_orphan = false;
  // For a call with one request: receives the value block and the page with the grant.
  GrantData* grant_data = nullptr;
  // For a conversion from PW or EX to the same or a lower mode.
  const ReleaseData* release_data = nullptr;
};

struct ReleaseOptions {
  // Complete only when the release is visible to every later try-lock.
  bool acknowledge = false;
  // Flag the value block of each PW or EX lock invalid instead of writing it.
  bool invalidate_value = false;
  // Leave each persistent lock in force as an orphan, instead of releasing it.
  bool orphan = false;
  // For the release of one lock in PW or EX. If the call fails, the lock is still held. A blocking
  // call with `acknowledge` that has released it, but has no answer in time, is `unacknowledged`.
  const ReleaseData* release_data = nullptr;
};

// The locks of one lockspace on one node, which refuses new ones at `max_lock_count`.
struct LockUsage {
  std::uint64_t lock_count = 0;
  std::uint64_t max_lock_count = 0;
};

// One run of a node, from its join to its eviction or leave.
struct Incarnation {
  NodeId node = 0;
  std::uint32_t number = 0;

  auto operator<=>(const Incarnation&) const = default;
};

// A lock that a failed incarnation keeps until its recovery.
struct RetainedLock {
  std::string name;
  Mode mode = Mode::NL;  // An upper bound of what it held.
  bool is_persistent = false;
  KeyRange range;

  auto operator<=>(const RetainedLock&) const = default;
};

// One holder or waiter of a resource.
struct LockDetails {
  std::string name;
  Incarnation owner;  // For an orphan, the member that keeps it.
  TransactionId transaction;
  std::string label;
  std::optional<Mode> held_mode;
  std::optional<Mode> requested_mode;
  bool is_persistent = false;
  bool is_orphan = false;
  // `owner` has failed and is not recovered yet. Its transaction and label may be unknown.
  bool is_retained = false;
  KeyRange range;
};

// Selects the orphans that match both fields. An empty field matches all.
struct OrphanFilter {
  std::string_view name;
  std::optional<TransactionId> transaction;
  bool is_prefix = false;  // `name` matches each name that starts with it.
};

struct PreparedTransaction {
  std::string global_id;
  TransactionId transaction;
  std::string label;
  Incarnation owner;
  bool is_orphan = false;    // No session holds it.
  bool is_retained = false;  // `owner` has failed and is not recovered yet.
};

// One lock of an adopted prepared transaction.
struct AdoptedLock {
  std::string name;
  Mode mode = Mode::NL;
  LockId lock = LockId::none;
  KeyRange range;
};

// Names a point in the requests of one Transaction.
enum class Savepoint : std::uint64_t {};

struct ResourceLocation {
  NodeId directory = 0;
  std::optional<NodeId> master;
};

// Counters since the node joined, and current sizes.
struct Statistics {
  std::uint64_t request_count = 0;  // New locks and conversions.
  std::uint64_t grant_count = 0;
  std::uint64_t local_grant_count = 0;  // Grants that needed no answer from a master.
  std::uint64_t queued_count = 0;
  std::uint64_t conflict_count = 0;
  std::uint64_t timeout_count = 0;
  std::uint64_t cancelled_count = 0;
  std::uint64_t deadlock_count = 0;
  std::uint64_t retryable_count = 0;
  std::uint64_t sent_message_count = 0;  // Protocol operations sent to other nodes.
  std::uint64_t recall_count = 0;
  std::uint64_t remastered_resource_count = 0;  // Masterships handed to a requester.
  std::uint64_t rebuilt_resource_count = 0;
  std::uint64_t rebuild_count = 0;

  std::uint64_t lock_count = 0;  // This node's locks, held or pending.
  std::uint64_t pending_request_count = 0;
  std::uint64_t transaction_count = 0;
  std::uint64_t delegation_count = 0;
  std::uint64_t live_resource_count = 0;  // Mastered here, with at least one lock.
  std::uint64_t idle_resource_count = 0;
  std::uint64_t mastered_lock_count = 0;
  std::uint64_t directory_entry_count = 0;  // Names of this node's shards mastered elsewhere.
  std::uint64_t orphan_count = 0;           // Those that this node keeps. lock_count includes them.

  std::uint64_t sent_packet_count = 0;  // Batches of messages written to peers' sockets.
  std::uint64_t sent_membership_message_count = 0;  // Heartbeats, pings and reports.
  std::uint64_t sent_deadlock_message_count = 0;
  std::uint64_t sent_rebuild_message_count = 0;
  std::uint64_t sent_witness_message_count = 0;
  std::uint64_t demotion_count = 0;  // Of any member, as unresponsive or slow.

  std::uint64_t thrashing_period_count = 0;
  // The parts of retryable_count, by RetryCause. `not_member` has no counter.
  std::uint64_t limit_refusal_count = 0;
  std::uint64_t queue_overload_refusal_count = 0;
  std::uint64_t master_overload_refusal_count = 0;
  std::uint64_t thrashing_refusal_count = 0;
  std::uint64_t recovery_refusal_count = 0;
  std::uint64_t disk_outage_refusal_count = 0;
};

}  // namespace interlock
