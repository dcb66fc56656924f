#include "requester/persistent_lock_publisher.hpp"

namespace interlock {

PersistentLockPublisher::Publication& PersistentLockPublisher::get_publication(PoolIndex lock) {
  if (const auto entry = publication_indexes_.find(lock); entry != publication_indexes_.end()) {
    return publications_[entry->second];
  }
  const PoolIndex index = publications_.allocate();
  publication_indexes_.emplace(lock, index);
  const LockReference holder{context_.self, table_.get_lock_id(lock)};
  publications_[index].entry.key = {table_[lock].name.get_view(), holder, holder};
  return publications_[index];
}

[[gnu::noinline]] const PersistentLockPublisher::Publication*
PersistentLockPublisher::find_publication(PoolIndex lock) const {
  const auto entry = publication_indexes_.find(lock);
  return entry != publication_indexes_.end() ? &publications_[entry->second] : nullptr;
}

[[gnu::noinline]] const PersistentLock* PersistentLockPublisher::find_entry(PoolIndex lock) const {
  const Publication* const publication = find_publication(lock);
  return publication != nullptr ? &publication->entry : nullptr;
}

void PersistentLockPublisher::set_label(Publication& publication, std::string_view label) {
  labels_.clear(publication.label);
  labels_.assign(publication.label, label);
  publication.entry.label = publication.label.get_view();
}

void PersistentLockPublisher::trim_memory(TrimBudget& budget) {
  registry_.trim_memory(budget);
  publications_.trim_memory(budget);
  labels_.trim_memory(budget);
  trim_hash_table(publication_indexes_);
  trim_hash_table(adopters_);
}

void PersistentLockPublisher::publish_grant(PoolIndex lock, std::function<void()> continuation) {
  publish_mode(lock);
  get_publication(lock).barrier_number = barrier_.start_barrier(std::move(continuation));
}

bool PersistentLockPublisher::can_deliver_grant(PoolIndex lock) const {
  const Publication* const publication = find_publication(lock);
  return publication == nullptr || barrier_.has_passed(publication->barrier_number);
}

bool PersistentLockPublisher::has_withdrawn_predecessor(PoolIndex lock) const {
  const PersistentLock* const predecessor = find_predecessor(lock);
  return predecessor != nullptr && !predecessor->is_orphan && !find_entry(lock)->is_orphan &&
         predecessor->key.id != predecessor->key.holder &&
         !registry_.get_locks(predecessor->key.holder.owner).contains(predecessor->key);
}

[[gnu::noinline]] void PersistentLockPublisher::publish_mode(PoolIndex lock) {
  Publication& publication = get_publication(lock);
  PersistentLock& entry = publication.entry;
  Mode mode = get_held_mode(lock);
  if (table_.has_request(lock, RequestState::undelivered) && is_request_persistent(lock)) {
    mode = combine_modes(mode, table_.get_request(lock).request.mode);
  }
  if (const Mode previous_mode = std::exchange(entry.mode, mode); previous_mode != mode) {
    publish_entry(lock, publication, /*is_new=*/previous_mode == Mode::NL);
  }
  if (table_[lock].held_mode && mode == Mode::NL) {
    entry.key.id = entry.key.holder;  // An up-conversion begins another persistent lock.
  }
}

bool PersistentLockPublisher::publish_label(PoolIndex lock) {
  const PersistentLock* const entry = has_publication(lock) ? find_entry(lock) : nullptr;
  const bool is_outdated = entry != nullptr && entry->mode != Mode::NL &&
                           entry->key.id == entry->key.holder && !table_[lock].is_attached &&
                           entry->label != table_.summarize_transaction(lock).label;
  if (is_outdated) {
    publish_entry(lock, get_publication(lock), /*is_new=*/false);
  }
  return is_outdated;
}

void PersistentLockPublisher::confirm_adoption(PoolIndex lock) {
  if (!has_publication(lock)) {
    return;
  }
  PersistentLock& entry = get_publication(lock).entry;
  if (std::exchange(entry.is_unconfirmed, false) && entry.mode != Mode::NL) {
    registry_.publish_change(entry);
  }
}

void PersistentLockPublisher::publish_orphan(PoolIndex lock) {
  Publication& publication = get_publication(lock);
  publication.entry.is_unconfirmed = false;
  publication.entry.is_orphan = true;
  ++context_.statistics.orphan_count;
  publish_entry(lock, publication, /*is_new=*/false);
}

// A lock that was adopted, or has left its transaction, keeps the published transaction and label.
// An attachment can end at any time without a message, so it changes neither.
void PersistentLockPublisher::publish_entry(PoolIndex lock, Publication& publication, bool is_new) {
  PersistentLock& entry = publication.entry;
  if (entry.key.id == entry.key.holder && (is_new || table_[lock].transaction != 0)) {
    entry.transaction = table_.get_transactions().get_owning_transaction_id(lock);
    set_label(publication,
              table_[lock].is_attached ? "" : table_.summarize_transaction(lock).label);
  }
  registry_.publish_change(entry);
}

[[gnu::noinline]] void PersistentLockPublisher::erase_publication(PoolIndex lock) {
  publish_mode(lock);
  context_.statistics.orphan_count -= is_orphan(lock) ? 1 : 0;
  if (const PersistentLock* const predecessor = find_predecessor(lock)) {
    adopters_.erase({predecessor->key.id.owner, predecessor->key.id.lock});
    if (has_claim(lock)) {
      // No member may still have this entry when the keeper accepts the next claim or purge.
      barrier_.start_barrier(
          [this, orphan = predecessor->key.holder, adopter = table_.get_lock_id(lock)] {
            context_.send(orphan.owner, OrphanClaim{orphan.lock, adopter, /*is_withdrawal=*/true});
          });
    }
  }
  const PoolIndex index = publication_indexes_.at(lock);
  publication_indexes_.erase(lock);
  labels_.clear(publications_[index].label);
  publications_.free(index);
}

void PersistentLockPublisher::set_predecessor(PoolIndex lock, const PersistentLock& predecessor,
                                              bool is_orphan) {
  const LockReference id = predecessor.key.id;
  const bool is_only_adopter = adopters_.try_emplace({id.owner, id.lock}, lock).second;
  INTERLOCK_CHECK(is_only_adopter, "lock={} is the second adopter of one persistent lock", lock);
  Publication& publication = get_publication(lock);
  PersistentLock& entry = publication.entry;
  entry.key.id = id;
  entry.transaction = predecessor.transaction;
  entry.is_orphan = is_orphan;
  entry.is_unconfirmed =
      !is_orphan && context_.observer->is_adoption_unconfirmed(table_[lock].notice_context);
  set_label(publication, predecessor.label);
  PersistentLock& copy = publication.predecessor.emplace(predecessor);
  copy.key.name = entry.key.name;
  copy.label = entry.label;
}

const PersistentLock* PersistentLockPublisher::find_predecessor(PoolIndex lock) const {
  const Publication* const publication = find_publication(lock);
  return publication != nullptr && publication->predecessor ? &*publication->predecessor : nullptr;
}

std::vector<PoolIndex> PersistentLockPublisher::list_claimants() const {
  std::vector<PoolIndex> locks;
  for (const auto& [id, lock] : adopters_) {
    if (has_claim(lock)) {
      locks.push_back(lock);
    }
  }
  std::ranges::sort(locks);
  return locks;
}

bool PersistentLockPublisher::has_claim(PoolIndex lock) const {
  const PersistentLock* const predecessor = find_predecessor(lock);
  return predecessor != nullptr && predecessor->is_orphan && !find_entry(lock)->is_orphan;
}

// A recovery handler's predecessor may be a failed adopter, whose orphan a member still keeps.
[[gnu::noinline]] std::optional<LockReference> PersistentLockPublisher::find_adopted_orphan(
    PoolIndex lock) const {
  const PersistentLock* const predecessor = find_predecessor(lock);
  if (predecessor == nullptr) {
    return std::nullopt;
  }
  if (predecessor->is_orphan || find_entry(lock)->is_orphan) {
    return has_claim(lock) ? predecessor->key.holder : LockReference();
  }
  for (const PersistentLock* holder : registry_.list_holders(predecessor->key)) {
    if (holder->is_orphan && context_.view.contains(holder->key.holder.owner)) {
      return holder->key.holder;
    }
  }
  return std::nullopt;
}

// The release of an earlier holder or of a cancelled adopter may still be in flight. A recovery
// handler's request may match a plain lock too.
bool PersistentLockPublisher::handle_refusal(PoolIndex lock) {
  const bool is_repeated = find_predecessor(lock) != nullptr && !find_entry(lock)->is_orphan;
  if (is_repeated) {
    erase_publication(lock);
    refused_adopters_.push_back(table_.get_lock_id(lock));
  }
  return is_repeated;
}

// Interrupted adoptions leave further holders. A failed adopter may have written under its lock, so
// the successor of the mere orphan leaves that entry to the adopter's own recovery.
[[gnu::noinline]] void PersistentLockPublisher::record_delivery(PoolIndex lock) {
  const PersistentLock* const predecessor = find_predecessor(lock);
  if (predecessor == nullptr) {
    return;
  }
  Publication& publication = get_publication(lock);
  const PersistentLock& entry = publication.entry;
  for (const PersistentLock* other : registry_.list_holders(entry.key)) {
    if (other->key != entry.key && (other->is_orphan || !predecessor->is_orphan)) {
      registry_.publish_end({other->key});
    }
  }
  context_.statistics.orphan_count += entry.is_orphan ? 1 : 0;
  adopters_.erase({entry.key.id.owner, entry.key.id.lock});
  publication.predecessor.reset();
}

}  // namespace interlock
