// Runs the operations of clients on the engine.
#pragma once

#include "dispatch/dispatch_context.hpp"

namespace interlock::detail {

// Runs one operation of one client, and reports its outcome. It trusts no field: an operation
// reaches only its own client's locks, transactions and ports. Methods throw SessionError.
class OperationExecutor {
 public:
  OperationExecutor(DispatchContext& context, ClientState& client, Operation& operation)
      : context_(context), engine_(context.engine), client_(client), operation_(operation) {}

  void run_submitted(SessionState& session, std::string_view payload);
  // For a release or a transaction's end on behalf of a closed client.
  void run_internal() { report_outcome(run_operation()); }
  // Reports the outcome of an operation that has waited too long for earlier writes.
  void expire_deferred();
  // Runs one slice of the operations that waited for context.completed_writes.
  static void run_deferred_operations(DispatchContext& context);
  // Ends the old mode of a granted conversion between CW and PR, after the client's writes.
  void confirm_conversion(PoolIndex index);

 private:
  Status run_operation();
  void report_outcome(const Status& status);
  void push_outcome(const Status& status);
  template <typename Value>
  Status write_reply(const Result<Value>& result);
  // Returns the ID of the client's port, or 0 if that is a queue which has been closed.
  PortId resolve_port(std::uint64_t id) const;
  Port& require_port(std::uint64_t id) const;
  // The one boundary between a client's names and the engine's. Returns the payload, which is a
  // resource name or a global ID, as a qualified name of the client's lockspace.
  std::string_view get_name() const {
    return engine_.get_lockspaces().qualify_name(client_.lockspace, payload_, context_.name_buffer);
  }
  // Takes the next bytes of `list`, which may be null, and resets it with its last part. They have
  // only the client's lockspace, and its names.
  template <typename Element>
  QueryResultReply take_next_part(std::shared_ptr<EncodedList<Element>>& list) const;
  // Precedes each operation that locks, lists or uses the disk.
  Status check_user() const;
  EventTarget get_target() const { return {decode_context(operation_.context), operation_.port}; }
  // These return `none` for a handle that is not bound, which the engine then refuses.
  LockId find_engine_lock(Handle handle) const;
  LockId get_lock() const { return find_engine_lock(operation_.lock); }
  TransactionHandle get_transaction() const;
  // The one check of every operation that ends or lowers a mode of `binding`, which is a lock or a
  // transaction. If the operation has to wait for earlier writes, returns its copy that will be run
  // after them. Otherwise returns null.
  Operation* defer_behind_writes(const HandleBinding& binding, bool ends_write_mode);
  // A call on a queue waits only for the writes of that queue.
  bool has_sibling_writes() const {
    return operation_.has_flag(kSiblingWritesFlag) && operation_.notice_port == 0 && !was_deferred_;
  }
  Operation* defer_in_scope(const HandleBinding& binding);
  // The same for a release or a transaction's end. Returns whether it is deferred.
  bool defer_end(HandleBinding& binding);

  Handle get_range_handle() const {
    return operation_.lock != 0 ? operation_.lock : operation_.transaction;
  }
  void stage_range();
  // Returns the whole range for an operation without kRangeFlag.
  EncodedRange take_staged_range();
  Status request_lock();
  Handle find_lock();
  Result<bool> cancel_requests();
  Status release_lock();
  Status read_value();
  Status begin_transaction();
  Status end_transaction();
  // Completes a release of something that has ended already.
  Status acknowledge_release();
  Status submit_disk_operation();
  Status transfer_fast_lock();
  Status open_queue();
  Status close_queue();
  Status set_label();
  Status query_locks();
  QueryResultReply take_query_result();
  Status complete_recovery();
  void confirm_adoption();
  Status prepare_transaction();

  // These are in executor_pages.cpp.
  Status request_grant_data();  // Also for read_page.
  Status attach_page();
  UnwrittenPageReply find_unwritten_page() const;

  // These are in executor_conversions.cpp.
  Status convert_lock();
  // Runs a conversion whose writes have completed.
  Status resume_conversion();
  Status start_conversion(HandleBinding& binding);
  // Returns whether this conversion has to wait for earlier writes.
  bool defer_conversion(HandleBinding& binding, Conversion& conversion);
  // The end of the transaction of the lock `binding`, if any, then follows the writes of all
  // queues.
  void defer_transaction_end(const HandleBinding& binding);
  // This conversion has left the WriteBarrier, or will do nothing there.
  void end_deferral(HandleBinding& binding, Conversion& conversion);
  // Gives this deferred conversion its outcome. A down-conversion is granted, and still runs after
  // its writes. Any other fails with `failure`.
  void complete_deferred_conversion(const Status& failure);
  // Ends the wait of the lock's latest conversion, unless that is an up-conversion in the engine.
  void complete_conversion(const HandleBinding& binding, const Conversion& conversion);
  // Cancels the deferred up-conversions of `binding`, which is a lock, a transaction or null.
  // Returns whether there was one.
  bool cancel_deferred_conversions(const HandleBinding* binding);
  // The mode of the lock `index` once its deferred down-conversions have run.
  Mode get_application_mode(PoolIndex index);
  Result<LockStateReply> get_lock_state();
  void withdraw_conversion();

  DispatchContext& context_;
  Engine& engine_;
  ClientState& client_;
  Operation& operation_;
  SessionState* session_ = nullptr;
  std::string_view payload_;
  bool was_deferred_ = false;
};

}  // namespace interlock::detail
