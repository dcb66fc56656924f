// Ends the application's requests and locks, and reports the outcomes.
#pragma once

#include "requester/blocking_notifier.hpp"
#include "requester/master_link.hpp"
#include "requester/request_monitor.hpp"
#include "requester/request_sequence.hpp"

namespace interlock {

// The outcome of a request with RequestPurpose::preparation.
struct FinishedConversion {
  TransactionHandle transaction = TransactionHandle::none;
  StatusCode status = StatusCode::ok;
};

// Every request ends here, exactly once: a timeout, cancel or deadlock error needs no master, and
// a grant that crosses one is undone. A held mode is never above the master's record.
class RequestCompleter {
 public:
  RequestCompleter(NodeContext& context, LockTable& table, const RevocableGrants& grants,
                   MasterLink& link, BlockingNotifier& notifier)
      : context_(context), table_(table), grants_(grants), link_(link), notifier_(notifier) {}

  void count_request(LockIndex lock) {
    ++context_.statistics.request_count;
    ++table_.get_usage(table_.get_lockspace(lock)).request_count;
    monitor_.record_request(context_.now, table_[lock].name.get_view());
  }
  void record_local_grants(std::string_view name, std::uint32_t count) {
    monitor_.record_local_grants(context_.now, name, count);
  }
  // Grants the lock's request as soon as the lease is valid.
  void grant_request(LockIndex lock);
  // Returns the mode that the lock gets with a grant of `mode`. See
  // RequesterObserver::retain_both_modes().
  Mode choose_granted_mode(LockIndex lock, Mode mode);
  // Reports the held mode as granted, for a conversion that needs no request record.
  void report_local_conversion(PoolIndex lock, EventTarget target);
  // Emits the `queued` event of the lock's request, if that is pending.
  void report_queued(LockIndex lock);
  // Ends the lock's request with `status`, and withdraws it from the master.
  void fail_request(LockIndex lock, StatusCode status);
  // The same without a message.
  void report_failure(LockIndex lock, StatusCode status);
  // Whether the lock's request only awaits the acknowledgement of a mode that it already holds.
  bool awaits_acknowledgement(LockIndex lock) const {
    return table_.get_request(lock).request.is_acknowledgement(table_[lock].held_mode);
  }
  // Grants such a request without its master's answer.
  void grant_held_mode(LockIndex lock);
  // Returns whether the lock had a request that can be cancelled.
  bool cancel_request(PoolIndex lock);
  // Ends the lock's request if LockTable::is_cancelled(), and returns whether it did.
  bool finish_cancellation(PoolIndex lock) {
    return table_.is_cancelled(lock) && cancel_request(lock);
  }
  void release_lock(LockIndex lock, const ReleaseOptions& options, PoolIndex acknowledgement);

  bool can_deliver_grants() const {
    return !undelivered_grants_.empty() && context_.is_lease_valid();
  }
  void deliver_grants();
  // A new master has recorded the lock. If this node was demoted during that restoration,
  // deliver_grants() may have skipped its grant.
  void resume_delivery(PoolIndex lock) {
    if (table_.has_final_grant(lock)) {
      undelivered_grants_.push_back(table_.get_lock_id(lock));
    }
  }

  // deliver_grants() skips a grant whose master has ended, which a RebindMessage makes valid again.
  void resume_rebound_delivery(LockId id) {
    if (const PoolIndex lock = table_.find_record(id);
        lock != 0 && table_.has_request(lock, RequestState::undelivered)) {
      undelivered_grants_.push_back(id);
    }
  }

  RequestSequences& get_sequences() { return sequences_; }
  const RequestMonitor& get_monitor() const { return monitor_; }

  PersistentLockPublisher& get_publisher() { return link_.get_publisher(); }
  // The caller clears it.
  std::vector<FinishedConversion>& get_finished_conversions() { return finished_conversions_; }
  // The guards whose request has had its outcome. The caller removes them.
  std::deque<LockId>& get_finished_guards() { return finished_guards_; }

 private:
  void schedule_delivery(PoolIndex lock);
  void publish_grant(PoolIndex lock);
  void handle_publication(LockId id, const KeeperReply& reply);
  void record_outcome(PoolIndex lock, StatusCode status);
  // Fails the request of a committed adoption, and leaves its lock as an orphan.
  void abandon_adoption(PoolIndex lock, StatusCode status, PoolIndex acknowledgement);
  void deliver_grant(LockIndex lock, StatusCode status = StatusCode::ok);
  void report_request_event(LockIndex lock, EventType type, StatusCode status,
                            RetryCause cause = RetryCause::none);
  void report_grant(LockIndex lock, Mode mode, EventTarget target, MonotonicTime start_time,
                    StatusCode status = StatusCode::ok);

  NodeContext& context_;
  LockTable& table_;
  const RevocableGrants& grants_;
  MasterLink& link_;
  BlockingNotifier& notifier_;
  RequestMonitor monitor_;
  RequestSequences sequences_;
  std::deque<LockId> undelivered_grants_;
  std::vector<FinishedConversion> finished_conversions_;
  std::deque<LockId> finished_guards_;
};

}  // namespace interlock
