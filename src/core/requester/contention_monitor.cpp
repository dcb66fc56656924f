#include "requester/contention_monitor.hpp"

#include <algorithm>

namespace interlock {
namespace {

// Thrashing begins only at kMinWaitCount waiting or delayed transactions, which a steady load does
// not reach. Fewer suffice if no chain has ended for kMinStallTime.
constexpr std::uint32_t kMinWaitCount = 160;
constexpr std::uint32_t kMinStalledWaitCount = 48;
constexpr Duration kMinStallTime = std::chrono::milliseconds(50);
constexpr Duration kThrashingTime = std::chrono::seconds(2);
constexpr Duration kCatchUpTime = std::chrono::seconds(2);
// The limit on waiters during thrashing is a share of the running transactions, which are averaged
// over kAveragingTime.
constexpr double kMinWaitLimit = 12;
constexpr double kWaitLimitShare = 0.5;
constexpr std::chrono::duration<double> kAveragingTime = std::chrono::milliseconds(500);
// Thrashing needs kMinUnorderedCount unordered chains. Below kMaxUnorderedCount, they must also be
// one in kMaxChainsPerUnordered, or a few sessions that deadlock would delay an ordered load beside
// them.
constexpr std::uint32_t kMinUnorderedCount = 3;
constexpr std::uint32_t kMaxUnorderedCount = 32;
constexpr std::uint32_t kMaxChainsPerUnordered = 4;
// Conversion deadlocks are broken at once and in parallel, so only many of their chains matter.
constexpr std::uint32_t kMinConversionCount = 16;
// A sampled request is compared with this many of its transaction's latest locks.
constexpr int kSampledLockCount = 4;
constexpr int kMinOrderedSampleCount = 256;
constexpr Duration kSamplingInterval = std::chrono::microseconds(200);
// The unrelated classes share this many blocked or delayed transactions. So names without a common
// pattern, which have a class each, do not escape load control.
constexpr std::uint32_t kMaxUnrelatedCount = kMinStalledWaitCount;

}  // namespace

bool ContentionMonitor::has_unordered_chains() const {
  return conversion_chain_count_ >= kMinConversionCount ||
         unordered_chain_count_ >= std::clamp(chain_count_ / kMaxChainsPerUnordered,
                                              kMinUnorderedCount, kMaxUnorderedCount);
}

bool ContentionMonitor::has_many_waiters(std::size_t delayed_count) const {
  const bool is_stalled = context_.now - progress_time_ >= kMinStallTime;
  return row_wait_count_ + delayed_count >= (is_stalled ? kMinStalledWaitCount : kMinWaitCount);
}

void ContentionMonitor::update_state(std::size_t delayed_count) {
  if (has_degraded_view()) [[unlikely]] {
    catch_up_end_time_ = context_.now + kCatchUpTime;
  }
  const double weight = (context_.now - std::exchange(update_time_, context_.now)) / kAveragingTime;
  // A stall stops all transactions, and must not lower the limit.
  if (!has_excess_waiters()) {
    mean_running_count_ += (running_transactions_.get_count(context_.now) - mean_running_count_) *
                           std::min(weight, 1.0);
  }
  if (has_unordered_chains() && has_many_waiters(delayed_count)) {
    thrashing_end_time_ = context_.now + kThrashingTime;
  } else if (delayed_count != 0 && context_.now < thrashing_end_time_) {
    thrashing_end_time_ =
        std::max(thrashing_end_time_,
                 std::max(unordered_chain_time_, conversion_chain_time_) + kThrashingTime);
  }
}

bool ContentionMonitor::is_limited_by_lock_order() const {
  return context_.now < thrashing_end_time_ && unordered_chain_time_ > conversion_chain_time_;
}

bool ContentionMonitor::exceeds_wait_limit(std::uint32_t wait_count) const {
  return context_.now < thrashing_end_time_ &&
         wait_count > std::max(kMinWaitLimit, kWaitLimitShare * mean_running_count_);
}

TransactionLoad* ContentionMonitor::find_load(PoolIndex lock) {
  const LockRecord& record = locks_[lock];
  return record.transaction != 0 && !record.is_attached ? &transactions_[record.transaction].load
                                                        : nullptr;
}

void ContentionMonitor::sample_lock_order(PoolIndex lock) {
  const IndexList<LockRecord>& held_locks = transactions_[locks_[lock].transaction].granted_locks;
  PoolIndex held_lock = held_locks.get_back(locks_);
  for (int count = 0; count < kSampledLockCount && held_lock != 0; ++count) {
    if (locks_[held_lock].held_mode >= Mode::PR) {
      next_sample_time_ = context_.now + kSamplingInterval;
      const bool is_ordered = lock_order_.record_sample(locks_[held_lock].name.get_view(),
                                                        locks_[lock].name.get_view());
      missing_ordered_sample_count_ =
          is_ordered ? std::max(missing_ordered_sample_count_ - 1, 0) : kMinOrderedSampleCount;
    }
    held_lock = held_lock == held_locks.get_front() ? 0 : locks_[held_lock].links.previous;
  }
}

bool ContentionMonitor::may_hold_row_lock(const TransactionRecord& transaction) const {
  const IndexList<LockRecord>& held_locks = transaction.granted_locks;
  PoolIndex lock = held_locks.get_back(locks_);
  for (int count = 0; count < kSampledLockCount && lock != 0 && locks_[lock].held_mode < Mode::PR;
       ++count) {
    lock = lock == held_locks.get_front() ? 0 : locks_[lock].links.previous;
  }
  return lock != 0;
}

void ContentionMonitor::record_admission(TransactionLoad& load) {
  if (load.kind != AdmissionKind::unrelated) {
    running_transactions_.add_member(context_.now, load.running_period);
  }
}

void ContentionMonitor::begin_wait(PoolIndex lock, const RequestRecord& request) {
  TransactionLoad* load = find_load(lock);
  if (load == nullptr) {
    return;
  }
  ++load->wait_count;
  if (request.is_withheld) {
    return;
  }
  const Mode mode = request.request.mode;
  running_transactions_.remove_member(load->running_period);
  load->has_shared_wait =
      mode < Mode::PR && !may_hold_row_lock(transactions_[locks_[lock].transaction]);
  if (mode >= Mode::PR) {
    load->has_waited = true;
    add_to_class_counts(*load);
    if (load->waiting_period == 0 && load->kind != AdmissionKind::unrelated) {
      ++row_wait_count_;
      recent_waiters_.add_member(context_.now, load->waiting_period);
    }
  }
  begin_chain(*load, lock);
}

void ContentionMonitor::end_wait(PoolIndex lock) {
  TransactionLoad* load = find_load(lock);
  if (load == nullptr || --load->wait_count != 0) {
    return;
  }
  row_wait_count_ -= load->waiting_period != 0 ? 1 : 0;
  recent_waiters_.remove_member(load->waiting_period);
  if (load->state == AdmissionState::admitted) {
    record_admission(*load);
  }
  if (const ChainKind kind = std::exchange(load->chain_kind, ChainKind::none);
      kind != ChainKind::none) {
    --chain_count_;
    conversion_chain_count_ -= kind == ChainKind::conversion ? 1 : 0;
    unordered_chain_count_ -= kind == ChainKind::unordered ? 1 : 0;
    progress_time_ = context_.now;
  }
}

void ContentionMonitor::record_notice(PoolIndex lock) {
  // One DDL request notifies every holder of an intention mode or a delegation.
  const LockRecord& record = locks_[lock];
  if (record.transaction == 0 || record.held_mode < Mode::PR ||
      record.binding.get_state() == Binding::covered) {
    return;
  }
  TransactionRecord& transaction = transactions_[record.transaction];
  transaction.load.blocking_lock = make_record_id<LockId>(locks_, lock);
  if (transaction.load.wait_count != 0) {
    begin_chain(transaction.load, transaction.active_locks.get_back(locks_));
  }
}

ChainKind ContentionMonitor::classify_chain(PoolIndex blocking_lock, PoolIndex waiting_lock) const {
  const LockRecord& record = locks_[blocking_lock];
  if (blocking_lock == waiting_lock) {
    // Only holders of a shared mode can deadlock by converting. Beside a slow or failed node,
    // converters wait for that node. Afterwards, the transactions that it blocked resume together.
    const bool is_degraded = has_degraded_view() || context_.now < catch_up_end_time_;
    return record.held_mode >= Mode::PW || is_degraded ? ChainKind::ordered : ChainKind::conversion;
  }
  return lock_order_.is_ordered(record.name.get_view(), locks_[waiting_lock].name.get_view())
             ? ChainKind::ordered
             : ChainKind::unordered;
}

void ContentionMonitor::begin_chain(TransactionLoad& load, PoolIndex waiting_lock) {
  const PoolIndex blocking_lock = resolve_record_id(locks_, load.blocking_lock);
  if (blocking_lock == 0 || load.chain_kind != ChainKind::none ||
      (has_frequent_class() && is_unrelated(load.transaction_class))) {
    return;
  }
  load.chain_kind = classify_chain(blocking_lock, waiting_lock);
  ++chain_count_;
  if (load.chain_kind == ChainKind::conversion) {
    ++conversion_chain_count_;
    conversion_chain_time_ = context_.now;
  } else if (load.chain_kind == ChainKind::unordered) {
    unordered_chain_time_ = context_.now;
    if (++unordered_chain_count_ == kMinUnorderedCount) {
      progress_time_ = context_.now;
    }
  }
}

// The name of an intention lock identifies a table, so its digits matter.
TransactionClass ContentionMonitor::classify_transaction(std::string_view name,
                                                         const RequestRecord& request) {
  const Mode mode = request.request.mode;
  const std::uint64_t name_hash =
      mode == Mode::CR || mode == Mode::CW ? HashedName(name).hash : compute_pattern_hash(name);
  const std::uint64_t queue_hash = request.target.queue * kModeCount + get_mode_index(mode);
  return {static_cast<std::uint16_t>(name_hash % kClassCount),
          static_cast<std::uint16_t>(queue_hash % kClassCount)};
}

void ContentionMonitor::add_to_class_counts(TransactionLoad& load) {
  if (std::exchange(load.is_in_class_counts, true)) {
    return;
  }
  ++classified_count_;
  for (std::size_t index = 0; index < class_counts_.size(); ++index) {
    ClassCounts& counts = class_counts_[index];
    counts.class_count += ++counts.transaction_counts[load.transaction_class[index]] == 1 ? 1 : 0;
  }
}

void ContentionMonitor::record_end(TransactionLoad& load) {
  running_transactions_.remove_member(load.running_period);
  if (!std::exchange(load.is_in_class_counts, false)) {
    return;
  }
  --classified_count_;
  for (std::size_t index = 0; index < class_counts_.size(); ++index) {
    ClassCounts& counts = class_counts_[index];
    counts.class_count -= --counts.transaction_counts[load.transaction_class[index]] == 0 ? 1 : 0;
  }
}

bool ContentionMonitor::has_frequent_class() const {
  return classified_count_ >= kMaxUnrelatedCount;
}

bool ContentionMonitor::is_unrelated(const TransactionClass& transaction_class) const {
  for (std::size_t index = 0; index < class_counts_.size(); ++index) {
    const ClassCounts& counts = class_counts_[index];
    const std::uint64_t count = counts.transaction_counts[transaction_class[index]];
    if ((count + 1) * counts.class_count <= kMaxUnrelatedCount) {
      return true;
    }
  }
  return false;
}

}  // namespace interlock
