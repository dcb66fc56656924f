// What a database file can learn about the SQLite connection that uses it.
#pragma once

#include <vector>

#include "sqlite/api.hpp"

namespace interlock::sqlite {

// Use it only inside a call from that connection.
class Connection {
 public:
  enum class Activity {
    no_statement,  // A step of the backup API, or the loading of the schema.
    query,         // Read-only statements in autocommit mode.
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
  // The number of database files that the transaction has changed, without temporary ones.
  int count_changed_databases() const;

 private:
  sqlite3** handle_ = nullptr;
  int (*busy_handler_)(void*) = nullptr;
  void* busy_context_ = nullptr;
};

}  // namespace interlock::sqlite
