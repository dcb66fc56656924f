// The history format, shared by the recorder and the checker. It includes no Interlock header.
// Each Node handle writes one memory-mapped file, so its records survive SIGKILL.
// All times are CLOCK_MONOTONIC nanoseconds; 0 means that the event did not occur.
#pragma once

#include <atomic>
#include <cstdint>
#include <string>

namespace history {

constexpr int64_t kMillisecondNs = 1'000'000;
constexpr int64_t kSecondNs = 1000 * kMillisecondNs;

// The numeric values equal those of interlock::Mode and interlock::StatusCode.
enum LockMode : uint8_t { kNL, kCR, kCW, kPR, kPW, kEX };
enum Outcome : uint8_t {
  kOk,
  kConflict,
  kTimeout,
  kCancelled,
  kDeadlock,
  kRetryable,
  kFenced,
  kInvalidArgument,
  kIoError
};

inline bool has_conflict(int first_mode, int second_mode) {
  static constexpr const char* kCompatibility[] = {"yyyyyy", "yyyyy-", "yyy---",
                                                   "yy-y--", "yy----", "y-----"};
  return kCompatibility[first_mode][second_mode] == '-';
}

inline bool is_at_least(int mode, int other_mode) {
  return mode >= other_mode && !(mode == kPR && other_mode == kCW);
}

inline int combine_modes(int first_mode, int second_mode) {
  return is_at_least(first_mode, second_mode)   ? first_mode
         : is_at_least(second_mode, first_mode) ? second_mode
                                                : kPW;
}

enum ResourceClass : uint32_t {
  kTable,
  kRow,
  kPinnedRow,
  kAffineRow,
  kPage,
  kUpgrade,
  kRing,
  kPrepared,
  kPrivate,
  kContended,
  kMixed,
  kMixedPersistent,
  kTryLock,
  kGlobal,
  kClassCount
};
constexpr const char* kClassNames[] = {"table",   "row",        "pinned",   "affine",  "page",
                                       "upgrade", "ring",       "prepared", "private", "contended",
                                       "mixed",   "persistent", "try",      "global"};

inline uint32_t make_resource(ResourceClass resource_class, uint32_t index) {
  return resource_class << 28 | index;
}
inline ResourceClass get_class(uint32_t resource) { return ResourceClass(resource >> 28); }
inline uint32_t get_index(uint32_t resource) { return resource & 0xfffffff; }
inline bool has_persistent_locks(uint32_t resource) {
  const ResourceClass resource_class = get_class(resource);
  return resource_class == kPrepared || resource_class == kMixedPersistent ||
         resource_class == kGlobal;
}
inline std::string get_name(uint32_t resource) {
  const std::string index = std::to_string(get_index(resource));
  return (get_class(resource) == kPinnedRow ? "@" + index + "/" : "") +
         kClassNames[get_class(resource)] + "/" + index;
}

enum RecordType : uint8_t {
  kIncomplete,
  kRequest,
  kDiskWrite,
  kRecovery,
  kRetainedRelease,
  kPurge,
  kOrphanListing,
  kMembership,
  kModelError
};

// What one session can decide from its own calls. A kModelError record has the value in `token`.
enum ModelCheck : uint8_t {
  kEventOrder,
  kCallAccepted,
  kPriorMode,
  kOwnLocksListed,
  kTokenKept,
  kGrantUnderLease,
  kCancelOutcome,
  kNoticeAfterGrant,
  kStagedValue,
  kRollbackReply,
  kAcceptedRequestIsValid,
  kEndedLockUnlisted,
  kPreparedAtomic,
  kPreparedListed,
  kModelCheckCount
};
constexpr const char* kModelCheckNames[] = {
    "event_order",     "call_accepted",     "prior_mode",        "own_locks_listed",
    "token_kept",      "grant_under_lease", "cancel_outcome",    "notice_after_grant",
    "staged_value",    "rollback_reply",    "accepted_is_valid", "ended_lock_unlisted",
    "prepared_atomic", "prepared_listed"};

// The bits of Record::flags.
constexpr uint32_t kNoWait = 1;
constexpr uint32_t kPersistent = 2;
constexpr uint32_t kOrphanAdoption = 4;
constexpr uint32_t kRetainedAdoption = 8;
constexpr uint32_t kConversion = 16;
constexpr uint32_t kDownConversion = 32;
// A try-lock on a resource whose conflicting locks had an acknowledged release.
constexpr uint32_t kExpectsGrant = 64;
// A second `queued`, an event of another request, or a grant in another mode.
constexpr uint32_t kUnexpectedEvent = 128;
// The session does other work between polls, so only unanswered_ns proves a wait.
constexpr uint32_t kPolledLate = 256;
constexpr uint32_t kTokenUnknown = 512;
constexpr uint32_t kFailIfRetained = 1024;
constexpr uint32_t kNotifyBlockers = 2048;
constexpr uint32_t kHoldAtLeast = 4096;
// One lock of acquire_all(). A failure may be that of another lock.
constexpr uint32_t kSharedOutcome = 8192;
// The down-conversion of a rollback to a savepoint.
constexpr uint32_t kRollback = 16384;
// The status was `unacknowledged`. The lock has the lower mode, so the outcome is kOk.
constexpr uint32_t kUnacknowledged = 32768;
// The conversion or prepare that was to make the lock persistent has no certain outcome.
constexpr uint32_t kUncertainPersistence = 65536;
// A lock of acquire_all() that may wait for the grant of another lock of the call.
constexpr uint32_t kHasPredecessor = 131072;

// kEndedAfterFence: some call had already returned `fenced`, so the release or conversion must have
// no effect.
enum EndType : uint8_t {
  kStillHeld,
  kReleased,
  kInvalidated,
  kOrphaned,
  kConvertedUp,
  kConvertedDown,
  kEndedAfterFence
};

// Values of Record::read_version. Written versions are at least kFirstVersion.
constexpr uint64_t kNotRead = 0, kInvalidValue = 1, kEmptyValue = 2, kMalformedValue = 3,
                   kFirstVersion = 4;

// One call and, for a granted request, the hold that follows it. The recorder fills it in place.
struct Record {
  int64_t call_ns;          // Before the call.
  int64_t submitted_ns;     // After an asynchronous call returned.
  int64_t queued_ns;        // After the `queued` event.
  int64_t withdrawal_ns;    // The expiry of the timeout, or the time before cancel().
  int64_t outcome_ns;       // After the outcome. For kRecovery, before complete_recovery().
  int64_t end_ns;           // Before the call that ends the hold.
  int64_t acknowledged_ns;  // After the acknowledgement of that call.
  int64_t unanswered_ns;    // Before the latest poll that emptied the queue without the outcome.
  int64_t polled_ns;        // Before the latest poll that emptied the queue during the hold.
  int64_t deadline_ns;  // The latest possible expiry of the timeout, or the time after cancel().
  uint64_t token;       // The fencing token. For kDiskWrite, the counter that was written.
  uint64_t read_version;
  uint64_t written_version;
  uint32_t resource;  // For kRecovery, unused.
  // 0 outside a transaction. For recovery records, the failed incarnation's key.
  uint32_t transaction;
  // Equal in all requests of one lock. Like `transaction`, it is unique in its process.
  uint32_t lock_number;
  uint32_t flags;
  uint8_t retry_cause;
  uint8_t notice_modes;  // One bit per blocked mode of which the hold was told.
  uint8_t mode;
  uint8_t outcome;
  uint8_t end_type;
  uint8_t type;  // Stored last.
};

// For the transactions on kRing, kMixed and kMixedPersistent.
inline uint32_t get_victim_cost(uint32_t transaction) { return transaction % 3; }

inline uint32_t make_incarnation_key(uint32_t node, uint32_t number) { return number << 6 | node; }

struct Header {
  uint32_t node, incarnation_key;
  // Assigned by run.py, since a busy host reuses process IDs within a run.
  uint32_t process_number;
  uint32_t is_attached, has_recovery_handler, uses_socket;
  std::atomic<uint32_t> record_count;
  // The latest end of the lease that get_remaining_lease() promised.
  std::atomic<int64_t> lease_end_ns;
  std::atomic<int64_t> leave_ns;      // Before leave().
  std::atomic<int64_t> heartbeat_ns;  // The latest time at which the process ran.
  std::atomic<uint64_t> local_grant_count, recall_count, demotion_count, prefetch_count,
      rollback_count, multi_lock_count, unpolled_conversion_count;
  std::atomic<uint64_t> model_check_counts[kModelCheckCount];
};

}  // namespace history
