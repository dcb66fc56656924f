// The requests of new and resumed transactions that wait in the TransactionGate.
#include "requester/requester.hpp"

namespace interlock {

// Delaying another transaction that holds a lock would only prolong that lock.
bool Requester::is_starting_or_resuming(const LockRequest& request) {
  const PoolIndex transaction = table_.find_transaction(request.transaction);
  return transaction != 0 && !request.is_adoption &&
         (table_.get_transaction(transaction).settled_locks.is_empty() ||
          table_.get_transaction(transaction).is_stalled);
}

// Only a transaction's first request is refused, which wastes no work.
Result<LockId> Requester::defer_request(const LockRequest& request) {
  const TransactionRecord& transaction =
      table_.get_transaction(table_.find_transaction(request.transaction));
  const bool is_resumed = !transaction.settled_locks.is_empty();
  if (transaction.lock_count == 0 && gate_.try_refuse_transaction(request.target.queue)) {
    return make_overload_error("this node is overloaded: its completion queue does not drain");
  }
  const LockId lock = table_.get_lock_id(create_pending_lock(request));
  if (is_resumed) {
    gate_.add_resumed_request(request.target.queue, lock);
  } else {
    gate_.add_request(request.target.queue, lock);
  }
  return lock;
}

void Requester::admit_request(LockId id) {
  const PoolIndex lock = table_.find_record(id);
  if (lock == 0) {
    return;  // The request has ended meanwhile.
  }
  const HashedName name(table_[lock].name.get_view());
  if (const PoolIndex delegation = find_delegation(name, table_.get_request(lock).request.mode)) {
    cover_lock(lock, delegation);
    ++context_.statistics.local_grant_count;
    deliver_grant(lock);
  } else if (const NodeId node = routes_.find_route(name); admission_.must_wait(node)) {
    admission_.add_to_backlog(node, id);
  } else {
    link_.send_acquire(lock, node);
  }
}

}  // namespace interlock
