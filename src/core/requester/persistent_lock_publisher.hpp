// Keeps the PersistentLockRegistry informed of this node's persistent locks.
#pragma once

#include <map>
#include <set>

#include "directory/persistent_lock_registry.hpp"
#include "protocol/member_barrier.hpp"
#include "requester/lock_table.hpp"

namespace interlock {

// The registered lock that a new lock takes over.
struct Predecessor {
  enum class Kind : std::uint8_t {
    orphan,
    retained,   // The recovery handler adopts a failed incarnation's lock.
    inherited,  // This node keeps a failed incarnation's lock as an orphan.
  };

  Kind kind = Kind::orphan;
  MemberId owner = MemberId::none;
  PersistentLock entry;

  LockReference get_reference() const { return {owner, entry.lock}; }
};

// Every serving member has a higher mode before its grant is delivered, and the master learns of a
// lower mode here before it can grant to anyone else. A predecessor ends only with the delivery, so
// a failed adoption loses nothing.
class PersistentLockPublisher {
 public:
  PersistentLockPublisher(NodeContext& context, const LockTable& table)
      : table_(table),
        registry_(context),
        barrier_(context),
        orphan_count_(context.statistics.orphan_count) {}

  PersistentLockRegistry& get_registry() { return registry_; }
  MemberBarrier& get_barrier() { return barrier_; }

  // These two need a lock with a request.
  bool is_request_persistent(PoolIndex lock) const {
    return table_[lock].is_persistent || table_.get_request(lock).request.has_flag(kPersistent);
  }
  bool must_publish_grant(PoolIndex lock) const {
    return is_request_persistent(lock) &&
           !is_at_least(get_held_mode(lock), table_.get_request(lock).request.mode);
  }
  // Needs an undelivered grant. Calls `continuation` once can_deliver_grant() holds.
  void publish_grant(PoolIndex lock, std::function<void()> continuation) {
    Publication& publication = publications_[lock];
    update_mode(lock);
    publication.barrier_number = barrier_.start_barrier(std::move(continuation));
  }
  bool can_deliver_grant(PoolIndex lock) const {
    const auto entry = publications_.find(lock);
    return entry == publications_.end() || barrier_.has_passed(entry->second.barrier_number);
  }
  void record_delivery(PoolIndex lock) {
    const auto entry = publications_.find(lock);
    if (const auto predecessor =
            entry != publications_.end() ? take_predecessor(entry->second) : std::nullopt) {
      entry->second.is_orphan = predecessor->kind == Predecessor::Kind::inherited;
      orphan_count_ += entry->second.is_orphan ? 1 : 0;
      publish_entry(lock, entry->second.is_orphan ? predecessor : std::nullopt);
      registry_.publish_end({predecessor->get_reference(), predecessor->entry.name});
      if (predecessor->kind == Predecessor::Kind::orphan) {
        for (const LockReference duplicate : registry_.list_equal_orphans(predecessor->entry)) {
          registry_.publish_end({duplicate, predecessor->entry.name});
        }
      }
    }
  }

  // Follows each change that may have lowered the lock's mode, or undone its grant.
  void update_mode(PoolIndex lock) {
    const auto entry = publications_.find(lock);
    if (entry == publications_.end()) [[likely]] {
      return;
    }
    Mode mode = get_held_mode(lock);
    if (table_.has_request(lock, RequestState::undelivered) && is_request_persistent(lock)) {
      mode = combine_modes(mode, table_.get_request(lock).request.mode);
    }
    if (std::exchange(entry->second.mode, mode) != mode) {
      publish_entry(lock, entry->second.predecessor);
    }
  }
  // For a released lock. Returns whether it was registered.
  bool remove_lock(PoolIndex lock) {
    const auto entry = publications_.find(lock);
    if (entry == publications_.end()) [[likely]] {
      return false;
    }
    update_mode(lock);
    take_predecessor(entry->second);
    orphan_count_ -= entry->second.is_orphan ? 1 : 0;
    publications_.erase(entry);
    return true;
  }

  void set_predecessor(PoolIndex lock, Predecessor predecessor) {
    claimed_locks_.insert(predecessor.get_reference());
    publications_[lock].predecessor = std::move(predecessor);
  }
  // Whether a pending request of this node has `lock` as its predecessor.
  bool is_claimed(LockReference lock) const { return claimed_locks_.contains(lock); }
  bool has_claimed_lock(MemberId owner) const {
    const auto first = claimed_locks_.lower_bound({owner});
    return first != claimed_locks_.end() && first->owner == owner;
  }
  // See AcquireMessage::orphan.
  std::optional<LockReference> find_adopted_orphan(PoolIndex lock) const {
    const auto entry = publications_.find(lock);
    if (entry == publications_.end()) {
      return std::nullopt;
    }
    const std::optional<Predecessor>& predecessor = entry->second.predecessor;
    if (!predecessor || predecessor->kind == Predecessor::Kind::retained) {
      return std::nullopt;
    }
    return predecessor->kind == Predecessor::Kind::orphan ? predecessor->get_reference()
                                                          : LockReference();
  }

  // Needs a lock that is still in its transaction.
  void publish_orphan(PoolIndex lock) {
    publications_.at(lock).is_orphan = true;
    ++orphan_count_;
    publish_entry(lock, std::nullopt);
  }
  bool is_orphan(PoolIndex lock) const {
    const auto entry = table_[lock].is_persistent ? publications_.find(lock) : publications_.end();
    return entry != publications_.end() && entry->second.is_orphan;
  }

 private:
  struct Publication {
    Mode mode = Mode::NL;
    bool is_orphan = false;
    std::uint64_t barrier_number = 0;
    std::optional<Predecessor> predecessor;
  };

  Mode get_held_mode(PoolIndex lock) const {
    const LockRecord& record = table_[lock];
    return record.is_persistent && record.owner != LockOwner::none
               ? record.held_mode.value_or(Mode::NL)
               : Mode::NL;
  }
  std::optional<Predecessor> take_predecessor(Publication& publication) {
    if (publication.predecessor) {
      claimed_locks_.erase(publication.predecessor->get_reference());
    }
    return std::exchange(publication.predecessor, std::nullopt);
  }
  // The entry has the transaction and the label of `predecessor`, if there is one.
  void publish_entry(PoolIndex lock, const std::optional<Predecessor>& predecessor) {
    const Publication& publication = publications_.at(lock);
    const TransactionSummary transaction = table_.summarize_transaction(lock);
    registry_.publish_change(
        {std::string(table_[lock].name.get_view()), table_.get_lock_id(lock), publication.mode,
         predecessor ? predecessor->entry.transaction : transaction.id,
         predecessor ? predecessor->entry.label : std::string(transaction.label),
         publication.is_orphan});
  }

  const LockTable& table_;
  PersistentLockRegistry registry_;
  MemberBarrier barrier_;
  std::uint64_t& orphan_count_;
  std::map<PoolIndex, Publication> publications_;
  std::set<LockReference> claimed_locks_;
};

}  // namespace interlock
