// The client's state of one Transaction.
#pragma once

#include <bitset>
#include <functional>
#include <mutex>
#include <set>

#include "client/client.hpp"
#include "lock/savepoint_log.hpp"

namespace interlock::detail {

struct NoticeTarget {
  PortId port = 0;
  void* context = nullptr;
};

// The engine learns of a transaction without options at its first operation, so one that takes only
// fast locks submits nothing. Thread-safe. Its mutex is not held while a request waits for a lock.
class ClientTransaction {
 public:
  // Implements Node::begin_transaction() and Node::join_transaction(). For `is_adoption`, see
  // TransactionRequest.
  static Result<std::unique_ptr<ClientTransaction>> begin(Client& client,
                                                          std::optional<TransactionId> joined_id,
                                                          const TransactionOptions& options,
                                                          NoticeTarget notice_target,
                                                          bool is_adoption = false);

  Client& get_client() const { return home_session_->get_client(); }
  TransactionId get_id() const { return id_; }
  bool is_ended() const { return is_ended_; }
  NoticeTarget get_notice_target() const { return notice_target_; }

  // Fails if the transaction has ended or its client has stopped.
  Status check_running() const;
  // Adds this transaction to `operation`, and submits it. With kReplyFlag, waits for the reply.
  Status submit_operation(Operation operation, std::string_view payload = {});
  // Calls admit() unless the transaction has started already, which it has if that succeeds.
  // admit() may call make_admission_request().
  template <typename Admit>
  Status start_once(Admit&& admit) {
    const std::lock_guard lock(mutex_);
    Status status = check_running();
    if (status.is_ok() && !has_started()) {
      status = admit();
      is_admitted_ = status.is_ok();
    }
    return status;
  }
  Operation make_admission_request(ClientSession& session) {
    announce(session);
    return {.type = OperationType::request_admission, .transaction = handle_};
  }
  // `type` is attach_lock or detach_lock.
  Status change_attachment(OperationType type, LockId lock);
  Result<bool> cancel_requests();
  Savepoint create_savepoint();
  using UndoFunction = std::function<void(SavepointLog& savepoints)>;
  // Calls `undo` after SavepointLog::begin_rollback(). No request is submitted meanwhile.
  Status roll_back_to(Savepoint savepoint, const UndoFunction& undo);
  // Submits `operation`, which has the port, as a prepare_transaction. It ends with one event.
  Status submit_prepare(ClientSession& session, Operation operation, std::string_view global_id,
                        MonotonicTime call_time);
  // Restricts the later adoptions to the locks of that prepared transaction.
  Status bind_global_id(std::string_view global_id);
  // Asks the engine. Also true while a prepare is unanswered. False if `savepoint` follows that
  // prepare.
  Result<bool> query_prepared_state(Savepoint savepoint = {}) const;
  // Whether submit_prepare() or bind_global_id() has been called.
  bool may_be_prepared() const { return may_be_prepared_; }
  bool may_have_persistent_lock() const {
    return may_be_prepared_ || get_client().uses_persistence();
  }
  // Ends the transaction with `operation`, which has the options and the port. Returns whether the
  // operation was submitted; otherwise the end is complete.
  Result<bool> end(ClientSession& session, Operation operation);

 private:
  friend class RequestSubmitter;

  ClientTransaction(std::shared_ptr<ClientSession> session, std::uint32_t victim_cost,
                    NoticeTarget notice_target);

  // The rest needs mutex_.

  // Submits begin_transaction, unless that has been done.
  // A joined transaction may hold locks on another node.
  bool has_started() const { return is_admitted_ || is_joined_ || name_filter_.any(); }
  void announce(ClientSession& session, std::string_view label = {});
  // For the thread of home_session_. The choice is final once a slot has been recorded.
  ClientSession& select_slot_session();
  void record_fast_slot(std::uint32_t slot_index) {
    has_used_fast_slot_ = true;
    fast_slot_masks_[slot_index / 64] |= std::uint64_t{1} << slot_index % 64;
  }
  // Calls visit(slot_reference, lock) for the fast locks that are still in their slots.
  template <typename Visitor>
  void visit_fast_locks(Visitor&& visit);
  // Returns the untransferred fast lock of `name` in `mode`, or 0.
  Handle find_fast_lock(const HashedName& name, Mode mode);
  void transfer_fast_locks(ClientSession& session);

  const std::shared_ptr<ClientSession> home_session_;
  ClientSession* slot_session_ = nullptr;  // Has all its fast locks.
  const NoticeTarget notice_target_;
  const std::uint32_t victim_cost_;
  std::uint64_t initial_transfer_count_ = 0;  // Of slot_session_.
  TransactionId id_;
  Handle handle_ = 0;
  std::mutex mutex_;
  std::atomic<bool> is_ended_ = false;
  std::atomic<bool> may_be_prepared_ = false;
  bool is_announced_ = false;
  bool is_admitted_ = false;
  bool is_joined_ = false;
  bool is_adoption_ = false;
  bool has_used_fast_slot_ = false;
  std::array<std::uint64_t, SessionBlock::kFastSlotCount / 64> fast_slot_masks_{};
  // A Bloom filter of the names on which the transaction may have a lock.
  std::bitset<256> name_filter_;
  std::unique_ptr<SavepointLog> savepoints_;  // Null until the first savepoint.
  std::mutex attachment_mutex_;  // Unlike mutex_, it is never held during a call of the engine.
  std::set<LockId> attached_locks_;
};

// The error for a handle that cannot be used with another node. `owner` is null if it is empty.
Status make_handle_error(std::string_view handle_name, const Client* owner);

}  // namespace interlock::detail
