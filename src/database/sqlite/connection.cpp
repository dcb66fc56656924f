#include "sqlite/connection.hpp"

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
  int running_count = 0;
  sqlite3_stmt* writer = nullptr;
  for (sqlite3_stmt* statement = sqlite3_next_stmt(*handle_, nullptr); statement != nullptr;
       statement = sqlite3_next_stmt(*handle_, statement)) {
    if (sqlite3_stmt_busy(statement) != 0) {
      ++running_count;
      writer = sqlite3_stmt_readonly(statement) != 0 ? writer : statement;
    }
  }
  if (writer == nullptr) {
    return running_count == 0 ? Activity::no_statement : Activity::query;
  }
  // The statement of a blob handle has no SQL.
  return running_count == 1 && sqlite3_column_count(writer) == 0 && sqlite3_sql(writer) != nullptr
             ? Activity::update
             : Activity::transaction;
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
