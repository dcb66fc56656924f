// The state of a shared database from SQLite's SHARED lock to its release.
#pragma once

#include <cstdint>
#include <exception>

#include "sqlite/api.hpp"

namespace interlock::sqlite {

// The progress of a write transaction. A rollback, and the unlock after a commit, return to `none`.
enum class WritePhase : std::uint8_t {
  none,
  exclusive_requested,  // By a cache spill, a commit or BEGIN EXCLUSIVE.
  committing,           // SQLite has written page 1 for a commit, and not restored it.
  optional,             // Only the initial page 1 is written. Phase two tries to store it.
  prepared,             // Phase one is over, and another file may still fail.
  stored,
  ended,  // Phase two is over, and SQLite is about to unlock the file.
};

enum class Locking : std::uint8_t {
  concurrent,  // Other connections can commit, so any page access can have a conflict.
  serial,      // The access lock excludes their commits.
};

// xLock(SHARED) replaces the whole state.
struct TransactionState {
  int lock_level = SQLITE_LOCK_NONE;
  Locking locking = Locking::serial;
  WritePhase phase = WritePhase::none;
  // If it is set, the transaction has released its locks, and can neither read nor commit.
  std::exception_ptr abort_cause;

  bool is_open() const { return lock_level != SQLITE_LOCK_NONE; }
};

// How SQLite's copies of the pages relate to the stored ones, for the next transaction. Each value
// is weaker than the one before it.
enum class CacheState : std::uint8_t {
  versioned,    // The SharedFile knows the version of each copy.
  unversioned,  // It may have lost them, as in a read without a lock.
  stale,        // They may differ from the stored pages.
};

}  // namespace interlock::sqlite
