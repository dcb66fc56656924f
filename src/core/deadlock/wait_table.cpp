#include "deadlock/wait_table.hpp"

#include <algorithm>
#include <utility>

#include "lock/mode.hpp"

namespace interlock::deadlock {

void WaitTable::reserve_locks(std::size_t wait_count, std::size_t hold_count) {
  locks_.reserve(wait_count + hold_count);
  wait_indexes_.reserve(wait_count);
  transactions_.reserve(wait_count);
  resources_.reserve(wait_count);
  transaction_indexes_.reserve(wait_count);
  resource_indexes_.reserve(wait_count);
}

void WaitTable::add_wait(NodeId node, const WaitEntry& entry) {
  if (!wait_indexes_.try_emplace({node, entry.lock.lock.lock}, locks_.size()).second) {
    return;
  }
  const TransactionId id = entry.lock.transaction.id;
  const auto [transaction, is_new_transaction] =
      transaction_indexes_.try_emplace({id.origin, id.sequence}, transactions_.size());
  if (is_new_transaction) {
    const TransactionEntry& part = entry.lock.transaction;
    transactions_.push_back(
        {id, part.victim_cost, part.first_request_time, part.lock_count, part.part_index, node});
  }
  add_part(node, entry.lock.transaction, transaction->second);
  const auto [resource, is_new_resource] =
      resource_indexes_.try_emplace(entry.lock.name_hash, resources_.size());
  if (is_new_resource) {
    resources_.emplace_back();
  }
  ReportedLock& lock = append_lock(node, entry.lock, transaction->second, resource->second);
  lock.has_request = true;
  lock.requested_mode = entry.requested_mode;
  lock.sequence = entry.sequence;
  lock.has_several_blockers = entry.has_several_blockers.value;
  lock.queued_time = entry.queued_time.value;
  lock.dispatch_time = entry.dispatch_time.value;
  lock.survival_time = entry.survival_time.value.value_or(WallTime());
  ++wait_count_;
  if (lock.held_mode) {
    std::uint64_t& sequence = resources_[lock.resource_index].first_waiter_sequence;
    sequence = std::max(sequence, entry.first_waiter_sequence);
  } else if (lock.range_index != 0) {
    ranges_[lock.range_index].conversion_sequence = entry.first_waiter_sequence;
  }
}

void WaitTable::add_hold(NodeId node, const LockEntry& entry) {
  const TransactionId id = entry.transaction.id;
  const auto transaction = transaction_indexes_.find({id.origin, id.sequence});
  if (transaction == transaction_indexes_.end() || !entry.held_mode) {
    return;
  }
  add_part(node, entry.transaction, transaction->second);
  const auto resource = resource_indexes_.find(entry.name_hash);
  if (resource != resource_indexes_.end() && !wait_indexes_.contains({node, entry.lock.lock})) {
    append_lock(node, entry, transaction->second, resource->second);
  }
}

bool WaitTable::reduce_to_hold(std::uint32_t index, Mode mode) {
  ReportedLock& lock = locks_[index];
  const bool had_request = std::exchange(lock.has_request, false);
  mode = intersect_modes(mode, lock.held_mode.value_or(Mode::NL));
  if (had_request) {
    mode = intersect_modes(mode, lock.requested_mode);
  }
  return std::exchange(lock.held_mode, mode) != mode || had_request;
}

std::uint32_t WaitTable::find_wait(const ReportedLock& lock) const {
  const auto found = wait_indexes_.find({lock.node, lock.lock.lock});
  return found != wait_indexes_.end() && locks_[found->second].lock.version == lock.lock.version
             ? found->second
             : kNoIndex;
}

void WaitTable::add_part(NodeId node, const TransactionEntry& part,
                         std::uint32_t transaction_index) {
  ReportedTransaction& summary = transactions_[transaction_index];
  if (node == summary.first_node && part.part_index == summary.first_part_index) {
    return;
  }
  NodeMask& nodes = part_nodes_[{transaction_index, part.part_index}];
  if ((nodes & get_node_bit(node)) == 0) {
    nodes |= get_node_bit(node);
    summary.victim_cost = std::max<std::uint64_t>(summary.victim_cost, part.victim_cost);
    summary.lock_count += part.lock_count;
    summary.first_request_time = std::min(summary.first_request_time, part.first_request_time);
  }
}

ReportedLock& WaitTable::append_lock(NodeId node, const LockEntry& entry,
                                     std::uint32_t transaction_index,
                                     std::uint32_t resource_index) {
  ++resources_[resource_index].lock_count;
  locks_.push_back({entry.lock, node, transaction_index, resource_index, false, entry.held_mode});
  if (!entry.range.value.get_view().is_whole()) {
    resources_[resource_index].has_ranges = true;
    locks_.back().range_index = ranges_.size();
    ranges_.push_back({entry.range.value});
  }
  return locks_.back();
}

}  // namespace interlock::deadlock
