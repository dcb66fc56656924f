// Presents the requester's tables to deadlock detection.
#pragma once

#include "deadlock/wait_source.hpp"
#include "requester/requester.hpp"

namespace interlock {

class RequesterWaitSource final : public WaitSource {
 public:
  RequesterWaitSource(const NodeContext& context, Requester& requester)
      : context_(context),
        admissions_(requester.get_admissions()),
        completer_(requester.get_completer()),
        table_(requester.get_table()) {}

  MonotonicTime get_oldest_wait_time() const override;
  std::uint64_t get_edge_change_count() const override;
  std::vector<TransactionId> list_joined_transactions(std::size_t max_count) const override;
  std::uint32_t get_lock_count(LockSet set) const override;
  std::uint32_t scan_locks(LockSet set, std::uint32_t cursor,
                           std::vector<LockId>& locks) const override;
  void prefetch_locks(std::span<const LockId> locks) const override;
  void list_recent_waits(MonotonicTime time, std::vector<LockId>& locks) const override;
  bool try_list_named_locks(std::uint64_t name_hash, std::size_t max_count,
                            std::vector<LockId>& locks) override;
  bool try_list_part_waits(LockId lock, std::vector<LockId>& locks) const override;
  std::optional<WaitRecord> find_wait(LockId id) const override;
  void list_blocking_locks(TransactionId transaction, std::vector<LockId>& locks) const override;
  std::optional<HoldRecord> find_hold(LockId id) const override;
  std::optional<HoldRecord> find_hold_since(LockVersion lock) const override;
  void record_confirmation(MonotonicTime now, LockId lock) override;
  bool cancel_victim(LockVersion lock) override;
  void handle_thrashing_notice(deadlock::ThrashingNotice notice) override {
    admissions_[context_.view.lockspaces.get_lockspace(notice.name)].record_notice(
        std::move(notice));
  }

 private:
  // The blocking locks are entries of their table, and the waits are requests.
  const PoolIndexSet& get_indexes(LockSet set) const;
  // Returns 0 unless a running client owns the lock.
  PoolIndex find_live_lock(LockId id) const;
  TransactionSummary summarize_part(PoolIndex lock) const;

  const NodeContext& context_;
  PerLockspace<Admission>& admissions_;
  RequestCompleter& completer_;
  LockTable& table_;
  const WaitIndex& index_ = table_.get_wait_index();
};

}  // namespace interlock
