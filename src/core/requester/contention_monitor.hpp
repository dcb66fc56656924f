// Recognizes lock thrashing, and the transactions that take part in it.
#pragma once

#include "protocol/node_context.hpp"
#include "requester/lock_order_sampler.hpp"
#include "requester/transaction_table.hpp"

namespace interlock {

// A transaction is *chained* while it waits and also blocks another. If the application locks
// in one order, chains drain by themselves. Others close cycles, so that once most transactions are
// chained, only a few finish per deadlock. That is thrashing.
//
// Which names a new transaction will lock is unknown. So it counts as unrelated if few of the
// blocked and delayed transactions began with a similar name, or on its completion queue.
//
// journal/load-control.md explains the constants. LockTable keeps it current. Not thread-safe.
class ContentionMonitor {
 public:
  ContentionMonitor(const NodeContext& context, const Pool<LockRecord>& locks,
                    TransactionTable& transactions)
      : context_(context), locks_(locks), transactions_(transactions) {}

  // The lock is new, and belongs to a transaction.
  void record_request(PoolIndex lock, Mode mode) {
    if (mode >= Mode::PR && context_.now >= next_sample_time_) [[unlikely]] {
      sample_lock_order(lock);
    }
  }
  void begin_wait(PoolIndex lock, const RequestRecord& request);
  void end_wait(PoolIndex lock);
  void record_notice(PoolIndex lock);
  void record_admission(TransactionLoad& load);
  void record_end(TransactionLoad& load);
  // Begins or extends a thrashing period. `delayed_count` requests wait for load control.
  void update_state(std::size_t delayed_count);

  // False if the application locks in one order, and no thrashing period has begun otherwise.
  bool can_thrash() const {
    return missing_ordered_sample_count_ != 0 || context_.now < thrashing_end_time_;
  }
  // Whether unordered chains, and not conversions, sustain a thrashing period.
  bool is_limited_by_lock_order() const;
  // Whether the waiters exceed their limit. There is none outside a thrashing period.
  bool has_excess_waiters() const { return exceeds_wait_limit(row_wait_count_); }
  bool has_excess_recent_waiters() const {
    return exceeds_wait_limit(recent_waiters_.get_count(context_.now));
  }
  // For how long no chain has ended, while has_excess_waiters().
  Duration get_stall_time() const {
    return has_excess_waiters() ? context_.now - progress_time_ : Duration();
  }

  static TransactionClass classify_transaction(std::string_view name, const RequestRecord& request);
  void add_to_class_counts(TransactionLoad& load);
  bool has_frequent_class() const;
  bool is_unrelated(const TransactionClass& transaction_class) const;

 private:
  static constexpr std::size_t kClassCount = 4096;

  struct ClassCounts {
    std::array<std::uint32_t, kClassCount> transaction_counts{};
    std::uint32_t class_count = 0;  // Of those that have a transaction.
  };

  // Null unless a transaction owns the lock.
  TransactionLoad* find_load(PoolIndex lock);
  void sample_lock_order(PoolIndex lock);
  bool may_hold_row_lock(const TransactionRecord& transaction) const;
  ChainKind classify_chain(PoolIndex blocking_lock, PoolIndex waiting_lock) const;
  void begin_chain(TransactionLoad& load, PoolIndex waiting_lock);
  bool has_degraded_view() const {
    return context_.view.demoted_nodes != 0 || !context_.view.departures.empty();
  }
  bool exceeds_wait_limit(std::uint32_t wait_count) const;
  bool has_many_waiters(std::size_t delayed_count) const;
  bool has_unordered_chains() const;

  const NodeContext& context_;
  const Pool<LockRecord>& locks_;
  TransactionTable& transactions_;
  LockOrderSampler lock_order_;
  MonotonicTime next_sample_time_;
  int missing_ordered_sample_count_ = 0;
  std::uint32_t chain_count_ = 0;
  std::uint32_t unordered_chain_count_ = 0;
  std::uint32_t conversion_chain_count_ = 0;
  // Waiters are the transactions that wait for PR, PW or EX, except for unrelated ones.
  std::uint32_t row_wait_count_ = 0;
  RecentCount recent_waiters_;
  RecentCount running_transactions_;  // Old ones may be idle, and would hide thrashing.
  double mean_running_count_ = 0;
  MonotonicTime update_time_;
  MonotonicTime unordered_chain_time_;  // When the latest one began.
  MonotonicTime conversion_chain_time_;
  MonotonicTime thrashing_end_time_;
  MonotonicTime catch_up_end_time_;
  MonotonicTime progress_time_;
  std::array<ClassCounts, std::tuple_size_v<TransactionClass>> class_counts_;
  std::uint32_t classified_count_ = 0;
};

}  // namespace interlock
