#include "recovery/orphan_locks.hpp"

#include <algorithm>

#include "base/status_macros.hpp"

namespace interlock {
namespace {

constexpr Duration kRetryDelay = std::chrono::microseconds(500);
// Keeps many waiting adoptions from saturating the engine.
constexpr Duration kRetryDelayPerTask = std::chrono::microseconds(50);
// An inheritance takes two round trips: the grant and the barrier. All recoveries share the limit.
constexpr std::size_t kMaxPendingSliceCount = 8;
// A lock costs its inheritor about ten ordinary requests, and a slow inheritor is demoted.
constexpr std::uint32_t kMaxInheritedSliceSize = 128;

}  // namespace

// A second holder is an adopter, or a failed one whose recovery decides the outcome.
bool OrphanLocks::is_available(PoolIndex lock) const {
  return lock != 0 && publisher_.is_orphan(lock) && !claims_.contains(table_.get_lock_id(lock)) &&
         registry_.list_holders(publisher_.find_entry(lock)->key).size() == 1 &&
         registry_.get_locks(context_.self).contains(publisher_.find_entry(lock)->key);
}

void OrphanLocks::handle_message(MemberId sender, const OrphanClaim& claim) {
  const LockReference adopter{sender, claim.adopter};
  if (!claim.is_withdrawal) {
    const bool is_accepted = is_available(table_.find_lock(claim.orphan));
    if (is_accepted) {
      claims_[claim.orphan] = adopter;
      publisher_.record_claim(table_.find_lock(claim.orphan));
    }
    context_.send(sender, OrphanClaimReply{claim.adopter, is_accepted});
  } else if (const auto entry = claims_.find(claim.orphan);
             entry != claims_.end() && entry->second == adopter) {
    claims_.erase(entry);
    publisher_.record_withdrawal(table_.find_lock(claim.orphan));
  }
}

std::optional<LockDetails> OrphanLocks::purge_orphan(LockId id) {
  const PoolIndex lock = table_.find_lock(id);
  if (!is_available(lock)) {
    return std::nullopt;
  }
  LockDetails details = describe_orphan(*publisher_.find_entry(lock));
  release_orphan(lock, /*invalidate_value=*/true);
  return details;
}

void OrphanLocks::handle_message(MemberId sender, const PersistentLockEnd& end) {
  registry_.handle_message(sender, end);
  if (const PoolIndex lock = table_.find_lock(end.key.holder.lock);
      end.key.holder.owner == context_.self && lock != 0 && publisher_.is_orphan(lock)) {
    release_orphan(lock, /*invalidate_value=*/false);
  }
}

void OrphanLocks::release_orphan(PoolIndex lock, bool invalidate_value) {
  claims_.erase(table_.get_lock_id(lock));
  requester_.get_link().mark_awaited(lock);
  requester_.get_completer().release_lock(lock, {.invalidate_value = invalidate_value}, 0);
}

// A claim is void once its keeper has departed. This node reveals that before it answers the
// recoverer's barrier, so the recoverer never inherits an orphan that an adopter can still get.
void OrphanLocks::begin_epoch() {
  const View& view = context_.view;
  for (const PoolIndex lock : publisher_.list_claimants()) {
    if (!view.contains(publisher_.find_predecessor(lock)->key.holder.owner)) {
      requester_.get_completer().fail_request(lock, StatusCode::retryable);
    }
  }
  if (!claims_.empty()) {
    // After the barrier, the registry has the entry of each departed adopter that published one.
    barrier_.start_barrier([this, &view] {
      std::erase_if(claims_, [&](const auto& claim) { return !view.contains(claim.second.owner); });
    });
  }
  const auto is_recovered = [&](const auto& entry) { return !view.has_departure(entry.first); };
  std::erase_if(recoveries_, is_recovered);
  std::erase_if(barrier_numbers_, is_recovered);
}

// It bypasses flow control and max_lock_count, since waiters behind its predecessor may fill both.
PoolIndex OrphanLocks::create_unsent_lock(LockRequest request) {
  request.options.persistent = request.options.no_wait = true;
  request.options.fail_if_retained = request.options.adopt_orphan;
  const PoolIndex lock = table_.create_lock(request.name);
  table_.assign_lock(lock, request,
                     table_.get_transactions().find_transaction(request.transaction));
  table_.get_request(lock).request.flags |= kAdoption;
  table_.set_request_state(lock, RequestState::admitted);
  requester_.get_completer().count_request(lock);
  return lock;
}

void OrphanLocks::send_acquire(PoolIndex lock) {
  requester_.get_link().send_acquire(lock, requester_.get_link().find_route(lock));
}

Result<LockId> OrphanLocks::request_adoption(const LockRequest& request) {
  INTERLOCK_RETURN_IF_ERROR(requester_.validate_request(request));
  if (request.options.adopt_orphan) {
    const LockId id = table_.get_lock_id(create_unsent_lock(request));
    schedule_after_barrier([this, id] { claim_orphan(id); });
    return id;
  }
  return adopt_retained_lock(request);
}

void OrphanLocks::claim_orphan(LockId id) {
  const PoolIndex lock = table_.find_lock(id);
  if (lock == 0) {
    return;
  }
  const Mode mode = table_.get_request(lock).request.mode;
  bool has_contended_orphan = false;
  bool has_retained_orphan = false;
  // The confirmation of such an adoption may wait for this one.
  const auto is_granted_to_transaction = [&](const PersistentLock& orphan) {
    const LockReference holder = orphan.key.holder;
    const PoolIndex adopter = orphan.is_unconfirmed && holder.owner == context_.self
                                  ? PoolIndex{table_.find_lock(holder.lock)}
                                  : 0;
    return adopter != 0 && table_[lock].transaction != 0 &&
           table_[adopter].transaction == table_[lock].transaction;
  };
  const auto is_claimable = [&](const PersistentLock& orphan) {
    ++visited_entry_count_;
    if (orphan.mode != mode || is_granted_to_transaction(orphan)) {
      return false;
    }
    const bool is_retained = registry_.is_retained(orphan.key);
    (is_retained ? has_retained_orphan : has_contended_orphan) = true;
    return !is_retained && !orphan.is_unconfirmed && !has_adopter(orphan);
  };
  OrphanFilter filter{table_[lock].name.get_view(),
                      table_.get_transactions().get_transaction_id(lock)};
  const auto find_orphan = [&](const PersistentLockKey& cursor) {
    PersistentLockRegistry::Entries entries =
        registry_.list_orphans(filter, cursor, 1, is_claimable, /*includes_departed=*/false);
    has_retained_orphan =
        has_retained_orphan || (entries.empty() && has_departed_entry(filter, mode));
    return entries;
  };
  PersistentLockRegistry::Entries orphans = find_orphan({});
  if (!has_contended_orphan && !has_retained_orphan) {
    // The first search skips the orphans of this node's other pending adoptions.
    filter.transaction.reset();
    orphans = find_orphan(last_claimed_orphan_.get_key());
    orphans = orphans.empty() ? find_orphan({}) : orphans;
  }
  if (!orphans.empty()) {
    const PersistentLockKey& key = orphans.front()->key;
    last_claimed_orphan_.set_key(key);
    publisher_.set_predecessor(lock, *orphans.front(), /*is_orphan=*/false);
    context_.send(key.holder.owner, OrphanClaim{key.holder.lock, id});
  } else if (has_contended_orphan) {
    schedule_retry([this, id] { claim_orphan(id); });
  } else {
    requester_.get_completer().fail_request(
        lock, has_retained_orphan ? StatusCode::retryable : StatusCode::conflict);
  }
}

bool OrphanLocks::has_departed_entry(const OrphanFilter& filter, Mode mode) {
  const auto has_other_mode = [&](const PersistentLock& entry) {
    ++visited_entry_count_;
    return entry.mode != mode;
  };
  return std::ranges::any_of(context_.view.departures, [&](const Departure& departure) {
    const PersistentLockTable& locks = registry_.get_locks(departure.member);
    return (locks.get_modes(filter.name) & get_mode_bit(mode)) != 0 &&
           !locks.visit_entries(filter.name, filter.transaction, has_other_mode);
  });
}

// The accepted adopter may still be cancelled, so a refusal does not prove that the orphan is gone.
void OrphanLocks::handle_message(MemberId /*sender*/, const OrphanClaimReply& reply) {
  const PoolIndex lock = table_.find_lock(reply.adopter);
  if (lock == 0) {
    return;
  }
  if (!publisher_.has_claim(lock) || table_[lock].binding.get_state() != Binding::unsent) {
    throw ProtocolError("a reply to a claim names a lock that awaits none");
  }
  reply.is_accepted ? send_acquire(lock) : static_cast<void>(publisher_.handle_refusal(lock));
}

void OrphanLocks::publish_labels(TransactionHandle handle) {
  const PoolIndex index = table_.get_transactions().find_transaction(handle);
  if (index == 0 || registry_.get_locks(context_.self).get_entries().empty()) {
    return;
  }
  LabelScan& scan = label_scans_[index];
  if (scan.transaction != handle) {
    scan = {handle};
  }
  scan.needs_another_pass = scan.cursor != 0U;
  if (!is_label_slice_scheduled_) {
    publish_label_slice();
  }
}

void OrphanLocks::publish_label_slice() {
  const TransactionTable& transactions = table_.get_transactions();
  bool has_sent_message = false;
  for (std::uint64_t count = 0; count < context_.slice_size && !label_scans_.empty(); ++count) {
    auto entry = label_scans_.upper_bound(last_label_scan_);
    entry = entry != label_scans_.end() ? entry : label_scans_.begin();
    last_label_scan_ = entry->first;
    const PoolIndex transaction = transactions.find_transaction(entry->second.transaction);
    if (transaction != 0) {
      has_sent_message |= advance_label_scan(entry->second, transaction);
      count += transactions[transaction].lock_count;
    }
    if (transaction == 0 || !entry->second.cursor) {
      label_scans_.erase(entry);
    }
  }
  is_label_slice_scheduled_ = has_sent_message || !label_scans_.empty();
  const Task publish_next_slice = [this] { publish_label_slice(); };
  if (has_sent_message) {
    schedule_after_barrier(publish_next_slice);
  } else if (is_label_slice_scheduled_) {
    schedule_task(publish_next_slice);
  }
}

// A transaction's lists change between slices, so a large one is found by a scan of the pool.
bool OrphanLocks::advance_label_scan(LabelScan& scan, PoolIndex transaction) {
  bool has_sent_message = false;
  const auto publish_label = [&](PoolIndex lock) {
    has_sent_message |= table_[lock].transaction == transaction && publisher_.publish_label(lock);
  };
  if (const TransactionRecord& record = table_.get_transactions()[transaction];
      record.lock_count <= context_.slice_size) {
    record.granted_locks.visit_all(table_.get_locks(), publish_label);
    record.active_locks.visit_all(table_.get_locks(), publish_label);
    scan.cursor.reset();
    return has_sent_message;
  }
  scan.cursor =
      table_.get_locks().scan(scan.cursor.value_or(0), context_.slice_size, publish_label);
  if (!scan.cursor && std::exchange(scan.needs_another_pass, false)) {
    scan.cursor = 0;
  }
  return has_sent_message;
}

LockDescription OrphanLocks::describe_lock(PoolIndex lock) const {
  LockDescription description = table_.describe_lock(lock);
  if (const PersistentLock* const entry = publisher_.find_entry(lock)) {
    description.original_transaction = entry->transaction;
    description.is_orphan = publisher_.is_orphan(lock);
    if (description.is_orphan) {
      description.transaction = entry->transaction;
      description.label = entry->label;
    }
  }
  return description;
}

bool OrphanLocks::try_synchronize_locks(MemberId departed) {
  const auto [entry, is_new] = barrier_numbers_.try_emplace(departed);
  if (is_new) {
    entry->second = barrier_.start_barrier([] {});
  }
  return barrier_.has_passed(entry->second);
}

bool OrphanLocks::try_begin_recovery(MemberId departed) {
  recoveries_.try_emplace(departed);
  return try_synchronize_locks(departed) || registry_.has_delivered_locks(departed);
}

PersistentLockRegistry::Entries OrphanLocks::list_locks(MemberId owner,
                                                        std::string_view name) const {
  const PersistentLockTable::Entries& locks = registry_.get_locks(owner).get_entries();
  PersistentLockRegistry::Entries entries;
  for (auto entry = locks.lower_bound({name}); entry != locks.end() && entry->key.name == name;
       ++entry) {
    entries.push_back(&*entry);
  }
  return entries;
}

// The survivors have the same entries whether the adopter has received its grant or not. Ending one
// could lose a lock that the adopter never had, or leave the other to return as an orphan.
bool OrphanLocks::has_interrupted_adoption(MemberId departed, std::string_view name) {
  const auto is_interrupted = [&](const PersistentLock* entry) {
    // A failed recoverer's orphan succeeds the entry of a first holder, and ends with it.
    const auto ends_with_entry = [&](const PersistentLock* holder) {
      return holder == entry || (entry->key.id == entry->key.holder && holder->is_orphan &&
                                 !context_.view.contains(holder->key.holder.owner));
    };
    return !entry->is_orphan &&
           (entry->is_unconfirmed || registry_.has_unrepaired_predecessor(entry->key) ||
            !std::ranges::all_of(registry_.list_holders(entry->key), ends_with_entry));
  };
  return !list_handler_orphans(departed, {name}).empty() ||
         std::ranges::any_of(list_locks(departed, name), is_interrupted);
}

bool OrphanLocks::discard_retained_locks(MemberId departed, std::string_view name) {
  for (const PersistentLock* entry : list_locks(departed, name)) {
    if (!entry->is_orphan) {
      for (const PersistentLock* holder : registry_.list_holders(entry->key)) {
        if (holder->key.holder.owner != departed) {
          registry_.publish_end({holder->key});
        }
      }
      registry_.publish_end({entry->key});
    }
  }
  return list_locks(departed, name).empty();
}

bool OrphanLocks::inherit_locks(MemberId departed, bool must_wait) {
  const PersistentLockTable::Entries& locks = registry_.get_locks(departed).get_entries();
  auto& [cursor, pending_slices, is_completed] = recoveries_.at(departed);
  is_completed = true;
  if (locks.empty() || must_wait || !try_synchronize_locks(departed) || !can_inherit_slice_) {
    return locks.empty();
  }
  while (!pending_slices.empty() && !publisher_.has_adopter(pending_slices.front())) {
    pending_slices.pop_front();
  }
  const std::uint32_t slice_size = std::min(context_.slice_size, kMaxInheritedSliceSize);
  auto next = locks.upper_bound(cursor.get_key());
  if (next == locks.end() && pending_slices.empty()) {
    next = locks.begin();  // Repeats the requests that have failed.
  }
  if (next == locks.end() || (!pending_slices.empty() && publisher_.get_adopter_count() >=
                                                             kMaxPendingSliceCount * slice_size)) {
    return false;
  }
  bool has_requested_lock = false;
  bool has_blocked_lock = false;
  for (std::uint32_t count = 0; next != locks.end() && count < slice_size; ++count) {
    if (const PersistentLock& entry = *next++; !has_adopter(entry)) {
      // A recovery handler that has failed too may have adopted the lock in a higher mode.
      Mode mode = entry.mode;
      for (const PersistentLock* holder : registry_.list_holders(entry.key)) {
        mode = combine_modes(mode, holder->mode);
      }
      if (has_conflicting_adoption(entry.key.name, mode)) {
        has_blocked_lock = true;
        continue;
      }
      has_requested_lock = true;
      const PoolIndex lock = create_unsent_lock({.name = entry.key.name, .mode = mode});
      publisher_.set_predecessor(lock, entry, /*is_orphan=*/true);
      send_acquire(lock);
    }
  }
  cursor.set_key(std::prev(next)->key);
  pending_slices.push_back(cursor.get_key().id);
  can_inherit_slice_ = false;
  const Task allow_slice = [this] { can_inherit_slice_ = true; };
  has_blocked_lock && !has_requested_lock ? schedule_retry(allow_slice)
                                          : schedule_task(allow_slice);
  return false;
}

void OrphanLocks::schedule_after_barrier(Task task) {
  barrier_.start_barrier([this, task = std::move(task)] { schedule_task(task); });
}

void OrphanLocks::schedule_retry(Task task) {
  retried_tasks_.push_back(std::move(task));
  retry_time_ =
      retry_time_ == kNever ? context_.now + kRetryDelay : retry_time_ + kRetryDelayPerTask;
}

void OrphanLocks::run_timers() {
  for (const LockId id : std::exchange(publisher_.get_refused_adopters(), {})) {
    const PoolIndex lock = table_.find_lock(id);
    if (lock != 0 && !table_.get_request(lock).request.has_flag(kFailIfRetained)) {
      // adopt_retained_lock() then takes over no persistent lock.
      table_.get_request(lock).request.flags &= ~kPersistent;
      send_acquire(lock);
    } else {
      schedule_retry([this, id] { claim_orphan(id); });
    }
  }
  if (retry_time_ <= context_.now) {
    retry_time_ = kNever;
    barrier_.start_barrier([this, tasks = std::exchange(retried_tasks_, {})] {
      ready_tasks_.insert(ready_tasks_.end(), tasks.begin(), tasks.end());
    });
  }
  if (!has_runnable_task()) {
    return;
  }
  const std::uint64_t cost_limit = get_adoption_cost() + context_.slice_size;
  for (auto count = std::min<std::size_t>(ready_tasks_.size(), context_.get_event_slice_size());
       count != 0 && get_adoption_cost() < cost_limit; --count) {
    const Task task = std::move(ready_tasks_.front());
    ready_tasks_.pop_front();
    task();
  }
}

}  // namespace interlock
