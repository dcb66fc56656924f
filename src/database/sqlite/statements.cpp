#include "sqlite/statements.hpp"

#include <algorithm>
#include <array>
#include <string_view>

namespace interlock::sqlite {
namespace {

template <typename Predicate>
std::size_t count_running_if(sqlite3* connection, Predicate predicate) {
  std::size_t count = 0;
  for (sqlite3_stmt* statement = sqlite3_next_stmt(connection, nullptr); statement != nullptr;
       statement = sqlite3_next_stmt(connection, statement)) {
    count += sqlite3_stmt_busy(statement) != 0 && predicate(statement) ? 1 : 0;
  }
  return count;
}

template <typename Predicate>
std::size_t count_executing_if(sqlite3* connection, Predicate predicate) {
  return count_running_if(connection, [&](sqlite3_stmt* statement) {
    return sqlite3_data_count(statement) == 0 && predicate(statement);
  });
}

bool is_writer(sqlite3_stmt* statement) { return sqlite3_stmt_readonly(statement) == 0; }

// `pattern` is an operand of LIKE. A blob handle and a schema load have no text.
bool matches_pattern(const char* sql, const char* pattern) {
  return sql != nullptr && sqlite3_strlike(pattern, sql, 0) == 0;
}

// No keyword that can start a statement is a prefix of another.
bool starts_with_keyword(sqlite3_stmt* statement, std::string_view keyword) {
  constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";
  std::string_view sql = sqlite3_sql(statement) != nullptr ? sqlite3_sql(statement) : "";
  const auto skip_past = [&sql](std::string_view end, std::size_t offset) {
    const std::size_t position = sql.find(end, offset);
    sql.remove_prefix(position == std::string_view::npos ? sql.size() : position + end.size());
  };
  while (true) {
    sql.remove_prefix(std::min(sql.find_first_not_of(" \t\n\v\f\r;"), sql.size()));
    if (sql.starts_with("--")) {
      skip_past("\n", 2);
    } else if (sql.starts_with("/*")) {
      skip_past("*/", 2);
    } else if (sql.starts_with(kByteOrderMark)) {
      sql.remove_prefix(kByteOrderMark.size());
    } else {
      const std::string prefix(sql.substr(0, keyword.size()));
      return sqlite3_stricmp(prefix.c_str(), std::string(keyword).c_str()) == 0;
    }
  }
}

// A false match only makes the caller lock more.
bool is_integrity_statement(sqlite3_stmt* statement) {
  return sqlite3_column_count(statement) == 1 && starts_with_keyword(statement, "pragma") &&
         (matches_pattern(sqlite3_sql(statement), "%integrity_check%") ||
          matches_pattern(sqlite3_sql(statement), "%quick_check%"));
}

// A command has the form INSERT INTO name(name).
bool is_full_text_command(sqlite3_stmt* statement) {
  if (!starts_with_keyword(statement, "insert")) {
    return false;
  }
  std::string sql = sqlite3_sql(statement);
  std::erase_if(sql, [](char character) {
    return std::string_view(" \t\n\r\"'`[]").find(character) != std::string_view::npos;
  });
  const std::size_t start = std::min(sql.find('('), sql.size() - 1) + 1;
  const std::string name = sql.substr(start, sql.find(')') - start);
  return matches_pattern(sql.c_str(), ("%into" + name + "(%").c_str()) ||
         matches_pattern(sql.c_str(), ("%." + name + "(" + name + ")%").c_str());
}

bool needs_serial_locks(sqlite3_stmt* statement, bool is_autocommit) {
  if (!is_writer(statement)) {
    return is_integrity_statement(statement);
  }
  // A blob handle and RETURNING commit in sqlite3_blob_close() or sqlite3_reset(), whose results
  // callers discard.
  const char* const sql = sqlite3_sql(statement);
  return starts_with_keyword(statement, "vacuum") ||
         (starts_with_keyword(statement, "begin") && matches_pattern(sql, "%exclusive%")) ||
         (is_autocommit && (sql == nullptr || sqlite3_column_count(statement) != 0));
}

}  // namespace

Activity get_activity(sqlite3* connection) {
  const bool is_autocommit = sqlite3_get_autocommit(connection) != 0;
  Activity activity;
  activity.has_statement = count_executing_if(connection, [&](sqlite3_stmt* statement) {
                             const char* const sql = sqlite3_sql(statement);
                             activity.sql += sql != nullptr ? sql : "";
                             activity.may_write |= is_writer(statement);
                             activity.needs_serial_locks |=
                                 needs_serial_locks(statement, is_autocommit);
                             return true;
                           }) != 0;
  activity.may_write |= !activity.has_statement;
  activity.needs_serial_locks |= !activity.has_statement;
  activity.is_autocommit_query = is_autocommit && !activity.may_write;
  return activity;
}

std::size_t count_running_statements(sqlite3* connection) {
  return count_running_if(connection, [](sqlite3_stmt*) { return true; });
}

std::size_t count_running_writers(sqlite3* connection) {
  return count_running_if(connection, is_writer);
}

std::size_t count_executing_statements(sqlite3* connection) {
  return count_executing_if(connection, [](sqlite3_stmt*) { return true; });
}

// SQLite raises the first counter when a statement starts, and the second when a step returns.
void mark_executing_steps(sqlite3* connection) {
  count_executing_if(connection, [](sqlite3_stmt* statement) {
    sqlite3_stmt_status(statement, SQLITE_STMTSTATUS_RUN, /*resetFlg=*/1);
    sqlite3_stmt_status(statement, SQLITE_STMTSTATUS_VM_STEP, /*resetFlg=*/1);
    return true;
  });
}

bool has_unmarked_step(sqlite3* connection) {
  return count_executing_if(connection, [](sqlite3_stmt* statement) {
           return (sqlite3_stmt_status(statement, SQLITE_STMTSTATUS_RUN, /*resetFlg=*/0) != 0 ||
                   sqlite3_stmt_status(statement, SQLITE_STMTSTATUS_VM_STEP, /*resetFlg=*/0) !=
                       0) &&
                  !starts_with_keyword(statement, "begin") &&
                  !starts_with_keyword(statement, "rollback");
         }) != 0;
}

bool is_executing(sqlite3* connection, const char* keyword) {
  return count_executing_if(connection, [=](sqlite3_stmt* statement) {
           return starts_with_keyword(statement, keyword);
         }) != 0;
}

bool is_transaction_control(sqlite3_stmt* statement) {
  return std::ranges::any_of(
      std::array{"begin", "commit", "end", "rollback", "savepoint", "release"},
      [=](const char* keyword) { return starts_with_keyword(statement, keyword); });
}

bool may_interrupt_statement(sqlite3* connection) {
  std::size_t candidate_count = 0;
  bool has_writer = false;
  const std::size_t executing_count = count_executing_if(connection, [&](sqlite3_stmt* statement) {
    if (sqlite3_sql(statement) != nullptr && !is_transaction_control(statement)) {
      ++candidate_count;
      has_writer |= is_writer(statement);
    }
    return sqlite3_sql(statement) != nullptr;
  });
  const bool has_transaction = sqlite3_get_autocommit(connection) == 0 ||
                               sqlite3_txn_state(connection, nullptr) == SQLITE_TXN_WRITE;
  return candidate_count != 0 && !(executing_count > 1 && has_writer && has_transaction);
}

// These statements enable autocommit mode before they commit.
bool is_in_commit_statement(sqlite3* connection) {
  return sqlite3_get_autocommit(connection) != 0 &&
         (is_executing(connection, "commit") || is_executing(connection, "end") ||
          is_executing(connection, "release"));
}

bool is_checking_integrity(sqlite3* connection) {
  return count_executing_if(connection, is_integrity_statement) != 0;
}

bool is_checking_full_text_index(sqlite3* connection) {
  return count_executing_if(connection, [](sqlite3_stmt* statement) {
           return is_full_text_command(statement) &&
                  (sqlite3_bind_parameter_count(statement) != 0 ||
                   matches_pattern(sqlite3_sql(statement), "%integrity-check%"));
         }) != 0;
}

}  // namespace interlock::sqlite
