#include "deadlock/wait_table.hpp"

#include <algorithm>

namespace interlock::deadlock {

void WaitTable::reserve_waits(std::size_t wait_count) {
  locks_.reserve(2 * wait_count);
  wait_indexes_.reserve(wait_count);
  transactions_.reserve(wait_count);
  resources_.reserve(wait_count);
}

void WaitTable::add_wait(NodeId node, const WaitEntry& entry) {
  if (!wait_indexes_.try_emplace({node, entry.lock.lock.lock}, locks_.size()).second) {
    return;
  }
  const TransactionId id = entry.lock.transaction.id;
  const auto [transaction, is_new_transaction] =
      transaction_indexes_.try_emplace({id.origin, id.sequence}, transactions_.size());
  if (is_new_transaction) {
    transactions_.push_back({entry.lock.transaction, get_node_bit(node)});
  }
  const auto [resource, is_new_resource] =
      resource_indexes_.try_emplace(entry.lock.name_hash, resources_.size());
  if (is_new_resource) {
    resources_.emplace_back();
  }
  ReportedLock& lock = append_lock(node, entry.lock, transaction->second, resource->second);
  lock.requested_mode = entry.requested_mode;
  lock.sequence = entry.sequence;
  ++wait_count_;
  if (lock.held_mode) {
    std::uint64_t& sequence = resources_[lock.resource_index].first_waiter_sequence;
    sequence = std::max(sequence, entry.first_waiter_sequence);
  }
}

void WaitTable::add_hold(NodeId node, const LockEntry& entry) {
  const auto resource = resource_indexes_.find(entry.name_hash);
  if (resource == resource_indexes_.end() || !entry.held_mode) {
    return;
  }
  const TransactionId id = entry.transaction.id;
  const auto transaction = transaction_indexes_.find({id.origin, id.sequence});
  if (transaction != transaction_indexes_.end() &&
      !wait_indexes_.contains({node, entry.lock.lock})) {
    append_lock(node, entry, transaction->second, resource->second);
  }
}

std::uint32_t WaitTable::find_wait(const ReportedLock& lock) const {
  const auto found = wait_indexes_.find({lock.node, lock.lock.lock});
  return found != wait_indexes_.end() && locks_[found->second].lock.version == lock.lock.version
             ? found->second
             : kNoIndex;
}

ReportedLock& WaitTable::append_lock(NodeId node, const LockEntry& entry,
                                     std::uint32_t transaction_index,
                                     std::uint32_t resource_index) {
  ReportedTransaction& transaction = transactions_[transaction_index];
  if ((transaction.reporting_nodes & get_node_bit(node)) == 0) {
    transaction.reporting_nodes |= get_node_bit(node);
    TransactionEntry& summary = transaction.summary;
    summary.victim_cost = std::max(summary.victim_cost, entry.transaction.victim_cost);
    summary.lock_count += entry.transaction.lock_count;
    summary.first_request_time =
        std::min(summary.first_request_time, entry.transaction.first_request_time);
  }
  ++resources_[resource_index].lock_count;
  locks_.push_back({entry.lock, node, transaction_index, resource_index, false, entry.held_mode});
  return locks_.back();
}

}  // namespace interlock::deadlock
