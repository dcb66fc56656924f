// The persistent locks that have lost their process, and the requests that take them over.
#pragma once

#include <deque>
#include <set>
#include <vector>

#include "requester/requester.hpp"

namespace interlock {

inline LockDetails describe_orphan(const PersistentLock& orphan, bool is_retained = false) {
  return {.name = std::string(orphan.key.name),
          .owner = get_incarnation(orphan.key.holder.owner),
          .transaction = orphan.transaction,
          .label = std::string(orphan.label),
          .held_mode = orphan.mode,
          .is_persistent = true,
          .is_orphan = true,
          .is_retained = is_retained};
}

// An orphan is an ordinary lock of the member that keeps it, outside any transaction. So rebuilds
// restore it, and it is on no deadlock cycle.
//
// The keeper alone decides who gets it: is_available() admits one purge, or one claim at a time.
// The locks of a departed member pass only to its recoverer, which inherits them as orphans before
// it ends their retention. docs/internals/orphans.md has the protocol.
class OrphanLocks {
 public:
  using Task = std::function<void()>;

  OrphanLocks(NodeContext& context, Requester& requester)
      : context_(context), requester_(requester) {}

  // Takes a request with is_adoption or RequestOptions::adopt_orphan.
  Result<LockId> request_adoption(const LockRequest& request);
  // See Engine::get_adoption_cost().
  std::uint64_t get_adoption_cost() const { return visited_entry_count_ / kEntriesPerRequest; }
  // See Engine::confirm_adoption().
  void confirm_adoption(LockId id) { publisher_.confirm_adoption(table_.find_lock(id)); }
  // Sends the label of a transaction to every member, for each of its persistent locks. One slice
  // of locks is in flight, and a label that changes again meanwhile is not sent.
  void publish_labels(TransactionHandle handle);
  // Releases the orphan `id` and describes it, unless another adoption or purge came first.
  std::optional<LockDetails> purge_orphan(LockId id);
  void handle_message(MemberId sender, const OrphanClaim& claim);
  void handle_message(MemberId sender, const OrphanClaimReply& reply);
  void handle_message(MemberId sender, const PersistentLockEnd& end);
  // Must follow MemberBarrier::restart_rounds().
  void begin_epoch();

  const PersistentLockRegistry& get_registry() const { return registry_; }
  // As LockTable::describe_lock(), with the original transaction and label of an orphan.
  LockDescription describe_lock(PoolIndex lock) const;

  // Returns false until the registry has each entry of `departed` that any member has.
  bool try_synchronize_locks(MemberId departed);
  // This node is the recoverer of `departed`. Returns false until it knows that member's locks.
  bool try_begin_recovery(MemberId departed);
  // Undoes try_begin_recovery(), before the first inherit_locks().
  void cancel_recovery(MemberId departed) { recoveries_.erase(departed); }
  // Whether the recovery handler has requested an adoption since finish_recoveries().
  bool has_handler_locks() const { return !handler_locks_.empty(); }
  // The recovery handler lists the retained locks of `departed`.
  void record_listing(MemberId departed) { last_listed_member_ = departed; }
  // Whether `departed` has a persistent lock on `name` in an adoption whose outcome is unknown.
  bool has_interrupted_adoption(MemberId departed, std::string_view name);
  // The recovery handler releases `name`, so no orphan succeeds the locks of `departed` on it.
  // Returns false if `departed` also kept an orphan there, which must stay retained.
  bool discard_retained_locks(MemberId departed, std::string_view name);
  // Makes orphans of the next slice of the persistent locks of `departed`. Returns whether none is
  // left. One that conflicts with a lock of the recovery handler stays retained until that ends.
  // Call it again after each batch of input. With `must_wait`, it makes no orphan.
  bool inherit_locks(MemberId departed, bool must_wait);
  // No departure remains.
  void finish_recoveries() { handler_locks_.clear(); }

  // These run `task` from run_timers(): at its next call, after a barrier, or after a short delay
  // and a barrier. Tasks wait for a valid lease: the only member of an outdated view passes
  // barriers.
  void schedule_task(Task task) { ready_tasks_.push_back(std::move(task)); }
  void schedule_after_barrier(Task task);
  void schedule_retry(Task task);
  MonotonicTime get_next_deadline() const {
    return !has_runnable_task() && publisher_.get_refused_adopters().empty() ? retry_time_
                                                                             : context_.now;
  }
  void run_timers();

 private:
  // A visit of this many entries of the registry takes about as long as a request.
  static constexpr std::uint64_t kEntriesPerRequest = 16;

  // Of one departed member, by this node.
  struct Recovery {
    PersistentLockCursor cursor;               // The last entry that inherit_locks() has requested.
    std::deque<LockReference> pending_slices;  // The key.id of each slice's last entry.
    bool is_completed = false;  // The recovery handler can no longer adopt its locks.
  };

  struct LabelScan {
    TransactionHandle transaction = TransactionHandle::none;
    ScanCursor cursor = 0;
    bool needs_another_pass = false;
  };

  // A task must see the orphans that earlier calls on this node have left.
  bool has_runnable_task() const {
    return !ready_tasks_.empty() && context_.is_lease_valid() &&
           !requester_.get_transactions().has_orphaning_transaction();
  }
  void publish_label_slice();
  // Returns whether it has sent a message.
  bool advance_label_scan(LabelScan& scan, PoolIndex transaction);
  bool is_available(PoolIndex lock) const;
  void release_orphan(PoolIndex lock, bool invalidate_value);

  bool has_adopter(const PersistentLock& entry) const {
    return publisher_.has_adopter(entry.key.id);
  }
  PoolIndex create_unsent_lock(LockRequest request);
  void send_acquire(PoolIndex lock);
  void claim_orphan(LockId id);
  bool has_departed_entry(const OrphanFilter& filter, Mode mode);
  Result<LockId> adopt_retained_lock(const LockRequest& request);
  // Returns the outcome of `request` if an entry of a departed owner rules it out.
  StatusCode check_retained_entries(const LockRequest& request);
  // Returns the orphans that an earlier handler of the recovery of `departed` has adopted and left.
  PersistentLockRegistry::Entries list_handler_orphans(MemberId departed,
                                                       const OrphanFilter& filter);
  // Whether `mode` conflicts with another retained persistent lock on the name of `key`.
  bool has_conflicting_entry(const PersistentLockKey& key, Mode mode) const;
  // Stops once `visit` returns false.
  void visit_adoptable_locks(MemberId departed, const OrphanFilter& filter,
                             const PersistentLockTable::Visitor& visit);
  // Returns null unless `request` identifies a persistent lock.
  const PersistentLock* select_predecessor(const LockRequest& request);
  std::optional<TransactionId> find_joined_transaction(const LockRequest& request) const;
  bool matches_by_name(MemberId departed, const PersistentLock& entry, Mode mode) const;
  bool has_conflicting_adoption(std::string_view name, Mode mode) const;
  PersistentLockRegistry::Entries list_locks(MemberId owner, std::string_view name) const;

  NodeContext& context_;
  Requester& requester_;
  LockTable& table_ = requester_.get_table();
  PersistentLockPublisher& publisher_ = requester_.get_link().get_publisher();
  PersistentLockRegistry& registry_ = publisher_.get_registry();
  MemberBarrier& barrier_ = publisher_.get_barrier();
  std::map<LockId, LockReference> claims_;  // The accepted adopter of each claimed orphan.
  PersistentLockCursor last_claimed_orphan_;
  std::uint64_t visited_entry_count_ = 0;
  std::map<MemberId, std::uint64_t> barrier_numbers_;  // Of a barrier that follows each departure.
  std::map<MemberId, Recovery> recoveries_;
  // The results of adopt_retained_lock(), each with the hash of its name.
  std::set<std::pair<std::uint64_t, LockId>> handler_locks_;
  MemberId last_listed_member_ = MemberId::none;
  std::map<PoolIndex, LabelScan> label_scans_;  // By transaction. They take turns.
  PoolIndex last_label_scan_ = 0;
  bool is_label_slice_scheduled_ = false;
  bool can_inherit_slice_ = true;  // One slice per call of run_timers().
  std::deque<Task> ready_tasks_;
  std::vector<Task> retried_tasks_;
  MonotonicTime retry_time_ = kNever;
};

}  // namespace interlock
