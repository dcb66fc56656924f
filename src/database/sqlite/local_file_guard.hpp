// Intercepts SQLite's calls to a connection's local files during a shared file's transaction.
#pragma once

#include <functional>
#include <memory>

#include "sqlite/open_database.hpp"

namespace interlock::sqlite {

// SQLite makes no call to a shared file when it locks or commits another file. So the guard gives
// each local file a method table that forwards every call, and fails these:
//   1. A lock or a commit, once the shared file has lost its locks.
//   2. The first write after forbid_change().
//   3. PRAGMA locking_mode=EXCLUSIVE on `main`, after which SQLite might not unlock the shared
//   file.
// It never fails a write of a rollback.
class LocalFileGuard {
 public:
  struct State;

  // `verify_locks` throws if the locks have ended. With cache=shared, another connection's thread
  // may call it, but not after the destructor has returned.
  LocalFileGuard(std::string database_name, std::function<void()> verify_locks);
  LocalFileGuard(const LocalFileGuard&) = delete;
  LocalFileGuard& operator=(const LocalFileGuard&) = delete;
  ~LocalFileGuard();

  void add_database(const OpenDatabase& database);
  // Has no effect if SQLite has already written to `database` in this transaction: without a
  // journal, a failure would then leave that file corrupt.
  void forbid_change(const OpenDatabase& database);
  // The shared file's commit is stored. Its locks no longer matter, and a local file reports
  // SQLITE_IOERR_WRITE for SQLITE_FULL, which would promise that the reversal succeeds.
  void record_commit();
  // Ends the effects of forbid_change() and record_commit().
  void end_write_transaction();
  // Returns whether the guard has failed a call since the previous take_failure().
  bool take_failure();

 private:
  const std::shared_ptr<State> state_;
};

}  // namespace interlock::sqlite
