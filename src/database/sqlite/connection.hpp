// What a file can learn about the databases of the SQLite connection that uses it.
#pragma once

#include <vector>

#include "sqlite/open_database.hpp"

namespace interlock::sqlite {

class DatabaseFile;

// Use it only inside a call from that connection.
class Connection {
 public:
  struct CommitPlan {
    // Another file has yet to write, and its failure would make SQLite roll this one back.
    bool has_later_write = false;
    // The write transaction has other files, and only gives this empty one its page 1.
    bool is_optional = false;
  };

  // The arguments of SQLITE_FCNTL_PDB and SQLITE_FCNTL_BUSYHANDLER.
  void set_handle(void* argument) { handle_ = static_cast<sqlite3**>(argument); }
  void set_busy_handler(void* argument);
  bool has_handle() const { return handle_ != nullptr; }
  // Throws if SQLite has not named the connection.
  sqlite3* get_handle() const;
  // Whether SQLite is opening `main`, so that the program has not set any callback yet.
  bool is_being_opened() const { return sqlite3_db_name(get_handle(), 0) == nullptr; }
  bool is_in_autocommit_mode() const { return sqlite3_get_autocommit(get_handle()) != 0; }
  // Returns whether to keep waiting. The handler of busy_timeout sleeps first.
  bool invoke_busy_handler() const;

  // Makes SQLite call xFetch before it looks for a page in its cache. The pragma that
  // does so takes effect when it is prepared, and is never run.
  void enable_fetch_calls() const;
  // Makes every later statement fail, except BEGIN and ROLLBACK. It replaces the program's progress
  // handler and commit hook.
  void refuse_statements() const;
  // Sets a commit hook for the one foreign file that require_supported_files() can miss: one that
  // is attached after a transaction's last call to a shared file.
  void refuse_foreign_commits() const;
  // Throws ConfigurationError unless this extension sees the pragmas of `main`, and every call to
  // a writable file. VACUUM INTO is exempt, since it writes only its target.
  void require_supported_files() const;
  // Call it in phase one of `file`. Throws if its commit could not be atomic.
  CommitPlan plan_commit(const File& file) const;
  // If a temporary database's journal names the super-journal, SQLite skips its rollback once that
  // of `main` has deleted that file, and version 3.53 otherwise crashes.
  void protect_temporary_rollbacks() const;
  // Makes SQLite write the changed pages that no cursor uses.
  void flush_caches() const { sqlite3_db_cacheflush(get_handle()); }

  // Whether SQLite would keep the part of a failed statement that has changed another database.
  bool has_partial_write_elsewhere(const File& file) const;
  // Whether a local file would have committed before a conflict in the commit of `file`.
  bool has_earlier_wal_file(const File& file) const;
  bool has_changed_local_file() const;
  OpenDatabase get_database(const File& file) const;
  std::vector<OpenDatabase> list_other_databases(const File& file) const;

  // These two lock no shared cache, and so may be called inside a method of a local file.
  bool has_local_file() const;
  std::vector<DatabaseFile*> list_shared_files() const;

 private:
  sqlite3** handle_ = nullptr;
  int (*busy_handler_)(void*) = nullptr;
  void* busy_context_ = nullptr;
};

}  // namespace interlock::sqlite
