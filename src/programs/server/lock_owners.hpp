#pragma once

#include <functional>
#include <interlock/interlock.hpp>
#include <map>
#include <optional>
#include <set>

#include "base/time.hpp"
#include "server/client_lock_table.hpp"

namespace interlock::server {

inline constexpr Duration kMaxQueuedEventDelay = std::chrono::milliseconds(250);

// Makes the NOTXN locks of each owner of one connection count as one transaction in deadlock
// detection.
//
// Only a contended lock, which is queued or has blocked a request, can be on a cycle. So only those
// are recorded here and attached, and an uncontended lock costs nothing.
//
// A rebuild can postpone the `queued` event of a request that has its position. So a request also
// counts as queued once it has been pending for kMaxQueuedEventDelay.
//
// Invariants:
//   1. A lock is attached only to the connection's transaction, after TXN.ATTACH or as a lock of
//      its TXN.OWNER, or else to the transaction of its own owner. So no edge is false.
//   2. Unless has_work(), each contended lock of the TXN.OWNER is attached, as is each one of an
//      owner that has a queued request and a second contended lock. If the node refuses that owner
//      a transaction, its queued requests are cancelled instead. So no cycle is missed.
//   3. An owner has a transaction only while it has a queued request.
//
// Not thread-safe.
class LockOwners {
 public:
  // Returns the options of an owner's transaction. `number` is unique in the connection.
  using OptionsFactory = std::function<TransactionOptions(std::uint64_t number)>;

  void record_queued_event(ClientLock& record);
  void record_blocking_event(ClientLock& record);
  // Returns the cause for which the request was cancelled here, or else RetryCause::none.
  RetryCause record_request_end(ClientLock& record) {
    return record.is_queued ? end_queued_request(record) : RetryCause::none;
  }
  void remove_lock(ClientLock& record) {
    if (!record.is_transactional) {
      remove_notxn_lock(record);
    }
  }

  // `record` is a NOTXN lock.
  void set_owner(ClientLock& record, OwnerId owner);

  // `transaction` is the connection's, and must exist until record_transaction_end().
  void set_transaction_owner(Transaction& transaction, OwnerId owner);
  Status attach_lock(Transaction& transaction, ClientLock& record);
  Status detach_lock(Transaction& transaction, ClientLock& record);
  // The end of the connection's transaction has detached its locks.
  void record_transaction_end();

  bool has_work() const { return !changed_owners_.empty(); }
  // Makes up to kMaxAttachmentsPerSlice calls, each of which waits for the engine.
  void run_slice(Node& node, const OptionsFactory& make_options);

  // Returns the ID of an owner's transaction whose number satisfies `is_selected`.
  std::optional<TransactionId> find_transaction_id(
      const std::function<bool(std::uint64_t number)>& is_selected) const;

 private:
  struct Owner {
    std::set<LockId> blocking_locks;
    std::set<LockId> queued_locks;
    std::set<LockId> attached_locks;    // Excludes those of TXN.ATTACH.
    std::set<LockId> unattached_locks;  // The contended ones that run_slice() has yet to visit.
    std::optional<Transaction> transaction;
    std::uint64_t transaction_number = 0;
  };
  using OwnerMap = std::map<OwnerId, Owner>;

  void add_contended_lock(const ClientLock& record);
  RetryCause end_queued_request(ClientLock& record);
  void remove_notxn_lock(ClientLock& record);
  void remove_from_owner(const ClientLock& record);
  void detach_from_owner(const ClientLock& record);
  // Follows the removal of a queued or blocking lock from `entry`.
  void trim_owner(OwnerMap::iterator entry);
  // Ends the owner's transaction, if any. Its locks count as detached afterwards.
  void reset_attachments(OwnerId id);
  // Returns the transaction that the owner's locks need now, if any.
  Transaction* prepare_transaction(OwnerMap::iterator entry, Node& node,
                                   const OptionsFactory& make_options);

  OwnerMap owners_;  // Those with a contended or attached lock.
  std::set<OwnerId> changed_owners_;
  Transaction* connection_transaction_ = nullptr;  // Null unless transaction_owner_ is set.
  OwnerId transaction_owner_ = kNoOwner;
  std::map<LockId, ClientLock*> explicit_attachments_;  // By TXN.ATTACH.
  std::map<LockId, RetryCause> refused_requests_;
  std::uint64_t transaction_count_ = 0;
};

}  // namespace interlock::server
