#pragma once

#include <map>
#include <optional>
#include <span>
#include <string>
#include <utility>

#include "lock/savepoint_log.hpp"
#include "server/command_block.hpp"
#include "server/lock_set.hpp"
#include "server/pending_reply.hpp"
#include "server/resp_writer.hpp"
#include "server/session_lockspace.hpp"

namespace interlock::server {

// What a command did. Unless it is `done`, it has had no effect, and runs again.
enum class Progress : std::uint8_t {
  done,
  blocked,  // Until the node's membership changes.
  yielded,  // Until the connection's next time slice.
};

// For how long the client has declared that it relies on no lock of another connection.
enum class SessionScope : std::uint8_t {
  none,
  transaction,  // Until UNLOCKALL or TXN.END leaves no lock. A pool may then pass it on.
  connection,
};

inline constexpr int kConnectionIdBitCount = 44;

// A context is an ID, since an event may outlive its session. That of a transaction's notices also
// has the low bits of the transaction's number, since a notice may outlive its transaction.
inline void* make_event_context(ConnectionId id, std::uint64_t transaction_number = 0) {
  // NOLINTNEXTLINE(performance-no-int-to-ptr)
  return reinterpret_cast<void*>(id | transaction_number << (kConnectionIdBitCount + 1));
}

// The same for the transaction of an owner, which has a sequence of numbers of its own.
inline void* make_owner_context(ConnectionId id, std::uint64_t transaction_number) {
  return make_event_context(id | ConnectionId{1} << kConnectionIdBitCount, transaction_number);
}

// Returns the connection that `event` concerns, or 0 if it concerns none.
inline ConnectionId get_event_connection(const Event& event) {
  return reinterpret_cast<ConnectionId>(event.context) % (ConnectionId{1} << kConnectionIdBitCount);
}

// The protocol state of one connection: its transaction, its locks and its reply. It does no socket
// I/O.
//
// Invariants:
//   1. No command starts while is_busy(). A push never precedes the reply that reports its lock or
//      its grant.
//   2. No lock is released while a disk operation is in flight.
//   3. A fenced session has no locks and no pending reply.
//   4. A fence ends nothing without the client's knowledge: a session that had a granted lock stays
//      fenced, and any other that had a command or transaction in progress gets FENCED once.
//   5. No lock is released by close() before LockLosses has the loss. While
//      may_have_lost_locks(), no lock or disk command starts.
//
// Not thread-safe. It may be destroyed once is_finished(), or after fence().
class ClientSession {
 public:
  ClientSession(ConnectionId id, std::uint32_t process_id, std::uint32_t user_id,
                ServerState& server);
  ClientSession(const ClientSession&) = delete;
  ClientSession& operator=(const ClientSession&) = delete;
  ~ClientSession();

  ConnectionId get_id() const { return id_; }
  // The context of its library calls.
  void* get_context() const { return make_event_context(id_); }
  ServerState& get_server() { return server_; }
  // Needs an unfenced session on a node that is a member, as do all lock methods below.
  LockService& get_service() { return *server_.service->find_service(lockspace_.get_id()); }
  SessionLockspace& get_lockspace() { return lockspace_; }
  LockSet& get_locks() { return locks_; }
  SavepointLog& get_savepoints() { return savepoints_; }
  void set_close_check(std::function<bool()> check) { close_check_ = std::move(check); }
  // Whether the client has closed its connection by now, even if close() has yet to follow.
  bool poll_client_closed() const { return close_check_ && close_check_(); }
  RespWriter& get_writer() { return writer_; }
  CommandBlock& get_block() { return block_; }
  bool is_fenced() const { return is_fenced_; }
  // Returns whether a command that needs the node must get FENCED, and records that it has.
  bool report_fence() { return is_fenced_ || std::exchange(has_unreported_fence_, false); }

  // Whether the node rejoins only once the client's process has exited.
  bool may_block_rejoin();

  // Reconnections.

  void begin_scope(SessionScope scope) { scope_ = std::max(scope_, scope); }
  // UNLOCKALL or TXN.END has run, or was refused.
  void end_transaction_scope() {
    if (scope_ == SessionScope::transaction && locks_.get_size() == 0) {
      scope_ = SessionScope::none;
    }
  }
  // Whether the client may take this connection for one that has ended. One with a lock or a
  // running block began that before the loss, and a refusal would leave half of its update.
  bool may_have_lost_locks() {
    return scope_ == SessionScope::none && locks_.get_size() == 0 && !block_.is_executing() &&
           server_.lock_losses.has_loss(process_id_, get_process_start_time(), id_);
  }
  // A lock or disk command starts, so the end of the connection will be a loss.
  void record_lock_use() { has_used_locks_ = true; }
  // The connection has ended.
  void record_lock_loss();

  // What operators see.

  std::uint32_t get_process_id() const { return process_id_; }
  const std::string& get_client_name() const { return client_name_; }
  Status set_client_name(std::string_view name);
  // Replies once the lock log has the label, if the transaction has a persistent lock.
  Progress set_transaction_label(std::string_view label);
  // Returns the transaction's label, else the client's name, else its process ID.
  std::string_view get_label() const {
    return transaction_label_ ? *transaction_label_ : default_label_;
  }
  std::optional<TransactionId> get_transaction_id() const;
  std::size_t get_pending_request_count();

  Duration get_age() const { return server_.now - creation_time_; }
  // A command has started or ended, or a request has ended.
  void record_activity() {
    activity_time_ = server_.now;
    idle_observation_time_ = kNever;
  }
  Duration get_idle_time() const { return server_.now - activity_time_; }
  // Whether its transaction has locks, and it waits for nothing but the client.
  bool is_idle_in_transaction() const;
  // For a session whose output has been sent. Returns the time since the first such call after its
  // latest activity, which therefore includes no time in which the client awaited the node.
  Duration observe_idle_time();

  // Settings.

  void allow_unguarded_writes() { allows_unguarded_writes_ = true; }
  bool allows_unguarded_writes() const { return allows_unguarded_writes_; }
  void allow_owner_writes() { allows_owner_writes_ = true; }
  bool allows_owner_writes() const { return allows_owner_writes_; }

  // A `failed` push with TRYAGAIN then also has the cause.
  void enable_pushed_causes() { pushes_causes_ = true; }

  // After QUIT or a protocol error: no further command runs.
  void end_input() { has_input_ended_ = true; }
  bool has_input_ended() const { return has_input_ended_; }

  // After ATTACH: the socket passes to the library, which sends the reply.
  void request_attachment(std::string_view lockspace) {
    has_input_ended_ = true;
    attached_lockspace_ = lockspace;
  }
  const std::optional<std::string>& get_attached_lockspace() const { return attached_lockspace_; }

  // Replies.

  bool has_pending_reply() const { return reply_.has_value(); }
  bool is_busy() const { return has_pending_reply() || task_ != Task::none; }
  bool is_waiting_in_queue() const { return reply_ && reply_->is_queued; }
  // Awaits the one event of a library call that returned `status`, or replies with its error.
  Progress await_event(const Status& status, PendingReply reply);
  // Follows an accepted request for reply.lock. With is_async, writes `reply` at once.
  Progress await_request(PendingReply reply, bool is_async);
  // These write an immediate reply.
  Progress reply_with_status(const Status& status);
  Progress reply_with_error(std::string message);

  // Transactions and locks.

  // Begins the transaction if this is its first use.
  Result<Transaction*> get_transaction();
  // The same for a lock request, after which the client knows nothing of the transaction but that.
  Result<Transaction*> get_implicit_transaction();
  Status join_transaction(TransactionId id, std::optional<std::string_view> label = std::nullopt,
                          bool is_adoption = false);
  // These reply once the releases are acknowledged.
  void release_lock(ClientLock& record, ReleaseOptions options);
  void end_transaction(bool includes_notxn_locks, ReleaseOptions options);
  // After an error there is no reply.
  Status roll_back_to(Savepoint savepoint, ReleaseOptions options);

  // After an ASYNC conversion between CW and PR without KEEP, the lock keeps both modes until the
  // client has read the grant's push, or has sent another request for that name.
  bool has_unconfirmed_exchanges() const { return has_unsent_exchanges() || has_sent_exchanges(); }
  bool has_disk_operation() const { return reply_ && !reply_->bytes.empty(); }
  bool has_unsent_exchanges() const { return !unsent_exchanges_.empty(); }
  bool has_sent_exchanges() const { return !sent_exchanges_.empty(); }
  // The socket has accepted the grant of each unconfirmed exchange.
  void mark_exchanges_sent() { sent_exchanges_.merge(unsent_exchanges_); }
  void confirm_sent_exchanges();
  void confirm_exchanges(std::string_view name);

  // Events, sliced work and the end of the connection.

  void handle_event(const Event& event);
  // If that NOTXN request is still pending, it counts as queued from now on. See LockOwners.
  void record_overdue_request(LockId lock, MonotonicTime request_time);
  // Ends the pending query with its reply from the ListFormatter.
  void write_list_reply(ByteQueue bytes);
  // Whether run_task_slice() would make progress.
  bool has_runnable_task() const { return has_runnable_lock_task() || locks_.has_owner_work(); }
  // Continues the work on all of the connection's locks, for up to kMaxLocksPerSlice of them.
  void run_task_slice();
  // Returns whether a push was written since the last call.
  bool take_push_flag() { return std::exchange(has_new_push_, false); }
  // Ends every pending request with FENCED, and forgets the locks. Needs the fenced service.
  void fence(bool has_unstarted_command);
  // The client has been told that its locks are in force until `expiry`.
  void record_lease_expiry(MonotonicTime expiry) { lease_expiry_ = expiry; }
  // Precedes a close() that the client has not asked for. No task runs until the returned time.
  MonotonicTime keep_locks_for_lease() { return task_start_time_ = lease_expiry_; }
  // Cancels the requests, and releases or orphans the locks once no disk operation is in flight.
  void close();
  bool is_finished() const { return is_closed_ && task_ == Task::none; }

 private:
  // Work whose time grows with the number of locks.
  enum class Task : std::uint8_t { none, end_transaction, release_all, roll_back, report_fence };

  MonotonicTime get_process_start_time();
  void publish_label();
  // Returns those of the next transaction.
  TransactionOptions make_transaction_options();
  void reset_transaction();
  bool has_runnable_lock_task() const;
  void run_owner_slice();
  // Removes `record`, and releases its lock unless the end of the transaction will.
  void begin_release(ClientLock& record, bool is_ended_with_transaction, PendingReply& reply);
  void run_release_slice();
  void run_rollback_slice();
  void undo_request(const HoldResult& hold, PendingReply& reply);
  void finish_lock_query(PendingReply& reply, StatusCode status);
  void run_cancellation_slice();
  void run_fence_report_slice();

  // prepared_commands.cpp
  void handle_adoption_listing(std::vector<LockDetails> locks);
  Status join_prepared_transaction(PendingReply& reply);
  void handle_adoption_outcome(const Event& event);
  void continue_adoption();
  void fail_adoption(const Status& status);

  void handle_abort_request(const Event& event);
  void handle_queued_event(const Event& event);
  void handle_request_outcome(Event event);
  // Writes the pending reply if this was the last event that it awaited.
  void count_awaited_event(StatusCode status);
  // An error reply has no room for what a rollback has changed.
  void push_changed_locks(const PendingReply& reply);
  // Returns the writer of the arguments, or null if the connection gets no push.
  RespWriter* begin_push(std::string_view name, std::int64_t argument_count);
  void push_lock_event(std::string_view name, LockId lock, std::string_view argument,
                       RetryCause cause = RetryCause::none);

  ConnectionId id_;
  ServerState& server_;
  std::uint32_t process_id_;
  MonotonicTime process_start_time_;  // 0 until it is known.
  MonotonicTime creation_time_ = server_.now;
  MonotonicTime activity_time_ = server_.now;
  MonotonicTime idle_observation_time_ = kNever;
  MonotonicTime lease_expiry_;
  MonotonicTime task_start_time_;
  SessionLockspace lockspace_;
  std::optional<std::string> attached_lockspace_;
  RespWriter writer_;
  CommandBlock block_;
  std::string client_name_;
  std::string default_label_;
  std::optional<std::string> transaction_label_;
  std::optional<Transaction> transaction_;
  std::uint64_t transaction_count_ = 0;
  LockSet locks_;
  SavepointLog savepoints_;
  std::multimap<std::string, LockId, std::less<>> unsent_exchanges_;  // By name.
  std::multimap<std::string, LockId, std::less<>> sent_exchanges_;
  std::function<bool()> close_check_;
  std::optional<PendingReply> reply_;
  Task task_ = Task::none;
  ReleaseOptions release_options_;  // Of the releases in progress.
  SessionScope scope_ = SessionScope::none;
  bool has_used_locks_ = false;
  bool allows_unguarded_writes_ = false;
  bool allows_owner_writes_ = false;
  bool pushes_causes_ = false;
  bool has_new_push_ = false;
  bool has_input_ended_ = false;
  bool is_transaction_explicit_ = false;  // A TXN command has used it.
  bool has_unreported_fence_ = false;
  bool is_fenced_ = false;
  bool is_closed_ = false;
};

}  // namespace interlock::server
