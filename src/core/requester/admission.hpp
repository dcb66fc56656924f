// Ends lock thrashing that deadlock detection has observed. See journal/admission.md.
#pragma once

#include <map>

#include "protocol/blocking_probe_messages.hpp"
#include "protocol/requester_limits.hpp"
#include "requester/request_completer.hpp"
#include "requester/retry_limiter.hpp"

namespace interlock {

// Does nothing outside a *thrashing period*, which begins once ThrashingNotices have kept arriving.
// During one, it refuses the requests of all but a few chained transactions, and admits
// transactions while fewer than a limit run. Each refusal lowers that limit, and
// each other end raises it. It polls the tables, so requests and releases have no cost from it.
// Not thread-safe.
class Admission {
 public:
  Admission(NodeContext& context, const RequesterLimits& limits, LockTable& table,
            RequestCompleter& completer)
      : context_(context), limits_(limits), table_(table), completer_(completer) {}

  void record_notice(deadlock::ThrashingNotice notice);
  void handle_message(MemberId sender, const BlockingProbeReply& reply);
  const std::optional<ThrashingPeriod>& get_period() const { return period_; }
  // Emits `admitted` now or later. Accepts any `transaction`.
  void request_admission(TransactionHandle transaction, EventTarget target);
  // Returns whether the unsent request of `lock` is refused. See RetryLimiter.
  bool try_refuse_retry(PoolIndex lock, const HashedName& name);

  // For the unsent request of `lock`, and for the conflict of one that has_wait_limit.
  void limit_wait(PoolIndex /*lock*/) {}
  void record_refusal(PoolIndex /*lock*/) {}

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

  bool is_chained(PoolIndex transaction) const;
  // Returns whether `transaction` has recently blocked a request. Asks a master before that
  // expires.
  bool confirm_blocking(PoolIndex transaction);
  std::vector<PoolIndex> list_chained_waits();
  void refuse_chained_waits();
  void record_refusal(const TransactionRecord& transaction);
  void report_refusal(PoolIndex lock);
  void update_running_transactions();
  bool has_backlog() const { return !backlog_.empty() || !retry_backlog_.empty(); }
  void admit_transactions();

  NodeContext& context_;
  const RequesterLimits& limits_;
  LockTable& table_;
  TransactionTable& transactions_ = table_.get_transactions();
  RequestCompleter& completer_;

  MonotonicTime first_notice_time_;  // Of the current series.
  MonotonicTime series_end_time_ = MonotonicTime::min();
  std::optional<ThrashingPeriod> period_;
  MonotonicTime period_end_time_;
  MonotonicTime poll_time_ = kNever;
  PoolIndex scan_cursor_ = 0;
  std::deque<WaitingTransaction> backlog_;
  // Those with a victim cost. They are probably retries, and so not unrelated to the thrashing.
  std::deque<WaitingTransaction> retry_backlog_;
  std::vector<RunningTransaction> running_;
  std::map<PoolIndex, Probe> probes_;  // The latest of this period, by transaction.
  RetryLimiter retry_limiter_;
  double running_limit_ = 0;
};

}  // namespace interlock
