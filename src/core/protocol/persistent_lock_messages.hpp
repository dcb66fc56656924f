// Messages that replicate the list of persistent locks to every member.
#pragma once

#include <string>

#include "protocol/lock_messages.hpp"

namespace interlock {

struct PersistentLock {
  std::string name;
  LockId lock = LockId::none;
  Mode mode = Mode::NL;
  TransactionId transaction;
  std::string label;
  bool is_orphan = false;
};

// Replaces one lock of the sender. NL removes it.
struct PersistentLockChange {
  static constexpr MessageType kType = 48;
  std::uint64_t version = 0;  // Counts the sender's changes.
  PersistentLock lock;
};

// A part of the sender's copy of the locks of `owner`.
struct PersistentLockSnapshot {
  static constexpr MessageType kType = 49;
  MemberId owner = MemberId::none;
  std::uint64_t version = 0;
  std::vector<PersistentLock> locks;
  bool is_last = false;
};

// Another lock has taken over this orphan or retained lock, or the recovery handler has released
// it.
struct PersistentLockEnd {
  static constexpr MessageType kType = 50;
  LockReference lock;
  std::string name;
};

}  // namespace interlock
