#include "deadlock/wait_table.hpp"

#include <algorithm>
#include <map>
#include <utility>

#include "lock/mode.hpp"

namespace interlock::deadlock {
namespace {

void merge_summary(TransactionEntry& summary, const TransactionEntry& part) {
  summary.victim_cost = std::max(summary.victim_cost, part.victim_cost);
  summary.lock_count += part.lock_count;
  summary.first_request_time = std::min(summary.first_request_time, part.first_request_time);
}

}  // namespace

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
  const std::uint32_t transaction_index = add_transaction(node, entry.lock.transaction);
  const auto [resource, is_new_resource] =
      resource_indexes_.try_emplace(entry.lock.name_hash, resources_.size());
  if (is_new_resource) {
    resources_.emplace_back();
  }
  ReportedLock& lock = append_lock(node, entry.lock, transaction_index, resource->second);
  lock.has_request = true;
  lock.requested_mode = entry.requested_mode;
  lock.sequence = entry.sequence;
  ++wait_count_;
  if (lock.held_mode) {
    std::uint64_t& sequence = resources_[lock.resource_index].first_waiter_sequence;
    sequence = std::max(sequence, entry.first_waiter_sequence);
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

void WaitTable::add_dependency(NodeId node, const DependencyEntry& entry) {
  if (const auto wait = wait_indexes_.find({node, entry.request_lock});
      wait != wait_indexes_.end()) {
    dependencies_.push_back({static_cast<std::uint32_t>(locks_.size()), wait->second});
    append_lock(node, {entry.number}, add_transaction(node, entry.transaction),
                locks_[wait->second].resource_index)
        .is_dependency = true;
  }
}

void WaitTable::merge_dependent_summaries() {
  // By the indexes of the awaited and the dependent transaction.
  std::map<std::pair<std::uint32_t, std::uint32_t>, TransactionEntry> dependents;
  for (const auto& [lock_index, request_index] : dependencies_) {
    const std::uint32_t dependent_index = locks_[lock_index].transaction_index;
    dependents.try_emplace({locks_[request_index].transaction_index, dependent_index},
                           transactions_[dependent_index].summary);
  }
  for (const auto& [indexes, summary] : dependents) {
    merge_summary(transactions_[indexes.first].summary, summary);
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

std::uint32_t WaitTable::add_transaction(NodeId node, const TransactionEntry& part) {
  const auto [transaction, is_new] =
      transaction_indexes_.try_emplace({part.id.origin, part.id.sequence}, transactions_.size());
  if (is_new) {
    transactions_.push_back({part, node});
  }
  add_part(node, part, transaction->second);
  return transaction->second;
}

void WaitTable::add_part(NodeId node, const TransactionEntry& part,
                         std::uint32_t transaction_index) {
  auto& [summary, first_node] = transactions_[transaction_index];
  if (node == first_node && part.part_index == summary.part_index) {
    return;
  }
  NodeMask& nodes = part_nodes_[{transaction_index, part.part_index}];
  if ((nodes & get_node_bit(node)) == 0) {
    nodes |= get_node_bit(node);
    merge_summary(summary, part);
  }
}

ReportedLock& WaitTable::append_lock(NodeId node, const LockEntry& entry,
                                     std::uint32_t transaction_index,
                                     std::uint32_t resource_index) {
  ++resources_[resource_index].lock_count;
  locks_.push_back({entry.lock, node, transaction_index, resource_index, false, entry.held_mode});
  return locks_.back();
}

}  // namespace interlock::deadlock
