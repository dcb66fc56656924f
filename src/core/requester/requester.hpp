// The requester role: the application's operations, and the masters' answers to them.
#pragma once

#include <deque>

#include "base/slice_pacer.hpp"
#include "protocol/requester_limits.hpp"
#include "requester/delegation_cache.hpp"
#include "requester/master_link.hpp"
#include "requester/prefetch_table.hpp"
#include "requester/request_monitor.hpp"
#include "requester/transaction_gate.hpp"
#include "requester/upgrade_predictor.hpp"

namespace interlock {

// Returns invalid_argument unless `name` has 1 to kMaxNameSize bytes.
Status validate_name(std::string_view name);

// Every request ends here, exactly once: a timeout, cancel or deadlock error needs no master, and
// a grant that crosses one is undone. The held mode here is never above the master's record.
//
// The operations are those of Engine. They are in requester.cpp, requester_admission.cpp,
// requester_outcomes.cpp, requester_prefetch.cpp, requester_transactions.cpp and
// requester_values.cpp.
class Requester {
 public:
  Requester(NodeContext& context, const RequesterLimits& limits, const LockPolicy& policy,
            RouteResolver& routes, std::uint64_t random_seed);

  Result<StartedTransaction> begin_transaction(const TransactionRequest& request);
  Status set_label(TransactionHandle transaction, std::string_view label);
  Status set_victim_cost(TransactionHandle transaction, std::uint32_t cost);
  Status end_transaction(TransactionHandle transaction, const ReleaseOptions& options,
                         EventTarget target);
  Status attach_lock(TransactionHandle transaction, LockId lock);
  Status detach_lock(TransactionHandle transaction, LockId lock);
  std::size_t abort_transaction(TransactionId id);

  Result<LockId> request_lock(const LockRequest& request);
  Result<HoldResult> request_at_least(const LockRequest& request);
  Status request_conversion(LockId lock, Mode mode, const RequestOptions& options,
                            EventTarget target);
  Result<bool> cancel_request(LockId lock);
  Status release_lock(LockId lock, const ReleaseOptions& options, EventTarget target);
  Result<ValueBlock> get_value(LockId lock);
  Status set_value(LockId lock, std::string_view bytes);
  Status prefetch_lock(std::string_view name, Mode mode);
  Status prefetch_release(LockId lock);

  // Ends the lock's request with `status`, and withdraws it from the master.
  void fail_request(PoolIndex lock, StatusCode status);

  // Answers of masters, in requester_answers.cpp.
  void handle(MemberId sender, const GrantedMessage& message);
  void handle(MemberId sender, const QueuedMessage& message);
  void handle(MemberId sender, const RefusedMessage& message);
  void handle(MemberId sender, const BoundMessage& message);
  void handle(MemberId sender, const BlockingMessage& message);
  void handle(MemberId sender, const ReleasedMessage& message);
  void handle(MemberId sender, const RecallMessage& message);
  void handle(MemberId sender, const UnbindMessage& message);
  void handle(MemberId sender, const ReleasePreparedMessage& message);

  // Timers, sliced work and rebuilds, in requester_background.cpp.
  MonotonicTime get_next_deadline() const;
  void advance();
  void install_view();
  // An evicted node can grant a later request until its lease expires. So a position on a frozen
  // resource counts for deadlock detection at once, but its `queued` event waits for this call.
  void handle_expired_departures();
  // Needs every flush marker of the epoch.
  void begin_restoration();
  bool can_restore_more() const;
  void run_restoration_slice();
  // Begins the restoration again if a master has unbound a lock meanwhile.
  void restore_unbound_locks();
  // After begin_restoration(): whether every lost lock has a master again.
  bool is_restoration_done() const;
  void allow_adoptions() { link_.allow_adoptions(); }
  // Fails, as retryable, what began by `start_time` and has no position at a reachable master.
  void fail_stalled_requests(MonotonicTime start_time, NodeMask silent_nodes);
  // Fails every request and acknowledgement as fenced. Nothing may be called afterwards.
  void stop();
  bool holds_write_lock() const;

  void trim_memory(TrimBudget& budget) {
    table_.trim_memory(budget);
    acknowledgements_.trim_memory(budget);
    delegations_.trim_memory(budget);
  }

  TransactionGate& get_gate() { return gate_; }
  // The latest queue position that any master has reported to this node.
  std::uint64_t get_highest_sequence() const { return highest_sequence_; }
  const LockTable& get_table() const { return table_; }
  const RequestMonitor& get_monitor() const { return monitor_; }
  std::uint32_t get_delegation_count() const { return delegations_.get_size(); }
  // Does not count delegations and reservations.
  std::uint32_t get_lock_count() const {
    return table_.get_locks().get_size() - delegations_.get_size() -
           prefetches_.get_reservation_count();
  }

 private:
  struct EndingTransaction {
    PoolIndex transaction = 0;
    PoolIndex acknowledgement = 0;
    bool invalidate_value = false;
  };

  static Status make_unknown_lock_error(LockId lock);
  static Status make_unknown_transaction_error();
  Status make_limit_error(std::string_view limit_name, std::uint32_t limit);
  Status validate_request(const LockRequest& request) const;
  PoolIndex grant_covered_lock(const LockRequest& request, PoolIndex delegation);
  Status make_overload_error(std::string message);
  PoolIndex create_pending_lock(const LockRequest& request);
  bool is_starting_or_resuming(const LockRequest& request);
  Result<LockId> defer_request(const LockRequest& request);
  void admit_request(LockId lock);
  PoolIndex find_delegation(const HashedName& name, Mode mode) const;
  void cover_lock(PoolIndex lock, PoolIndex delegation);
  bool is_new_work(const LockRequest& request);
  RequestFlags predict_upgrade(Mode mode);
  void convert_up(PoolIndex lock, Mode mode, const RequestOptions& options, EventTarget target);
  void convert_down(PoolIndex lock, Mode mode, const RequestOptions& options, EventTarget target);
  void count_request(PoolIndex lock);
  void commit_staged_value(PoolIndex lock);
  void report_local_grant(PoolIndex lock, Mode mode, EventTarget target);
  void report_grant(PoolIndex lock, Mode mode, EventTarget target);
  // Emits the `queued` event of the lock's request, if that is pending.
  void report_queued(PoolIndex lock);
  void report_failure(PoolIndex lock, StatusCode status);
  // Whether the lock's request only awaits the acknowledgement of a mode that it already holds.
  bool awaits_acknowledgement(PoolIndex lock) const;

  void release_record(PoolIndex lock, bool invalidate_value, PoolIndex acknowledgement);
  // Releases one slice of the transaction's locks. Returns whether that finished it.
  bool release_transaction_slice(const EndingTransaction& ending);

  // Returns the lock if `attempt` is its pending request, or else 0.
  PoolIndex accept_answer(MemberId sender, MasterHandle handle, LockId lock, std::uint32_t attempt);
  void record_admission(PoolIndex lock, MemberId master);
  void accept_grant(PoolIndex lock, const GrantedMessage& message);
  void deliver_grant(PoolIndex lock);
  void deliver_notice(PoolIndex lock, Mode blocked_mode);
  void deliver_withheld_grants();

  void request_delegation(const HashedName& name, Mode mode);
  void notify_covered_locks(PoolIndex delegation, std::uint32_t max_count);
  void continue_notices();
  void split_covered_lock(PoolIndex lock);
  void close_delegation(PoolIndex delegation);
  void release_drained_delegation(PoolIndex delegation, PoolIndex acknowledgement);

  void read_ahead(const HashedName& name, const LockRequest& request);
  // Makes a matching reservation the lock of `request`, and returns it. Otherwise returns 0.
  PoolIndex claim_reservation(const HashedName& name, const LockRequest& request,
                              RequestFlags flags);
  void release_reservation(PoolIndex lock);
  void delay_confirmation(PoolIndex lock);
  void piggyback_confirmations();
  void resend_refused_claim(PoolIndex lock);
  // Releases a reservation, or tells the master that a recallable lock is held.
  void end_prefetch(PoolIndex lock);
  void expire_prefetches();

  void resend_request_and_holds(PoolIndex lock);
  void resend_if_lost(PoolIndex lock);

  NodeContext& context_;
  const RequesterLimits& limits_;
  const LockPolicy& policy_;
  RouteResolver& routes_;
  LockTable table_;
  Acknowledgements acknowledgements_;
  AdmissionControl admission_;
  TransactionGate gate_{context_};
  ReleaseDelay release_delay_;
  MasterLink link_;
  DelegationCache delegations_;
  SlicePacer notice_pacer_;
  PrefetchTable prefetches_{context_, table_};
  UpgradePredictor upgrade_predictor_;
  RequestMonitor monitor_;
  std::deque<EndingTransaction> ending_transactions_;
  std::deque<LockId> withheld_grants_;
  // Pending requests are resent first, since somebody waits for them.
  ScanCursor request_cursor_;
  ScanCursor lock_cursor_;
  bool has_unbound_lock_ = false;
  bool are_departures_expired_ = false;  // Of the current view.
  std::uint64_t highest_sequence_ = 0;
};

}  // namespace interlock
