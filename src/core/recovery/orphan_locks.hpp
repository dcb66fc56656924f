// The persistent locks that have lost their process, and the requests that take them over.
#pragma once

#include <vector>

#include "requester/requester.hpp"

namespace interlock {

// An orphan is an ordinary lock of the member that keeps it, outside any transaction. So rebuilds
// restore it, and it is on no deadlock cycle. If that member fails, the orphan is retained like any
// persistent lock, and the recovering member inherits it before it ends the retention.
class OrphanLocks {
 public:
  OrphanLocks(NodeContext& context, Requester& requester)
      : context_(context), requester_(requester) {}

  // Returns false, and changes nothing, unless `id` is a persistent lock above NL.
  bool orphan_lock(LockId id);
  // Orphans the transaction's persistent locks, in slices, and then ends it.
  Status end_transaction(TransactionHandle handle, const ReleaseOptions& options,
                         EventTarget target);
  bool has_ending_transaction() const { return !ending_transactions_.empty(); }
  // Needs has_ending_transaction().
  void continue_ending();

  // Takes a request with is_adoption or RequestOptions::adopt_orphan.
  Result<LockId> request_adoption(const LockRequest& request);
  // Releases `id` if it is an orphan. A purge leaves the value block of a writer invalid.
  void release_orphan(LockId id, bool is_purge);
  void handle_end(MemberId sender, const PersistentLockEnd& end);
  const PersistentLockRegistry& get_registry() const { return registry_; }
  // As LockTable::describe_lock(), with the original transaction and label of an orphan.
  LockDescription describe_lock(PoolIndex lock) const;

  // The recovery handler releases `name`, so no orphan succeeds the locks of `departed` on it.
  // Returns false if `departed` also kept an orphan there, which must stay retained.
  bool discard_retained_locks(MemberId departed, std::string_view name);
  // Makes orphans of the next slice of the persistent locks of `departed`. Returns whether none is
  // left. Call it again after each batch of input.
  bool inherit_locks(MemberId departed);

 private:
  struct EndingTransaction {
    TransactionHandle handle = TransactionHandle::none;
    ReleaseOptions options;
    EventTarget target;
    std::vector<LockId> locks;
  };

  std::vector<LockId> list_persistent_locks(PoolIndex transaction) const;
  PoolIndex create_unsent_lock(LockRequest request);
  void send_adoption(PoolIndex lock, Predecessor predecessor);
  void select_orphan(LockId id);
  bool has_equal_orphan(const PersistentLock& entry) const;

  NodeContext& context_;
  Requester& requester_;
  LockTable& table_ = requester_.get_table();
  PersistentLockPublisher& publisher_ = requester_.get_link().get_publisher();
  PersistentLockRegistry& registry_ = publisher_.get_registry();
  std::vector<EndingTransaction> ending_transactions_;  // The latest goes first.
};

}  // namespace interlock
