#pragma once

#include <list>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "server/resp_writer.hpp"
#include "server/server_state.hpp"

namespace interlock::server {

// What a command did. A `blocked` command changed nothing, and runs again later.
enum class Progress : std::uint8_t { done, blocked };

// Returns the connection that `event` concerns, or 0 if it concerns none.
ConnectionId find_event_connection(LockService& service, const Event& event);

// The protocol state of one connection: its transaction, its locks and its replies. It does no
// socket I/O.
//
// Invariants:
//   1. At most one reply is pending, and no command starts meanwhile. A push never precedes the
//      reply that reports its lock or its grant.
//   2. The two lists of locks hold exactly the records of LockService::locks that name this
//      connection.
//   3. A fenced session has no locks and no pending reply.
//
// Not thread-safe. It may be destroyed once is_finished(), or after fence().
class Session {
 public:
  // `default_label` labels the transactions of a client that has set no name.
  Session(ConnectionId id, std::string default_label, ServerState& server)
      : id_(id), server_(server), default_label_(std::move(default_label)) {}

  ConnectionId get_id() const { return id_; }
  ServerState& get_server() { return server_; }
  // Needs an unfenced session on a node that is a member, as do all lock methods below.
  LockService& get_service() { return *server_.service; }
  RespWriter& get_writer() { return writer_; }
  // If set, it labels the connection's transactions.
  std::string& get_client_name() { return client_name_; }
  bool is_fenced() const { return is_fenced_; }

  // After QUIT or a protocol error: no further command runs.
  void end_input() { has_input_ended_ = true; }
  bool has_input_ended() const { return has_input_ended_; }

  // Replies.

  bool has_pending_reply() const { return !replies_.empty(); }
  bool is_waiting_in_queue() const { return has_pending_reply() && replies_.front().is_queued; }
  // Returns the context for a library call. It is valid until the next call, unless awaited.
  PendingReply& prepare_reply(ReplyType type);
  // Awaits the one event of a library call that returned `status`, or replies with its error.
  Progress await_single_event(const Status& status, PendingReply& reply);
  // Writes the pending reply if it has had all its events.
  void write_completed_reply();
  // These write an immediate reply.
  Progress reply_with_status(const Status& status);
  Progress reply_with_error(std::string message);

  // Transactions.

  // Begins the transaction if this is its first use.
  Result<Transaction*> get_transaction();
  Status join_transaction(TransactionId id);

  // Locks. A record's address is valid until a lock is added on any connection.

  std::size_t get_lock_count() const { return transaction_locks_.size() + notxn_locks_.size(); }
  // Returns null if the lock is unknown or another connection's.
  LockRecord* find_lock(LockId lock);
  LockRecord& add_lock(LockId lock, bool is_transactional);
  // Makes `reply` the reply to the pending request of `record`.
  void await_request(LockRecord& record, PendingReply& reply);
  // These reply once the releases are acknowledged.
  void release_lock(LockId lock);
  void end_transaction(bool includes_notxn_locks);

  // Events and the end of the connection.

  void handle_event(const Event& event);
  // Returns whether a push was written since the last call.
  bool take_push_flag() { return std::exchange(has_new_push_, false); }
  // Ends every pending request with FENCED, and forgets the locks. Needs the fenced service.
  void fence();
  // Cancels the requests now, and releases the locks once no disk operation is in flight.
  void close();
  bool is_finished() const { return is_closed_ && replies_.empty(); }

 private:
  TransactionOptions make_transaction_options();
  void await_reply(PendingReply& reply, std::uint32_t event_count);
  std::vector<LockId>& get_lock_list(const LockRecord& record);
  // Returns the locks whose ASYNC request is pending.
  std::vector<LockId> find_async_requests();
  void remove_lock(LockId lock);
  // Removes `lock`, whose release `reply` awaits, and releases it unless its transaction will.
  void begin_release(LockId lock, bool is_ended_with_transaction, PendingReply& reply);
  void release_abandoned_locks();

  void handle_request_event(const Event& event);
  static void end_async_request(LockRecord& record);
  void handle_blocking_event(const Event& event);
  void complete_reply(PendingReply& reply, const Event& event);
  void write_reply(PendingReply& reply);
  void write_reply_value(const PendingReply& reply);
  bool begin_push(std::string_view name, std::int64_t argument_count);
  void push_lock_event(std::string_view name, LockId lock, std::string_view argument);

  ConnectionId id_;
  ServerState& server_;
  std::string default_label_;
  RespWriter writer_;
  std::string client_name_;
  std::optional<Transaction> transaction_;
  std::vector<LockId> transaction_locks_;
  std::vector<LockId> notxn_locks_;
  std::list<PendingReply> replies_;  // Empty, or one node of LockService::spare_replies.
  bool has_new_push_ = false;
  bool has_input_ended_ = false;
  bool is_fenced_ = false;
  bool is_closed_ = false;
};

}  // namespace interlock::server
