// This member's copy of every incarnation's persistent locks.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "directory/persistent_lock_table.hpp"
#include "protocol/lock_query.hpp"
#include "protocol/member_barrier.hpp"

namespace interlock {

struct PersistentLockCopy {
  std::uint64_t version = 0;
  std::unique_ptr<PersistentLockTable> locks = std::make_unique<PersistentLockTable>();
};

// The registry of `member`, which has fenced itself.
struct SavedRegistry {
  MemberId member = MemberId::none;
  std::map<MemberId, PersistentLockCopy> copies;
  std::map<MemberId, PersistentLockTable> tombstones;
};

// It decides nothing. A copy is a prefix of its owner's changes, without the entries that a
// PersistentLockEnd has named. Once a MemberBarrier has passed in an epoch, this member has every
// such end, and the longest prefix of each departed owner, that any member had when the epoch
// began. Handlers throw ProtocolError. A pointer to an entry, and its name and label, are valid
// until the next message or view, or a change of that entry.
//
// Snapshots and repeated ends are transfers of acknowledged parts. persistent_lock_transfers.cpp
// has their methods.
class PersistentLockRegistry {
 public:
  using Entries = std::vector<const PersistentLock*>;

  PersistentLockRegistry(NodeContext& context, MemberBarrier& barrier)
      : context_(context), barrier_(barrier) {}

  // These two change the local copy at once, and tell the other members.
  void publish_change(const PersistentLock& lock);
  void publish_end(const PersistentLockEnd& end);

  void handle_message(MemberId sender, const PersistentLockChange& change);
  void handle_message(MemberId sender, const PersistentLockSnapshot& snapshot);
  void handle_message(MemberId sender, const PersistentLockEnd& end);
  void handle_message(MemberId sender, const PersistentLockOffer& offer);
  void handle_message(MemberId sender, const PersistentLockDemand& demand);

  // Empties the registry of a node that stops. Returns null if it is incomplete.
  std::shared_ptr<SavedRegistry> take_contents();
  // `saved` is restored if every older member departs before it has sent anything. saved.member
  // must have been a member until this one joined. Must precede the first install_view().
  void set_saved_contents(SavedRegistry saved) { saved_contents_ = std::move(saved); }
  // Must precede the epoch's MemberBarrier::restart_rounds().
  void install_view(const View& previous_view);
  void trim_memory(TrimBudget& budget);

  const PersistentLockTable& get_locks(MemberId owner) const;
  // Whether get_locks() contains each lock that `owner` has delivered and not released.
  bool has_delivered_locks(MemberId owner) const {
    return owner > context_.self || copies_.contains(owner);
  }
  // Whether this member has had every persistent lock that any member knew. It stays true.
  bool is_complete() const { return is_complete_; }
  bool has_entries() const;
  // Returns the members that have confirmed every snapshot of this member since the first call.
  // Call it again until it has the necessary ones.
  NodeMask confirm_snapshots();
  // Rises whenever a PersistentLockEnd names an entry of a departed owner.
  std::uint64_t get_departed_end_count() const { return departed_end_count_; }
  // Returns the entries with the name and the ID of `key`.
  Entries list_holders(const PersistentLockKey& key) const;
  // Whether one of those awaits the recovery of its owner.
  bool has_departed_holder(const PersistentLockKey& key) const {
    return !context_.view.departures.empty() &&
           std::ranges::any_of(list_holders(key), [this](const PersistentLock* entry) {
             return !context_.view.contains(entry->key.holder.owner);
           });
  }
  // Whether another holder has replaced `owner` as the holder of the lock of `key`, or a recovery
  // handler has released it, and `owner` has not removed its entry.
  bool has_tombstone(MemberId owner, const PersistentLockKey& key) const;
  // Whether an earlier holder than that of `key` has failed, and its recovery handler has not
  // completed. That handler's successor may adopt the lock again.
  bool has_unrepaired_predecessor(const PersistentLockKey& key) const;
  bool is_retained(const PersistentLockKey& key) const {
    return has_departed_holder(key) || has_unrepaired_predecessor(key);
  }
  // Whether a departed owner has an entry on `name`.
  bool has_departed_lock(std::string_view name) const;
  // Returns the first `max_count` orphans that `filter` and `is_selected` accept, in the order of
  // name and ID, after those of `cursor`. Each ID appears once. Every entry of a departed owner
  // counts as an orphan, since its recovery may make it one, and so does an unconfirmed adoption.
  // Without `includes_departed`, it visits only the entries of members.
  Entries list_orphans(const OrphanFilter& filter, const PersistentLockKey& cursor,
                       std::size_t max_count,
                       const std::function<bool(const PersistentLock&)>& is_selected,
                       bool includes_departed = true) const;

 private:
  using Copy = PersistentLockCopy;
  struct AcceptedOffer {
    MemberId sender = MemberId::none;
    std::uint64_t version = 0;
  };

  // The peer, and PersistentLockSnapshot::owner.
  using TransferId = std::pair<MemberId, MemberId>;
  struct Transfer {
    PersistentLockCursor cursor;  // The last entry or tombstone that it has passed.
    std::uint64_t version = 0;    // Of a snapshot's latest part.
    // These two are for repeated ends.
    MemberId cursor_owner = MemberId::none;
    bool includes_own_ends = false;
  };

  bool is_unrecovered(MemberId owner) const {
    return context_.view.contains(owner) || context_.view.has_departure(owner);
  }
  bool needs_snapshot(MemberId owner, std::uint64_t version) const;
  NodeMask get_peers() const {
    return context_.view.nodes & ~get_node_bit(context_.get_local_node());
  }
  void apply_end(MemberId sender, const PersistentLockKey& key);
  void restore_saved_contents();
  void begin_transfers(const View& previous_view);
  void begin_snapshot(MemberId receiver, MemberId owner);
  void repeat_ends(MemberId receiver, bool includes_own_ends);
  // These two return whether they have sent the last part.
  bool send_entries(TransferId id, Transfer& transfer) const;
  bool send_ends(MemberId receiver, Transfer& transfer) const;
  void send_next_part(TransferId id);
  // Returns whether this member needs further parts.
  bool receive_part(MemberId sender, const PersistentLockSnapshot& part);
  // Follows the beginning or the end of a transfer.
  void update_progress();

  NodeContext& context_;
  MemberBarrier& barrier_;
  const PersistentLockTable empty_table_;
  std::map<MemberId, Copy> copies_;
  // By owner, so that one member sends each version.
  std::map<MemberId, AcceptedOffer> accepted_offers_;
  std::map<TransferId, Transfer> outgoing_transfers_;
  std::map<TransferId, Copy> incomplete_snapshots_;
  // By owner: each ended entry, until its owner removes it or is recovered. Its sender tells all
  // others while it is a member.
  std::map<MemberId, PersistentLockTable> tombstones_;
  std::optional<SavedRegistry> saved_contents_;
  std::uint64_t departed_end_count_ = 0;
  std::uint64_t confirmation_barrier_ = 0;  // Follows the last part of every snapshot, or is 0.
  bool is_complete_ = false;
};

}  // namespace interlock
