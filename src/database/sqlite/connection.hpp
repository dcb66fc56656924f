// What a database file can learn about the SQLite connection that uses it.
#pragma once

#include <vector>

#include "sqlite/file_methods.hpp"

namespace interlock::sqlite {

// Use it only inside a call from that connection.
class Connection {
 public:
  enum class Activity {
    no_statement,  // A step of the backup API, or the loading of the schema.
    query,         // Read-only statements in autocommit mode, or VACUUM INTO.
    update,        // One statement in autocommit mode that writes, and returns no rows.
    transaction,   // Anything else.
  };

  // The arguments of SQLITE_FCNTL_PDB and SQLITE_FCNTL_BUSYHANDLER.
  void set_handle(void* argument) { handle_ = static_cast<sqlite3**>(argument); }
  void set_busy_handler(void* argument);

  // Returns whether to keep waiting. The handler of busy_timeout sleeps first.
  bool invoke_busy_handler() const;
  Activity get_activity() const;
  std::vector<sqlite3_stmt*> list_running_statements() const;
  // Whether the call comes from a statement, and not from the backup API.
  bool is_executing_statement() const;
  // Whether a request for the EXCLUSIVE lock starts a transaction, and does not commit it.
  bool is_beginning_exclusively(const File& file) const;

  struct Changes {
    bool has_own = false;
    bool has_other = false;
    bool has_other_file = false;  // That database is neither temporary nor in memory.
  };
  // Which databases the transaction has changed, as seen from `file`.
  Changes get_changes(const File& file) const;

 private:
  // A false match only makes the caller lock more.
  bool is_running_sql(const char* like_pattern) const;

  sqlite3** handle_ = nullptr;
  int (*busy_handler_)(void*) = nullptr;
  void* busy_context_ = nullptr;
};

}  // namespace interlock::sqlite
