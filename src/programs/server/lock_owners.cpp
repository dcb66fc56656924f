#include "server/lock_owners.hpp"

#include <fmt/core.h>

#include <utility>

#include "base/status_macros.hpp"
#include "server/limits.hpp"

namespace interlock::server {

void LockOwners::record_queued_event(ClientLock& record) {
  if (!record.is_transactional) {
    record.is_queued = true;
    add_contended_lock(record);
  }
}

void LockOwners::record_blocking_event(ClientLock& record) {
  if (!record.is_transactional && !std::exchange(record.has_blocked, true)) {
    add_contended_lock(record);
  }
}

void LockOwners::add_contended_lock(const ClientLock& record) {
  if (record.owner == kNoOwner || !(record.is_queued || record.has_blocked)) {
    return;
  }
  Owner& owner = owners_[record.owner];
  if (record.is_queued) {
    owner.queued_locks.insert(record.lock);
  }
  if (record.has_blocked) {
    owner.blocking_locks.insert(record.lock);
  }
  if (!owner.attached_locks.contains(record.lock)) {
    owner.unattached_locks.insert(record.lock);
  }
  changed_owners_.insert(record.owner);
}

RetryCause LockOwners::end_queued_request(ClientLock& record) {
  record.is_queued = false;
  if (const auto entry = owners_.find(record.owner); entry != owners_.end()) {
    entry->second.queued_locks.erase(record.lock);
    if (!record.has_blocked) {
      entry->second.unattached_locks.erase(record.lock);
    }
    trim_owner(entry);
  }
  const auto refusal = refused_requests_.extract(record.lock);
  return refusal ? refusal.mapped() : RetryCause::none;
}

void LockOwners::remove_notxn_lock(ClientLock& record) {
  explicit_attachments_.erase(record.lock);
  refused_requests_.erase(record.lock);
  remove_from_owner(record);
}

void LockOwners::remove_from_owner(const ClientLock& record) {
  if (const auto entry = owners_.find(record.owner); entry != owners_.end()) {
    Owner& owner = entry->second;
    for (std::set<LockId>* locks : {&owner.blocking_locks, &owner.queued_locks,
                                    &owner.attached_locks, &owner.unattached_locks}) {
      locks->erase(record.lock);
    }
    trim_owner(entry);
  }
}

void LockOwners::detach_from_owner(const ClientLock& record) {
  const auto entry = owners_.find(record.owner);
  if (entry != owners_.end() && entry->second.attached_locks.erase(record.lock) != 0) {
    Transaction& transaction =
        entry->second.transaction ? *entry->second.transaction : *connection_transaction_;
    static_cast<void>(transaction.detach(record.lock));  // It fails only if the lock has ended.
  }
}

void LockOwners::trim_owner(OwnerMap::iterator entry) {
  const Owner& owner = entry->second;
  if (!owner.queued_locks.empty()) {
    return;
  }
  if (owner.transaction) {
    reset_attachments(entry->first);
  }
  if (owner.blocking_locks.empty() && owner.attached_locks.empty()) {
    changed_owners_.erase(entry->first);
    owners_.erase(entry);
  }
}

void LockOwners::reset_attachments(OwnerId id) {
  if (const auto entry = owners_.find(id); entry != owners_.end()) {
    Owner& owner = entry->second;
    owner.transaction.reset();
    owner.attached_locks.clear();
    owner.unattached_locks = owner.blocking_locks;
    owner.unattached_locks.insert(owner.queued_locks.begin(), owner.queued_locks.end());
    changed_owners_.insert(id);
  }
}

void LockOwners::set_owner(ClientLock& record, OwnerId owner) {
  if (record.owner != owner) {
    detach_from_owner(record);
    remove_from_owner(record);
    record.owner = owner;
    add_contended_lock(record);
  }
}

void LockOwners::set_transaction_owner(Transaction& transaction, OwnerId owner) {
  if (owner == transaction_owner_) {
    return;
  }
  if (const auto entry = owners_.find(transaction_owner_); entry != owners_.end()) {
    for (const LockId lock : entry->second.attached_locks) {
      static_cast<void>(transaction.detach(lock));
    }
  }
  reset_attachments(std::exchange(transaction_owner_, owner));
  reset_attachments(owner);
  connection_transaction_ = owner == kNoOwner ? nullptr : &transaction;
}

Status LockOwners::attach_lock(Transaction& transaction, ClientLock& record) {
  detach_from_owner(record);
  Status status = transaction.attach(record.lock);
  if (status.is_ok()) {
    explicit_attachments_.emplace(record.lock, &record);
  } else {
    add_contended_lock(record);
  }
  return status;
}

Status LockOwners::detach_lock(Transaction& transaction, ClientLock& record) {
  if (!explicit_attachments_.contains(record.lock)) {
    return {StatusCode::invalid_argument, fmt::format("lock {} is not attached to this transaction",
                                                      static_cast<std::uint64_t>(record.lock))};
  }
  INTERLOCK_RETURN_IF_ERROR(transaction.detach(record.lock));
  explicit_attachments_.erase(record.lock);
  add_contended_lock(record);
  return {};
}

void LockOwners::record_transaction_end() {
  connection_transaction_ = nullptr;
  reset_attachments(std::exchange(transaction_owner_, kNoOwner));
  for (const auto& [lock, record] : explicit_attachments_) {
    add_contended_lock(*record);
  }
  explicit_attachments_.clear();
}

Transaction* LockOwners::prepare_transaction(OwnerMap::iterator entry, Node& node,
                                             const OptionsFactory& make_options) {
  Owner& owner = entry->second;
  if (entry->first == transaction_owner_) {
    return connection_transaction_;
  }
  if (!owner.transaction && !owner.queued_locks.empty() && owner.unattached_locks.size() > 1) {
    Result<Transaction> transaction = node.begin_transaction(make_options(++transaction_count_));
    if (transaction.is_ok()) {
      owner.transaction = std::move(*transaction);
      owner.transaction_number = transaction_count_;
    } else {
      for (const LockId lock : owner.queued_locks) {
        if (refused_requests_.emplace(lock, transaction.get_status().get_retry_cause()).second) {
          static_cast<void>(node.cancel(lock));
        }
      }
    }
  }
  return owner.transaction ? &*owner.transaction : nullptr;
}

void LockOwners::run_slice(Node& node, const OptionsFactory& make_options) {
  for (std::size_t count = 0; count < kMaxAttachmentsPerSlice && has_work(); ++count) {
    const auto entry = owners_.find(*changed_owners_.begin());
    Owner& owner = entry->second;
    Transaction* const transaction = prepare_transaction(entry, node, make_options);
    if (transaction == nullptr || owner.unattached_locks.empty()) {
      changed_owners_.erase(entry->first);
      trim_owner(entry);
      continue;
    }
    const LockId lock = owner.unattached_locks.extract(owner.unattached_locks.begin()).value();
    // It fails only if the lock has ended.
    if (!explicit_attachments_.contains(lock) && transaction->attach(lock).is_ok()) {
      owner.attached_locks.insert(lock);
    }
  }
}

std::optional<TransactionId> LockOwners::find_transaction_id(
    const std::function<bool(std::uint64_t number)>& is_selected) const {
  for (const auto& [id, owner] : owners_) {
    if (owner.transaction && is_selected(owner.transaction_number)) {
      return owner.transaction->get_id();
    }
  }
  return std::nullopt;
}

}  // namespace interlock::server
