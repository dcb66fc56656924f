// This node's locks, requests and transactions, and the indexes over them. Sends no message.
#pragma once

#include <set>

#include "deadlock/wait_source.hpp"
#include "protocol/node_context.hpp"
#include "requester/records.hpp"
#include "requester/request_types.hpp"

namespace interlock {

// IDs are a generation and a pool index, so a stale or foreign one is detected without a search.
class LockTable {
 public:
  LockTable(NodeContext& context, std::uint64_t random_seed)
      : context_(context), last_generation_(mix_seed(random_seed)) {}

  PoolIndex create_transaction(const TransactionRequest& request);
  void destroy_transaction(PoolIndex transaction);
  // Returns 0 unless `handle` names a transaction that has not ended.
  PoolIndex find_transaction(TransactionHandle handle) const;
  TransactionHandle get_transaction_handle(PoolIndex transaction) const;
  // Returns the transaction's lock on `name` with the strongest held mode, or 0.
  PoolIndex find_transaction_lock(PoolIndex transaction, const HashedName& name);

  PoolIndex create_lock(std::string_view name, EventTarget notice_target);
  // Needs a lock without a request or a transaction.
  void destroy_lock(PoolIndex lock);
  // Returns 0 if the record is gone.
  PoolIndex find_record(LockId id) const;
  // Returns 0 unless the application owns the lock.
  PoolIndex find_lock(LockId id) const;
  bool is_owned(PoolIndex lock) const;
  LockId get_lock_id(PoolIndex lock) const;

  // `transaction` may be 0.
  void set_transaction(PoolIndex lock, PoolIndex transaction, bool is_attached);
  void mark_released(PoolIndex lock);
  void set_held_mode(PoolIndex lock, Mode mode);
  void mark_blocking(PoolIndex lock);

  RequestRecord& begin_request(PoolIndex lock, ModeRequest request, EventTarget target,
                               std::optional<Duration> timeout);
  // Starts the clock of the lock's request, which must have no timeout yet.
  void start_request(PoolIndex lock, EventTarget target, std::optional<Duration> timeout);
  void end_request(PoolIndex lock);
  void set_waiting(PoolIndex lock, bool is_waiting);
  MonotonicTime get_next_timeout() const {
    return timeouts_.empty() ? kNever : timeouts_.begin()->deadline;
  }
  // Needs get_next_timeout() != kNever.
  PoolIndex get_next_timeout_lock() const { return timeouts_.begin()->lock; }

  LockRecord& operator[](PoolIndex lock) { return locks_[lock]; }
  const LockRecord& operator[](PoolIndex lock) const { return locks_[lock]; }
  RequestRecord& get_request(PoolIndex lock) { return requests_[locks_[lock].request]; }
  const RequestRecord& get_request(PoolIndex lock) const { return requests_[locks_[lock].request]; }
  TransactionRecord& get_transaction(PoolIndex transaction) { return transactions_[transaction]; }
  ValueStore& get_values() { return values_; }

  const Pool<LockRecord>& get_locks() const { return locks_; }
  const Pool<RequestRecord>& get_requests() const { return requests_; }
  const Pool<TransactionRecord>& get_transactions() const { return transactions_; }
  const IndexList<RequestRecord>& get_waits() const { return waits_; }
  std::uint32_t get_waiting_count() const { return waiting_count_; }
  std::uint64_t get_edge_change_count() const { return edge_change_count_; }
  // See WaitSource and WaitRecord.
  const std::multiset<TransactionId>& get_contended_joined_parts() const {
    return contended_joined_parts_;
  }
  const std::set<PoolIndex>& get_non_plain_waits() const { return non_plain_waits_; }
  void list_blocking_locks(TransactionId transaction, std::vector<LockId>& locks) const;
  TransactionSummary summarize_transaction(PoolIndex lock) const;
  LockDescription describe_lock(PoolIndex lock) const;

  void trim_memory(TrimBudget& budget) {
    locks_.trim_memory(budget);
    requests_.trim_memory(budget);
    transactions_.trim_memory(budget);
    names_.trim_memory(budget);
    values_.trim_memory(budget);
  }

 private:
  static std::uint32_t mix_seed(std::uint64_t seed) { return seed * 0x9e3779b97f4a7c15U >> 33; }
  std::uint32_t take_generation();
  TransactionId get_transaction_id(PoolIndex lock) const;
  IndexList<LockRecord>& get_transaction_list(const LockRecord& record);
  void set_request(PoolIndex lock, PoolIndex request);
  // Records that `lock` waits or blocks.
  void record_contention(PoolIndex lock);
  void reclassify_wait(PoolIndex lock);
  bool qualifies_as_plain_wait(PoolIndex lock) const;
  void leave_transaction(PoolIndex lock);

  NodeContext& context_;
  Pool<LockRecord> locks_;
  Pool<RequestRecord> requests_;
  Pool<TransactionRecord> transactions_;
  NameStore names_;
  ValueStore values_;
  boost::intrusive::multiset<RequestRecord> timeouts_;
  IndexList<RequestRecord> waits_;  // Oldest first.
  std::uint32_t waiting_count_ = 0;
  std::set<PoolIndex> non_plain_waits_;  // Their locks.
  std::set<std::pair<TransactionId, PoolIndex>> blocking_locks_;
  std::uint64_t edge_change_count_ = 0;
  std::multiset<TransactionId> contended_joined_parts_;
  std::uint64_t last_transaction_sequence_ = 0;
  std::uint32_t last_generation_;
};

}  // namespace interlock
