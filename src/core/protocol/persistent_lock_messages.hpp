// Requests to the keeper, which writes the lock log, and its replies. See
// docs/internals/orphans.md.
#pragma once

#include <vector>

#include "protocol/engine_event.hpp"
#include "protocol/lock_messages.hpp"
#include "protocol/lock_query.hpp"
#include "protocol/stored_id.hpp"

namespace interlock {

enum class LockChangeType : std::uint8_t {
  raise,     // The sender may deliver `mode`. It creates the lock if the request has a group.
  lower,     // The sender holds only `mode`.
  release,   // The lock ends.
  orphan,    // The sender gives the lock up, and keeps `lock` at its master until the reply.
  abandon,   // The same for an adoption that was never delivered.
  adopt,     // The master has granted `mode` to `lock`, which has the claim.
  withdraw,  // The claim of `lock` ends.
  confirm,   // The application has received the adoption.
};

struct LockChange {
  LockChangeType type = LockChangeType::raise;
  StoredId id;
  Mode mode = Mode::NL;
  std::string name;  // Only with `raise`.
  LockId lock = LockId::none;
  MasterHandle handle = 0;  // Of `lock`, or 0 if it is not bound.
  AddedField<8, EncodedRange> range;
  // Only with `raise`: the recovery for which the sender's handler has adopted the lock, if any.
  AddedField<9, MemberId> predecessor;
  // Only with `raise`: the lock's value has a page's stamp, or its holder has read the page.
  AddedField<9, bool> is_on_page;
};

struct GroupDescription {
  StoredId id;
  TransactionId transaction;
  std::string label;
  std::string global_id;  // Unless it is empty, the request prepares the locks that it raises.
};

// The keeper logs the changes as one record, or none of them. It replies once they are durable, so
// a request without changes waits for the earlier ones.
struct LockChangeRequest {
  static constexpr MessageType kType = 48;
  std::uint64_t number = 0;
  std::optional<GroupDescription> group;
  std::vector<LockChange> changes;
  bool is_continued = false;  // The next message has further changes of this request.
};

// What a recovery handler's node knows of the page with the name of its adoption.
enum class PageProbeResult : std::uint8_t {
  unknown,
  page,  // It has a guard, or the application has used the name as that of a page.
  no_evidence,
};

// Asks the keeper to select a persistent lock for the sender's `lock`, and to reserve it.
struct ClaimRequest {
  static constexpr MessageType kType = 49;
  std::uint64_t number = 0;
  LockId lock = LockId::none;
  std::string name;
  Mode mode = Mode::NL;
  TransactionId transaction;
  // Equal among the sender's adoptions that succeed or fail together, and `none` for any other.
  TransactionHandle handle = TransactionHandle::none;
  std::string global_id;  // Unless it is empty, only a lock of that prepared transaction matches.
  // The other fields are those of a recovery handler's adoption.
  bool is_by_handler = false;
  bool is_joined = false;
  std::vector<MemberId> recoveries;         // Those that the handler is running.
  MemberId listed_member = MemberId::none;  // The last one whose retained locks it has listed.
  AddedField<8, EncodedRange> range;
  AddedField<9, PageProbeResult> page_probe;
};

// One part of a LockQuery. With `departed`, it instead ends that member's locks on `name`.
struct KeeperQuery {
  static constexpr MessageType kType = 50;
  std::uint64_t number = 0;
  LockQueryType type = LockQueryType::list_orphans;
  std::string name;
  std::optional<TransactionId> transaction;
  bool is_prefix = false;
  std::uint32_t cursor = 0;
  MemberId departed = MemberId::none;
};

struct ClaimedLock {
  StoredId id;
  TransactionId transaction;
  LockReference guard;  // Empty if it has none.
  AddedField<9, bool> is_prepared;
};

enum class KeeperOutcome : std::uint8_t {
  ok,
  conflict,
  retained,        // A recovery must end first.
  undecided,       // Another operation must end first. The sender repeats its request.
  keeper_changed,  // The sender makes this reply itself. The request may have taken effect.
  log_full,
  log_failed,
  needs_page_probe,  // From version 9. The sender repeats its claim with ClaimRequest::page_probe.
};

struct KeeperReply {
  static constexpr MessageType kType = 56;
  std::uint64_t number = 0;
  KeeperOutcome outcome = KeeperOutcome::ok;
  std::optional<ClaimedLock> claim;
  std::vector<LockDetails> locks;
  std::optional<std::uint32_t> next_cursor;
  // The retained locks of KeeperQuery::departed also cover an orphan, so they must stay.
  bool covers_orphan = false;
  bool is_beside_orphans = false;             // See AdoptionKind::beside_orphans.
  bool is_continued = false;                  // The next message has further locks of this reply.
  AddedField<9, std::uint64_t> guard_digest;  // See Adoption.
};

// The keeper has received an end of `global_id`, which it does not know. The receiver replies once
// the keeper has answered each prepare of that ID that it has begun.
struct PrepareFlushRequest {
  static constexpr MessageType kType = 36;
  static constexpr std::uint32_t kFirstVersion = 9;
  std::uint64_t number = 0;
  std::string global_id;
};

struct PrepareFlushReply {
  static constexpr MessageType kType = 37;
  static constexpr std::uint32_t kFirstVersion = 9;
  std::uint64_t number = 0;
};

constexpr StatusCode get_status_code(KeeperOutcome outcome) {
  switch (outcome) {
    case KeeperOutcome::ok:
      return StatusCode::ok;
    case KeeperOutcome::conflict:
      return StatusCode::conflict;
    case KeeperOutcome::log_failed:
      return StatusCode::io_error;
    default:
      return StatusCode::retryable;
  }
}

constexpr RetryCause get_retry_cause(KeeperOutcome outcome) {
  return outcome == KeeperOutcome::log_full ? RetryCause::limit : RetryCause::none;
}

}  // namespace interlock
