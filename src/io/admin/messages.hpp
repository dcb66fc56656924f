// The operator protocol: one query and its report per connection. See
// docs/internals/operator-protocol.md. The order of the fields below is part of the format. A later
// version may append fields to each query and report, and to each aggregate that has
// `unknown_fields`; see protocol/codec.hpp. A name or a global ID is a qualified one, except in the
// filter of a query that has `lockspace`.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "config/cluster_config.hpp"
#include "deadlock/deadlock_report.hpp"
#include "disk/image_position.hpp"
#include "membership/membership.hpp"
#include "protocol/protocol_version.hpp"
#include "protocol/session_description.hpp"
#include "recovery/rebuild_progress.hpp"

namespace interlock::admin {

// A node accepts the versions of its own release and of both adjacent ones.
inline constexpr std::uint32_t kOperatorProtocolVersion = kMaxProtocolVersion;
// Every version of a node refuses another one with this text.
inline constexpr std::string_view kVersionRefusal = "the node has operator protocol version";
// The most locks, resources or cycle participants in one list of one node's report.
inline constexpr std::uint32_t kMaxEntryCount = 20'000;
// The most names, and the most transactions, in a HoldersQuery.
inline constexpr std::size_t kMaxFilterCount = 50'000;
// The most summaries in a HistoryReport, and the most names in a QueueHeadsQuery.
inline constexpr std::size_t kMaxSummaryCount = 500;
// Between two samples of a node's waits.
inline constexpr std::chrono::milliseconds kMaxSampleInterval(1000);

enum class QueryType : std::uint8_t {
  status,
  activity,
  locks,
  waits,
  holders,
  deadlocks,
  abort,
  terminate,
  queue_heads,
  history,
  purge,
  prepared,
  quiesce
};

// Precedes each query.
struct QueryHeader {
  std::uint32_t version = kOperatorProtocolVersion;
  std::string cluster_id;
  NodeId node = 0;
  QueryType type = QueryType::status;
};

// One lock, held or pending.
struct LockEntry {
  NodeId node = 0;
  LockId lock = LockId::none;
  std::string name;
  TransactionId transaction;
  std::string label;
  std::optional<NodeId> master;
  std::optional<Mode> held_mode;
  std::optional<Mode> requested_mode;
  std::uint64_t sequence = 0;  // Orders queued requests; 0 if not queued.
  Duration hold_age{};
  Duration wait_age{};
  std::string host;
  std::uint32_t process_id = 0;
  bool is_orphan = false;
  AddedField<8, EncodedRange> range;
  UnknownFields unknown_fields;
};

struct NamedCount {
  std::string name;
  std::uint64_t count = 0;
};

// What keeps a node's threads running while its sessions use all its CPUs.
enum class CpuProtection : std::uint8_t { none, scheduling_group, realtime };

// Why a node does not use the run of the disk service that it has reached.
struct ImageWait {
  std::string reason;
  NodeMask awaited_nodes = 0;  // They may have used a newer image.
  // The image that the run serves, and its record, without events. The revision is 0 until read.
  std::uint64_t image_id = 0;
  std::uint64_t record_revision = 0;
  MembershipRecord record;
  bool is_confirmed = false;  // By StatusQuery::confirmed_disk_run_id of this query.
};

// The processes that are attached to a node with one layout.
struct AttachedProcesses {
  std::uint32_t layout_version = 0;
  bool is_current = false;  // It is the layout of the node's own release.
  std::uint32_t process_count = 0;
  std::uint32_t first_process_id = 0;
  UnknownFields unknown_fields;

  bool operator==(const AttachedProcesses&) const = default;
};

// One lockspace on one node. See LockspaceUsage.
struct LockspaceReport {
  std::string name;
  std::uint64_t lock_count = 0;  // What counts against max_lock_count.
  std::uint64_t max_lock_count = 0;
  std::uint64_t transaction_count = 0;
  std::uint64_t max_transaction_count = 0;
  std::uint64_t pending_request_count = 0;
  std::uint64_t max_pending_request_count = 0;
  std::uint64_t orphan_count = 0;
  std::uint64_t request_count = 0;
  std::uint64_t deadlock_count = 0;
  std::uint64_t timeout_count = 0;
  std::uint64_t retryable_count = 0;
  std::uint64_t limit_refusal_count = 0;
  Duration dispatch_time{};
  bool is_thrashing = false;
  UnknownFields unknown_fields;

  bool operator==(const LockspaceReport&) const = default;
};

struct NodeReport {
  std::string version;
  MonotonicTime time;                       // By the node's own clock.
  std::vector<std::string> key_identities;  // Of the keys in use, in order.
  std::string metrics_address;              // Empty if it serves no metrics.
  MemberId self = MemberId::none;
  MemberState state = MemberState::joining;
  std::string state_reason;
  Duration remaining_lease{};  // Zero if the lease has lapsed.
  std::uint64_t record_revision = 0;
  MembershipRecord record;  // Without events.
  std::vector<MemberHealth> member_health;
  RebuildPhase rebuild_phase = RebuildPhase::flushing;
  NodeMask awaited_nodes = 0;
  Duration rebuild_age{};  // Zero once it is complete.
  std::uint64_t max_lock_count = 0;
  std::uint64_t max_transaction_count = 0;
  std::uint64_t waiting_count = 0;  // Queued requests.
  std::optional<LockEntry> oldest_wait;
  std::vector<NamedCount> statistics;         // By name, so that versions may differ in the fields.
  std::vector<std::uint64_t> latency_counts;  // See kLatencyBucketCount.
  Duration latency_sum{};
  std::string key_file_error;     // Empty if its key file is usable.
  std::vector<Setting> settings;  // With which it started.
  std::uint64_t disk_run_id = 0;  // The start of the disk service that it last used, or 0.
  CpuProtection cpu_protection = CpuProtection::none;
  std::string thrashing_deadlock;  // The one that began its thrashing period. Empty outside one.
  Duration thrashing_age{};
  bool has_membership_subscriber = false;
  std::uint64_t exhausted_descriptor_limit = 0;  // RLIMIT_NOFILE, if it refuses attachments.
  disk::ImagePosition disk_position;             // The newest that it has seen.
  std::uint64_t requested_disk_run_id = 0;       // The run that it uses or is about to use, or 0.
  std::string missing_socket_file;  // Empty unless it should have a socket file, and has none.
  Duration disk_operation_age{};    // Of its oldest outstanding read, write or flush.
  std::string next_address;         // Its own address in its current file. Empty if unreadable.
  std::optional<ImageWait> image_wait;
  std::uint64_t application_lock_count = 0;  // What counts against max_lock_count.
  AddedField<8, std::vector<AttachedProcesses>> attached_processes;  // Only with includes_keys.
  AddedField<8, bool> is_quiescing;
  AddedField<8, std::vector<LockspaceReport>> lockspaces;  // By LockspaceId.
  AddedField<9, std::uint8_t> unreachable_voters;          // Bit i stands for voter i.

  bool is_member() const { return state == MemberState::member; }
  bool has_lease() const { return remaining_lease > Duration::zero(); }
  // Returns 0 for a statistic that the node does not have.
  std::uint64_t get_statistic(std::string_view name) const;
};

struct StatusQuery {
  static constexpr QueryType kType = QueryType::status;
  using Report = NodeReport;
  // Also reads the key file, and lists the settings.
  bool includes_keys = true;
  // Unless 0, the asking node is about to use this run of the disk service. A node without a lease
  // then repeats its split check before it uses another run.
  std::uint64_t claimed_disk_run_id = 0;
  // Unless 0, an operator states that this run serves the newest image. It affects only a node that
  // awaits other nodes for this run.
  std::uint64_t confirmed_disk_run_id = 0;
};

struct ResourceActivity {
  std::string name;
  double requests_per_s = 0;  // Estimated from samples.
  std::uint64_t waiting_count = 0;
  Duration max_wait_age{};
  AddedField<8, EncodedRange> oldest_wait_range;
  UnknownFields unknown_fields;
};

struct ActivityQuery {
  static constexpr QueryType kType = QueryType::activity;
  // The most requested resources, and those with the most queued requests.
  using Report = std::vector<ResourceActivity>;
  Duration window{};
  std::uint32_t limit = 0;  // For each of the two rankings.
};

struct LockList {
  std::uint64_t match_count = 0;
  std::vector<LockEntry> locks;  // The first matches in the query's order.
};

// Orders by name, then by the position in the resource's queues.
struct LocksQuery {
  static constexpr QueryType kType = QueryType::locks;
  using Report = LockList;
  std::string prefix;
  bool is_whole_name = false;
  std::optional<TransactionId> transaction;
  bool selects_pending_only = false;
  std::uint32_t limit = 0;
  bool selects_orphans_only = false;
  AddedField<8, std::string> lockspace;  // Empty selects all.
};

// The queued requests, and those that no master has answered for `unanswered_age`. Oldest first.
struct WaitsQuery {
  static constexpr QueryType kType = QueryType::waits;
  using Report = LockList;
  Duration unanswered_age{};
};

struct ContendedName {
  std::string name;
  std::uint8_t blocking_modes = 0;  // A ModeMask of the modes that conflict with some waiter.
  UnknownFields unknown_fields;
};

struct HolderCount {
  std::string name;
  Mode mode = Mode::NL;
  std::uint64_t count = 0;
  UnknownFields unknown_fields;
};

struct HolderList {
  std::vector<HolderCount> counts;  // A range lock counts only after a blocking notice.
  // Each holder of a waiting transaction, and the `limit` oldest others of each name and mode.
  std::vector<LockEntry> holders;
  bool is_truncated = false;  // kMaxEntryCount cut a list short.
};

struct HoldersQuery {
  static constexpr QueryType kType = QueryType::holders;
  using Report = HolderList;
  std::vector<ContendedName> names;
  std::vector<TransactionId> waiting_transactions;
  std::uint32_t limit = 0;
};

struct DeadlocksQuery {
  static constexpr QueryType kType = QueryType::deadlocks;
  using Report = std::vector<DeadlockReport>;  // Newest first.
  std::uint32_t limit = 0;
};

struct AbortReport {
  std::uint64_t part_count = 0;
  std::uint64_t cancelled_count = 0;
};

struct AbortQuery {
  static constexpr QueryType kType = QueryType::abort;
  using Report = AbortReport;
  TransactionId transaction;
};

// Ends each socket or attached session that has a lock of `transaction`.
struct TerminationReport {
  std::vector<SessionDescription> owners;  // An embedded one has not ended.
  bool has_fence_agent = false;            // Then none has ended.
};

struct TerminateQuery {
  static constexpr QueryType kType = QueryType::terminate;
  using Report = TerminationReport;
  TransactionId transaction;
};

struct QueueHeads {
  std::vector<LockEntry> first_requests;  // This node's first queued request for each name.
  // These two cover the locks that have had a blocking notice. The oldest of each name and mode.
  std::vector<LockEntry> holders;
  std::vector<HolderCount> counts;
};

// Sent by a member whose requests wait on `names`.
struct QueueHeadsQuery {
  static constexpr QueryType kType = QueryType::queue_heads;
  using Report = QueueHeads;
  std::vector<std::string> names;
};

// A request or a holder in the wait history. Its strings are the result of escape_bytes().
struct WaitParticipant {
  NodeId node = 0;
  std::string host;
  std::uint32_t pid = 0;
  std::string transaction;
  std::string label;
  std::string mode;
  std::int64_t age_ms = 0;
  UnknownFields unknown_fields;
};

// The waiters on one resource that have one label.
struct WaiterGroup {
  WaitParticipant oldest_request;
  std::int64_t wait_time_ms = 0;
  UnknownFields unknown_fields;
};

// The waits on one resource, in one sample or merged from several.
struct WaitSummary {
  std::string name;                // Escaped. Empty for the resources that a sample omits.
  std::int64_t start_time_ms = 0;  // The Unix time at which the first wait began.
  std::int64_t end_time_ms = 0;    // That of the last sample.
  std::int64_t wait_time_ms = 0;   // The sum over all requests, estimated from the samples.
  std::int64_t longest_wait_ms = 0;
  std::uint64_t waiting_count = 0;  // The most at once.
  std::vector<WaiterGroup> waiters;
  // These are from the sample with the longest wait.
  std::optional<WaitParticipant> first_request;  // In the queue.
  std::optional<WaitParticipant> holder;         // The oldest that conflicts with that request.
  std::uint64_t holder_count = 0;
  UnknownFields unknown_fields;
};

struct HistoryReport {
  std::vector<WaitSummary> summaries;
  std::string error;  // Empty if every file was readable.
};

struct HistoryQuery {
  static constexpr QueryType kType = QueryType::history;
  using Report = HistoryReport;
  std::int64_t since_ms = 0;
  std::int64_t until_ms = 0;
  std::string prefix;
  bool is_whole_name = false;
  std::string label_part;                // Escaped.
  AddedField<8, std::string> lockspace;  // Empty selects all.
};

struct PurgeReport {
  std::uint64_t purged_count = 0;
  bool is_complete = false;
};

// Purges the matching orphans of the whole cluster.
struct PurgeQuery {
  static constexpr QueryType kType = QueryType::purge;
  using Report = PurgeReport;
  std::string prefix;
  bool is_whole_name = false;
  std::optional<TransactionId> transaction;
};

struct PreparedReport {
  StatusCode status = StatusCode::retryable;
  std::uint64_t match_count = 0;
  std::vector<LockDetails> entries;                 // The first by name.
  AddedField<8, std::vector<EncodedRange>> ranges;  // One for each entry.
};

enum class PreparedAction : std::uint8_t { list_transactions, list_locks, end_transaction };

// Lists or ends prepared transactions of the whole cluster.
struct PreparedQuery {
  static constexpr QueryType kType = QueryType::prepared;
  using Report = PreparedReport;
  PreparedAction action = PreparedAction::list_transactions;
  std::string global_id;  // For list_transactions, a prefix.
  std::uint32_t limit = 0;
};

// What is left on a node.
struct QuiesceReport {
  std::uint32_t epoch = 0;
  std::uint64_t transaction_count = 0;
  std::uint64_t lock_count = 0;  // Of its sessions. A pending acknowledgement counts as one.
  bool is_handing_over = false;
  bool has_unwritten_page = false;

  bool is_idle() const {
    return transaction_count == 0 && lock_count == 0 && !is_handing_over && !has_unwritten_page;
  }
};

// Makes the node refuse new transactions, and once it has none, new locks. Or ends that.
struct QuiesceQuery {
  static constexpr QueryType kType = QueryType::quiesce;
  static constexpr std::uint32_t kFirstVersion = 8;
  using Report = QuiesceReport;
  bool is_quiescing = false;
};

// Keeps the `limit` resources with the highest request rates, and the `limit` others with the most
// queued requests.
void keep_hottest_resources(std::vector<ResourceActivity>& resources, std::size_t limit);
// The order of one resource's locks: holders (oldest first), then conversions, then new requests,
// each in queue order, and last the requests that are not queued.
bool precedes_in_queue(const LockEntry& first, const LockEntry& second);
// The order of LocksQuery.
bool precedes_by_name(const LockEntry& first, const LockEntry& second);

}  // namespace interlock::admin
