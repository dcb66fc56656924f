// This member's copy of every incarnation's persistent locks.
#pragma once

#include <functional>
#include <map>
#include <set>
#include <vector>

#include "protocol/lock_query.hpp"
#include "protocol/node_context.hpp"
#include "protocol/persistent_lock_messages.hpp"

namespace interlock {

// It decides no grant. It says which orphans exist, and which locks of a failed incarnation must
// become orphans. A copy is a prefix of its owner's changes, so the highest version is the most
// accurate. Handlers throw ProtocolError.
class PersistentLockRegistry {
 public:
  using Locks = std::map<std::pair<std::string, LockId>, PersistentLock>;

  explicit PersistentLockRegistry(NodeContext& context) : context_(context) {}

  // These two change the local copy at once, and tell the other members.
  void publish_change(PersistentLock lock);
  void publish_end(const PersistentLockEnd& end);

  void handle_message(MemberId sender, const PersistentLockChange& change);
  void handle_message(MemberId sender, const PersistentLockSnapshot& snapshot);
  void handle_message(MemberId sender, const PersistentLockEnd& end);

  // Forgets recovered owners, and sends this node's locks to the members that have joined.
  void install_view(const View& previous_view);
  // Sends the locks of departed owners to all members, since any may recover them. Precedes
  // RestorationDoneMessage, so a recovery starts with the best copy of all serving members.
  void send_departed_locks() const;

  const Locks& get_locks(MemberId owner) const;
  // Returns null if there is none.
  const PersistentLock* find_lock(LockReference reference, std::string_view name) const;
  // Returns the orphans with the name, transaction and mode of `lock`, if that is PW or EX. Writers
  // exclude each other, so two of them are the two ends of an interrupted adoption.
  std::vector<LockReference> list_equal_orphans(const PersistentLock& lock) const;
  // The same for a registered lock. Returns none for any other.
  std::vector<LockReference> list_equal_orphans(LockReference reference,
                                                std::string_view name) const;
  // Calls visit(owner, lock) for the locks whose name `filter` matches.
  template <typename Visitor>
  void visit_locks(const OrphanFilter& filter, Visitor&& visit) const {
    for (const auto& [owner, copy] : copies_) {
      for (auto entry = copy.locks.lower_bound({std::string(filter.name), LockId::none});
           entry != copy.locks.end() && matches_name(filter, entry->second.name); ++entry) {
        visit(owner, entry->second);
      }
    }
  }
  // The same for the orphans that `filter` selects.
  void visit_orphans(const OrphanFilter& filter,
                     const std::function<void(MemberId, const PersistentLock&)>& visit) const;

 private:
  struct Copy {
    void apply_change(const PersistentLock& lock);

    std::uint64_t version = 0;
    Locks locks;
    std::set<std::pair<TransactionId, Locks::key_type>> orphans;
  };

  bool is_unrecovered(MemberId owner) const;
  void erase_lock(const PersistentLockEnd& end);
  NodeMask get_peers() const {
    return context_.view.nodes & ~get_node_bit(context_.get_local_node());
  }
  void send_snapshot(NodeMask nodes, MemberId owner) const;

  NodeContext& context_;
  std::map<MemberId, Copy> copies_;
  std::map<MemberId, Copy> incomplete_snapshots_;  // By sender.
};

}  // namespace interlock
