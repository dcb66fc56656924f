// The number of transactions that may start now.
#pragma once

#include <algorithm>

#include "requester/contention_monitor.hpp"

namespace interlock {

// Each start takes a credit, and each end returns slightly more. Without thrashing, credit also
// accrues in proportion to the running transactions, which paces a burst until its first conflicts
// show. During thrashing only probes accrue, conflicts cost credit, and a transaction that has
// waited returns none. journal/load-control.md explains the constants. Not thread-safe.
class AdmissionCredit {
 public:
  // `monitor` is null for transactions that take no part in the thrashing.
  AdmissionCredit(const NodeContext& context, const ContentionMonitor* monitor)
      : context_(context), monitor_(monitor) {}

  void accrue_credit() {
    add_credit(get_accrual_rate() * Seconds(context_.now - accrual_time_).count());
    accrual_time_ = context_.now;
  }
  bool has_credit() const { return credit_ >= 1; }
  bool can_borrow() const { return credit_ + kMaxLoan >= 1; }
  // When has_credit() becomes true. The extra microsecond covers the rounding of the credit.
  MonotonicTime get_credit_time() const {
    return accrual_time_ + std::chrono::microseconds(1) +
           std::chrono::ceil<Duration>(Seconds((1 - credit_) / get_accrual_rate()));
  }

  void take_credit() {
    ++admitted_count_;
    add_credit(-1);
  }
  // At kMaxConflictRatio, the bonuses equal the cost of the conflicts.
  void return_credit(bool has_waited) {
    --admitted_count_;
    if (has_waited) {
      return add_credit(is_thrashing() ? 0 : 1);
    }
    const double repayment = std::min(debt_, ContentionMonitor::kMaxConflictRatio);
    debt_ -= repayment;
    add_credit(1 + ContentionMonitor::kMaxConflictRatio - repayment);
  }
  void charge_conflicts(double cost) {
    const double payment = std::clamp(credit_ - kReservedCredit, 0.0, cost);
    credit_ -= payment;
    debt_ = std::min(debt_ + cost - payment, kReservedCredit);
  }

 private:
  using Seconds = std::chrono::duration<double>;

  static constexpr double kMaxCredit = 128;
  static constexpr double kMaxLoan = 32;
  // No conflict takes this credit, so transactions that never wait keep running.
  static constexpr double kReservedCredit = 16;
  // Without thrashing, the admitted transactions may grow by a factor of e in this time.
  static constexpr Seconds kGrowthTime = std::chrono::milliseconds(20);
  static constexpr std::uint32_t kMinGrowthBase = 32;
  // Each probe can add a blocked transaction, so probes become rarer in a stall that is longer than
  // kProbeBackoffTime.
  static constexpr double kProbesPerSecond = 5;
  static constexpr Seconds kProbeBackoffTime = std::chrono::seconds(5);

  bool is_thrashing() const { return monitor_ != nullptr && monitor_->is_thrashing(); }
  // Credits per second. Without a lease no transaction can finish.
  double get_accrual_rate() const {
    if (is_thrashing()) {
      return kProbesPerSecond / std::max(1.0, monitor_->get_stall_time() / kProbeBackoffTime);
    }
    return context_.is_lease_valid()
               ? std::max(admitted_count_, kMinGrowthBase) / kGrowthTime.count()
               : kProbesPerSecond;
  }
  void add_credit(double amount) { credit_ = std::clamp(credit_ + amount, -kMaxLoan, kMaxCredit); }

  const NodeContext& context_;
  const ContentionMonitor* monitor_;
  double credit_ = kMaxCredit;
  double debt_ = 0;  // Conflict cost that bonuses repay before they add credit.
  MonotonicTime accrual_time_;
  std::uint32_t admitted_count_ = 0;
};

}  // namespace interlock
