// The delegations of this node, and the locks granted under them.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <deque>
#include <vector>

#include "protocol/lock_policy.hpp"
#include "requester/lock_table.hpp"

namespace interlock {

// A delegation is a lock of the node itself, in one shared mode. While it is open, local requests
// for that mode are covered by it. Once closed, it is an ordinary lock that lasts as long as the
// last covered one, so the master's work does not depend on their number.
struct Delegation {
  PoolIndex lock = 0;
  std::uint64_t key = 0;
  bool is_closed = false;
  bool was_used = false;  // Since the last expiry check.
  ModeMask notified_modes = 0;
  std::vector<PoolIndex> covered_locks;
  // The first `unnotified_count` covered locks are still owed a notice for `blocked_mode`.
  std::uint32_t unnotified_count = 0;
  Mode blocked_mode = Mode::NL;
};

// Bookkeeping only: the caller sends the messages. Methods take lock indexes.
class DelegationCache {
 public:
  DelegationCache(NodeContext& context, LockTable& table, const LockPolicy& policy)
      : context_(context), table_(table), policy_(policy) {}

  // Returns the lock of the open, granted delegation of `name` in `mode`, or 0.
  PoolIndex find_usable(const HashedName& name, Mode mode) const;
  // Returns the lock of a new delegation, to be requested, or 0 if one exists or the cache is full.
  PoolIndex create_delegation(const HashedName& name, Mode mode);
  // `lock` is a delegation's lock, or one that it covers.
  Delegation& get_delegation(PoolIndex lock) { return delegations_[table_[lock].delegation]; }
  void close_delegation(PoolIndex lock);
  // Needs a delegation that covers nothing. Its lock becomes an ordinary one.
  void destroy_delegation(PoolIndex lock);

  void cover_lock(PoolIndex lock, PoolIndex delegation_lock);
  void uncover_lock(PoolIndex lock);

  // Makes each lock that the delegation covers owed a notice. Needs one that owes no other.
  void begin_notices(PoolIndex delegation_lock, Mode blocked_mode);
  bool is_owed_notice(PoolIndex lock) {
    return table_[lock].covered_index < get_delegation(lock).unnotified_count;
  }
  // Returns a covered lock that was owed a notice until this call, or 0.
  PoolIndex take_unnotified_lock(PoolIndex delegation_lock);
  // Returns the lock of the delegation that has owed notices for longest, or 0.
  PoolIndex find_notifying_delegation();
  bool may_owe_notices() const { return !notifying_locks_.empty(); }

  MonotonicTime get_next_deadline() const {
    return expiry_queue_.empty() ? kNever : expiry_queue_.front().first;
  }
  // Checks the oldest delegation. Returns its lock if it is open and has been unused, or else 0.
  PoolIndex take_expired();

  void trim_memory(TrimBudget& budget) { delegations_.trim_memory(budget); }
  std::uint32_t get_size() const { return delegations_.get_size(); }

 private:
  static std::uint64_t make_key(const HashedName& name, Mode mode) {
    return name.hash + get_mode_index(mode);
  }
  void schedule_expiry(PoolIndex lock);
  // Exchanges `lock` with the covered lock at `index`.
  void swap_covered_lock(Delegation& delegation, PoolIndex lock, std::uint32_t index);

  NodeContext& context_;
  LockTable& table_;
  const LockPolicy& policy_;
  Pool<Delegation> delegations_;
  boost::unordered_flat_map<std::uint64_t, PoolIndex> open_locks_;
  std::deque<std::pair<MonotonicTime, LockId>> expiry_queue_;
  std::deque<LockId> notifying_locks_;
};

}  // namespace interlock
