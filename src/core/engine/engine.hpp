// One incarnation of a node, as a deterministic state machine with no I/O, threads or clocks.
//
// The driver (the runtime or the simulator) repeats: set_time(); any number of inputs and
// operations; run_timers() if get_next_deadline() has come; then it takes the events, the control
// requests and the outbox. Not thread-safe.
//
// The driver must deliver the bytes between two incarnations in order and exactly once, for as
// long as both are members. It may delay them without bound.
#pragma once

#include <deque>
#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "deadlock/deadlock_detector.hpp"
#include "engine/engine_config.hpp"
#include "membership/membership.hpp"
#include "pages/page.hpp"
#include "protocol/lock_query.hpp"
#include "protocol/lockspace_usage.hpp"
#include "protocol/requester_observer.hpp"
#include "recovery/rebuild_progress.hpp"
#include "requester/records.hpp"
#include "requester/request_monitor.hpp"
#include "requester/request_types.hpp"

namespace interlock {

class LockStore;

class Engine {
 public:
  Engine(const EngineConfig& config, MonotonicTime now);
  ~Engine();

  // Sets the time of the calls that follow, and renews their WorkBudget. `now` must not decrease.
  void set_time(MonotonicTime now);
  // Runs timers and one bounded slice of background work.
  void run_timers();
  // A time that has come means that run_timers() has work, and the driver should not sleep.
  MonotonicTime get_next_deadline() const;

  // `bytes` holds whole messages. `sender` need not be in the view yet: its first message
  // announces its record. After an error the driver must pass nothing more from `sender`.
  Status receive_messages(MemberId sender, std::string_view bytes);
  void receive_control_reply(const ControlReply& reply);
  void receive_log_reply(LogReply reply);
  void record_connection_refused(MemberId peer);
  // See MembershipAgent::take_probe_requests().
  std::vector<ProbeRequest> take_probe_requests();
  void record_probe_result(MemberId member, bool is_reachable);
  // See StallMonitor::set_disk_operation_age().
  void set_disk_operation_age(Duration age);
  Duration get_disk_operation_age() const;
  // See MembershipAgent::take_agent_requests().
  std::vector<AgentRequest> take_agent_requests();
  void record_agent_result(const AgentResult& result);

  // The bytes for a node are meant for its incarnation in get_membership().get_view().
  Outbox& get_outbox();
  // The driver clears these three. It checks the lease again when it hands over a grant.
  std::vector<EngineEvent>& get_events();
  std::vector<ControlRequest>& get_control_requests();
  std::vector<LogRequest>& get_log_requests();

  // The operations of <interlock/interlock.hpp>. They return `retryable` before the join, and
  // `fenced` once the node has begun to leave or has stopped. A stop fails every pending request
  // and acknowledgement with `fenced`, and then emits EventType::fenced.
  Result<StartedTransaction> begin_transaction(const TransactionRequest& request);
  // Ends with the event `admitted`, unless the node stops first.
  Status request_admission(TransactionHandle transaction, EventTarget target);
  // A `target` gets the event `released` once the log has the label of the transaction's persistent
  // locks, or with RetryCause::limit if the log is full.
  Status set_label(TransactionHandle transaction, std::string_view label, EventTarget target = {});
  Status set_victim_cost(TransactionHandle transaction, std::uint32_t cost);
  Status end_transaction(TransactionHandle transaction, const ReleaseOptions& options,
                         EventTarget target);
  // Makes the transaction's held locks above NL persistent in one record of the log. Ends with the
  // event `released`: `conflict` if `global_id` is in use, and RetryCause::limit if the log is
  // full. After another `retryable`, the transaction may still become prepared.
  Status prepare_transaction(TransactionHandle transaction, std::string_view global_id,
                             EventTarget target);
  // The transaction's adoptions then take only locks of the prepared transaction `global_id`, and
  // its persistent locks end in one record of the log. A second call, with an empty `global_id`,
  // ends the former.
  Status bind_global_id(TransactionHandle transaction, std::string_view global_id);
  // Also true while its prepare is unanswered.
  bool is_prepared(TransactionHandle transaction) const;
  // Starts to load the cache lines that a request for `name` reads first. Accepts any values.
  void prefetch_records(TransactionHandle transaction, std::string_view name) const;
  // The same for the records at `locks`, and for `transactions` with the ends of their lists of
  // locks. For the first `ending_count` of those, it loads further locks, and passes their notice
  // contexts to `visit_context`.
  void prefetch_batch(std::span<const PoolIndex> locks,
                      std::span<const TransactionHandle> transactions, std::size_t ending_count,
                      const std::function<void(void*)>& visit_context) const;
  Result<LockId> request_lock(const LockRequest& request);
  Result<HoldResult> request_at_least(const LockRequest& request);
  Status request_conversion(LockId lock, Mode mode, const RequestOptions& options,
                            EventTarget target);
  Result<bool> cancel_request(LockId lock);
  // Cancels each request of the transaction. Returns whether there was one.
  Result<bool> cancel_requests(TransactionHandle transaction);
  Status release_lock(LockId lock, const ReleaseOptions& options, EventTarget target);
  Status attach_lock(TransactionHandle transaction, LockId lock);
  Status detach_lock(TransactionHandle transaction, LockId lock);
  Result<ValueBlock> get_value(LockId lock);
  Status set_value(LockId lock, std::string_view bytes);
  Result<FencingToken> get_fencing_token(LockId lock);
  // Stages the page, as set_value() does. Unless the result is true, the driver must keep the lock
  // in PW or EX until `callback`. `target` gets `page_written`. The driver enforces the limit.
  Result<bool> attach_page(LockId lock, const PageImage& image, EventTarget target,
                           ProtectionCallback callback);
  bool is_page_memory_full() const;
  // After success, calls `callback` once, possibly at once, unless the node stops.
  Status read_page(LockId lock, MonotonicTime deadline, PageCallback callback);
  Status confirm_page_written(std::string_view name, std::uint64_t version);
  // In the order of the names. The empty name precedes the first.
  std::optional<UnwrittenPage> find_next_unwritten_page(LockspaceId lockspace,
                                                        std::string_view name) const;
  bool has_unwritten_page() const;
  CommitNumber get_commit_number() const;
  // The application has issued `number`. An observer may call this.
  Status raise_commit_number(CommitNumber number);
  Status prefetch_lock(std::string_view name, Mode mode);
  Status prefetch_release(LockId lock);
  Status locate(std::string_view name, EventTarget target);
  // These two end with the event `released`. The first has then filled `locks`.
  Status list_retained_locks(MemberId member, std::shared_ptr<EncodedList<RetainedLock>> locks,
                             EventTarget target, LockspaceId lockspace = kDefaultLockspace);
  // The event has `conflict`, and nothing changes, if an adoption on `name` was interrupted.
  Status release_retained_lock(MemberId member, std::string_view name, EventTarget target);
  // Ends with the event `released`, and has then filled `locks`.
  Status query_locks(const LockQuery& query, std::shared_ptr<EncodedList<LockDetails>> locks,
                     EventTarget target);
  // The same, but it ends with a call of `handle_end`, which must not call the engine.
  Status start_query(const LockQuery& query, std::shared_ptr<EncodedList<LockDetails>> locks,
                     std::function<void(StatusCode)> handle_end);
  Status complete_recovery(MemberId member);
  // The handler of `lockspace` is done with `member`, but that of another lockspace is not.
  void complete_recovery_part(MemberId member, LockspaceId lockspace);
  // Whether that handler may still be repairing under a lock that it has adopted.
  bool has_adopted_write_lock(LockspaceId lockspace);
  // Whether a recovery_requested awaits complete_recovery(). That counts as a write lock.
  bool has_running_recovery() const;
  // Whether an acknowledged release or a change of the log is incomplete. It can outlast its lock.
  bool has_pending_acknowledgement() const;
  // See ReleaseWindow. A caller that has raised the count waits while the window is full.
  std::uint64_t get_release_marker_count() const;
  bool is_release_window_full() const;
  // Returns the unused reservations, delegations and upgrade rights, which masters would retain
  // after leave(). The driver calls it at least two round trips earlier.
  void return_revocable_grants();
  // The driver has stopped its clients, whose locks remain until leave(). See StallMonitor.
  void record_client_stop();
  // Begins to hand this node's resources over to the other members, so that leave() disturbs no
  // request. The node keeps running meanwhile.
  void begin_handover();
  // Withdraws that request. A retirement that the record already has continues.
  void cancel_handover();
  // Nothing once the handover has ended, or if none is possible. Otherwise a number that rises
  // while it advances.
  std::optional<std::uint64_t> get_handover_progress() const;
  // The driver drains its disk writes first, and drives the engine until its state is final.
  void leave();

  // For a driver whose sessions name transactions and grant delegated locks by themselves.
  void set_observer(RequesterObserver& observer);
  // Returns the first of `count` values for TransactionRequest::sequence.
  std::uint64_t reserve_transaction_sequences(std::uint64_t count);
  // These two record what a session has done already, so they know no limit and emit no event.
  TransactionHandle add_transaction(std::uint64_t sequence);
  LockId add_delegated_lock(LockId delegation, TransactionHandle transaction,
                            EventTarget notice_target);
  // Returns whether `lock` holds a shared mode with an upgrade right. Until that is revoked, the
  // driver may then convert the lock up once by itself while the lease is valid.
  bool try_share_upgrade_right(LockId lock);
  // Records that conversion, and returns the prior mode.
  Mode add_upgrade(LockId lock, Mode mode);
  // Keeps the delegation from expiring, and informs the request monitor.
  void record_delegated_grants(std::string_view name, Mode mode, std::uint32_t count);
  Status set_notice_target(TransactionHandle transaction, EventTarget target);
  // These three announce an end, a release or a down-conversion that the driver delays behind disk
  // writes. The locks keep their modes meanwhile, but are no longer part of any deadlock.
  Status prepare_end(TransactionHandle transaction);
  Status prepare_release(LockId lock);
  Status set_deferred_down_conversion(LockId lock, bool has_deferred_down_conversion);
  // For an up-conversion that follows deferred down-conversions, and is no try-lock. It gets its
  // position now. The driver still runs those with request_conversion(), without a target.
  Status request_conversion_behind_writes(LockId lock, Mode mode, const RequestOptions& options,
                                          EventTarget target);
  // RequesterObserver::is_adoption_awaited() has become false for `lock`.
  Status confirm_adoption(LockId lock);
  // Cancels the lock's request, and returns whether it holds more than `mode`. With
  // `invalidate_value`, the down-conversion that must then follow invalidates a writer's value.
  Result<bool> prepare_rollback(LockId lock, Mode mode, bool invalidate_value);
  // Cancels the lock's request, and lowers it to `mode` with no event. For a higher mode that the
  // application has not received.
  Status restore_mode(LockId lock, Mode mode);
  // As restore_mode(), with the events of request_conversion(). A return to PW writes no value.
  Status revert_conversion(LockId lock, Mode mode, const RequestOptions& options,
                           EventTarget target);
  // Ends persistence that the application has not received.
  Status remove_persistence(LockId lock);
  // Whether `lock` stays persistent only if an unanswered prepare succeeds.
  bool has_provisional_persistence(LockId lock) const;
  // Ends the lock's request as its timeout would, if that only awaits the acknowledgement of the
  // held mode.
  Status end_acknowledgement(LockId lock);
  // Returns the lock that request_at_least() would reuse, or LockId::none.
  Result<LockId> find_strongest_lock(TransactionHandle transaction, std::string_view name,
                                     RangeView range = {});
  // These six need a lock that exists.
  FencingToken get_stored_token(LockId lock) const;  // See LockTable.
  LockId get_lock_id(PoolIndex index) const;
  const LockRecord& get_lock_record(LockId lock) const;
  std::optional<Mode> get_held_mode(LockId lock) const;
  bool has_request(LockId lock) const;
  void* get_notice_context(LockId lock) const;
  // Whether the node accepts operations.
  bool is_active() const;
  // These two leave out what only the observer knows.
  std::uint32_t get_lock_count() const;
  std::uint32_t get_transaction_count() const;
  // The part of get_lock_count() that counts against the default lockspace's max_lock_count.
  std::uint32_t get_application_lock_count() const;

  // Every name and global ID of this class is a qualified name of this table.
  const LockspaceTable& get_lockspaces() const;
  // These three need a lockspace of that table.
  // The part of get_lock_count() that clients hold in NL.
  std::uint32_t get_null_lock_count() const;
  const LockspaceUsage& get_lockspace_usage(LockspaceId lockspace) const;
  LockspaceLimits get_lockspace_limits(LockspaceId lockspace) const;
  bool is_thrashing(LockspaceId lockspace) const;
  // Returns the lockspaces for which any node has sent this one a request since the previous call.
  LockspaceMask take_requested_lockspaces();
  // The large transactions of `lockspaces` end in shorter slices.
  void set_reduced_lockspaces(LockspaceMask lockspaces);

  // Cancels the pending requests of the local parts of `id`, and emits abort_requested for each
  // part. Returns the number of parts.
  std::size_t abort_transaction(TransactionId id);
  // Visits the locks in up to `slot_count` slots from `cursor`, which starts at 0. Returns the next
  // cursor, or nothing at the end.
  std::optional<std::uint32_t> scan_locks(
      std::uint32_t cursor, std::uint32_t slot_count,
      const std::function<void(const LockDescription&)>& visit) const;
  // The same for the locks that have a request. The cost does not depend on the other locks.
  std::optional<std::uint32_t> scan_pending_locks(
      std::uint32_t cursor, std::uint32_t slot_count,
      const std::function<void(const LockDescription&)>& visit) const;
  // The same for the held locks that have had a blocking notice. The first cursor is {}.
  using BlockingLockCursor = std::uint32_t;
  std::optional<BlockingLockCursor> scan_blocking_locks(
      BlockingLockCursor cursor, std::uint32_t lock_count,
      const std::function<void(const LockDescription&)>& visit) const;
  // Returns a lock of `id`: one that has blocked, else one that is pending, else any.
  std::optional<LockDescription> find_transaction_lock(TransactionId id) const;
  // Returns up to `max_count` queued requests, oldest first.
  std::vector<LockDescription> list_oldest_waits(std::size_t max_count) const;
  // The number of this node's requests that a master has queued.
  std::uint32_t get_waiting_count() const;
  std::uint32_t get_pending_request_count() const;
  const RequestMonitor& get_request_monitor() const;

  const MembershipAgent& get_membership() const;
  // Returns null unless this node is the keeper, and has loaded the lock log.
  const LockStore* find_lock_store() const;
  RebuildProgress get_rebuild_progress() const;
  bool is_failing_over() const;  // See NodeContext.
  Statistics get_statistics() const;
  // The units of the WorkBudget that the calls since set_time() have consumed.
  std::uint64_t get_work_count() const;
  // Of any lockspace that has one.
  const std::optional<ThrashingPeriod>& get_thrashing_period() const;
  const std::deque<DeadlockReport>& get_recent_deadlocks() const;
  const deadlock::Term& get_resolver_term() const;

 private:
  class Components;

  std::unique_ptr<Components> components_;
};

}  // namespace interlock
