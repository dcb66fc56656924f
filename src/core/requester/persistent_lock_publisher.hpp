// Keeps the PersistentLockRegistry informed of this node's persistent locks.
#pragma once

#include "base/page_containers.hpp"
#include "directory/persistent_lock_registry.hpp"
#include "protocol/member_barrier.hpp"
#include "requester/lock_table.hpp"

namespace interlock {

// Every member has a higher mode before its grant is delivered, and the master learns of a lower
// mode here before it can grant to anyone else. A lock that takes over another one, its
// predecessor, has that one's ID, transaction and label. The predecessor ends only with the
// delivery, so a failed adoption changes nothing.
class PersistentLockPublisher {
 public:
  PersistentLockPublisher(NodeContext& context, const LockTable& table)
      : context_(context), table_(table) {}

  PersistentLockRegistry& get_registry() { return registry_; }
  MemberBarrier& get_barrier() { return barrier_; }

  // These two need a lock with a request.
  bool is_request_persistent(LockIndex lock) const {
    return table_[lock].is_persistent || table_.get_request(lock).request.has_flag(kPersistent);
  }
  bool must_publish_grant(LockIndex lock) const {
    const RequestRecord& request = table_.get_request(lock);
    return is_request_persistent(lock) &&
           (request.has_lowered_mode || !is_at_least(get_held_mode(lock), request.request.mode));
  }
  // Needs an undelivered grant. Calls `continuation` once can_deliver_grant() holds.
  void publish_grant(PoolIndex lock, std::function<void()> continuation);
  bool can_deliver_grant(PoolIndex lock) const;
  // Whether `lock` is a recovery handler's adoption of a failed adopter's entry that has since left
  // the registry. The keeper may then have accepted another claim.
  bool has_withdrawn_predecessor(PoolIndex lock) const;
  void record_delivery(PoolIndex lock);

  // Follows each change that may have lowered the lock's mode, or undone its grant.
  void update_mode(PoolIndex lock) {
    if (has_publication(lock)) [[unlikely]] {
      publish_mode(lock);
    }
  }
  // For a released lock. Returns whether it was registered.
  bool remove_lock(PoolIndex lock) {
    if (!has_publication(lock)) [[likely]] {
      return false;
    }
    erase_publication(lock);
    return true;
  }
  // Publishes the entry of `lock` again, if it has one with an outdated label. Returns whether it
  // has.
  bool publish_label(PoolIndex lock);
  // Clears PersistentLock::is_unconfirmed, if `lock` has an entry.
  void confirm_adoption(PoolIndex lock);
  void publish_orphan(PoolIndex lock);
  bool is_orphan(LockIndex lock) const {
    const PersistentLock* const entry = table_[lock].is_persistent ? find_entry(lock) : nullptr;
    return entry != nullptr && entry->is_orphan;
  }
  // Every adoption of a member's orphan follows a claim that this member has accepted.
  void record_claim(PoolIndex orphan) { ++get_publication(orphan).claim_count; }
  void record_withdrawal(PoolIndex orphan) { --get_publication(orphan).claim_count; }
  // Whether `lock` is an orphan that an adopter may have ended at its master.
  bool may_be_adopted(LockIndex lock) const {
    return is_orphan(lock) && find_publication(lock)->claim_count != 0;
  }
  // Returns null if there is none.
  const PersistentLock* find_entry(PoolIndex lock) const;

  // With `is_orphan`, no application gets the new lock, and this node keeps it.
  void set_predecessor(PoolIndex lock, const PersistentLock& predecessor, bool is_orphan);
  // Returns null unless the lock's request takes over another lock.
  const PersistentLock* find_predecessor(PoolIndex lock) const;
  // Whether a lock has a predecessor with this PersistentLockKey::id.
  bool has_adopter(LockReference id) const { return adopters_.contains({id.owner, id.lock}); }
  std::size_t get_adopter_count() const { return adopters_.size(); }
  // Returns the locks for which has_claim() holds, in ascending order.
  std::vector<PoolIndex> list_claimants() const;
  // Whether the lock's predecessor is an orphan for which it needs an OrphanClaim.
  bool has_claim(PoolIndex lock) const;
  // See AcquireMessage::orphan.
  std::optional<LockReference> find_adopted_orphan(PoolIndex lock) const;
  // See AcquireMessage::has_original_transaction.
  bool has_original_transaction(PoolIndex lock) const {
    const PersistentLock* const predecessor = find_predecessor(lock);
    return predecessor != nullptr &&
           predecessor->transaction == table_.get_transactions().get_transaction_id(lock);
  }
  // The master has refused the lock's request. Returns whether it is repeated instead of failing.
  bool handle_refusal(PoolIndex lock);
  // The locks whose adoption must start again. The caller clears it.
  std::vector<LockId>& get_refused_adopters() { return refused_adopters_; }

  void trim_memory(TrimBudget& budget);

 private:
  // The names of both entries refer to the lock's record, and their labels to `label`.
  struct Publication {
    PersistentLock entry;
    std::uint64_t barrier_number = 0;
    std::optional<PersistentLock> predecessor;
    StoredName label;
    std::uint32_t claim_count = 0;  // Accepted and not withdrawn, also of departed adopters.
  };

  bool has_publication(PoolIndex lock) const {
    return !publication_indexes_.empty() && find_publication(lock) != nullptr;
  }
  const Publication* find_publication(PoolIndex lock) const;
  void set_label(Publication& publication, std::string_view label);
  Mode get_held_mode(PoolIndex lock) const {
    const LockRecord& record = table_[lock];
    return record.is_persistent && record.owner != LockOwner::none
               ? record.held_mode.value_or(Mode::NL)
               : Mode::NL;
  }
  Publication& get_publication(PoolIndex lock);
  void erase_publication(PoolIndex lock);
  void publish_mode(PoolIndex lock);
  void publish_entry(PoolIndex lock, Publication& publication, bool is_new);

  NodeContext& context_;
  const LockTable& table_;
  MemberBarrier barrier_{context_};
  PersistentLockRegistry registry_{context_, barrier_};
  Pool<Publication> publications_;
  NameStore labels_;
  PageHashMap<PoolIndex, PoolIndex> publication_indexes_;  // By lock.
  // The locks that have a predecessor, by their PersistentLockKey::id.
  PageHashMap<std::pair<MemberId, LockId>, PoolIndex> adopters_;
  std::vector<LockId> refused_adopters_;
};

}  // namespace interlock
