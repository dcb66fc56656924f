// Ends lock thrashing that deadlock detection has observed. See journal/admission.md.
#pragma once

#include <map>

#include "protocol/blocking_probe_messages.hpp"
#include "protocol/requester_limits.hpp"
#include "requester/request_completer.hpp"
#include "requester/retry_limiter.hpp"

namespace interlock {

// Does nothing outside a *thrashing period*, which begins once ThrashingNotices have kept arriving.
// During one, while many transactions are chained, a transaction that blocks another is refused
// instead of queued. A queued request is never refused, so a cycle ends only with `deadlock`.
// It also admits transactions while fewer than a limit run. Each refusal lowers that limit, and
// each other end raises it. Each lockspace has its own. Not thread-safe.
class Admission {
 public:
  Admission(NodeContext& context, const RequesterLimits& limits, LockTable& table,
            RequestCompleter& completer, LockspaceId lockspace)
      : context_(context),
        limits_(limits),
        table_(table),
        completer_(completer),
        lockspace_(lockspace) {}

  void record_notice(deadlock::ThrashingNotice notice);
  void handle_message(MemberId sender, const BlockingProbeReply& reply);
  const std::optional<ThrashingPeriod>& get_period() const { return period_; }
  // Emits `admitted` now or later. Accepts any `transaction`.
  void request_admission(TransactionHandle transaction, EventTarget target);
  // Returns whether the unsent request of `lock` is refused. See RetryLimiter.
  bool try_refuse_retry(PoolIndex lock, const HashedName& name);

  // Makes the unsent request of `lock` a try-lock if its transaction must not wait.
  void limit_wait(PoolIndex lock) {
    if (context_.now < wait_limit_end_time_) [[unlikely]] {
      limit_wait_of_blocking_transaction(lock);
    }
  }
  // The master has found a conflict for such a request. The caller ends it with `retryable`.
  void record_refusal(PoolIndex lock);

  MonotonicTime get_next_deadline() const { return poll_time_; }
  void run_timers();

 private:
  struct WaitingTransaction {
    TransactionHandle handle = TransactionHandle::none;
    EventTarget target;
  };
  struct RunningTransaction {
    TransactionHandle handle = TransactionHandle::none;
    MonotonicTime admission_time;
  };
  struct Probe {
    PoolIndex lock = 0;
    MonotonicTime next_send_time = MonotonicTime::min();
  };

  // Whether a lock of `transaction` in PR, PW or EX has had a blocking notice.
  bool has_blocked(PoolIndex transaction) const;
  // Returns whether `transaction` has recently blocked a request. Asks a master before that
  // expires.
  bool confirm_blocking(PoolIndex transaction);
  std::vector<PoolIndex> list_chained_waits();
  void update_wait_limit();
  void limit_wait_of_blocking_transaction(PoolIndex lock);
  void update_running_transactions();
  bool has_backlog() const { return !backlog_.empty() || !retry_backlog_.empty(); }
  void admit_transactions();

  NodeContext& context_;
  const RequesterLimits& limits_;
  LockTable& table_;
  TransactionTable& transactions_ = table_.get_transactions();
  RequestCompleter& completer_;
  LockspaceId lockspace_;

  MonotonicTime first_notice_time_;  // Of the current series.
  MonotonicTime series_end_time_ = MonotonicTime::min();
  std::optional<ThrashingPeriod> period_;
  MonotonicTime period_end_time_;
  MonotonicTime poll_time_ = kNever;
  PoolIndex scan_cursor_ = 0;
  // The latest interval in which many transactions were chained.
  MonotonicTime congestion_start_time_;
  MonotonicTime congestion_end_time_ = MonotonicTime::min();
  MonotonicTime wait_limit_end_time_ = MonotonicTime::min();
  std::uint64_t highest_priority_ = 0;  // Of the chained transactions.
  std::deque<WaitingTransaction> backlog_;
  // Those with a victim cost. They are probably retries, and so not unrelated to the thrashing.
  std::deque<WaitingTransaction> retry_backlog_;
  std::vector<RunningTransaction> running_;
  std::map<PoolIndex, Probe> probes_;  // The latest of this period, by transaction.
  RetryLimiter retry_limiter_;
  double running_limit_ = 0;
};

}  // namespace interlock
