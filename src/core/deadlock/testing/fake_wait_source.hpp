// A WaitSource whose locks a test sets directly. It never grants a request.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <functional>
#include <set>

#include "deadlock/testing/scenario.hpp"
#include "deadlock/wait_source.hpp"

namespace interlock::deadlock {

// A lock's ID is its index in the scenario plus 1, and its sequence number is that index.
inline LockId make_lock_id(std::size_t index) { return static_cast<LockId>(index + 1); }
inline std::size_t get_scenario_index(LockId lock) { return static_cast<std::size_t>(lock) - 1; }

class FakeWaitSource final : public WaitSource {
 public:
  struct Lock {
    LockSpec spec;
    MonotonicTime queued_time;
    MonotonicTime first_confirmation_time = kNever;
    std::uint32_t version = 0;
    std::uint64_t first_waiter_sequence = 0;
  };

  void add_lock(MonotonicTime now, LockId lock, const LockSpec& spec);
  void add_blocking_notice(LockId lock);
  void release_lock(LockId lock);
  Lock& get_lock(LockId lock) { return locks_.at(lock); }

  MonotonicTime get_oldest_wait_time() const override;
  std::uint64_t get_edge_change_count() const override { return edge_change_count_; }
  std::vector<TransactionId> list_joined_transactions(std::size_t max_count) const override;
  std::uint32_t get_lock_count(LockSet set) const override;
  std::uint32_t scan_locks(LockSet set, std::uint32_t cursor,
                           std::vector<LockId>& locks) const override;
  void prefetch_locks(std::span<const LockId> /*locks*/) const override {}
  void list_recent_waits(MonotonicTime time, std::vector<LockId>& locks) const override;
  bool try_list_named_locks(std::uint64_t name_hash, std::size_t max_count,
                            std::vector<LockId>& locks) override;
  bool try_list_part_waits(LockId lock, std::vector<LockId>& locks) const override;
  std::optional<WaitRecord> find_wait(LockId lock) const override;
  void list_blocking_locks(TransactionId transaction, std::vector<LockId>& locks) const override;
  std::optional<HoldRecord> find_hold(LockId lock) const override;
  std::optional<HoldRecord> find_hold_since(LockVersion lock) const override {
    return is_unchanged(lock) ? find_hold(lock.lock) : std::nullopt;
  }
  bool is_unchanged(LockVersion lock) const;
  void handle_thrashing_notice(ThrashingNotice /*notice*/) override {}
  void record_confirmation(MonotonicTime now, LockId lock) override {
    MonotonicTime& time = get_lock(lock).first_confirmation_time;
    time = std::min(time, now);
  }
  bool cancel_victim(LockVersion lock) override;

  std::function<void(LockId)> victim_handler;
  bool lists_waits_twice = false;

 private:
  struct Transaction {
    std::uint32_t lock_count = 0;
    std::uint32_t edge_change_count = 0;  // Its queued requests and notices so far.
    std::set<LockId> blocking_locks;
    std::vector<LockId> requests;  // Also those that have ended.
  };

  bool is_in_set(LockSet set, LockId lock) const;
  bool is_leaf_wait(const LockSpec& spec) const;
  void record_edge_change(const LockSpec& spec);
  TransactionSummary make_summary(const LockSpec& spec) const;

  boost::unordered_flat_map<LockId, Lock> locks_;
  boost::unordered_flat_map<std::uint64_t, Transaction> transactions_;
  std::set<LockId> waits_;
  std::set<LockId> blocking_locks_;
  // Also those that have been released.
  boost::unordered_flat_map<std::uint64_t, std::vector<LockId>> locks_by_name_hash_;
  std::uint64_t edge_change_count_ = 0;
  std::set<TransactionId> joined_transactions_;
};

}  // namespace interlock::deadlock
