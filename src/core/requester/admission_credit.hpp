// The number of transactions that may start now.
#pragma once

#include <algorithm>

#include "requester/contention_monitor.hpp"

namespace interlock {

// Each start takes a credit, and each end returns slightly more. Credit also accrues in proportion
// to the admitted transactions, which paces a burst until its first conflicts show. With excess
// waiters only probes accrue, and a transaction that has waited returns nothing. The others return
// less than they took only while the excess is recent, so they regain their rate beside waiters
// that no longer multiply. journal/load-control.md explains the constants. Not thread-safe.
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
  bool can_increase_deficit() const { return credit_ + kMaxDeficit >= 1; }
  // When has_credit() becomes true. The extra microsecond covers the rounding of the credit.
  MonotonicTime get_credit_time() const {
    return accrual_time_ + std::chrono::microseconds(1) +
           std::chrono::ceil<Duration>(Seconds((1 - credit_) / get_accrual_rate()));
  }

  void take_credit() {
    ++admitted_count_;
    add_credit(-1);
  }
  void return_credit(bool has_waited) {
    --admitted_count_;
    if (!has_excess_waiters()) {
      add_credit(kIncreasingRefund);
    } else if (!has_waited) {
      add_credit(monitor_->has_excess_recent_waiters() ? kDecreasingRefund : kIncreasingRefund);
    }
  }

 private:
  using Seconds = std::chrono::duration<double>;

  static constexpr double kMaxCredit = 128;
  static constexpr double kMaxDeficit = 32;
  static constexpr double kMaxThrashingCredit = 16;
  static constexpr double kIncreasingRefund = 1.1;
  static constexpr double kDecreasingRefund = 0.75;
  // Without excess waiters, the admitted transactions may grow by a factor of e in this time.
  static constexpr Seconds kGrowthTime = std::chrono::milliseconds(20);
  static constexpr std::uint32_t kMinGrowthBase = 32;
  // Each probe can add a blocked transaction, so probes become rarer in a stall that is longer than
  // kProbeBackoffTime.
  static constexpr double kProbesPerSecond = 5;
  static constexpr Seconds kProbeBackoffTime = std::chrono::seconds(5);

  bool has_excess_waiters() const { return monitor_ != nullptr && monitor_->has_excess_waiters(); }
  // Credits per second. Without a lease no transaction can finish.
  double get_accrual_rate() const {
    if (has_excess_waiters()) {
      return kProbesPerSecond / std::max(1.0, monitor_->get_stall_time() / kProbeBackoffTime);
    }
    return context_.is_lease_valid()
               ? std::max(admitted_count_, kMinGrowthBase) / kGrowthTime.count()
               : kProbesPerSecond;
  }
  void add_credit(double amount) {
    credit_ = std::clamp(credit_ + amount, -kMaxDeficit,
                         has_excess_waiters() ? kMaxThrashingCredit : kMaxCredit);
  }

  const NodeContext& context_;
  const ContentionMonitor* monitor_;
  double credit_ = kMaxCredit;
  MonotonicTime accrual_time_;
  std::uint32_t admitted_count_ = 0;
};

}  // namespace interlock
