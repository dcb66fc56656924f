#include "sqlite/connection.hpp"

#include <algorithm>

namespace interlock::sqlite {
namespace {

sqlite3_file* get_handle(sqlite3* connection, const char* schema, int operation) {
  sqlite3_file* handle = nullptr;
  sqlite3_file_control(connection, schema, operation, &handle);
  return handle;
}

}  // namespace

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
  const std::vector<sqlite3_stmt*> statements = list_running_statements();
  if (statements.empty()) {
    return Activity::no_statement;
  }
  if (sqlite3_get_autocommit(*handle_) == 0) {
    return is_running_sql("%vacuum%into%") ? Activity::query : Activity::transaction;
  }
  if (std::ranges::all_of(statements, sqlite3_stmt_readonly)) {
    return Activity::query;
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

bool Connection::is_running_sql(const char* like_pattern) const {
  return std::ranges::any_of(list_running_statements(), [=](sqlite3_stmt* statement) {
    const char* const text = sqlite3_sql(statement);
    return text != nullptr && sqlite3_strlike(like_pattern, text, 0) == 0;
  });
}

bool Connection::is_executing_statement() const {
  // A statement that has a current row is suspended.
  return !std::ranges::all_of(list_running_statements(), sqlite3_data_count);
}

bool Connection::is_beginning_exclusively(const File& file) const {
  // The cases are VACUUM, the destination of a backup, and BEGIN EXCLUSIVE.
  return !get_changes(file).has_own &&
         (sqlite3_get_autocommit(*handle_) == 0 || !is_executing_statement() ||
          is_running_sql("%begin%exclusive%"));
}

Connection::Changes Connection::get_changes(const File& file) const {
  Changes changes;
  for (int index = 0; const char* const schema = sqlite3_db_name(*handle_, index); ++index) {
    // BEGIN IMMEDIATE starts a write transaction everywhere. Only a change opens the journal.
    if (sqlite3_txn_state(*handle_, schema) != SQLITE_TXN_WRITE ||
        get_handle(*handle_, schema, SQLITE_FCNTL_JOURNAL_POINTER)->pMethods == nullptr) {
      continue;
    }
    if (find_file(get_handle(*handle_, schema, SQLITE_FCNTL_FILE_POINTER)) == &file) {
      changes.has_own = true;
    } else {
      changes.has_other = true;
      changes.has_other_file |= *sqlite3_db_filename(*handle_, schema) != '\0';
    }
  }
  return changes;
}

}  // namespace interlock::sqlite
