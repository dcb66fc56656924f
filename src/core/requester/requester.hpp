// The requester role. It validates and dispatches the application's operations on locks, and owns
// the classes that do the rest. Engine documents the operations.
#pragma once

#include "requester/admission.hpp"
#include "requester/answer_handler.hpp"
#include "requester/restorer.hpp"
#include "requester/transaction_operations.hpp"
#include "requester/upgrade_predictor.hpp"

namespace interlock {

class Requester {
 public:
  Requester(NodeContext& context, const RequesterLimits& limits, const LockPolicy& policy,
            RouteResolver& routes, const RequesterSeeds& seeds)
      : context_(context),
        limits_(limits),
        policy_(policy),
        routes_(routes),
        table_(context, seeds) {}

  Status validate_request(const LockRequest& request) const;
  Result<LockId> request_lock(const LockRequest& request);
  // Returns a lock whose request the caller sends. It bypasses flow control and max_lock_count,
  // since waiters behind its predecessor may fill both.
  PoolIndex create_unsent_adoption(LockRequest request);
  Result<HoldResult> request_at_least(const LockRequest& request);
  Status request_conversion(LockId id, Mode mode, const RequestOptions& options,
                            EventTarget target);
  Status request_conversion_behind_writes(LockId id, Mode mode, const RequestOptions& options,
                                          EventTarget target);
  Status revert_conversion(LockId id, Mode mode, const RequestOptions& options, EventTarget target);
  Result<bool> cancel_request(LockId id);
  Status release_lock(LockId id, const ReleaseOptions& options, EventTarget target);
  Result<ValueBlock> get_value(LockId id) const;
  Status set_value(LockId id, std::string_view bytes);
  Result<FencingToken> get_fencing_token(LockId id) const;
  Status prefetch_lock(std::string_view name_bytes, Mode mode);
  Status prefetch_release(LockId id);
  Result<LockId> find_strongest_lock(TransactionHandle handle, std::string_view name,
                                     RangeView range);
  Status end_acknowledgement(LockId id);
  Status remove_persistence(LockId id);
  Status set_deferred_down_conversion(LockId id, bool has_deferred_down_conversion);
  Status prepare_release(LockId id);
  Status restore_mode(LockId id, Mode mode);
  Result<bool> prepare_rollback(LockId id, Mode mode, bool invalidate_value);
  LockId add_delegated_lock(LockId delegation_id, TransactionHandle transaction,
                            EventTarget notice_target);
  bool try_share_upgrade_right(LockId id);
  Mode add_upgrade(LockId id, Mode mode);
  void record_delegated_grants(std::string_view name, Mode mode, std::uint32_t count);

  // Follows each input and operation. Dispatches the due requests of sequences. All calls between
  // two calls of run_timers() share one slice.
  void advance_sequences();
  bool can_advance_sequences() const {
    return sequences_.has_due_request() && advanced_request_count_ < context_.slice_size;
  }

  MonotonicTime get_next_deadline() const;
  // Also runs one slice of each kind of background work, apart from the restoration.
  void run_timers();
  void begin_rebuild();
  // Fails every request and acknowledgement as fenced. Nothing may be called afterwards.
  void stop_requests();
  // No client receives events any more, so stop_requests() need not visit the requests.
  void record_client_stop() { are_clients_stopped_ = true; }
  // Whether a lock must outlast this node: a write lock, or a persistent one.
  bool holds_write_lock() const;
  // Whether a client holds CW, PW or EX. Nobody writes under an orphan.
  bool has_writing_client() const;
  bool has_pending_acknowledgement() const {
    return acknowledgements_.has_awaited_record() ||
           link_.get_publisher().get_keeper_link().has_pending_change();
  }
  void trim_memory(TrimBudget& budget);

  TransactionOperations& get_transactions() { return transactions_; }
  AnswerHandler& get_answer_handler() { return answer_handler_; }
  RequestCompleter& get_completer() { return completer_; }
  PerLockspace<Admission>& get_admissions() { return admissions_; }
  // It handles the messages that concern no lockspace.
  Admission& get_admission() { return admissions_[kDefaultLockspace]; }
  LockspaceQuotas& get_quotas() { return quotas_; }
  Acknowledgements& get_acknowledgements() { return acknowledgements_; }
  Restorer& get_restorer() { return restorer_; }
  MasterLink& get_link() { return link_; }
  const RevocableGrants& get_grants() const { return grants_; }
  LockTable& get_table() { return table_; }
  const LockTable& get_table() const { return table_; }
  std::uint32_t get_delegation_count() const { return grants_.get_delegation_count(); }
  // Does not count delegations and reservations.
  std::uint32_t get_lock_count() const {
    return table_.get_locks().get_size() - get_delegation_count() - grants_.get_reservation_count();
  }

 private:
  // Grants the request of a new lock locally or sends it, unless its window is full.
  Status dispatch_request(LockIndex lock, const HashedName& name);
  // Returns false if the lock `predecessor_id` is granted. See RequestSequences.
  bool try_suspend_request(LockIndex lock, LockId predecessor_id);
  // Reserves the lock of a suspended request, if that can save a round trip. Returns false if its
  // window is full, or an earlier call has returned true.
  bool try_reserve_lock(PoolIndex lock);
  void resume_request(LockIndex lock);
  // Whether the lock's request is the only one of a transaction that other nodes already serve.
  // A wait for the window would only prolong the locks of that transaction.
  bool continues_transaction(PoolIndex lock) const;
  // Whether a request to `node` could overtake one for `name` that has no position: that one was
  // sent to another node and may have yet to be forwarded, or it may have to be sent again.
  bool has_other_route(const HashedName& name, NodeId node) const {
    return table_.get_sent_requests().may_contain(name.hash) && search_other_route(name, node);
  }
  bool search_other_route(const HashedName& name, NodeId node) const;
  Status add_to_backlog(PoolIndex lock, const HashedName& name, NodeId node);
  // Returns the number of the new entry of unsent_requests_.
  std::uint64_t add_unsent_request(PoolIndex lock, const HashedName& name);
  // Sends the earlier requests for `name`. If one remains, backlogs `lock` and returns false.
  bool try_dispatch_predecessors(PoolIndex lock, const HashedName& name);
  // Sends the name's backlogged requests in order, up to one that is not due or cannot be sent.
  void dispatch_due_requests(std::uint64_t name_hash);
  // Otherwise a later request could claim one, and overtake the request for `mode`.
  void revoke_conflicting_reservations(const HashedName& name, Mode mode);
  RequestFlags predict_upgrade(Mode mode) {
    const bool is_expected = policy_.is_local_upgrade_enabled && is_shared_mode(mode) &&
                             !context_.is_demoted() && upgrade_predictor_.take_credit(mode);
    return is_expected ? kUpgradeExpected : 0;
  }
  void convert_up(PoolIndex lock, Mode mode, const RequestOptions& options, EventTarget target);
  void convert_down(PoolIndex lock, Mode mode, const RequestOptions& options, EventTarget target);
  // Runs a deferred down-conversion of a lock whose request has kBehindWrites.
  void convert_down_before_request(PoolIndex lock, Mode mode);
  // Counts a conversion, and gives its lock a record at the master.
  void begin_conversion(PoolIndex lock);

  NodeContext& context_;
  const RequesterLimits& limits_;
  const LockPolicy& policy_;
  RouteResolver& routes_;
  // Each uses only those before it.
  LockTable table_;
  RevocableGrants grants_{context_, policy_, table_};
  Acknowledgements acknowledgements_{context_};
  LockspaceQuotas quotas_{context_, limits_, table_};
  PerLockspace<RequestWindow> windows_{[this](LockspaceId /*lockspace*/) {
    return RequestWindow(context_, limits_.request_window);
  }};
  // clang-format off
  MasterLink link_{context_, table_, grants_, routes_, acknowledgements_, windows_,
                   policy_.max_release_delay};
  // clang-format on
  UnsentRequestIndex& unsent_requests_ = link_.get_unsent_requests();
  BlockingNotifier notifier_{context_, table_, grants_};
  RequestCompleter completer_{context_, table_, grants_, link_, notifier_};
  RequestSequences& sequences_ = completer_.get_sequences();
  PerLockspace<Admission> admissions_{[this](LockspaceId lockspace) {
    return Admission(context_, limits_, table_, completer_, lockspace);
  }};
  AnswerHandler answer_handler_{context_,  table_,     grants_,    link_,
                                notifier_, completer_, admissions_};
  Restorer restorer_{context_, table_, acknowledgements_, link_, notifier_, completer_};
  TransactionOperations transactions_{context_,          quotas_,    table_,
                                      acknowledgements_, completer_, link_.get_release_window()};
  UpgradePredictor upgrade_predictor_;
  std::uint32_t advanced_request_count_ = 0;  // Since the last run_timers().
  bool are_clients_stopped_ = false;
};

}  // namespace interlock
