// The C++ API of Interlock.
//
// Thread safety: every method may be called from any thread, except that one handle must not be
// moved or destroyed while another thread uses it, and one thread at a time polls a queue.
// Ownership: handles are move-only, and may outlive their Node; their calls then return `fenced`.
// A call on an empty Transaction or Lock returns `invalid_argument`. So does a call on a handle
// that was inherited through fork(), whose destructor does nothing.
#pragma once

#include <atomic>
#include <chrono>
#include <filesystem>
#include <interlock/types.hpp>
#include <memory>
#include <span>
#include <stop_token>
#include <string>
#include <vector>

namespace interlock {

class CompletionQueue;

namespace detail {
class Client;
class ClientSession;
class ClientTransaction;
class EventQueue;
class Runtime;
struct HandleAccess;
}  // namespace detail

enum class EventType : std::uint8_t {
  queued,              // The request waits, and its position is now guaranteed.
  granted,             // The lock is now held in `mode`.
  failed,              // The request ended with `status`. A failed new lock's ID is void.
  blocking,            // The lock blocks a request for `mode`.
  released,            // An acknowledged release or transaction end is complete, with `status`.
  abort_requested,     // An operator asks the transaction's owner to roll back.
  located,             // The answer to locate(), in `location`.
  disk_completed,      // A disk operation ended with `status`.
  member_joined,       // `incarnation` joined.
  member_left,         // `incarnation` left gracefully.
  member_fenced,       // `incarnation` was evicted, and can no longer reach the disk.
  rebuild_completed,   // This node grants on all its resources again.
  recovery_requested,  // This node must recover `incarnation`, then call complete_recovery().
  fenced,              // Sent to every queue. Node::get_status() tells why membership ended.
  admitted,            // The answer to request_admission(). `status` is `ok` or `fenced`.
  prepared,            // prepare_transaction() ended with `status`.
  page_read,           // read_page() ended with `status`.
  page_written,        // The disk has `page_version`, which covers the page that the call attached.
};

struct Event {
  EventType type = EventType::failed;
  StatusCode status = StatusCode::ok;
  Mode mode = Mode::NL;
  LockId lock = LockId::none;
  void* context = nullptr;
  Incarnation incarnation;
  ResourceLocation location;
  RetryCause retry_cause = RetryCause::none;  // With StatusCode::retryable.
  union {
    FencingToken fencing_token = 0;  // Of a grant in PW or EX.
    std::uint64_t page_version;      // Of `page_written`.
  };
};

struct TransactionOptions {
  // Shown to operators: session, user, statement. At most kMaxLabelSize bytes.
  std::string_view label;
  // The transaction with the lowest cost on a cycle is the preferred deadlock victim.
  std::uint32_t victim_cost = 0;
  // Receives `abort_requested`, and `blocking` for locks taken by the blocking calls.
  CompletionQueue* notice_queue = nullptr;
  void* notice_context = nullptr;
};

// What "hold at least this mode" found.
struct HoldResult {
  LockId lock = LockId::none;
  std::optional<Mode> prior_mode;  // Empty if the transaction had no lock on the name.
};

// One lock of a call that requests several.
struct LockSpecification {
  std::string_view name;
  Mode mode = Mode::NL;
  const KeyRange* range = nullptr;  // Null for a plain lock.
};

// This node's part of a transaction. It owns its locks; the destructor releases them as
// end({.invalidate_value = true}) does. After a call of prepare() or an adoption of a prepared
// transaction, the destructor adds `orphan`, so that only an explicit end() releases it.
class INTERLOCK_API Transaction {
 public:
  Transaction();
  Transaction(Transaction&&) noexcept;
  Transaction& operator=(Transaction&&) noexcept;
  ~Transaction();

  TransactionId get_id() const;
  // If the transaction has a persistent lock, blocks until the label is durable. After `retryable`
  // the label is set, but a failure may still leave the old one.
  Status set_label(std::string_view label);
  Status set_victim_cost(std::uint32_t cost);

  // Blocks until a new lock is granted.
  Result<LockId> acquire(std::string_view name, Mode mode, const RequestOptions& options = {});
  // Acquires every lock, in one round trip if none is contended, and stores their IDs in `locks`,
  // which must have the same size. If one fails, releases the others and returns that failure. It
  // takes the locks in the byte order of their names, so such calls never deadlock with each other
  // unless one repeats a name or its transaction holds other locks.
  Status acquire_all(std::span<const LockSpecification> specifications, std::span<LockId> locks,
                     const RequestOptions& options = {});
  // Blocks until the transaction holds `name` in at least `mode`. Reuses or converts its lock, but
  // no attached one. Fails with `invalid_argument` while that lock has a pending request.
  Result<HoldResult> hold_at_least(std::string_view name, Mode mode,
                                   const RequestOptions& options = {});

  // The same two for the keys of `range`. Such a lock conflicts only with the locks that overlap
  // it, which a plain one always does, and has no value block. hold_range_at_least() reuses only a
  // lock with exactly that range. An empty, reversed or oversized range gives `invalid_argument`.
  Result<LockId> acquire_range(std::string_view name, const KeyRange& range, Mode mode,
                               const RequestOptions& options = {});
  Result<HoldResult> hold_range_at_least(std::string_view name, const KeyRange& range, Mode mode,
                                         const RequestOptions& options = {});

  // Counts a lock taken outside any transaction as this one's in deadlock detection, until
  // detach() or end(). A lock is attached to one transaction at a time.
  Status attach(LockId lock);
  Status detach(LockId lock);

  // Ends the pending requests with `cancelled`, also those for which other threads wait. The
  // granted locks stay. Returns whether a request was pending.
  Result<bool> cancel_requests();

  Result<Savepoint> create_savepoint();
  // Releases each lock that was requested since `savepoint`, and cancels its pending request. An
  // older lock that hold_at_least() has raised since returns to its mode; Node::convert() and
  // attach() are not undone. Value blocks and disk writes are treated as by Node::release(). The
  // savepoint stays, and later ones end. Requests of other threads wait meanwhile.
  Status roll_back_to(Savepoint savepoint, const ReleaseOptions& options = {});

  // Makes every held lock above NL persistent, except attached ones, in one durable write. The
  // locks then survive any failure, and any node can find them by `global_id`. Fails with
  // `invalid_argument` if a request is pending, there is no such lock or the handle is prepared
  // already, and with `conflict` if another prepared transaction has that ID. After those, after
  // `io_error`, and after RetryCause::limit for a full lock log, nothing has changed. After any
  // other failure the transaction may be prepared, entirely or not at all.
  Status prepare(std::string_view global_id);

  // Commit or rollback: cancels the pending requests and releases every lock. Blocks only with
  // options.acknowledge, which the release of a prepared transaction implies. It follows earlier
  // disk writes as Node::release() does. Afterwards the handle is empty.
  Status end(const ReleaseOptions& options = {});

 private:
  friend struct detail::HandleAccess;
  friend class Node;

  std::unique_ptr<detail::ClientTransaction> state_;
};

// The result of Node::adopt_prepared_transaction().
struct AdoptedTransaction {
  Transaction transaction;
  std::vector<AdoptedLock> locks;  // By name.
};

// A lock outside any transaction. The destructor releases it as
// release({.invalidate_value = true}) does.
class INTERLOCK_API Lock {
 public:
  Lock();
  Lock(Lock&&) noexcept;
  Lock& operator=(Lock&&) noexcept;
  ~Lock();

  LockId get_id() const;
  // Afterwards the handle is empty.
  Status release(const ReleaseOptions& options = {});

 private:
  friend class Node;

  std::shared_ptr<detail::ClientSession> session_;
  std::atomic<LockId> id_ = LockId::none;  // LockId::none in an empty handle.
};

inline constexpr std::size_t kMaxQueueBacklog = std::size_t{1} << 20;

// Submits asynchronous operations and receives their events. A call that returns an error
// produces no event. An accepted lock request ends in exactly one `granted` or `failed`, after at
// most one `queued`. Events of one lock arrive in order. While kMaxQueueBacklog events wait for
// poll(), new requests get `retryable`. Once their delay has exceeded 10 ms for 500 ms, so do new
// transactions; after a failover, that limit is 2 s. Destroying a queue cancels no request and
// releases no lock: it waits for its disk operations, and later events are dropped.
class INTERLOCK_API CompletionQueue {
 public:
  CompletionQueue(CompletionQueue&&) noexcept;
  CompletionQueue& operator=(CompletionQueue&&) noexcept;
  ~CompletionQueue();

  // Precedes the first request of `transaction`, and returns whether that may follow at once. If
  // not, one `admitted` event follows, even if the transaction ends first. A transaction waits
  // while this queue has many events or the cluster thrashes. One that omits the call never waits.
  Result<bool> request_admission(Transaction& transaction, void* context);
  // Requests a new lock. `transaction` may be null. Blocking notices come to this queue.
  Result<LockId> request_lock(Transaction* transaction, std::string_view name, Mode mode,
                              const RequestOptions& options, void* context);
  // Requests every lock at once, and stores their IDs in `locks`, which must have the same size.
  // Accepts all the requests or none. Each then has its own events and outcome.
  Status request_locks(Transaction* transaction, std::span<const LockSpecification> specifications,
                       std::span<LockId> locks, const RequestOptions& options, void* context);
  // The same in the order of Transaction::acquire_all(). If a request fails, those for later names
  // end as `cancelled`, except among try-locks and adoptions. Granted locks stay held.
  Status request_ordered_locks(Transaction* transaction,
                               std::span<const LockSpecification> specifications,
                               std::span<LockId> locks, const RequestOptions& options,
                               void* context);
  // Fails with `invalid_argument` until the outcome of the lock's previous request has been polled,
  // unless that was a cancelled up-conversion, or a plain conversion to the same or a lower mode.
  Status request_conversion(LockId lock, Mode mode, const RequestOptions& options, void* context);
  // The asynchronous Transaction::hold_at_least(). Produces `granted` even if nothing changes.
  Result<HoldResult> request_at_least(Transaction& transaction, std::string_view name, Mode mode,
                                      const RequestOptions& options, void* context);
  // These produce `released` only with options.acknowledge. A lock in CW, PW or EX is released, or
  // converted down, only after the writes that were submitted to this queue before.
  Status release(LockId lock, const ReleaseOptions& options, void* context);
  Status end_transaction(Transaction& transaction, const ReleaseOptions& options, void* context);
  // The asynchronous Transaction::prepare(). Its outcome, also a refusal, is the event `prepared`.
  Status prepare_transaction(Transaction& transaction, std::string_view global_id, void* context);

  // For the recovery handler: takes over a lock of a fenced incarnation, ahead of every waiter.
  // Fails with `conflict` if a member holds the name in an incompatible mode. A persistent lock
  // stays persistent.
  Result<LockId> adopt_lock(Transaction* transaction, std::string_view name, Mode mode,
                            void* context);

  // The same calls for the keys of `range`. See Transaction::acquire_range(). An adoption takes
  // over a retained lock whose range contains it, and a persistent one only if that is equal.
  // Without such a lock it is a try-lock.
  Result<LockId> request_range(Transaction* transaction, std::string_view name,
                               const KeyRange& range, Mode mode, const RequestOptions& options,
                               void* context);
  Result<HoldResult> request_range_at_least(Transaction& transaction, std::string_view name,
                                            const KeyRange& range, Mode mode,
                                            const RequestOptions& options, void* context);
  Result<LockId> adopt_range(Transaction* transaction, std::string_view name, const KeyRange& range,
                             Mode mode, void* context);

  Status locate(std::string_view name, void* context);
  // The asynchronous Node::read_page(). `data` must stay valid until the event `page_read`.
  Status read_page(LockId lock, GrantData& data, void* context);

  // Fenced disk I/O at any byte offset. Buffers must stay valid until `disk_completed`. When a
  // write completes, it can no longer change the disk. After `fenced` that holds from the node's
  // fence on, which precedes every new grant of its locks. Concurrent operations run in any order.
  Status read_disk(std::uint64_t offset, std::span<std::byte> buffer, void* context);
  // With is_durable, success means that the bytes survive a power loss.
  Status write_disk(std::uint64_t offset, std::span<const std::byte> bytes, bool is_durable,
                    void* context);
  // Makes every completed write durable.
  Status flush_disk(void* context);

  // Delivers member_*, rebuild_completed and recovery_requested events to this queue, starting
  // with those that the node has retained since it joined. One queue per node and
  // lockspace.
  Status subscribe_membership(void* context);

  // Stores up to events.size() events and returns their number, waiting up to `timeout` for the
  // first. A grant is handed over only while the node's lease is valid.
  std::size_t poll(std::span<Event> events, std::chrono::nanoseconds timeout);
  // As poll() with no timeout, but first waits until the node has run the earlier calls. So it
  // returns the events of those that complete locally.
  std::size_t take_events(std::span<Event> events);
  // Makes the current or the next poll() return at once.
  void wake();
  // Readable while poll() has events. The queue owns the descriptor.
  int get_file_descriptor();
  // Makes poll() also return, possibly with no event, while `descriptor` is readable. An event loop
  // that passes its epoll descriptor can then wait in poll(), which spins under load. One
  // descriptor per queue; -1 removes it. The caller removes it before closing it.
  Status watch_descriptor(int descriptor);

 private:
  friend struct detail::HandleAccess;
  friend class Node;
  CompletionQueue();

  std::unique_ptr<detail::EventQueue> queue_;  // Null after a move; no method may then be called.
};

struct NodeOptions {
  // How long open() tries to join before it fails with `timeout`. The waits that a join requires,
  // such as that for a fence agent, extend it.
  std::chrono::nanoseconds join_timeout = std::chrono::seconds(30);
  // The application handles `recovery_requested`. A fenced incarnation's CW, PW, EX and
  // persistent locks then delay conflicting requests until complete_recovery().
  bool has_recovery_handler = false;
  // A stop request makes open() fail with `cancelled`.
  std::stop_token stop_token;
};

enum class NodeState : std::uint8_t {
  member,
  left,    // leave() was called.
  fenced,  // Evicted. A new Node may rejoin.
  failed,  // The disk is foreign or outdated, or a member broke the protocol. Do not rejoin.
};

struct NodeStatus {
  NodeState state = NodeState::member;
  std::string reason;  // Why the node is no longer a member.
};

struct Membership {
  std::uint32_t epoch = 0;
  std::vector<Incarnation> members;
  std::vector<Incarnation> unrecovered;  // Evicted, with locks that are still in force.
  bool is_rebuilding = false;
};

// One incarnation of a cluster member. After it is fenced, every call returns `fenced`; to rejoin,
// destroy it and open another. So no write of an old transaction can reach the disk under a new
// incarnation. The destructor calls leave().
class INTERLOCK_API Node {
 public:
  // Joins the cluster that `config_path` describes, and blocks until this node is a member.
  // Fails with `timeout` after options.join_timeout, with `io_error` if the node's port is taken,
  // and with `invalid_argument` if the configuration, key or disk is wrong, which no retry cures.
  static Result<Node> open(const std::filesystem::path& config_path, NodeId id,
                           const NodeOptions& options = {});
  // Uses the node that listens at `socket_path`, in another process on this host. The handle's
  // locks end when it leaves or this process dies, and persistent ones become orphans. Its lock IDs
  // are valid only with it. Fails with `io_error` if no node listens, and with `retryable` while
  // that node is not a member.
  static Result<Node> attach(const std::filesystem::path& socket_path);
  // The same in a lockspace, whose names, global IDs, quotas and disk access apply to each call of
  // the handle. Fails with `invalid_argument` if it does not exist, and with `permission_denied` if
  // this process's effective user may not open it.
  static Result<Node> attach(const std::filesystem::path& socket_path, std::string_view lockspace);
  // For a handle from open(), which is in the lockspace "default": returns a further handle, as
  // attach() would, and needs no socket.
  Result<Node> open_lockspace(std::string_view lockspace);
  Node(Node&&) noexcept;
  Node& operator=(Node&&) noexcept;
  ~Node();

  Result<CompletionQueue> create_queue();
  // While the cluster thrashes, waits for admission if the calling thread has made a blocking lock
  // request and has never polled a queue.
  Result<Transaction> begin_transaction(const TransactionOptions& options = {});
  // Takes part in a transaction that began on any node.
  Result<Transaction> join_transaction(TransactionId id, const TransactionOptions& options = {});

  // Blocks until a lock outside any transaction is granted. Its blocking notices go to
  // `notice_queue`, if that is not null.
  Result<Lock> acquire(std::string_view name, Mode mode, const RequestOptions& options = {},
                       CompletionQueue* notice_queue = nullptr, void* notice_context = nullptr);
  // The same for the keys of `range`. See Transaction::acquire_range().
  Result<Lock> acquire_range(std::string_view name, const KeyRange& range, Mode mode,
                             const RequestOptions& options = {},
                             CompletionQueue* notice_queue = nullptr,
                             void* notice_context = nullptr);
  // Blocks until the conversion ends. After `unacknowledged` the lock has the new mode, and after
  // any other failure the old one.
  Status convert(LockId lock, Mode mode, const RequestOptions& options = {});
  // Also cancels the lock's pending request. Blocks only with options.acknowledge. A lock in CW, PW
  // or EX is released, or converted down, only after this process's earlier asynchronous writes.
  Status release(LockId lock, const ReleaseOptions& options = {});
  // Returns whether a request was pending. It then ends with `cancelled`. So does a grant that
  // waits for the lease, although the result is false.
  Result<bool> cancel(LockId lock);

  // Hints for a caller that takes or releases locks one after another, and knows the next ones.
  // Each makes the round trip in advance, so that a new lock request for `name` in `mode`, or an
  // acknowledged release of `lock`, within 100 ms can complete locally. They never wait, produce no
  // event, and change the outcome and the order of no request. If the node fails, an unused
  // prefetch of a write mode is retained like a lock.
  Status prefetch_lock(std::string_view name, Mode mode);
  Status prefetch_release(LockId lock);

  Result<ValueBlock> get_value(LockId lock);
  // Needs PW or EX. The value is written when the lock is released or converted down.
  Status set_value(LockId lock, std::string_view bytes);
  // Needs PW or EX. Each new lock and up-conversion gets a higher token; other conversions keep it.
  Result<FencingToken> get_fencing_token(LockId lock);

  // Fills `data` as a grant would, for a lock that holds a mode above CR.
  Status read_page(LockId lock, GrantData& data);
  // Tells all nodes that the disk durably has `version` of the page. Each drops its unwritten copy,
  // unless that is later, and emits `page_written`. Never waits.
  Status confirm_page_written(std::string_view name, std::uint64_t version);
  // The pages that were attached on this node and await such a confirmation, by name: up to
  // `max_count` of those after `previous_name`.
  Result<std::vector<UnwrittenPage>> list_unwritten_pages(std::string_view previous_name = {},
                                                          std::size_t max_count = SIZE_MAX);

  // At least each number that this handle has issued, and each that was issued under a lock which
  // preceded and conflicted with a grant to this node. Neither call waits or sends a message.
  CommitNumber get_commit_number() const;
  // Returns a number above that. Handles that share no such chain of locks may get equal numbers.
  Result<CommitNumber> issue_commit_number();

  Result<ResourceLocation> locate(std::string_view name);
  // The holders of `name` on all nodes, and then its waiters in queue order. It is no snapshot: a
  // lock that changes meanwhile appears in either state.
  Result<std::vector<LockDetails>> query_resource(std::string_view name);
  // The orphans in the cluster, by name. RequestOptions::adopt_orphan takes one over.
  Result<std::vector<LockDetails>> list_orphans(const OrphanFilter& filter = {});
  // Releases them with `acknowledge` and `invalidate_value`, and returns them. `filter` must not be
  // empty. Fails with `retryable` while the member that kept one awaits its recovery.
  Result<std::vector<LockDetails>> purge_orphans(const OrphanFilter& filter);

  // The prepared transactions in the cluster whose global ID starts with `prefix`, by that ID.
  Result<std::vector<PreparedTransaction>> list_prepared_transactions(std::string_view prefix = {});
  // The locks of one, by name. Empty if no prepared transaction has `global_id`.
  Result<std::vector<LockDetails>> list_prepared_locks(std::string_view global_id);
  // Takes over all its locks or none, ahead of every waiter. It keeps its IDs, and stays prepared
  // until Transaction::end(). Fails with `conflict` if there is no such transaction or a session
  // holds it, and with `retryable` while its failed node awaits recovery.
  Result<AdoptedTransaction> adopt_prepared_transaction(std::string_view global_id,
                                                        const TransactionOptions& options = {});
  // Releases all its locks in one durable write, and flags their value blocks as purge_orphans()
  // does. Returns whether it existed. Otherwise it fails as an adoption does.
  Result<bool> end_prepared_transaction(std::string_view global_id);

  // The blocking forms of the queue's disk operations.
  Status read_disk(std::uint64_t offset, std::span<std::byte> buffer);
  Status write_disk(std::uint64_t offset, std::span<const std::byte> bytes, bool is_durable = true);
  Status flush_disk();
  std::uint64_t get_disk_size() const;
  // Until this call, an offset with kDiskOwnerFlag is outside the disk, also for the queues.
  void allow_owner_writes();

  // For the node that recovers `incarnation`: its retained locks, in no order. A name may repeat.
  // A name that only `incarnation` knew is missing, and grants nothing until complete_recovery().
  Result<std::vector<RetainedLock>> list_retained_locks(Incarnation incarnation);
  // Ends its retained locks on `name`, if it has any. The caller has durably recorded that no later
  // recovery may write under them. Fails with `conflict`, and changes nothing, if a failure has
  // interrupted the adoption of a persistent lock on `name`.
  Status release_retained_lock(Incarnation incarnation, std::string_view name);
  // Reports that the data of `incarnation` is repaired or covered by adopted locks. Its persistent
  // locks that were neither adopted nor released become orphans.
  Status complete_recovery(Incarnation incarnation);

  // Whether this node's locks are certainly still in force. A few loads and one clock read.
  bool is_lease_valid() const;
  // How long that will hold without a renewal; zero if it does not hold.
  std::chrono::nanoseconds get_remaining_lease() const;
  NodeStatus get_status() const;
  Incarnation get_incarnation() const;
  Membership get_membership() const;
  Statistics get_statistics() const;
  // Lets a cache of locks leave room for requests that need theirs.
  Result<LockUsage> get_lock_usage() const;

  // Refuses new transactions, gives running ones leave_grace_period_ms to end, and drains the disk
  // writes. If locks remain, waits out the lease and gives them up. Then leaves the cluster. If the
  // disk is silent for seconds, stops anyway and returns `timeout`; the members then evict it. An
  // attached handle gives up only its own locks, and the node stays a member. Persistent locks
  // become orphans.
  Status leave();

 private:
  friend struct detail::HandleAccess;
  Node();
  Result<Transaction> start_transaction(std::optional<TransactionId> joined_id,
                                        const TransactionOptions& options);

  std::shared_ptr<detail::Client> client_;    // Null after a move; no method may then be called.
  std::unique_ptr<detail::Runtime> runtime_;  // Null in an attached process.
};

}  // namespace interlock
