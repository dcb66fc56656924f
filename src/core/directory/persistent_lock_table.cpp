#include "directory/persistent_lock_table.hpp"

namespace interlock {

void PersistentLockTable::apply_change(const PersistentLock& lock, MemberId sender) {
  // Snapshots append.
  auto position = entries_.empty() || entries_.rbegin()->key < lock.key
                      ? entries_.end()
                      : entries_.lower_bound(lock.key);
  if (position != entries_.end() && position->key == lock.key) {
    sender = position->sender;
    erase_at(position++);
  }
  if (lock.mode == Mode::NL) {
    return;
  }
  if (const auto modes = cached_modes_.find(lock.key.name); modes != cached_modes_.end()) {
    modes->second |= get_mode_bit(lock.mode);
  }
  const PoolIndex index = records_.allocate();
  Entry& entry = records_[index];
  static_cast<PersistentLock&>(entry) = lock;
  entry.index = index;
  entry.sender = sender;
  texts_.assign(entry.stored_name, lock.key.name);
  texts_.assign(entry.stored_label, lock.label);
  entry.key.name = entry.stored_name.get_view();
  entry.label = entry.stored_label.get_view();
  if (lock.may_be_orphan()) {
    entry.orphan_nodes = orphan_nodes_.allocate();
    orphan_nodes_[entry.orphan_nodes].front().transaction = lock.transaction;
    for (OrphanNode& node : orphan_nodes_[entry.orphan_nodes]) {
      node.lock = &entry;
      orphans_.insert(node);
    }
  } else {
    entry.orphan_nodes = held_nodes_.allocate();
    OrphanNode& node = held_nodes_[entry.orphan_nodes];
    node.transaction = lock.transaction;
    node.lock = &entry;
    held_locks_.insert(node);
  }
  position == entries_.end() ? entries_.push_back(entry)
                             : static_cast<void>(entries_.insert_before(position, entry));
  successor_count_ += lock.key.id != lock.key.holder ? 1 : 0;
}

bool PersistentLockTable::erase_entry(const PersistentLockKey& key) {
  const auto position = entries_.find(key);
  if (position == entries_.end()) {
    return false;
  }
  erase_at(position);
  return true;
}

void PersistentLockTable::erase_at(const Entries::iterator& position) {
  Entry& entry = *position;
  entries_.erase(position);
  successor_count_ -= entry.key.id != entry.key.holder ? 1 : 0;
  if (entry.may_be_orphan()) {
    for (OrphanNode& node : orphan_nodes_[entry.orphan_nodes]) {
      orphans_.erase(orphans_.iterator_to(node));
    }
    orphan_nodes_.free(entry.orphan_nodes);
  } else {
    held_locks_.erase(held_locks_.iterator_to(held_nodes_[entry.orphan_nodes]));
    held_nodes_.free(entry.orphan_nodes);
  }
  texts_.clear(entry.stored_name);
  texts_.clear(entry.stored_label);
  records_.free(entry.index);
}

void PersistentLockTable::trim_memory(TrimBudget& budget) {
  records_.trim_memory(budget);
  orphan_nodes_.trim_memory(budget);
  held_nodes_.trim_memory(budget);
  texts_.trim_memory(budget);
}

void PersistentLockTable::visit_index(const Tree<OrphanNode>& index,
                                      std::optional<TransactionId> transaction,
                                      const PersistentLockKey& first_key, const Visitor& visit) {
  auto node = index.lower_bound({transaction, first_key});
  while (node != index.end() && node->transaction == transaction && visit(*node->lock)) {
    ++node;
  }
}

void PersistentLockTable::visit_orphans(std::optional<TransactionId> transaction,
                                        const PersistentLockKey& first_key,
                                        const Visitor& visit) const {
  visit_index(orphans_, transaction, first_key, visit);
}

void PersistentLockTable::visit_held_locks(std::optional<TransactionId> transaction,
                                           const PersistentLockKey& first_key,
                                           const Visitor& visit) const {
  if (transaction) {
    return visit_index(held_locks_, transaction, first_key, visit);
  }
  auto entry = entries_.lower_bound(first_key);
  while (entry != entries_.end() && visit(*entry)) {
    ++entry;
  }
}

bool PersistentLockTable::visit_entries(std::string_view name,
                                        std::optional<TransactionId> transaction,
                                        const Visitor& visit) const {
  bool is_stopped = false;
  const auto visit_entry = [&](const PersistentLock& entry) {
    const bool is_match = !is_stopped && entry.key.name == name;
    is_stopped |= is_match && !visit(entry);
    return is_match && !is_stopped;
  };
  visit_held_locks(transaction, {name}, visit_entry);
  if (transaction) {
    visit_orphans(transaction, {name}, visit_entry);
  }
  return !is_stopped;
}

ModeMask PersistentLockTable::get_modes(std::string_view name) const {
  constexpr std::size_t kMinCachedEntryCount = 64;
  if (const auto cached = cached_modes_.find(name); cached != cached_modes_.end()) {
    return cached->second;
  }
  ModeMask modes = 0;
  std::size_t entry_count = 0;
  visit_entries(name, std::nullopt, [&](const PersistentLock& entry) {
    modes |= get_mode_bit(entry.mode);
    ++entry_count;
    return true;
  });
  if (entry_count >= kMinCachedEntryCount) {
    cached_modes_.emplace(name, modes);
  }
  return modes;
}

}  // namespace interlock
