// Messages that replicate the list of persistent locks to every member, and that claim orphans.
#pragma once

#include <string>

#include "protocol/lock_messages.hpp"

namespace interlock {

struct PersistentLockKey {
  std::string_view name;
  LockReference id;  // The first holder. No adoption changes it.
  LockReference holder;

  auto operator<=>(const PersistentLockKey&) const = default;
};

// The key of an entry that may have been removed since.
class PersistentLockCursor {
 public:
  void set_key(const PersistentLockKey& key) {
    name_ = key.name;
    id_ = key.id;
    holder_ = key.holder;
  }
  PersistentLockKey get_key() const { return {name_, id_, holder_}; }

 private:
  std::string name_;
  LockReference id_;
  LockReference holder_;
};

// One holder of a persistent lock. During an adoption, two entries have the same key.id.
struct PersistentLock {
  PersistentLockKey key;
  Mode mode = Mode::NL;
  TransactionId transaction;
  std::string_view label;
  bool is_orphan = false;
  // It is an adoption that the application has not received, so it may become an orphan again.
  bool is_unconfirmed = false;

  bool may_be_orphan() const { return is_orphan || is_unconfirmed; }
};

// Replaces one entry of the sender. NL removes it.
struct PersistentLockChange {
  static constexpr MessageType kType = 48;
  PersistentLock lock;
};

// A part of the sender's copy of the entries of `owner`. With MemberId::none it has no entry, and
// follows a slice of repeated PersistentLockEnd messages.
struct PersistentLockSnapshot {
  static constexpr MessageType kType = 49;
  MemberId owner = MemberId::none;
  std::uint64_t version = 0;  // Counts the changes of `owner`.
  std::vector<PersistentLock> locks;
  bool is_last = false;
};

// Another holder has replaced key.holder, or the recovery handler has released the lock.
struct PersistentLockEnd {
  static constexpr MessageType kType = 50;
  PersistentLockKey key;
};

// Begins each epoch: the version of the sender's copy of the departed `owner`.
struct PersistentLockOffer {
  static constexpr MessageType kType = 59;
  MemberId owner = MemberId::none;
  std::uint64_t version = 0;
};

// Accepts a PersistentLockOffer. Answered by the first parts of a PersistentLockSnapshot.
struct PersistentLockDemand {
  static constexpr MessageType kType = 56;
  MemberId owner = MemberId::none;
  bool is_acknowledgement = false;  // It acknowledges one part instead, and asks for another.
};

// Asks the keeper of `orphan` to reserve it for the sender's lock `adopter`.
struct OrphanClaim {
  static constexpr MessageType kType = 57;
  LockId orphan = LockId::none;
  LockId adopter = LockId::none;
  bool is_withdrawal = false;  // It ends that reservation instead, and has no reply.
};

struct OrphanClaimReply {
  static constexpr MessageType kType = 58;
  LockId adopter = LockId::none;
  bool is_accepted = false;
};

}  // namespace interlock
