#include "requester/load_control.hpp"

#include <algorithm>
#include <boost/container_hash/hash.hpp>

#include "base/name.hpp"
#include "requester/transaction_gate.hpp"

namespace interlock {
namespace {

using Seconds = std::chrono::duration<double>;

// Contention needs both kMinChainedCount and kMaxConflictRatio. It begins only at kMinRowWaitCount,
// which a steady load does not reach, and lasts at most kContentionTime beyond that.
constexpr std::uint32_t kMinRowWaitCount = 160;
constexpr Duration kContentionTime = std::chrono::seconds(2);
constexpr std::uint32_t kMinChainedCount = 3;
constexpr double kMaxConflictRatio = 0.1;
// The admissions that the conflict ratio averages.
constexpr double kRatioWindow = 256;
// The cost of a chained transaction, in units of an exclusive wait.
constexpr double kChainCost = 3;

// Without contention, the admitted transactions may grow by a factor of e in this time.
constexpr Seconds kGrowthTime = std::chrono::milliseconds(20);
constexpr std::uint32_t kMinGrowthBase = 32;
constexpr double kProbesPerSecond = 5;

// The load is stalled when no chain has been resolved for this long.
constexpr Duration kStallTime = std::chrono::milliseconds(100);
// In a stall, only a transaction this recent is admitted. It exceeds the time between probes.
constexpr Duration kMaxRecentAge = std::chrono::milliseconds(250);
// How long a session keeps its priority between two transactions.
constexpr Duration kMaxSessionGap = std::chrono::milliseconds(50);
// No conflict takes this credit, so transactions that never wait keep running.
constexpr double kReservedCredit = 16;

}  // namespace

bool LoadControl::has_many_waiters() const {
  return chained_count_ >= kMinChainedCount &&
         (row_wait_count_ >= kMinRowWaitCount || context_.now < contention_end_time_);
}

bool LoadControl::is_contended() const {
  return has_many_waiters() && conflict_ratio_ > kMaxConflictRatio;
}

// Behind a slow holder the backlog cannot drain. The newest transaction then goes first, so that
// sessions with unrelated work, which finish and return, keep running. It never passes a request
// for the same name.
bool LoadControl::is_stalled() const {
  return has_many_waiters() && context_.now - progress_time_ >= kStallTime;
}

double LoadControl::get_accrual_rate() const {
  return is_throttling() ? kProbesPerSecond
                         : std::max(admitted_count_, kMinGrowthBase) / kGrowthTime.count();
}

// In a stall, old transactions would take the credit of those that finish, and then block.
bool LoadControl::has_eligible_transaction() const {
  return !is_stalled() || context_.now - backlog_.back().time <= kMaxRecentAge;
}

void LoadControl::add_credit(double amount) {
  credit_ = std::clamp<double>(credit_ + amount, -kReservedCredit, kMaxCredit);
}

void LoadControl::accrue_credit() {
  add_credit(get_accrual_rate() * Seconds(context_.now - accrual_time_).count());
  accrual_time_ = context_.now;
  if (context_.now >= session_period_end_time_) {
    session_period_end_time_ = context_.now + kMaxSessionGap;
    unblocked_sessions_[1] = std::exchange(unblocked_sessions_[0], {});
  }
  if (is_stalled() || !context_.is_lease_valid()) {
    backlog_start_time_ = overload_end_time_ = context_.now;
  } else if (backlog_.empty()) {
    backlog_start_time_ = context_.now;
  }
}

bool LoadControl::try_refuse_transaction() {
  accrue_credit();
  const bool is_sustained = context_.now < overload_end_time_ ||
                            context_.now - backlog_start_time_ > TransactionGate::kOverloadOnset;
  if (backlog_.empty() || !is_sustained ||
      context_.now - backlog_.front().time <= TransactionGate::kMaxOverloadWait) {
    return false;
  }
  overload_end_time_ = context_.now + TransactionGate::kOverloadExpiry;
  return true;
}

// Sessions that conflict lose the priority at their first wait, and unrelated ones keep it.
bool LoadControl::take_session_priority(std::uint32_t session_hash) {
  return unblocked_sessions_[0].erase(session_hash) + unblocked_sessions_[1].erase(session_hash) !=
         0;
}

bool LoadControl::register_session(std::uint32_t session_hash) {
  const std::size_t index = session_hash % known_sessions_.size();
  const bool is_new = !known_sessions_[index];
  known_sessions_[index] = true;
  return is_new;
}

void LoadControl::record_unblocked_session(std::uint32_t session_hash) {
  if (has_many_waiters()) {
    unblocked_sessions_[0].insert(session_hash);
  }
}

bool LoadControl::try_admit_transaction(TransactionHandle transaction, TransactionLoad& load,
                                        std::string_view name, EventTarget target) {
  accrue_credit();
  load.session_hash_ = boost::hash_value(std::pair(target.queue, target.context));
  const bool has_priority =
      (credit_ < 1 || !backlog_.empty()) && take_session_priority(load.session_hash_);
  // A session that starts during a stall has no part in it, and may be the one that ends it.
  const bool is_late_session = register_session(load.session_hash_) && is_stalled();
  const double max_loan =
      has_priority ? kReservedCredit : (is_late_session ? kReservedCredit / 4 : 0);
  if (credit_ + max_loan >= 1 &&
      (backlog_.empty() ||
       ((has_priority || is_stalled()) && !entry_counts_.contains(HashedName(name).hash)))) {
    record_admission(load);
    return true;
  }
  load.state_ = TransactionLoad::State::throttled;
  backlog_.push_back({context_.now, transaction, HashedName(name).hash});
  ++entry_counts_[backlog_.back().name_hash];
  return false;
}

MonotonicTime LoadControl::get_next_deadline() const {
  if (backlog_.empty()) {
    return kNever;
  }
  if (flushed_count_ != 0) {
    return context_.now;
  }
  if (!has_eligible_transaction()) {
    return std::max(context_.now, backlog_.front().time + kMaxDelay);
  }
  const Seconds accrual_delay((1 - credit_) / get_accrual_rate());
  // The extra microsecond covers the rounding of the credit.
  const MonotonicTime credit_time =
      accrual_time_ + std::chrono::ceil<Duration>(accrual_delay) + std::chrono::microseconds(1);
  return std::max(context_.now, std::min(credit_time, backlog_.front().time + kMaxDelay));
}

TransactionHandle LoadControl::remove_name(const BacklogEntry& entry) {
  if (--entry_counts_[entry.name_hash] == 0) {
    entry_counts_.erase(entry.name_hash);
  }
  return entry.transaction;
}

TransactionHandle LoadControl::take_oldest_transaction() {
  const TransactionHandle transaction = remove_name(backlog_.front());
  backlog_.pop_front();
  flushed_count_ -= flushed_count_ != 0 ? 1 : 0;
  return transaction;
}

TransactionHandle LoadControl::take_admissible_transaction() {
  if (backlog_.empty()) {
    return TransactionHandle::none;
  }
  accrue_credit();
  if (flushed_count_ == 0 && (credit_ < 1 || !has_eligible_transaction())) {
    return TransactionHandle::none;
  }
  if (flushed_count_ != 0 || !is_stalled() || entry_counts_[backlog_.back().name_hash] > 1) {
    return take_oldest_transaction();
  }
  const TransactionHandle transaction = remove_name(backlog_.back());
  backlog_.pop_back();
  return transaction;
}

TransactionHandle LoadControl::take_expired_transaction() {
  return !backlog_.empty() && context_.now - backlog_.front().time >= kMaxDelay
             ? take_oldest_transaction()
             : TransactionHandle::none;
}

void LoadControl::record_admission(TransactionLoad& load) {
  load.state_ = TransactionLoad::State::admitted;
  add_credit(-1);
  ++admitted_count_;
  // Arithmetic on a subnormal number is slow, so the decay ends at zero.
  conflict_ratio_ = conflict_ratio_ > 1e-6 ? conflict_ratio_ * (1 - 1 / kRatioWindow) : 0;
}

void LoadControl::return_credit(TransactionLoad& load, double amount) {
  if (load.state_ == TransactionLoad::State::admitted) {
    load.state_ = TransactionLoad::State::refunded;
    --admitted_count_;
    add_credit(amount);
  }
}

// At kMaxConflictRatio, the bonus equals the cost of the conflicts.
void LoadControl::record_end(TransactionLoad& load) {
  if (load.has_waited_) {
    return_credit(load, is_contended() ? 0 : 1);
  } else if (load.state_ == TransactionLoad::State::admitted) {
    const double repayment = std::min(debt_, kMaxConflictRatio);
    debt_ -= repayment;
    record_unblocked_session(load.session_hash_);
    return_credit(load, 1 + kMaxConflictRatio - repayment);
  }
  load = {};
}

void LoadControl::record_conflict(double cost) {
  accrue_credit();
  conflict_ratio_ = std::min(conflict_ratio_ + cost / kRatioWindow, 1.0);
  if (is_contended()) {
    const double payment = std::clamp(credit_ - kReservedCredit, 0.0, cost);
    credit_ -= payment;
    debt_ = std::min(debt_ + cost - payment, kReservedCredit);
  }
}

void LoadControl::record_chain() {
  if (++chained_count_ == kMinChainedCount) {
    progress_time_ = context_.now;
  }
  record_conflict(kChainCost);
}

// Waiters for PW and EX are served one at a time. Others are served together, and cost nothing. A
// wait for an intention mode shows DDL, not contention for rows, so it returns the credit.
void LoadControl::begin_wait(TransactionLoad& load, Mode mode) {
  if (mode >= Mode::PR && !std::exchange(load.has_row_wait_, true)) {
    ++row_wait_count_;
  }
  load.has_waited_ = true;
  load.has_shared_wait_ = mode < Mode::PW;
  if (mode >= Mode::PW) {
    record_conflict(1);
  } else if (mode != Mode::PR) {
    return_credit(load, 1);
  }
  if (++load.wait_count_ == 1 && load.is_chained()) {
    record_chain();
  }
}

void LoadControl::end_wait(TransactionLoad& load) {
  if (load.wait_count_ == 1 && std::exchange(load.has_row_wait_, false) &&
      row_wait_count_-- == kMinRowWaitCount) {
    contention_end_time_ = context_.now + kContentionTime;
  }
  if (--load.wait_count_ == 0 && load.has_blocked_) {
    accrue_credit();
    --chained_count_;
    progress_time_ = context_.now;
  }
}

void LoadControl::record_notice(TransactionHandle transaction, TransactionLoad& load,
                                bool is_row_lock) {
  if (!std::exchange(load.has_notice_, true) && load.is_throttled()) {
    backlog_.push_front({context_.now, transaction});
    ++entry_counts_[backlog_.front().name_hash];
    ++flushed_count_;
  }
  if (is_row_lock && !std::exchange(load.has_blocked_, true) && load.is_chained()) {
    record_chain();
  }
}

}  // namespace interlock
