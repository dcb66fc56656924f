// The application's operations on transactions. Engine documents them.
#pragma once

#include "requester/lockspace_quotas.hpp"
#include "requester/request_completer.hpp"

namespace interlock {

class TransactionOperations {
 public:
  TransactionOperations(NodeContext& context, LockspaceQuotas& quotas, LockTable& table,
                        Acknowledgements& acknowledgements, RequestCompleter& completer,
                        const ReleaseWindow& release_window)
      : context_(context),
        quotas_(quotas),
        table_(table),
        acknowledgements_(acknowledgements),
        completer_(completer),
        release_window_(release_window) {}

  Result<StartedTransaction> begin_transaction(const TransactionRequest& request);
  TransactionHandle add_transaction(std::uint64_t sequence) {
    return transactions_.get_handle(table_.create_transaction({.sequence = sequence}));
  }
  std::uint64_t reserve_sequences(std::uint64_t count) {
    return transactions_.reserve_sequences(count);
  }
  Status set_label(TransactionHandle handle, std::string_view label, EventTarget target);
  Status set_victim_cost(TransactionHandle handle, std::uint32_t cost);
  Status set_notice_target(TransactionHandle handle, EventTarget target);
  Status prepare_end(TransactionHandle handle);
  Status end_transaction(TransactionHandle handle, const ReleaseOptions& options,
                         EventTarget target);
  Status attach_lock(TransactionHandle handle, LockId id);
  Status detach_lock(TransactionHandle handle, LockId id);
  Result<bool> cancel_requests(TransactionHandle handle);
  std::size_t abort_transaction(TransactionId id);

  // A large transaction cancels, detaches and releases in slices.
  bool has_background_work() const {
    return can_continue_ends() || !preparing_transactions_.empty() || cancellation_cursor_ ||
           needs_cancellation_scan_ || can_resume_ends() || !prepared_ends_.empty() ||
           completer_.get_publisher().has_background_work();
  }
  void run_slice();
  void set_reduced_lockspaces(LockspaceMask lockspaces) { reduced_lockspaces_ = lockspaces; }
  bool has_orphaning_transaction() const {
    const auto is_orphaning = [](const auto& ending) { return ending.options.orphan; };
    return std::ranges::any_of(ending_transactions_, is_orphaning) ||
           std::ranges::any_of(suspended_transactions_, is_orphaning) ||
           std::ranges::any_of(prepared_ends_, is_orphaning);
  }

 private:
  struct EndingTransaction {
    PoolIndex transaction = 0;
    PoolIndex acknowledgement = 0;
    ReleaseOptions options;
  };

  struct PreparedEnd : EndingTransaction {
    std::vector<LockId> locks;  // The persistent ones.
    std::size_t released_count = 0;
  };

  bool has_keeper_backlog() const {
    return completer_.get_publisher().get_keeper_link().has_backlog();
  }
  bool can_resume_ends() const { return !suspended_transactions_.empty() && !has_keeper_backlog(); }
  bool can_continue_ends() const {
    return !ending_transactions_.empty() && !release_window_.is_full();
  }
  void continue_end(EndingTransaction ending);
  static PoolIndex get_next_lock(const TransactionRecord& transaction) {
    return transaction.active_locks.is_empty() ? transaction.granted_locks.get_front()
                                               : transaction.active_locks.get_front();
  }
  void release_slice(EndingTransaction ending);
  void release_next_lock(const EndingTransaction& ending);
  // Returns false if that continues in slices.
  bool release_prepared_locks(const EndingTransaction& ending);
  void continue_prepared_end();

  NodeContext& context_;
  LockspaceQuotas& quotas_;
  LockTable& table_;
  TransactionTable& transactions_ = table_.get_transactions();
  Acknowledgements& acknowledgements_;
  RequestCompleter& completer_;
  const ReleaseWindow& release_window_;
  std::deque<EndingTransaction> ending_transactions_;
  std::vector<EndingTransaction> suspended_transactions_;  // Until the keeper has caught up.
  std::deque<PreparedEnd> prepared_ends_;  // They wait for nothing, since they hold up the log.
  std::deque<TransactionHandle> preparing_transactions_;
  ScanCursor cancellation_cursor_;  // In the pool of requests.
  bool needs_cancellation_scan_ = false;
  LockspaceMask reduced_lockspaces_ = 0;
};

}  // namespace interlock
