#include "server/lock_groups.hpp"

#include <fmt/core.h>

#include <utility>

#include "base/status_macros.hpp"

namespace interlock::server {

Status LockGroups::extend_group(LockId request_lock, std::span<const LockId> locks, bool is_part,
                                const TransactionFactory& begin_transaction) {
  for (const LockId lock : locks) {
    if (const auto entry = request_locks_.find(lock);
        entry != request_locks_.end() && entry->second != request_lock) {
      return {
          StatusCode::invalid_argument,
          fmt::format("lock {} is in the group of the pending request of lock {}",
                      static_cast<std::uint64_t>(lock), static_cast<std::uint64_t>(entry->second))};
    }
    is_part |= attached_locks_.contains(lock);
  }
  if (const auto entry = groups_.find(request_lock);
      entry == groups_.end() || (is_part && !entry->second.is_part)) {
    INTERLOCK_RETURN_IF_ERROR(replace_transaction(request_lock, is_part, begin_transaction));
  }
  for (const LockId lock : locks) {
    if (request_locks_.emplace(lock, request_lock).second) {
      groups_.at(request_lock).locks.insert(lock);
      attach_to_group(lock);
    }
  }
  return {};
}

Status LockGroups::replace_transaction(LockId request_lock, bool is_part,
                                       const TransactionFactory& begin_transaction) {
  Result<Transaction> transaction = begin_transaction(is_part, ++transaction_count_);
  INTERLOCK_RETURN_IF_ERROR(transaction.get_status());
  Group& group = groups_[request_lock];
  group.transaction = std::move(*transaction);
  group.begin_transaction = begin_transaction;
  group.number = transaction_count_;
  group.is_part = is_part;
  for (const LockId lock : group.locks) {
    attach_to_group(lock);
  }
  return {};
}

void LockGroups::reduce_group(LockId request_lock, std::span<const LockId> locks) {
  const auto entry = groups_.find(request_lock);
  for (const LockId lock : locks) {
    if (entry != groups_.end() && entry->second.locks.erase(lock) != 0) {
      request_locks_.erase(lock);
      if (!attached_locks_.contains(lock)) {
        // It fails only if the lock has ended.
        static_cast<void>(entry->second.transaction.detach(lock));
      }
    }
  }
}

void LockGroups::end_group(LockId request_lock) {
  if (const auto entry = groups_.extract(request_lock)) {
    for (const LockId lock : entry.mapped().locks) {
      request_locks_.erase(lock);
    }
  }
}

std::optional<TransactionId> LockGroups::find_transaction_id(
    const std::function<bool(std::uint64_t number)>& is_selected) const {
  for (const auto& [request_lock, group] : groups_) {
    if (is_selected(group.number)) {
      return group.transaction.get_id();
    }
  }
  return std::nullopt;
}

Status LockGroups::attach_lock(Transaction& transaction, LockId lock) {
  INTERLOCK_RETURN_IF_ERROR(transaction.attach(lock));
  attached_locks_.insert(lock);
  return {};
}

Status LockGroups::detach_lock(Transaction& transaction, LockId lock) {
  INTERLOCK_RETURN_IF_ERROR(transaction.detach(lock));
  attached_locks_.erase(lock);
  attach_to_group(lock);
  return {};
}

void LockGroups::record_transaction_end() {
  for (auto& [request_lock, group] : groups_) {
    if (std::exchange(group.is_part, false)) {
      static_cast<void>(
          replace_transaction(request_lock, /*is_part=*/false, group.begin_transaction));
    }
  }
  for (const LockId lock : std::exchange(attached_locks_, {})) {
    attach_to_group(lock);
  }
}

void LockGroups::attach_to_group(LockId lock) {
  if (const auto entry = request_locks_.find(lock);
      entry != request_locks_.end() && !attached_locks_.contains(lock)) {
    // It fails only if the lock has ended.
    static_cast<void>(groups_.at(entry->second).transaction.attach(lock));
  }
}

}  // namespace interlock::server
