// The messages of deadlock detection, in the order in which a round uses them.
#pragma once

#include <optional>
#include <string>
#include <tuple>
#include <vector>

#include "base/member_id.hpp"
#include "base/page_allocator.hpp"
#include "deadlock/deadlock_report.hpp"
#include "deadlock/wait_source.hpp"
#include "protocol/conversion_messages.hpp"
#include "protocol/frame.hpp"
#include "protocol/protocol_version.hpp"

namespace interlock::deadlock {

// The most elements in one message. The largest element is a lock's name and label, of 514 bytes.
inline constexpr std::size_t kMaxChunkSize = 256;

// The period in which one member is the resolver. Each member follows the latest term it knows.
struct Term {
  std::uint32_t epoch = 0;   // In which it began. 0 stands for no term.
  std::uint32_t number = 0;  // Within `epoch`.
  MemberId resolver = MemberId::none;

  bool operator==(const Term&) const = default;
  // Of two simultaneous terms, that of the older member is later.
  bool is_later_than(const Term& other) const {
    return std::tie(epoch, number, other.resolver) > std::tie(other.epoch, other.number, resolver);
  }
};

// Starts every message of a round. `number` is 0 in a request for one.
struct RoundId {
  Term term;
  std::uint32_t number = 0;
  std::uint32_t part_index = 0;  // In confirmations and cancels. See RoundPart.
};

// One node's part of a transaction.
struct TransactionEntry {
  TransactionId id;
  std::uint32_t victim_cost = 0;
  std::uint32_t lock_count = 0;
  WallTime first_request_time;
  std::uint32_t part_index = 0;  // See TransactionSummary.
};

struct LockEntry {
  LockVersion lock;
  TransactionEntry transaction;
  std::uint64_t name_hash = 0;  // Seeded with the round number, so a collision does not recur.
  std::optional<Mode> held_mode;
  AddedField<8, EncodedRange> range;
};

struct WaitEntry {
  LockEntry lock;
  Mode requested_mode = Mode::NL;
  std::uint64_t sequence = 0;
  std::uint64_t first_waiter_sequence = 0;
  bool is_leaf = false;
  AddedField<9, WallTime> queued_time;
  AddedField<9, bool> has_several_blockers;
  AddedField<9, WallTime> dispatch_time;
  // Set if the request may have survived a cycle in an earlier term. See ReportedLock.
  AddedField<9, std::optional<WallTime>> survival_time;
};

// Member to resolver. A round with all members starts after each of these.
struct RoundRequest {
  static constexpr MessageType kType = kFirstDeadlockMessageType + 1;
  RoundId round;
  std::uint32_t non_leaf_wait_count = 0;
};

struct WaitQuery {
  static constexpr MessageType kType = kFirstDeadlockMessageType + 2;
  RoundId round;
  bool is_complete = false;                   // The round covers every wait of every member.
  std::vector<std::uint32_t> running_rounds;  // The earlier rounds that have not ended.
  NodeMask nodes_in_term = 0;                 // The members that are known to follow the term.
  NodeMask participants = 0;
  NodeMask unfiltered_nodes = 0;  // These report many more locks unasked, to save round trips.
  bool is_paced = false;          // See RoundPacer.
  // Every other member has reported all its locks, so the recipient may confirm its own at once.
  bool is_final = false;
};

// The only query with which a focused round collects locks. WaitReport answers it. See NameClosure.
struct FocusQuery {
  static constexpr MessageType kType = kFirstDeadlockMessageType + 18;
  RoundId round;
  // It asks for the waits and the blocking locks of these names. The first query has none, and asks
  // for the awaited_names of the recent waits and of the conversions.
  std::vector<std::uint64_t> name_hashes;
};

struct AwaitedName {
  TransactionId transaction;
  std::uint64_t name_hash = 0;  // Of HashedName.
};

struct WaitReport {
  static constexpr MessageType kType = kFirstDeadlockMessageType + 3;
  RoundId round;
  bool is_last = false;
  PageVector<WaitEntry> entries;
  PageVector<LockEntry> holds;  // Count toward kMaxChunkSize.
  // Set in the last answer to a WaitQuery: the leaf waits that were left out, and see WaitSource.
  std::uint32_t omitted_count = 0;
  std::vector<TransactionId> joined_transactions;  // If full, there may be more.
  bool has_all_holds = false;  // The answers had every blocking lock, so no HoldQuery is needed.
  std::uint32_t blocking_lock_count = 0;
  // Only in a focused round. The first has each wait of each transaction that has a reported lock,
  // unless joined_transactions lists it. The second has the queried names with too many locks.
  std::vector<AwaitedName> awaited_names;  // Count toward kMaxChunkSize.
  std::vector<std::uint64_t> omitted_name_hashes;
  AddedField<9, WallTime> send_time;  // It bounds the offset of the times in `entries`.
};

struct QueuePosition {
  std::uint64_t name_hash = 0;
  std::uint64_t sequence = 0;
};

// Asks for the omitted waits that are ahead of one of `positions` or belong to one of
// `transactions`, or for all. Follows in each round in which any member omitted a wait, and is
// answered by WaitReport. An empty one only says that the cluster has waits, and has no answer.
struct OmittedWaitQuery {
  static constexpr MessageType kType = kFirstDeadlockMessageType + 10;
  RoundId round;
  bool includes_all = false;
  std::vector<QueuePosition> positions;     // At most one per name_hash.
  std::vector<TransactionId> transactions;  // Ascending.

  bool is_empty() const { return !includes_all && positions.empty() && transactions.empty(); }
};

// Asks for the blocking locks of some blocked transactions. Each query has its own last report.
// An empty one only says that the cluster has waits, and has no answer.
struct HoldQuery {
  static constexpr MessageType kType = kFirstDeadlockMessageType + 4;
  RoundId round;
  PageVector<TransactionId> transactions;
  bool includes_all = false;  // It asks for those of every transaction.
};

struct HoldReport {
  static constexpr MessageType kType = kFirstDeadlockMessageType + 5;
  RoundId round;
  bool is_last = false;
  PageVector<LockEntry> entries;
};

struct LockCheck {
  LockVersion lock;
  bool must_be_queued = false;
  // The nodes on which the round may cancel a victim whose cycle needs this request.
  NodeMask victim_nodes = 0;
};

struct ConfirmationQuery {
  static constexpr MessageType kType = kFirstDeadlockMessageType + 6;
  RoundId round;
  std::vector<LockCheck> checks;
};

struct LockConfirmation {
  std::uint16_t name_size = 0;  // 0 if nothing of the lock is confirmed.
  std::uint16_t label_size = 0;
  std::uint32_t process_id = 0;
  // Empty for a confirmed request. Otherwise the lock has held at least this since its report.
  std::optional<Mode> held_mode;
};

// A member answers the queries of one round in their order.
struct ConfirmationReport {
  static constexpr MessageType kType = kFirstDeadlockMessageType + 7;
  RoundId round;
  std::vector<LockConfirmation> entries;  // One per check.
  std::string text;                       // The name and the label of each unchanged lock.
};

// Precedes the last answer to a final WaitQuery, if the answers are small and omit no lock.
struct EarlyConfirmation {
  static constexpr MessageType kType = kFirstDeadlockMessageType + 16;
  RoundId round;
  std::vector<LockCheck> checks;
  ConfirmationReport report;
};

struct CancelCommand {
  static constexpr MessageType kType = kFirstDeadlockMessageType + 8;
  RoundId round;
  NodeMask nodes_in_term = 0;
  std::vector<LockVersion> victims;
};

struct CancelReport {
  static constexpr MessageType kType = kFirstDeadlockMessageType + 9;
  RoundId round;
  std::vector<LockVersion> uncancelled_victims;
  AddedField<9, WallTime> cancel_time;  // Of the last victim.
};

// Member to resolver, after each large report. See ReportWindow.
struct ReportProbe {
  static constexpr MessageType kType = kFirstDeadlockMessageType + 19;
  static constexpr std::uint32_t kFirstVersion = 9;
  Term term;
};

struct ReportProbeReply {
  static constexpr MessageType kType = kFirstDeadlockMessageType + 20;
  static constexpr std::uint32_t kFirstVersion = 9;
  Term term;
};

// The remaining messages elect the resolver.

// From a new resolver to every member, and from every member to a new member.
struct TermNotice {
  static constexpr MessageType kType = kFirstDeadlockMessageType + 11;
  Term term;
};

struct ResolverProbe {
  static constexpr MessageType kType = kFirstDeadlockMessageType + 12;
  Term term;
};

struct ResolverProbeReply {
  static constexpr MessageType kType = kFirstDeadlockMessageType + 13;
  Term term;
  bool is_idle = false;  // No round is running or needed.
};

// From a member whose probe is overdue to the other members.
struct VoteRequest {
  static constexpr MessageType kType = kFirstDeadlockMessageType + 14;
  Term term;
  std::uint32_t attempt_number = 0;
};

// Sent only by a member that also finds the resolver of `term` slow.
struct Vote {
  static constexpr MessageType kType = kFirstDeadlockMessageType + 15;
  Term term;
  std::uint32_t attempt_number = 0;
};

}  // namespace interlock::deadlock
