// What a database file can learn about the SQLite connection that uses it.
#pragma once

#include <string>
#include <vector>

#include "sqlite/open_database.hpp"

namespace interlock::sqlite {

inline constexpr const char* kExclusiveModeMessage =
    "locking_mode=EXCLUSIVE is not supported; name the schema, as in PRAGMA "
    "main.locking_mode=EXCLUSIVE";

using ConnectionLock = std::unique_ptr<sqlite3_mutex, void (*)(sqlite3_mutex*)>;

// Returns nothing if another thread is in a call on `connection`.
std::optional<ConnectionLock> try_lock_connection(sqlite3* connection);

// Use it only inside a call from that connection.
class Connection {
 public:
  // Why SQLite asks for a lock.
  struct Activity {
    std::string sql;         // Of the executing statements.
    bool may_write = false;  // To any of the connection's databases.
    bool is_autocommit_query = false;
    // The caller could not report a conflict, or has asked to be alone.
    bool needs_serial_locks = false;
    bool has_statement = false;  // Otherwise it is a step of a backup, or the schema is loading.
  };

  struct CommitPlan {
    // Another file has yet to write, and its failure would make SQLite roll this one back.
    bool has_later_write = false;
    // The write transaction has other files, and only gives this empty one its page 1.
    bool is_optional = false;
    bool has_changes = false;  // Other than the initial page 1.
  };

  // The arguments of SQLITE_FCNTL_PDB and SQLITE_FCNTL_BUSYHANDLER.
  void set_handle(void* argument) { handle_ = static_cast<sqlite3**>(argument); }
  bool has_handle() const { return handle_ != nullptr; }
  sqlite3* get_handle() const { return *handle_; }
  void set_busy_handler(void* argument);

  // Returns whether to keep waiting. The handler of busy_timeout sleeps first.
  bool invoke_busy_handler() const;
  Activity get_activity(const File& file) const;
  std::vector<sqlite3_stmt*> list_running_statements() const;
  // Whether an executing statement returns or changes rows, which ATTACH does not.
  bool is_accessing_rows() const;
  // False until SQLite has locked `file` and read its page 1.
  bool has_transaction_on(const File& file) const;
  // Whether SQLite would keep the part of a failed statement that has changed another database.
  bool has_partial_write_elsewhere(const File& file) const;
  bool is_in_autocommit_mode() const { return sqlite3_get_autocommit(*handle_) != 0; }
  // Returns the COMMIT or outermost RELEASE that is committing a write, or null.
  // Without `needs_write`, it is also found during the rollback after its failure.
  sqlite3_stmt* find_commit_statement(bool needs_write = true) const;
  // Call it only when no pager operation is in progress.
  void roll_back_transaction() const;
  bool is_loading_schema() const;
  // Makes SQLite load all schemas again. It prepares PRAGMA writable_schema, which `main` sees.
  void reset_schemas() const;
  // Makes SQLite write the changed pages that no cursor uses.
  void flush_caches() const { sqlite3_db_cacheflush(*handle_); }
  // If a temporary database's journal names the super-journal, SQLite skips its rollback once that
  // of `main` has deleted that file, and version 3.53 otherwise crashes.
  void protect_temporary_rollbacks() const;
  bool is_checking_integrity() const;
  // Whether SQLite is preparing PRAGMA table_list, which opens each view and virtual table.
  bool is_listing_tables() const { return find_table_list_statement() != nullptr; }
  sqlite3_stmt* find_table_list_statement() const;
  // Whether that pragma's nested statement, which opens a table, has ended.
  bool has_returned_to_table_list() const;
  // Fails each statement that is being prepared with SQLITE_NOMEM, from version 3.39.3.
  void fail_outer_prepares() const;
  // Calls xGetLastError of the VFS of `main`.
  void query_last_error() const;
  // After a failure of this query, an R*Tree with auxiliary columns opens without its statements.
  // It then finds no row by its ID, and stores none.
  bool is_opening_rtree() const;
  // The command `integrity-check` of FTS3 and FTS4 takes a failure for the end of the table.
  bool is_checking_fts3_content() const;
  // Whether the call serves a nested statement whose result code SQLite discards or replaces.
  // SQLITE_IOERR or SQLITE_FULL would then end the transaction without the program's knowledge.
  bool is_discarding_errors() const;
  // Whether the call may serve a method of a virtual table. After SQLITE_IOERR, that method
  // continues although SQLite has already called its xRollback.
  bool is_using_virtual_table() const;
  // Whether the call serves xConnect. If so, it must fail: the table loses its constraint support.
  bool is_opening_virtual_table() const;
  // Whether the query of a schema load is running. Unlike is_loading_schema(), it locks no cache.
  bool is_reading_schema_table() const;
  // Call it inside a transaction on `schema`. Returns nothing if an authorizer denies the query.
  std::optional<std::uint32_t> query_schema_cookie(const char* schema) const;
  // False after sqlite3_extended_result_codes(), or if that cannot be determined.
  bool returns_primary_codes() const;
  bool has_blob_handle() const;
  bool has_changed_local_file() const;
  // Returns the connection's files on a shared disk, except `file`.
  std::vector<File*> list_other_shared_files(const File& file) const;

  // SQLite shows a pragma without a schema only to `main`, but applies it to every file. This runs
  // a statement, which resets the call count of the busy handler.
  void require_normal_locking_mode(const File& file) const;
  // Call it in phase one of `file`. Throws if its commit could not be atomic.
  CommitPlan plan_commit(const File& file) const;
  OpenDatabase get_database(const File& file) const;
  std::vector<OpenDatabase> list_other_databases(const File& file) const;

 private:
  // `pattern` is an operand of LIKE.
  bool is_executing_sql(const char* pattern, bool is_read_only) const;
  std::vector<OpenDatabase> list_databases(const File* file = nullptr) const;

  sqlite3** handle_ = nullptr;
  int (*busy_handler_)(void*) = nullptr;
  void* busy_context_ = nullptr;
};

}  // namespace interlock::sqlite
