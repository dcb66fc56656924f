// Prevents lock thrashing, by delaying transactions that hold nothing yet.
#pragma once

#include <array>
#include <boost/unordered/unordered_flat_map.hpp>
#include <boost/unordered/unordered_flat_set.hpp>
#include <deque>
#include <vector>

#include "protocol/node_context.hpp"

namespace interlock {

// A transaction's part of the state of LoadControl.
class TransactionLoad {
 public:
  bool is_new() const { return state_ == State::created; }
  bool is_throttled() const { return state_ == State::throttled; }
  // Waiters in a shared mode are granted all at once, so their next requests are a burst too.
  bool needs_readmission() const { return has_shared_wait_ && !has_notice_; }

 private:
  friend class LoadControl;
  enum class State : std::uint8_t { created, throttled, admitted, refunded };

  bool is_chained() const { return wait_count_ != 0 && has_blocked_; }

  std::uint32_t session_hash_ = 0;
  std::uint32_t wait_count_ = 0;
  State state_ = State::created;
  bool has_notice_ = false;
  bool has_blocked_ = false;  // A notice was for a row lock.
  bool has_row_wait_ = false;
  bool has_shared_wait_ = false;
  bool has_waited_ = false;
};

// A transaction is *chained* while it waits and also blocks another. Once too many are, most new
// transactions block too, and the waiters then finish only a few per deadlock. That state must not
// be entered, so each start takes a credit and each end returns slightly more.
//
// Without contention, credit also accrues in proportion to the admitted transactions, which paces
// a burst until its first conflicts show. Under contention, only probes accrue, conflicts cost
// credit, and a transaction that has waited returns none. Waiters that block nobody, such as those
// behind DDL, are no contention.
//
// journal/load-control.md explains the constants. Not thread-safe.
class LoadControl {
 public:
  // A transaction that has waited this long gets the retryable error.
  static constexpr Duration kMaxDelay = std::chrono::seconds(5);
  static constexpr int kMaxCredit = 128;

  explicit LoadControl(const NodeContext& context) : context_(context) {}

  // Returns whether a new transaction is refused, because the backlog moves but does not drain.
  bool try_refuse_transaction();
  // Returns whether the transaction may start. If not, it joins the backlog. `name` and `target`
  // are those of its request.
  bool try_admit_transaction(TransactionHandle transaction, TransactionLoad& load,
                             std::string_view name, EventTarget target);
  // Ends the pacing of every transaction in the backlog, without changing their order.
  void flush_backlog() { flushed_count_ = backlog_.size(); }

  MonotonicTime get_next_deadline() const;
  // These two remove one transaction from the backlog, or return `none`. It may have ended since.
  TransactionHandle take_admissible_transaction();
  TransactionHandle take_expired_transaction();

  void record_admission(TransactionLoad& load);
  void record_expiry(TransactionLoad& load) { load.state_ = TransactionLoad::State::created; }
  void record_end(TransactionLoad& load);
  void begin_wait(TransactionLoad& load, Mode mode);
  void end_wait(TransactionLoad& load);
  // Also ends the transaction's delay, which deadlock detection cannot see.
  void record_notice(TransactionHandle transaction, TransactionLoad& load, bool is_row_lock);

  // Also true without a lease, since no transaction can then finish.
  bool is_throttling() const { return is_contended() || !context_.is_lease_valid(); }
  std::size_t get_backlog_size() const { return backlog_.size(); }

 private:
  struct BacklogEntry {
    MonotonicTime time;
    TransactionHandle transaction = TransactionHandle::none;
    std::uint64_t name_hash = 0;
  };

  // Returns whether the session is new. A hash collision makes a new one look known.
  bool register_session(std::uint32_t session_hash);
  void record_unblocked_session(std::uint32_t session_hash);
  // Whether the session may borrow a credit, and pass the backlog.
  bool take_session_priority(std::uint32_t session_hash);
  bool has_many_waiters() const;
  bool is_contended() const;
  bool is_stalled() const;
  double get_accrual_rate() const;  // Credits per second.
  bool has_eligible_transaction() const;
  void add_credit(double amount);
  void accrue_credit();
  void return_credit(TransactionLoad& load, double amount);
  void record_conflict(double cost);
  void record_chain();
  TransactionHandle take_oldest_transaction();
  TransactionHandle remove_name(const BacklogEntry& entry);  // Returns its transaction.

  const NodeContext& context_;
  double credit_ = kMaxCredit;
  double debt_ = 0;  // Conflict cost that bonuses repay before they add credit.
  MonotonicTime accrual_time_;
  double conflict_ratio_ = 0;  // The moving average of the conflict cost per admission.
  std::uint32_t admitted_count_ = 0;
  std::uint32_t chained_count_ = 0;
  std::uint32_t row_wait_count_ = 0;  // Transactions that wait for PR, PW or EX.
  MonotonicTime contention_end_time_;
  MonotonicTime progress_time_;  // When a transaction last ceased to be chained.
  // The hashes of the sessions whose latest transaction did not wait, in two periods.
  std::array<boost::unordered_flat_set<std::uint32_t>, 2> unblocked_sessions_;
  MonotonicTime session_period_end_time_;
  std::vector<bool> known_sessions_ = std::vector<bool>(1 << 20);  // By hash.
  std::deque<BacklogEntry> backlog_;
  boost::unordered_flat_map<std::uint64_t, std::uint32_t> entry_counts_;  // By name_hash.
  MonotonicTime backlog_start_time_;  // When the backlog was last empty or unable to move.
  MonotonicTime overload_end_time_;
  std::size_t flushed_count_ = 0;  // Entries at the front of backlog_ that need no credit.
};

}  // namespace interlock
