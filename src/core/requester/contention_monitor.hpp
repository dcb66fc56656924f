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
  // The conflict cost per admission above which the node thrashes.
  static constexpr double kMaxConflictRatio = 0.1;

  ContentionMonitor(const NodeContext& context, const Pool<LockRecord>& locks,
                    TransactionTable& transactions)
      : context_(context), locks_(locks), transactions_(transactions) {}

  // The lock is new, and belongs to a transaction.
  void record_request(PoolIndex lock, Mode mode) {
    if (mode >= Mode::PR && ++row_request_count_ % kSamplingInterval == 0) [[unlikely]] {
      sample_lock_order(lock);
    }
  }
  void begin_wait(PoolIndex lock, const RequestRecord& request);
  void end_wait(PoolIndex lock);
  void record_notice(PoolIndex lock);
  void record_admission();
  void record_backlog(std::size_t request_count);
  // Returns the cost of the conflicts during thrashing since the previous call.
  double take_conflict_cost() { return std::exchange(conflict_cost_, 0); }

  bool is_thrashing() const;
  // For how long no chain has ended during thrashing.
  Duration get_stall_time() const {
    return is_thrashing() ? context_.now - progress_time_ : Duration();
  }

  static TransactionClass classify_transaction(std::string_view name, const RequestRecord& request);
  void add_to_class_counts(TransactionLoad& load);
  void remove_from_class_counts(TransactionLoad& load);
  bool has_frequent_class() const;
  bool is_unrelated(const TransactionClass& transaction_class) const;

 private:
  static constexpr std::size_t kClassCount = 4096;
  static constexpr std::uint32_t kSamplingInterval = 17;

  struct ClassCounts {
    std::array<std::uint32_t, kClassCount> transaction_counts{};
    std::uint32_t class_count = 0;  // Of those that have a transaction.
  };

  // Null unless a transaction owns the lock.
  TransactionLoad* find_load(PoolIndex lock);
  void sample_lock_order(PoolIndex lock);
  void begin_chain(TransactionLoad& load, PoolIndex waiting_lock);
  void record_conflict(double cost);
  bool has_unordered_chains() const;

  const NodeContext& context_;
  const Pool<LockRecord>& locks_;
  TransactionTable& transactions_;
  double conflict_ratio_ = 0;  // The moving average of the conflict cost per admission.
  double conflict_cost_ = 0;
  LockOrderSampler lock_order_;
  std::uint32_t row_request_count_ = 0;
  std::uint32_t chain_count_ = 0;
  std::uint32_t unordered_chain_count_ = 0;
  std::uint32_t row_wait_count_ = 0;  // Transactions that wait for PR, PW or EX.
  MonotonicTime contention_end_time_;
  MonotonicTime progress_time_;
  std::array<ClassCounts, std::tuple_size_v<TransactionClass>> class_counts_;
  std::uint32_t classified_count_ = 0;
};

}  // namespace interlock
