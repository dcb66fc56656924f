// What a connection's running statements reveal about the current call to the VFS.
//
// These functions use SQLite's documented interface and the grammar of SQL. None depends on the
// order of the statements, or on the text of one that SQLite itself has generated.
#pragma once

#include <string>

#include "sqlite/api.hpp"

namespace interlock::sqlite {

// Why SQLite asks for a lock.
struct Activity {
  std::string sql;         // Of the executing statements.
  bool may_write = false;  // To any of the connection's databases.
  bool is_autocommit_query = false;
  // The caller could not report a conflict, or has asked to be alone.
  bool needs_serial_locks = false;
  bool has_statement = false;  // Otherwise it is a step of a backup, or the schema is loading.
};

// A statement is *running* from its first step to its end, and *executing* unless it has a current
// row. A second executing one is *nested*: it serves a virtual table, a function or a schema load.
// A statement that awaits its next step after SQLITE_BUSY cannot be told from an executing one.
Activity get_activity(sqlite3* connection);
std::size_t count_running_statements(sqlite3* connection);
std::size_t count_running_writers(sqlite3* connection);
std::size_t count_executing_statements(sqlite3* connection);

// Marks the current step of each executing statement, by a reset of two of its counters.
void mark_executing_steps(sqlite3* connection);
// Whether a statement other than BEGIN and ROLLBACK executes a step that has begun after the last
// such call.
bool has_unmarked_step(sqlite3* connection);

// Whether an executing statement starts with `keyword`, in any letter case.
bool is_executing(sqlite3* connection, const char* keyword);
// Whether `statement` begins or ends a transaction or a savepoint.
bool is_transaction_control(sqlite3_stmt* statement);
// For a caller that does not know which statement executes. False if it is surely transaction
// control, or if it may be a nested write in a transaction: SQLite would roll that back, and the
// outer statement may discard the error.
bool may_interrupt_statement(sqlite3* connection);
// Whether COMMIT or the outermost RELEASE is committing.
bool is_in_commit_statement(sqlite3* connection);
// Whether `PRAGMA integrity_check` or `quick_check` may be executing.
bool is_checking_integrity(sqlite3* connection);
// Whether the command `integrity-check` of a full-text index may be executing.
bool is_checking_full_text_index(sqlite3* connection);

}  // namespace interlock::sqlite
