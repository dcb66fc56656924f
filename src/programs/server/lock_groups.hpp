#pragma once

#include <functional>
#include <interlock/interlock.hpp>
#include <map>
#include <set>
#include <span>

namespace interlock::server {

// The transactions that one connection's NOTXN locks count toward in deadlock detection: the
// connection's own after TXN.ATTACH, and that of a pending request after LOCK.GROUP.
//
// Invariant: the locks of a group all count toward one transaction ID. So a lock is in at most one
// group, and a group with an attached lock is a part of the connection's transaction.
//
// Not thread-safe.
class LockGroups {
 public:
  // Begins the transaction of a group, which is a part of the connection's if `is_part`.
  // `number` is unique in the connection.
  using TransactionFactory = std::function<Result<Transaction>(bool is_part, std::uint64_t number)>;

  // Adds the NOTXN locks `locks` to the group of the pending request of `request_lock`.
  // `begin_transaction` must stay valid as long as the group.
  Status extend_group(LockId request_lock, std::span<const LockId> locks, bool is_part,
                      const TransactionFactory& begin_transaction);
  // Removes those of `locks` that are in that group, which keeps its transaction ID.
  void reduce_group(LockId request_lock, std::span<const LockId> locks);
  void end_group(LockId request_lock);
  // Returns the transaction ID of a group whose number satisfies `is_selected`.
  std::optional<TransactionId> find_transaction_id(
      const std::function<bool(std::uint64_t number)>& is_selected) const;

  // `transaction` is the connection's.
  Status attach_lock(Transaction& transaction, LockId lock);
  Status detach_lock(Transaction& transaction, LockId lock);
  // The connection's transaction has ended, which has detached its locks. Each group that was a
  // part of it gets a transaction of its own, or keeps its ID if the node refuses one.
  void record_transaction_end();
  void remove_lock(LockId lock) { attached_locks_.erase(lock); }

 private:
  struct Group {
    Transaction transaction;
    TransactionFactory begin_transaction;
    std::uint64_t number = 0;
    bool is_part = false;
    std::set<LockId> locks;
  };

  // Also creates the group. An error changes nothing.
  Status replace_transaction(LockId request_lock, bool is_part,
                             const TransactionFactory& begin_transaction);
  void attach_to_group(LockId lock);

  std::map<LockId, Group> groups_;          // By the lock of the request.
  std::map<LockId, LockId> request_locks_;  // For each lock of a group, the key of that group.
  std::set<LockId> attached_locks_;
  std::uint64_t transaction_count_ = 0;
};

}  // namespace interlock::server
