#include "sqlite/connection.hpp"

#include <algorithm>

namespace interlock::sqlite {

void Connection::set_busy_handler(void* argument) {
  void** const elements = static_cast<void**>(argument);
  busy_handler_ = reinterpret_cast<int (*)(void*)>(elements[0]);
  busy_context_ = elements[1];
}

bool Connection::invoke_busy_handler() const {
  return busy_handler_ != nullptr && busy_handler_(busy_context_) != 0;
}

Connection::Activity Connection::get_activity() const {
  if (handle_ == nullptr) {
    return Activity::query;  // sqlite3_open() is reading the header.
  }
  if (sqlite3_get_autocommit(*handle_) == 0) {
    return Activity::transaction;
  }
  const std::vector<sqlite3_stmt*> statements = list_running_statements();
  if (std::ranges::all_of(statements, sqlite3_stmt_readonly)) {
    return statements.empty() ? Activity::no_statement : Activity::query;
  }
  // The statement of a blob handle has no SQL.
  return statements.size() == 1 && sqlite3_column_count(statements[0]) == 0 &&
                 sqlite3_sql(statements[0]) != nullptr
             ? Activity::update
             : Activity::transaction;
}

std::vector<sqlite3_stmt*> Connection::list_running_statements() const {
  std::vector<sqlite3_stmt*> statements;
  for (sqlite3_stmt* statement = sqlite3_next_stmt(*handle_, nullptr); statement != nullptr;
       statement = sqlite3_next_stmt(*handle_, statement)) {
    if (sqlite3_stmt_busy(statement) != 0) {
      statements.push_back(statement);
    }
  }
  return statements;
}

int Connection::count_changed_databases() const {
  int count = 0;
  for (int index = 0; const char* const schema = sqlite3_db_name(*handle_, index); ++index) {
    const char* const path = sqlite3_db_filename(*handle_, schema);
    if (path != nullptr && *path != '\0' &&
        sqlite3_txn_state(*handle_, schema) == SQLITE_TXN_WRITE) {
      // BEGIN IMMEDIATE starts a write transaction everywhere. Only a change opens the journal.
      sqlite3_file* journal = nullptr;
      sqlite3_file_control(*handle_, schema, SQLITE_FCNTL_JOURNAL_POINTER, &journal);
      count += journal != nullptr && journal->pMethods != nullptr ? 1 : 0;
    }
  }
  return count;
}

}  // namespace interlock::sqlite
