// Intercepts SQLite's calls to a connection's local files during a shared file's transaction.
#pragma once

#include <functional>
#include <memory>

#include "sqlite/open_database.hpp"

namespace interlock::sqlite {

// What the transaction has done to the shared file.
enum class ChangeState : std::uint8_t {
  none,
  unknown,  // The file was empty, and its phase one will tell.
  changed,
  committing,  // It has changed, and its phase one has begun.
};

// SQLite makes no call to a shared file when it locks or commits another file. So each local file
// gets a method table that forwards every call, and the guard fails these:
//   1. A lock or a commit, once the shared file has lost its locks.
//   2. The first write to a file whose journal does not reveal its change, beside a changed shared
//      file. In ChangeState::unknown, the writes of the local commit are deferred.
//   3. PRAGMA locking_mode=EXCLUSIVE on `main`, after which SQLite might not unlock the shared
//      file.
// It never fails a write of a rollback, or the commit of a file that cannot roll back. Such a file
// had EXCLUSIVE while the shared locks were in force, so the transaction is serializable.
class LocalFileGuard {
 public:
  struct State;

  // They run inside a method of a local file. See list_open_databases().
  struct Callbacks {
    // Throws if the locks have ended. With cache=shared, another connection's thread may call it,
    // but not after the destructor has returned.
    std::function<void()> verify_locks;
    // Calls set_change_state() if the shared file has changed before its phase one.
    std::function<void()> update_change_state;
    // Whether SQLite would keep an uncommitted schema if it rolled back now.
    std::function<bool()> would_keep_schema;
    // Called when the guard fails a call, after which SQLite rolls back.
    std::function<void()> prepare_rollback;
  };

  LocalFileGuard(sqlite3* connection, std::string database_name, Callbacks callbacks);
  LocalFileGuard(const LocalFileGuard&) = delete;
  LocalFileGuard& operator=(const LocalFileGuard&) = delete;
  ~LocalFileGuard();

  // The arguments are those of a successful xOpen of any local file.
  static void record_open_file(const char* path, sqlite3_file* handle, int flags);
  // The same for a local file that may predate the extension.
  static void record_open_database(const OpenDatabase& database);

  void add_database(const OpenDatabase& database);
  void set_change_state(ChangeState change_state);
  // Call it when phase one has set the state. Performs the deferred writes, or refuses the commit.
  void resolve_deferred_writes();
  // Returns to ChangeState::none, and discards the deferred writes.
  void end_write_transaction();
  // Whether the transaction has written to a local file that has no journal.
  bool has_irreversible_write() const;
  // Returns whether the guard has failed a call since the previous take_failure().
  bool take_failure();

 private:
  const std::shared_ptr<State> state_;
};

}  // namespace interlock::sqlite
