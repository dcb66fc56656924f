// The methods of OrphanLocks through which a recovery handler takes over a retained lock.
//
// Its request has only a name, a mode and a transaction. It replaces a persistent lock only if
// those identify one. Otherwise it gets a plain lock, and each persistent lock stays retained and
// becomes an orphan later: an extra orphan can be purged, but a lost lock cannot be restored.
#include "recovery/orphan_locks.hpp"

namespace interlock {

Result<LockId> OrphanLocks::adopt_retained_lock(const LockRequest& request) {
  const StatusCode status = check_retained_entries(request);
  const PersistentLock* const predecessor =
      status == StatusCode::ok ? select_predecessor(request) : nullptr;
  const bool is_plain = status == StatusCode::ok && predecessor == nullptr;
  Result<LockId> id = is_plain ? requester_.request_lock(request)
                               : Result(table_.get_lock_id(create_unsent_lock(request)));
  if (id.is_ok() && !context_.view.departures.empty()) {
    handler_locks_.emplace(HashedName(request.name).hash, *id);
  }
  if (is_plain) {
    return id;
  }
  const PoolIndex lock = table_.find_lock(*id);
  if (predecessor == nullptr) {
    requester_.get_completer().fail_request(lock, status);
  } else if (const LockReference holder = predecessor->key.holder;
             context_.view.contains(holder.owner)) {
    publisher_.set_predecessor(lock, *predecessor, /*is_orphan=*/false);
    context_.send(holder.owner, OrphanClaim{holder.lock, *id});
  } else {
    PersistentLock retained_lock = *predecessor;
    retained_lock.is_orphan = false;  // The recoverer of its keeper needs no claim.
    publisher_.set_predecessor(lock, retained_lock, /*is_orphan=*/false);
    send_acquire(lock);
  }
  return id;
}

// Only its recoverer can keep a conflicting entry from becoming an orphan beside the adopted lock.
StatusCode OrphanLocks::check_retained_entries(const LockRequest& request) {
  for (const Departure& departure : context_.view.departures) {
    if ((registry_.get_locks(departure.member).get_modes(request.name) &
         get_conflict_mask(request.mode)) == 0) {
      continue;
    }
    const PersistentLockRegistry::Entries entries = list_locks(departure.member, request.name);
    visited_entry_count_ += entries.size();
    for (const PersistentLock* entry : entries) {
      if ((get_conflict_mask(request.mode) & get_mode_bit(entry->mode)) == 0) {
        continue;
      }
      if (has_adopter(*entry)) {
        return StatusCode::conflict;
      }
      if (!recoveries_.contains(departure.member) ||
          (entry->is_orphan && (entry->transaction != find_joined_transaction(request) ||
                                !try_synchronize_locks(departure.member)))) {
        return StatusCode::retryable;
      }
    }
  }
  return StatusCode::ok;
}

void OrphanLocks::visit_adoptable_locks(MemberId departed, const OrphanFilter& filter,
                                        const PersistentLockTable::Visitor& visit) {
  const auto visit_retained_lock = [&](const PersistentLock& entry) {
    ++visited_entry_count_;
    // Only its transaction identifies an orphan that `departed` kept, which is in none of its logs.
    const bool is_skipped =
        entry.is_orphan && (!filter.transaction || !try_synchronize_locks(departed) ||
                            registry_.list_holders(entry.key).size() != 1);
    return is_skipped || visit(entry);
  };
  if (!registry_.get_locks(departed).visit_entries(filter.name, filter.transaction,
                                                   visit_retained_lock)) {
    return;
  }
  for (const PersistentLock* orphan : list_handler_orphans(departed, filter)) {
    if (!visit(*orphan)) {
      return;
    }
  }
}

PersistentLockRegistry::Entries OrphanLocks::list_handler_orphans(MemberId departed,
                                                                  const OrphanFilter& filter) {
  const auto was_adopted = [&](const PersistentLock& orphan) {
    ++visited_entry_count_;
    return orphan.is_orphan && registry_.has_tombstone(departed, orphan.key) &&
           !registry_.has_departed_holder(orphan.key);
  };
  return registry_.list_orphans(filter, {}, UINT32_MAX, was_adopted, /*includes_departed=*/false);
}

bool OrphanLocks::has_conflicting_entry(const PersistentLockKey& key, Mode mode) const {
  const auto is_conflicting = [&](const PersistentLock* entry) {
    return entry->key.id != key.id && (get_conflict_mask(mode) & get_mode_bit(entry->mode)) != 0;
  };
  return std::ranges::any_of(context_.view.departures, [&](const Departure& departure) {
    return std::ranges::any_of(list_locks(departure.member, key.name), is_conflicting);
  });
}

std::optional<TransactionId> OrphanLocks::find_joined_transaction(
    const LockRequest& request) const {
  const TransactionTable& transactions = table_.get_transactions();
  const PoolIndex index = transactions.find_transaction(request.transaction);
  return index != 0 && transactions[index].is_joined ? std::optional(transactions[index].id)
                                                     : std::nullopt;
}

// A plain CR or PR is not retained, so only a listing shows that the handler means the persistent
// one. The same holds for CW while the handler has several recoveries, since each of their members
// may have logged that mode.
bool OrphanLocks::matches_by_name(MemberId departed, const PersistentLock& entry, Mode mode) const {
  const auto is_running = [](const auto& recovery) { return !recovery.second.is_completed; };
  return can_write_value(entry.mode) ||
         (entry.mode == mode &&
          (departed == last_listed_member_ ||
           (mode == Mode::CW && std::ranges::count_if(recoveries_, is_running) == 1)));
}

// Without a joined transaction, Master::adopt_lock() refuses the result if a plain lock matches
// too.
const PersistentLock* OrphanLocks::select_predecessor(const LockRequest& request) {
  const std::optional<TransactionId> transaction = find_joined_transaction(request);
  const PersistentLock* own_lock = nullptr;
  const PersistentLock* other_lock = nullptr;
  bool is_ambiguous = false;
  for (const auto& [departed, recovery] : recoveries_) {
    if (recovery.is_completed) {
      continue;
    }
    const auto compare_entry = [&, departed = departed](const PersistentLock& entry) {
      if (!is_at_least(request.mode, entry.mode) || has_adopter(entry)) {
        return true;
      }
      if (transaction == entry.transaction) {
        own_lock = own_lock == nullptr || entry.mode > own_lock->mode ? &entry : own_lock;
        return own_lock->mode != request.mode;
      }
      if (matches_by_name(departed, entry, request.mode)) {
        is_ambiguous |= other_lock != nullptr && other_lock->transaction != entry.transaction;
        other_lock = &entry;
      }
      return !is_ambiguous;
    };
    visit_adoptable_locks(departed, {request.name, transaction}, compare_entry);
  }
  const PersistentLock* const lock = own_lock != nullptr || is_ambiguous ? own_lock : other_lock;
  // Otherwise the handler's failure would leave two incompatible orphans.
  return lock != nullptr && lock->mode != request.mode &&
                 has_conflicting_entry(lock->key, request.mode)
             ? nullptr
             : lock;
}

bool OrphanLocks::has_conflicting_adoption(std::string_view name, Mode mode) const {
  const std::uint64_t hash = HashedName(name).hash;
  for (auto entry = handler_locks_.lower_bound({hash, LockId::none});
       entry != handler_locks_.end() && entry->first == hash; ++entry) {
    const PoolIndex lock = table_.find_lock(entry->second);
    if (lock == 0 || table_[lock].name.get_view() != name || publisher_.is_orphan(lock)) {
      continue;
    }
    const std::optional<Mode> held_mode = table_[lock].held_mode;
    if ((get_conflict_mask(held_mode ? *held_mode : table_.get_request(lock).request.mode) &
         get_mode_bit(mode)) != 0) {
      return true;
    }
  }
  return false;
}

}  // namespace interlock
