// Keeps the lock log informed of this node's persistent locks.
#pragma once

#include <deque>
#include <span>

#include "base/page_containers.hpp"
#include "base/sparse_array.hpp"
#include "requester/keeper_link.hpp"
#include "requester/lock_table.hpp"
#include "requester/publication_table.hpp"

namespace interlock {

// The log has a higher mode before its grant is delivered. A lower mode or a release goes to the
// keeper and the master together, and only an acknowledgement waits for the log. That of a prepared
// lock reaches the master after the log.
class PersistentLockPublisher {
 public:
  using ReplyHandler = KeeperLink::ReplyHandler;

  // Calls `resume_lock` once find_unlogged_mode() no longer returns a mode for a lock.
  PersistentLockPublisher(NodeContext& context, LockTable& table,
                          std::function<void(PoolIndex)> resume_lock)
      : context_(context), table_(table), resume_lock_(std::move(resume_lock)) {}

  KeeperLink& get_keeper_link() { return link_; }
  const KeeperLink& get_keeper_link() const { return link_; }
  Publication get_publication(PoolIndex lock) const {
    return publications_.is_empty() ? Publication() : publications_.get_publication(lock);
  }
  PublicationRole get_role(PoolIndex lock) const { return get_publication(lock).role; }
  // Whether `lock` is a guard or a former holder, and so belongs to no application.
  bool is_orphan(PoolIndex lock) const { return get_role(lock) > PublicationRole::holder; }
  // Whether the log may have a lock that only this node's locks cover.
  bool has_logged_locks() const { return !publications_.is_empty() || link_.has_pending_change(); }

  // Whether a holder has become an orphan, or a guard has ended, at any time from `time` on.
  bool has_replaced_lock_since(MonotonicTime time) const {
    return unlogged_orphan_count_ != 0 || replacement_time_ >= time;
  }

  // These two need a lock with a request.
  bool is_request_persistent(LockIndex lock) const {
    return table_[lock].is_persistent || table_.get_request(lock).request.has_flag(kPersistent);
  }
  bool must_publish_grant(LockIndex lock) const {
    const RequestRecord& request = table_.get_request(lock);
    return is_request_persistent(lock) && request.purpose == RequestPurpose::application &&
           (request.has_lowered_mode || !is_at_least(get_held_mode(lock), request.request.mode) ||
            (request.needs_acknowledgement && link_.has_pending_change()));
  }
  // A provisional lock is persistent only if its unanswered prepare succeeds. So
  // LockRecord::is_persistent proves nothing about the log, and no request may rely on it.
  bool is_provisional(LockId lock) const {
    return lock != LockId::none && provisional_locks_.get_element(get_record_index(lock)) ==
                                       static_cast<std::uint64_t>(lock);
  }
  void set_provisional(LockId lock, bool is_set) {
    if (is_set || is_provisional(lock)) {
      provisional_locks_.exchange_element(get_record_index(lock),
                                          is_set ? static_cast<std::uint64_t>(lock) : 0);
    }
  }
  // Needs an undelivered grant. For a claimed lock, it commits the adoption. Returns the number of
  // the request that `handle_reply` answers.
  std::uint64_t publish_grant(PoolIndex lock, ReplyHandler handle_reply);
  // Follows each change that may have lowered the lock's mode, or undone its grant.
  void update_mode(PoolIndex lock) {
    if (get_role(lock) == PublicationRole::holder) [[unlikely]] {
      publish_lower_mode(lock);
    }
  }
  // Also true for a lock that was adopted by itself, which stays in its prepared transaction.
  bool is_prepared(PoolIndex lock) const;
  // Returns the mode to which a failure could return a prepared lock, if the lock has left that.
  // Its master must grant nothing that conflicts with it.
  std::optional<Mode> find_unlogged_mode(PoolIndex lock) const {
    if (unlogged_lowerings_.empty()) [[likely]] {
      return std::nullopt;
    }
    const auto entry = unlogged_lowerings_.find(table_.get_lock_id(lock));
    return entry != unlogged_lowerings_.end() ? std::optional(entry->second.prior_mode)
                                              : std::nullopt;
  }
  // Whether the end of `lock` needs remove_lock().
  bool has_state(LockIndex lock) const {
    return table_[lock].is_persistent || get_role(lock) != PublicationRole::none ||
           find_claim(lock) != nullptr;
  }
  // For a released lock. `handle_reply` runs once no failure can undo the release.
  void remove_lock(PoolIndex lock, ReplyHandler handle_reply);
  // Needs a holder, which becomes a former one. `handle_reply` runs once the log no longer needs
  // `lock`. `type` is `release`, `orphan` or `abandon`.
  void publish_end(PoolIndex lock, LockChangeType type, ReplyHandler handle_reply);
  void publish_label(PoolIndex transaction, std::uint64_t group_number, ReplyHandler handle_reply);
  // Sets TransactionRecord::pending_group_number, and returns the group for
  // publish_prepared_locks().
  GroupDescription create_prepared_group(PoolIndex transaction);
  // Appends `locks`, which must be persistent and above NL, to that request of the KeeperLink.
  void publish_prepared_locks(std::uint64_t number, const GroupDescription& group,
                              std::span<const PoolIndex> locks, bool is_continued);
  // The calls of publish_end() for the locks of the ended `transaction` take effect together, and
  // ahead of every later change, until finish_end_slice() `is_last`.
  void begin_sliced_end(PoolIndex transaction);
  void finish_end_slice(PoolIndex transaction, bool is_last);
  // Large requests are sent in slices, and so are their replies handled.
  bool has_background_work() const {
    return link_.has_partly_sent_request() || !answered_slices_.empty();
  }
  void run_slice();
  // The releases and orphans of `operation` take effect together.
  void publish_atomically(const auto& operation) {
    is_batch_open_ = true;
    operation();
    is_batch_open_ = false;
    if (!batch_.empty()) [[unlikely]] {
      send_batch();
    }
  }

  // The request of `lock` adopts `claim`.
  void record_claim(PoolIndex lock, const ClaimedLock& claim);
  // Returns null unless `lock` has a claim that publish_grant() has not committed.
  const ClaimedLock* find_claim(PoolIndex lock) const {
    return claims_.empty() ? nullptr : look_up_claim(lock);
  }
  // A recovery handler adopts `lock` for `departed`. If it makes the lock persistent and then
  // fails, the orphan awaits that recovery.
  void record_predecessor(LockId lock, MemberId departed) { predecessors_[lock] = departed; }
  void withdraw_claim(LockId lock, StoredId id);
  // The keeper has refused the commit of the lock's adoption.
  void discard_adoption(PoolIndex lock);
  // Does nothing unless `lock` is an adoption that awaits it.
  void confirm_adoption(PoolIndex lock);
  // The master has refused the lock's request. Returns whether it is repeated instead of failing.
  bool handle_refusal(PoolIndex lock);
  // The locks whose adoption must start again. The caller clears it.
  std::vector<LockId>& get_refused_adopters() { return refused_adopters_; }
  // Returns the transaction that a holder has as an orphan.
  TransactionId get_original_transaction(PoolIndex lock) const;

  // The request of `lock` makes it the guard of `id`, in place of `replaced` if that is not empty.
  void record_guard(PoolIndex lock, StoredId id, const Adoption& replaced);
  // See AcquireMessage::adoption.
  Adoption describe_adoption(PoolIndex lock) const;
  void record_delivery(PoolIndex lock);

  void trim_memory(TrimBudget& budget);

 private:
  struct AdoptedLock {
    TransactionId transaction;
    bool is_prepared = false;
    bool is_confirmed = false;
  };

  struct UnloggedLowering {
    Mode prior_mode = Mode::NL;
    std::uint32_t change_count = 0;
  };

  struct SlicedEnd {
    std::uint64_t request_number = 0;
    std::vector<LockChange> changes;                  // Of the current slice.
    std::vector<std::vector<ReplyHandler>> handlers;  // By slice.
  };

  Mode get_held_mode(PoolIndex lock) const {
    const LockRecord& record = table_[lock];
    return record.is_persistent ? record.held_mode.value_or(Mode::NL) : Mode::NL;
  }
  // Includes an undelivered grant.
  Mode get_granted_mode(PoolIndex lock) const;
  const ClaimedLock* look_up_claim(PoolIndex lock) const;
  StoredId issue_id() { return {context_.self, ++last_id_number_}; }
  GroupDescription describe_group(PoolIndex transaction);
  LockChange raise_mode(PoolIndex lock);
  void publish_lower_mode(PoolIndex lock);
  void finish_lowering(LockId id);
  void erase_publication(PoolIndex lock);
  void send_change(LockChange change, ReplyHandler handle_reply = {});
  void send_batch();

  NodeContext& context_;
  LockTable& table_;
  const std::function<void(PoolIndex)> resume_lock_;
  KeeperLink link_{context_};
  PublicationTable publications_;
  std::uint64_t last_id_number_ = 0;
  std::size_t unlogged_orphan_count_ = 0;
  MonotonicTime replacement_time_ = MonotonicTime::min();
  // These three are by lock.
  PageHashMap<PoolIndex, ClaimedLock> claims_;
  PageHashMap<PoolIndex, AdoptedLock> adopted_locks_;
  PageHashMap<PoolIndex, Adoption> replaced_locks_;  // Until the guard is granted.
  PageHashMap<LockId, MemberId> predecessors_;       // Until every recovery has ended.
  PageHashMap<LockId, UnloggedLowering> unlogged_lowerings_;
  SparseArray<std::uint64_t> provisional_locks_;  // The ID of each, by its index.
  std::vector<LockId> refused_adopters_;
  bool is_batch_open_ = false;
  std::vector<LockChange> batch_;
  std::vector<ReplyHandler> batch_handlers_;
  std::map<PoolIndex, SlicedEnd> sliced_ends_;  // By transaction.
  std::deque<std::vector<ReplyHandler>> answered_slices_;
};

}  // namespace interlock
