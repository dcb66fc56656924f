#include "directory/persistent_lock_registry.hpp"

#include <algorithm>

namespace interlock {
namespace {

constexpr LockReference kLastHolder{static_cast<MemberId>(UINT32_MAX)};

void validate_entry(const PersistentLock& lock, MemberId owner) {
  if (lock.key.name.empty() || lock.key.name.size() > kMaxNameSize ||
      lock.label.size() > kMaxLabelSize || lock.key.holder.owner != owner) {
    throw ProtocolError(
        fmt::format("a persistent lock has name_size={}, label_size={} or another owner",
                    lock.key.name.size(), lock.label.size()));
  }
}

}  // namespace

void PersistentLockRegistry::publish_change(const PersistentLock& lock) {
  const PersistentLockChange change{lock};
  handle_message(context_.self, change);
  context_.outbox.broadcast(get_peers(), change);
}

// This node gets the message too, since it may keep or master the orphan.
void PersistentLockRegistry::publish_end(const PersistentLockEnd& end) {
  context_.outbox.broadcast(context_.view.nodes, end);
  apply_end(context_.self, end.key);
}

void PersistentLockRegistry::handle_message(MemberId sender, const PersistentLockChange& change) {
  validate_entry(change.lock, sender);
  const auto snapshot = incomplete_snapshots_.find({sender, sender});
  Copy& copy = snapshot != incomplete_snapshots_.end() ? snapshot->second : copies_[sender];
  ++copy.version;
  const auto tombstones = tombstones_.find(sender);
  if (tombstones == tombstones_.end() || !tombstones->second.contains(change.lock.key)) {
    copy.locks->apply_change(change.lock);
  } else if (change.lock.mode == Mode::NL) {
    tombstones->second.erase_entry(change.lock.key);
  }
}

void PersistentLockRegistry::handle_message(MemberId sender,
                                            const PersistentLockSnapshot& snapshot) {
  for (const PersistentLock& lock : snapshot.locks) {
    validate_entry(lock, snapshot.owner);
  }
  if (snapshot.owner != MemberId::none && snapshot.owner < context_.self) {
    saved_contents_.reset();
  }
  if (receive_part(sender, snapshot)) {
    context_.send(sender, PersistentLockDemand{snapshot.owner, /*is_acknowledgement=*/true});
  } else {
    incomplete_snapshots_.erase({sender, snapshot.owner});
  }
  update_progress();
  barrier_.run_continuations();
}

void PersistentLockRegistry::handle_message(MemberId sender, const PersistentLockEnd& end) {
  validate_entry({end.key}, end.key.holder.owner);
  if (sender != context_.self) {  // publish_end() has applied it.
    apply_end(sender, end.key);
  }
}

void PersistentLockRegistry::apply_end(MemberId sender, const PersistentLockKey& key) {
  saved_contents_.reset();
  const MemberId owner = key.holder.owner;
  departed_end_count_ += context_.view.contains(owner) ? 0 : 1;
  const auto copy = copies_.find(owner);
  // Otherwise the owner has already removed the entry, or is recovered.
  if (context_.view.contains(owner) ? copy == copies_.end() || copy->second.locks->contains(key)
                                    : context_.view.has_departure(owner)) {
    tombstones_[owner].apply_change({key, Mode::EX}, sender);
  }
  for (auto& [id, snapshot] : incomplete_snapshots_) {
    if (id.second == owner) {
      snapshot.locks->erase_entry(key);
    }
  }
  if (copy != copies_.end()) {
    copy->second.locks->erase_entry(key);  // Last, since key.name may be the entry's.
  }
}

std::shared_ptr<SavedRegistry> PersistentLockRegistry::take_contents() {
  outgoing_transfers_.clear();
  SavedRegistry saved{context_.self, std::exchange(copies_, {}), std::exchange(tombstones_, {})};
  return is_complete_ ? std::make_shared<SavedRegistry>(std::move(saved)) : nullptr;
}

// No barrier has passed without one of the two incarnations, and a member's snapshot precedes its
// barriers. So the saved copies are those of a member whose latest input was lost.
void PersistentLockRegistry::restore_saved_contents() {
  if (saved_contents_ && context_.view.get_oldest_member(context_.view.nodes) == context_.self) {
    copies_.merge(saved_contents_->copies);
    tombstones_.merge(saved_contents_->tombstones);
    saved_contents_.reset();
  }
}

void PersistentLockRegistry::install_view(const View& previous_view) {
  const View& view = context_.view;
  restore_saved_contents();
  const auto is_recovered = [this](const auto& entry) { return !is_unrecovered(entry.first); };
  std::erase_if(copies_, is_recovered);
  std::erase_if(accepted_offers_, is_recovered);
  std::erase_if(tombstones_, is_recovered);
  const auto is_obsolete = [&](const auto& entry) {
    const auto [peer, owner] = entry.first;
    return !view.contains(peer) || (owner != MemberId::none && !is_unrecovered(owner));
  };
  std::erase_if(incomplete_snapshots_, is_obsolete);
  std::erase_if(outgoing_transfers_, is_obsolete);
  if (previous_view.epoch != view.epoch) {
    begin_transfers(previous_view);
  }
  const bool was_suspended = barrier_.is_suspended();
  update_progress();
  if (was_suspended && previous_view.epoch == view.epoch) {
    barrier_.restart_rounds();  // No further part or reply may arrive.
  }
  if (previous_view.epoch == 0 && !is_complete_) {
    // It is possible that no member has the copy of a departed owner.
    barrier_.start_barrier([this] { is_complete_ = true; });
  }
}

bool PersistentLockRegistry::has_entries() const {
  return std::ranges::any_of(
      copies_, [](const auto& entry) { return !entry.second.locks->get_entries().empty(); });
}

bool PersistentLockRegistry::has_tombstone(MemberId owner, const PersistentLockKey& key) const {
  const auto tombstones = tombstones_.find(owner);
  if (tombstones == tombstones_.end()) {
    return false;
  }
  const PersistentLockTable::Entries& entries = tombstones->second.get_entries();
  const auto entry = entries.lower_bound({key.name, key.id});
  return entry != entries.end() && entry->key.id == key.id;
}

bool PersistentLockRegistry::has_unrepaired_predecessor(const PersistentLockKey& key) const {
  return std::ranges::any_of(context_.view.departures, [&](const Departure& departure) {
    return departure.needs_recovery && !departure.is_repaired &&
           departure.member != key.holder.owner && has_tombstone(departure.member, key);
  });
}

void PersistentLockRegistry::trim_memory(TrimBudget& budget) {
  for (auto& [owner, copy] : copies_) {
    copy.locks->trim_memory(budget);
  }
  for (auto& [owner, tombstones] : tombstones_) {
    tombstones.trim_memory(budget);
  }
}

const PersistentLockTable& PersistentLockRegistry::get_locks(MemberId owner) const {
  const auto copy = copies_.find(owner);
  return copy != copies_.end() ? *copy->second.locks : empty_table_;
}

PersistentLockRegistry::Entries PersistentLockRegistry::list_holders(
    const PersistentLockKey& key) const {
  const PersistentLockKey first{key.name, key.id};
  Entries holders;
  for (const auto& [owner, copy] : copies_) {
    if (owner != key.id.owner && !copy.locks->has_successor()) {
      continue;
    }
    const PersistentLockTable::Entries& entries = copy.locks->get_entries();
    for (auto entry = entries.lower_bound(first); entry != entries.end() && entry->key.id == key.id;
         ++entry) {
      holders.push_back(&*entry);
    }
  }
  return holders;
}

bool PersistentLockRegistry::has_departed_lock(std::string_view name) const {
  return std::ranges::any_of(context_.view.departures, [&](const Departure& departure) {
    const PersistentLockTable::Entries& entries = get_locks(departure.member).get_entries();
    const auto entry = entries.lower_bound({name});
    return entry != entries.end() && entry->key.name == name;
  });
}

PersistentLockRegistry::Entries PersistentLockRegistry::list_orphans(
    const OrphanFilter& filter, const PersistentLockKey& cursor, std::size_t max_count,
    const std::function<bool(const PersistentLock&)>& is_selected, bool includes_departed) const {
  const PersistentLockKey first = std::max(PersistentLockKey{filter.name},
                                           PersistentLockKey{cursor.name, cursor.id, kLastHolder});
  Entries orphans;
  for (const auto& [owner, copy] : copies_) {
    if (!includes_departed && !context_.view.contains(owner)) {
      continue;
    }
    std::size_t max_size = orphans.size() + max_count;
    const auto select_orphan = [&](const PersistentLock& orphan) {
      const bool is_match = matches_name(filter, orphan.key.name);
      if (is_match && is_selected(orphan)) {
        orphans.push_back(&orphan);
      }
      return is_match && orphans.size() < max_size;
    };
    copy.locks->visit_orphans(filter.transaction, first, select_orphan);
    if (!context_.view.contains(owner)) {
      max_size = orphans.size() + max_count;
      copy.locks->visit_held_locks(filter.transaction, first, select_orphan);
    }
  }
  std::ranges::sort(orphans, {}, &PersistentLock::key);
  const auto end = std::unique(
      orphans.begin(), orphans.end(),
      [](const auto* first, const auto* second) { return first->key.id == second->key.id; });
  orphans.resize(std::min<std::size_t>(max_count, end - orphans.begin()));
  return orphans;
}

}  // namespace interlock
