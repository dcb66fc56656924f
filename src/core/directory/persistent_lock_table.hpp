// An ordered table of one owner's persistent locks.
#pragma once

#include <boost/intrusive/set.hpp>
#include <functional>
#include <map>

#include "base/name_store.hpp"
#include "protocol/persistent_lock_messages.hpp"

namespace interlock {

// Owns the names and labels of its entries. All of its memory is in pools, so it returns to the
// kernel with the table, and destruction visits no entry. A pointer to an entry is valid until that
// entry changes. Not thread-safe.
class PersistentLockTable {
  using Hook =
      boost::intrusive::set_base_hook<boost::intrusive::link_mode<boost::intrusive::normal_link>,
                                      boost::intrusive::optimize_size<true>>;
  template <typename Node>
  using Tree = boost::intrusive::set<Node, boost::intrusive::key_of_value<typename Node::GetKey>,
                                     boost::intrusive::constant_time_size<false>>;

 public:
  struct Entry : Hook, PersistentLock {
    struct GetKey {
      using type = PersistentLockKey;
      const type& operator()(const Entry& entry) const { return entry.key; }
    };

    PoolIndex index = 0;
    PoolIndex orphan_nodes = 0;        // In held_nodes_, unless may_be_orphan().
    MemberId sender = MemberId::none;  // See apply_change().
    StoredName stored_name;
    StoredName stored_label;
  };
  using Entries = Tree<Entry>;
  using Visitor = std::function<bool(const PersistentLock&)>;

  // Replaces the entry with the key of `lock`, or removes it if the mode is NL. An entry keeps
  // its first `sender`. `lock` must not refer to the bytes of an entry that it replaces.
  void apply_change(const PersistentLock& lock, MemberId sender = MemberId::none);
  // Returns whether there was an entry.
  bool erase_entry(const PersistentLockKey& key);
  void trim_memory(TrimBudget& budget);

  bool contains(const PersistentLockKey& key) const { return entries_.find(key) != entries_.end(); }
  // Whether the holder of any entry differs from its ID.
  bool has_successor() const { return successor_count_ != 0; }
  const Entries& get_entries() const { return entries_; }
  // Returns the modes of the entries on `name`, and perhaps of former ones. Only the first call for
  // a name can visit many entries.
  ModeMask get_modes(std::string_view name) const;
  // Visits the orphans of `transaction`, or all orphans, in the order of their keys from
  // `first_key`, while `visit` returns true. Unconfirmed adoptions count as orphans.
  void visit_orphans(std::optional<TransactionId> transaction, const PersistentLockKey& first_key,
                     const Visitor& visit) const;
  // The same for the other entries. Without `transaction`, it visits the orphans too.
  void visit_held_locks(std::optional<TransactionId> transaction,
                        const PersistentLockKey& first_key, const Visitor& visit) const;
  // Visits the entries on `name`, of `transaction` or of all, while `visit` returns true. Returns
  // whether it always has.
  bool visit_entries(std::string_view name, std::optional<TransactionId> transaction,
                     const Visitor& visit) const;

 private:
  struct OrphanNode : Hook {
    struct GetKey {
      using type = std::tuple<const std::optional<TransactionId>&, const PersistentLockKey&>;
      type operator()(const OrphanNode& node) const { return {node.transaction, node.lock->key}; }
    };

    std::optional<TransactionId> transaction;
    const PersistentLock* lock = nullptr;
  };

  static void visit_index(const Tree<OrphanNode>& index, std::optional<TransactionId> transaction,
                          const PersistentLockKey& first_key, const Visitor& visit);
  void erase_at(const Entries::iterator& position);

  Pool<Entry> records_;
  // Each orphan has two nodes: one with its transaction, and one without.
  Pool<std::array<OrphanNode, 2>> orphan_nodes_;
  Pool<OrphanNode> held_nodes_;  // Each other entry has one, with its transaction.
  NameStore texts_;
  Entries entries_;
  Tree<OrphanNode> orphans_;
  Tree<OrphanNode> held_locks_;
  std::size_t successor_count_ = 0;
  mutable std::map<std::string, ModeMask, std::less<>> cached_modes_;  // See get_modes().
};

}  // namespace interlock
