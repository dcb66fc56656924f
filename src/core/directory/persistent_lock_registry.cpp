#include "directory/persistent_lock_registry.hpp"

#include <algorithm>

namespace interlock {
namespace {

// With the longest names and labels, a part stays below kMaxPayloadSize.
constexpr std::size_t kMaxSnapshotPartSize = 256;

}  // namespace

void PersistentLockRegistry::Copy::apply_change(const PersistentLock& lock) {
  if (lock.name.empty() || lock.name.size() > kMaxNameSize || lock.label.size() > kMaxLabelSize) {
    throw ProtocolError(fmt::format("a persistent lock has name_size={} label_size={}",
                                    lock.name.size(), lock.label.size()));
  }
  const Locks::key_type key(lock.name, lock.lock);
  if (const auto previous = locks.extract(key); previous && previous.mapped().is_orphan) {
    orphans.erase({previous.mapped().transaction, key});
  }
  if (lock.mode != Mode::NL) {
    locks.emplace(key, lock);
    if (lock.is_orphan) {
      orphans.emplace(lock.transaction, key);
    }
  }
}

void PersistentLockRegistry::visit_orphans(
    const OrphanFilter& filter,
    const std::function<void(MemberId, const PersistentLock&)>& visit) const {
  if (!filter.transaction) {
    return visit_locks(filter, [&](MemberId owner, const PersistentLock& lock) {
      if (lock.is_orphan) {
        visit(owner, lock);
      }
    });
  }
  for (const auto& [owner, copy] : copies_) {
    for (auto entry = copy.orphans.lower_bound({*filter.transaction, {}});
         entry != copy.orphans.end() && entry->first == filter.transaction; ++entry) {
      if (const PersistentLock& lock = copy.locks.at(entry->second);
          matches_name(filter, lock.name)) {
        visit(owner, lock);
      }
    }
  }
}

void PersistentLockRegistry::publish_change(PersistentLock lock) {
  const PersistentLockChange change{copies_[context_.self].version + 1, std::move(lock)};
  handle_message(context_.self, change);
  context_.outbox.broadcast(get_peers(), change);
}

// This node gets the message too, since it may keep the orphan.
void PersistentLockRegistry::publish_end(const PersistentLockEnd& end) {
  erase_lock(end);
  context_.outbox.broadcast(context_.view.nodes, end);
}

void PersistentLockRegistry::handle_message(MemberId sender, const PersistentLockChange& change) {
  Copy& copy = copies_[sender];
  copy.apply_change(change.lock);
  copy.version = change.version;
}

void PersistentLockRegistry::handle_message(MemberId sender,
                                            const PersistentLockSnapshot& snapshot) {
  Copy& copy = incomplete_snapshots_[sender];
  copy.version = snapshot.version;
  for (const PersistentLock& lock : snapshot.locks) {
    copy.apply_change(lock);
  }
  if (!snapshot.is_last) {
    return;
  }
  if (snapshot.owner != context_.self && is_unrecovered(snapshot.owner) &&
      snapshot.version > copies_[snapshot.owner].version) {
    copies_[snapshot.owner] = std::move(copy);
  }
  incomplete_snapshots_.erase(sender);
}

// If the sender fails, its own message may not reach the owner, whose orphan would then be
// unlisted.
void PersistentLockRegistry::handle_message(MemberId sender, const PersistentLockEnd& end) {
  erase_lock(end);
  if (end.lock.owner != context_.self && end.lock.owner != sender && sender != context_.self) {
    context_.send(end.lock.owner, end);
  }
}

void PersistentLockRegistry::erase_lock(const PersistentLockEnd& end) {
  if (const auto copy = copies_.find(end.lock.owner); copy != copies_.end()) {
    copy->second.apply_change({end.name, end.lock.lock});
  }
}

bool PersistentLockRegistry::is_unrecovered(MemberId owner) const {
  return context_.view.contains(owner) ||
         std::ranges::count(context_.view.departures, owner, &Departure::member) != 0;
}

void PersistentLockRegistry::install_view(const View& previous_view) {
  const View& view = context_.view;
  std::erase_if(copies_, [&](const auto& entry) { return !is_unrecovered(entry.first); });
  std::erase_if(incomplete_snapshots_,
                [&](const auto& entry) { return !view.contains(entry.first); });
  NodeMask joined_nodes = 0;
  visit_nodes(get_peers(), [&](NodeId node) {
    joined_nodes |= previous_view.contains(view.members[node]) ? 0 : get_node_bit(node);
  });
  send_snapshot(joined_nodes, context_.self);
}

void PersistentLockRegistry::send_departed_locks() const {
  for (const Departure& departure : context_.view.departures) {
    send_snapshot(get_peers(), departure.member);
  }
}

void PersistentLockRegistry::send_snapshot(NodeMask nodes, MemberId owner) const {
  const auto copy = copies_.find(owner);
  if (nodes == 0 || copy == copies_.end()) {
    return;
  }
  PersistentLockSnapshot part{owner, copy->second.version};
  for (const auto& [key, lock] : copy->second.locks) {
    if (part.locks.size() == kMaxSnapshotPartSize) {
      context_.outbox.broadcast(nodes, part);
      part.locks.clear();
    }
    part.locks.push_back(lock);
  }
  part.is_last = true;
  context_.outbox.broadcast(nodes, part);
}

const PersistentLockRegistry::Locks& PersistentLockRegistry::get_locks(MemberId owner) const {
  static const Locks kNoLocks;
  const auto copy = copies_.find(owner);
  return copy != copies_.end() ? copy->second.locks : kNoLocks;
}

const PersistentLock* PersistentLockRegistry::find_lock(LockReference reference,
                                                        std::string_view name) const {
  const Locks& locks = get_locks(reference.owner);
  const auto entry = locks.find({std::string(name), reference.lock});
  return entry != locks.end() ? &entry->second : nullptr;
}

std::vector<LockReference> PersistentLockRegistry::list_equal_orphans(
    const PersistentLock& lock) const {
  std::vector<LockReference> orphans;
  if (lock.mode < Mode::PW) {
    return orphans;
  }
  visit_locks({lock.name}, [&](MemberId owner, const PersistentLock& other) {
    if (other.is_orphan && other.mode == lock.mode && other.transaction == lock.transaction) {
      orphans.push_back({owner, other.lock});
    }
  });
  return orphans;
}

std::vector<LockReference> PersistentLockRegistry::list_equal_orphans(LockReference reference,
                                                                      std::string_view name) const {
  const PersistentLock* const lock = find_lock(reference, name);
  return lock != nullptr ? list_equal_orphans(*lock) : std::vector<LockReference>();
}

}  // namespace interlock
