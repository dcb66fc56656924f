#include "recovery/orphan_locks.hpp"

#include <algorithm>

#include "base/status_macros.hpp"

namespace interlock {

bool OrphanLocks::orphan_lock(LockId id) {
  const PoolIndex lock = table_.find_lock(id);
  if (lock == 0 || !table_[lock].is_persistent || table_[lock].held_mode <= Mode::NL) {
    return false;
  }
  if (table_[lock].request != 0) {
    requester_.get_completer().fail_request(lock, StatusCode::cancelled);
  }
  publisher_.publish_orphan(lock);
  table_.mark_orphaned(lock);
  return true;
}

Status OrphanLocks::end_transaction(TransactionHandle handle, const ReleaseOptions& options,
                                    EventTarget target) {
  INTERLOCK_RETURN_IF_ERROR(requester_.get_transactions().prepare_end(handle));
  ending_transactions_.push_back(
      {handle, options, target,
       list_persistent_locks(table_.get_transactions().find_transaction(handle))});
  continue_ending();
  return {};
}

void OrphanLocks::continue_ending() {
  EndingTransaction& ending = ending_transactions_.back();
  for (std::uint32_t count = 0; count < context_.slice_size && !ending.locks.empty(); ++count) {
    orphan_lock(ending.locks.back());
    ending.locks.pop_back();
  }
  if (ending.locks.empty()) {
    static_cast<void>(requester_.get_transactions().end_transaction(ending.handle, ending.options,
                                                                    ending.target));
    ending_transactions_.pop_back();
  }
}

std::vector<LockId> OrphanLocks::list_persistent_locks(PoolIndex transaction) const {
  std::vector<LockId> locks;
  const auto select_lock = [&](PoolIndex lock) {
    if (table_[lock].is_persistent && table_[lock].transaction == transaction &&
        !table_[lock].is_attached) {
      locks.push_back(table_.get_lock_id(lock));
    }
  };
  // Reads the shorter list, since a transaction may have millions of other locks.
  const TransactionRecord& record = table_.get_transactions()[transaction];
  if (const auto& entries = registry_.get_locks(context_.self);
      entries.size() < record.lock_count) {
    for (const auto& [key, entry] : entries) {
      select_lock(table_.find_record(entry.lock));
    }
  } else {
    record.active_locks.visit_all(table_.get_locks(), select_lock);
    record.granted_locks.visit_all(table_.get_locks(), select_lock);
  }
  return locks;
}

// It bypasses flow control and max_lock_count, since waiters behind its predecessor may fill both.
PoolIndex OrphanLocks::create_unsent_lock(LockRequest request) {
  request.options.persistent = request.options.no_wait = true;
  const PoolIndex lock = table_.create_lock(request.name);
  table_.assign_lock(lock, request,
                     table_.get_transactions().find_transaction(request.transaction));
  table_.get_request(lock).request.flags |= kAdoption;
  table_.set_request_state(lock, RequestState::admitted);
  requester_.get_completer().count_request(lock);
  return lock;
}

void OrphanLocks::send_adoption(PoolIndex lock, Predecessor predecessor) {
  publisher_.set_predecessor(lock, std::move(predecessor));
  requester_.get_link().send_acquire(lock, requester_.get_link().find_route(lock));
}

Result<LockId> OrphanLocks::request_adoption(const LockRequest& request) {
  INTERLOCK_RETURN_IF_ERROR(requester_.validate_request(request));
  if (request.options.adopt_orphan) {
    const LockId id = table_.get_lock_id(create_unsent_lock(request));
    publisher_.get_barrier().start_barrier([this, id] { select_orphan(id); });
    return id;
  }
  std::optional<Predecessor> predecessor;
  registry_.visit_locks({request.name}, [&](MemberId owner, const PersistentLock& entry) {
    if (!context_.view.contains(owner) && !entry.is_orphan &&
        is_at_least(request.mode, entry.mode) && !publisher_.is_claimed({owner, entry.lock})) {
      predecessor = {Predecessor::Kind::retained, owner, entry};
    }
  });
  if (!predecessor) {
    return requester_.request_lock(request);
  }
  const PoolIndex lock = create_unsent_lock(request);
  send_adoption(lock, *std::move(predecessor));
  return table_.get_lock_id(lock);
}

void OrphanLocks::select_orphan(LockId id) {
  const PoolIndex lock = table_.find_lock(id);
  if (lock == 0) {
    return;
  }
  const TransactionId transaction = table_.get_transactions().get_transaction_id(lock);
  const auto get_rank = [&](MemberId owner, const PersistentLock& entry) {
    return std::pair(entry.transaction == transaction, context_.view.contains(owner));
  };
  std::optional<Predecessor> best;
  registry_.visit_orphans(
      {table_[lock].name.get_view()}, [&](MemberId owner, const PersistentLock& entry) {
        if (entry.mode == table_.get_request(lock).request.mode &&
            !publisher_.is_claimed({owner, entry.lock}) &&
            (!best || get_rank(owner, entry) > get_rank(best->owner, best->entry))) {
          best = {Predecessor::Kind::orphan, owner, entry};
        }
      });
  if (best && context_.view.contains(best->owner)) {
    send_adoption(lock, *std::move(best));
  } else {
    requester_.get_completer().fail_request(lock,
                                            best ? StatusCode::retryable : StatusCode::conflict);
  }
}

void OrphanLocks::release_orphan(LockId id, bool is_purge) {
  if (const PoolIndex lock = table_.find_lock(id); lock != 0 && publisher_.is_orphan(lock)) {
    requester_.get_link().mark_awaited(lock);
    requester_.get_completer().release_lock(lock, /*invalidate_value=*/is_purge, 0);
  }
}

void OrphanLocks::handle_end(MemberId sender, const PersistentLockEnd& end) {
  registry_.handle_message(sender, end);
  if (end.lock.owner == context_.self) {
    release_orphan(end.lock.lock, /*is_purge=*/false);
  }
}

LockDescription OrphanLocks::describe_lock(PoolIndex lock) const {
  LockDescription description = table_.describe_lock(lock);
  description.is_orphan = publisher_.is_orphan(lock);
  if (const PersistentLock* entry =
          description.is_orphan
              ? registry_.find_lock({context_.self, description.lock}, description.name)
              : nullptr) {
    description.transaction = entry->transaction;
    description.label = entry->label;
  }
  return description;
}

bool OrphanLocks::discard_retained_locks(MemberId departed, std::string_view name) {
  bool has_orphan = false;
  std::vector<LockId> locks;
  registry_.visit_locks({name}, [&](MemberId owner, const PersistentLock& entry) {
    has_orphan = has_orphan || (owner == departed && entry.is_orphan);
    if (owner == departed && !entry.is_orphan) {
      locks.push_back(entry.lock);
    }
  });
  for (const LockId lock : locks) {
    registry_.publish_end({{departed, lock}, std::string(name)});
  }
  return !has_orphan;
}

bool OrphanLocks::has_equal_orphan(const PersistentLock& entry) const {
  return std::ranges::any_of(registry_.list_equal_orphans(entry), [this](LockReference orphan) {
    return context_.view.contains(orphan.owner) &&
           !context_.view.is_demoted(get_node(orphan.owner));
  });
}

bool OrphanLocks::inherit_locks(MemberId departed) {
  const PersistentLockRegistry::Locks& locks = registry_.get_locks(departed);
  if (publisher_.has_claimed_lock(departed)) {
    return false;
  }
  std::uint32_t count = 0;
  for (auto next = locks.begin(); next != locks.end() && count < context_.slice_size;) {
    const PersistentLock& entry = next++->second;
    if (has_equal_orphan(entry)) {
      registry_.publish_end({{departed, entry.lock}, entry.name});
    } else {
      send_adoption(create_unsent_lock({.name = entry.name, .mode = entry.mode}),
                    {Predecessor::Kind::inherited, departed, entry});
      ++count;
    }
  }
  return locks.empty();
}

}  // namespace interlock
