#include "sqlite/connection.hpp"

#include <algorithm>
#include <array>
#include <cstring>
#include <iomanip>
#include <limits>
#include <sstream>

#include "sqlite/errors.hpp"
#include "sqlite/pragmas.hpp"
#include "storage/error.hpp"

namespace interlock::sqlite {
namespace {

using SqlText = std::unique_ptr<char, void (*)(void*)>;

std::unique_ptr<sqlite3_stmt, int (*)(sqlite3_stmt*)> prepare_internal_statement(
    sqlite3* connection, const char* sql) {
  sqlite3_stmt* statement = nullptr;
  sqlite3_prepare_v2(connection, sql, -1, &statement, nullptr);
  return {statement, sqlite3_finalize};
}

std::string format_pragma(const char* schema, const char* pragma) {
  const SqlText sql(sqlite3_mprintf("PRAGMA \"%w\".%s", schema, pragma), sqlite3_free);
  if (sql == nullptr) {
    throw std::bad_alloc();
  }
  return sql.get();
}

// `sql` must start no transaction. The result is empty if it fails, as under an authorizer. A
// second step would call the WAL hook, which cannot checkpoint inside a commit.
std::string query_setting(sqlite3* connection, const char* sql) {
  const auto statement = prepare_internal_statement(connection, sql);
  const unsigned char* const text =
      statement != nullptr && sqlite3_step(statement.get()) == SQLITE_ROW
          ? sqlite3_column_text(statement.get(), 0)
          : nullptr;
  return text != nullptr ? reinterpret_cast<const char*>(text) : "";
}

// A false match only makes the caller lock more.
bool is_begin_exclusive(const std::string& sql) {
  return sqlite3_strlike("%begin%exclusive%", sql.c_str(), 0) == 0;
}

std::vector<sqlite3_stmt*> list_statements(sqlite3* connection) {
  std::vector<sqlite3_stmt*> statements;
  for (sqlite3_stmt* statement = sqlite3_next_stmt(connection, nullptr); statement != nullptr;
       statement = sqlite3_next_stmt(connection, statement)) {
    statements.push_back(statement);
  }
  return statements;
}

// SQLite lists a statement from its first instruction, and stores its text after the last one.
bool is_being_prepared(sqlite3_stmt* statement) {
  return sqlite3_sql(statement) == nullptr && sqlite3_stmt_busy(statement) == 0;
}

bool has_column_name(sqlite3_stmt* statement, int index, const char* pattern) {
  const char* const name = sqlite3_column_name(statement, index);
  return name != nullptr && sqlite3_strglob(pattern, name) == 0;
}

// SQLite's virtual tables write the names of their tables as 'schema'.'table'.
bool is_module_statement(sqlite3_stmt* statement) {
  const char* const sql = sqlite3_sql(statement);
  sqlite3* const connection = sqlite3_db_handle(statement);
  for (int index = 0; const char* const schema = sqlite3_db_name(connection, index); ++index) {
    const SqlText prefix(sqlite3_mprintf(" %Q.", schema), sqlite3_free);
    if (prefix == nullptr || (sql != nullptr && std::strstr(sql, prefix.get()) != nullptr)) {
      return true;
    }
  }
  return false;
}

// Whether `statement` reads sqlite_stat1 or sqlite_stat4 for a schema load.
bool is_statistics_query(sqlite3_stmt* statement) {
  return sqlite3_sql(statement) == nullptr && sqlite3_column_count(statement) > 1 &&
         (has_column_name(statement, 0, "*tbl") || has_column_name(statement, 0, "*idx"));
}

}  // namespace

std::optional<ConnectionLock> try_lock_connection(sqlite3* connection) {
  sqlite3_mutex* const mutex = sqlite3_db_mutex(connection);
  if (mutex != nullptr && sqlite3_mutex_try(mutex) != SQLITE_OK) {
    return std::nullopt;
  }
  return ConnectionLock(mutex, sqlite3_mutex_leave);
}

void Connection::set_busy_handler(void* argument) {
  void** const elements = static_cast<void**>(argument);
  busy_handler_ = reinterpret_cast<int (*)(void*)>(elements[0]);
  busy_context_ = elements[1];
}

bool Connection::invoke_busy_handler() const {
  return busy_handler_ != nullptr && busy_handler_(busy_context_) != 0;
}

Connection::Activity Connection::get_activity(const File& file) const {
  const bool is_autocommit = is_in_autocommit_mode();
  Activity activity;
  for (sqlite3_stmt* const statement : list_running_statements()) {
    if (sqlite3_data_count(statement) != 0) {
      continue;  // A statement that has a current row is suspended.
    }
    const char* const sql = sqlite3_sql(statement);  // Null for a blob handle.
    activity.has_statement = true;
    activity.sql += sql != nullptr ? sql : "";
    if (sqlite3_stmt_readonly(statement) == 0) {
      activity.may_write = true;
      // These commit in sqlite3_blob_close() or sqlite3_reset(), whose results callers discard.
      activity.needs_serial_locks |=
          is_autocommit && (sql == nullptr || sqlite3_column_count(statement) != 0);
    }
  }
  activity.may_write |= !activity.has_statement;
  activity.is_autocommit_query = is_autocommit && !activity.may_write;
  activity.needs_serial_locks |=
      !activity.has_statement || is_checking_integrity() ||
      (is_autocommit && is_begin_exclusive(activity.sql)) ||
      std::ranges::any_of(list_other_databases(file), [](const OpenDatabase& other) {
        return other.is_vacuum_target() || (other.commits_earlier && other.is_in_wal_mode());
      });
  return activity;
}

std::vector<sqlite3_stmt*> Connection::list_running_statements() const {
  std::vector<sqlite3_stmt*> statements = list_statements(*handle_);
  std::erase_if(statements,
                [](sqlite3_stmt* statement) { return sqlite3_stmt_busy(statement) == 0; });
  return statements;
}

bool Connection::is_accessing_rows() const {
  return std::ranges::any_of(list_running_statements(), [](sqlite3_stmt* statement) {
    return sqlite3_data_count(statement) == 0 &&
           (sqlite3_stmt_readonly(statement) == 0 || sqlite3_column_count(statement) != 0);
  });
}

bool Connection::has_transaction_on(const File& file) const {
  return std::ranges::any_of(list_databases(), [&](const OpenDatabase& database) {
    return find_file(database.handle) == &file &&
           sqlite3_txn_state(*handle_, database.schema) != SQLITE_TXN_NONE;
  });
}

bool Connection::has_partial_write_elsewhere(const File& file) const {
  const auto writer_count = std::ranges::count(list_running_statements(), 0, sqlite3_stmt_readonly);
  // In autocommit mode, the failure of the only writing statement rolls everything back.
  return writer_count > (is_in_autocommit_mode() ? 1 : 0) &&
         std::ranges::any_of(list_other_databases(file), &OpenDatabase::is_writing);
}

sqlite3_stmt* Connection::find_commit_statement(bool needs_write) const {
  if (handle_ == nullptr) {
    return nullptr;
  }
  // Both statements count as read-only, and enable autocommit mode before they commit.
  for (sqlite3_stmt* const statement : list_running_statements()) {
    if (sqlite3_stmt_readonly(statement) != 0 && sqlite3_column_count(statement) == 0 &&
        sqlite3_sql(statement) != nullptr && is_in_autocommit_mode() &&
        (!needs_write || sqlite3_txn_state(*handle_, nullptr) == SQLITE_TXN_WRITE)) {
      return statement;
    }
  }
  return nullptr;
}

void Connection::roll_back_transaction() const {
  if (!is_in_autocommit_mode()) {
    sqlite3_exec(*handle_, "ROLLBACK", nullptr, nullptr, nullptr);
  }
}

// SQLite keeps the text of every statement, except while it loads a schema.
bool Connection::is_loading_schema() const {
  const auto statement = prepare_internal_statement(*handle_, "ROLLBACK");
  return statement != nullptr && sqlite3_sql(statement.get()) == nullptr;
}

void Connection::reset_schemas() const {
  int is_writable = 0;
  sqlite3_db_config(*handle_, SQLITE_DBCONFIG_WRITABLE_SCHEMA, -1, &is_writable);
  prepare_internal_statement(*handle_, "PRAGMA writable_schema=RESET");
  sqlite3_db_config(*handle_, SQLITE_DBCONFIG_WRITABLE_SCHEMA, is_writable, &is_writable);
}

void Connection::protect_temporary_rollbacks() const {
  for (const OpenDatabase& database : list_open_databases(*handle_, is_temporary_path)) {
    if (database.has_local_handle() && database.is_writing()) {
      database.hide_super_journal();
    }
  }
}

bool Connection::is_checking_integrity() const {
  return std::ranges::any_of(list_running_statements(), [](sqlite3_stmt* statement) {
    const char* const sql = sqlite3_sql(statement);
    return sql != nullptr && sqlite3_data_count(statement) == 0 &&
           sqlite3_column_count(statement) == 1 &&
           is_integrity_check(sqlite3_column_name(statement, 0)) &&
           sqlite3_strlike("%pragma%", sql, 0) == 0;
  });
}

sqlite3_stmt* Connection::find_table_list_statement() const {
  for (sqlite3_stmt* const statement : list_statements(*handle_)) {
    if (is_being_prepared(statement) && has_column_name(statement, 3, "ncol")) {
      return statement;
    }
  }
  return nullptr;
}

// SQLite lists the newest statement first.
bool Connection::has_returned_to_table_list() const {
  const std::vector<sqlite3_stmt*> statements = list_statements(*handle_);
  const auto innermost = std::ranges::find_if(statements, is_being_prepared);
  return innermost != statements.end() && *innermost == find_table_list_statement();
}

// SQLite treats a program above that limit as a failed allocation. VACUUM asks no authorizer.
void Connection::fail_outer_prepares() const {
  const int limit = sqlite3_limit(*handle_, SQLITE_LIMIT_VDBE_OP, 0);
  prepare_internal_statement(*handle_, "VACUUM");
  sqlite3_limit(*handle_, SQLITE_LIMIT_VDBE_OP, limit);
}

void Connection::query_last_error() const {
  sqlite3_vfs* vfs = nullptr;
  sqlite3_file_control(*handle_, nullptr, SQLITE_FCNTL_VFS_POINTER, &vfs);
  if (vfs != nullptr && vfs->xGetLastError != nullptr) {
    vfs->xGetLastError(vfs, 0, nullptr);
  }
}

bool Connection::is_opening_rtree() const {
  return std::ranges::any_of(list_running_statements(), [this](sqlite3_stmt* statement) {
    const char* const sql = sqlite3_sql(statement);
    if (sql == nullptr ||
        sqlite3_strglob("SELECT stat FROM '*'.sqlite_stat1 WHERE tbl = '*_rowid'", sql) != 0) {
      return false;
    }
    std::istringstream text(sql);
    std::array<std::string, 2> names;  // Of the schema and the table.
    for (std::string& name : names) {
      text.ignore(std::numeric_limits<std::streamsize>::max(), '\'').unget();
      text >> std::quoted(name, '\'', '\0');
      for (std::string part; text.peek() == '\'' && text >> std::quoted(part, '\'', '\0');) {
        name += '\'' + part;
      }
    }
    return sqlite3_table_column_metadata(*handle_, names[0].c_str(), names[1].c_str(), "a0",
                                         nullptr, nullptr, nullptr, nullptr, nullptr) == SQLITE_OK;
  });
}

// The command `rebuild` runs the same scan, and reports its failure. It lists no languages first.
bool Connection::is_checking_fts3_content() const {
  const auto lists_languages = [](sqlite3_stmt* statement) {
    const char* const sql = sqlite3_sql(statement);
    return sql != nullptr && std::string_view(sql).starts_with("SELECT ? UNION SELECT level /");
  };
  return std::ranges::any_of(list_statements(*handle_), lists_languages) &&
         is_executing_sql("SELECT % FROM '%'.'%' AS x", /*is_read_only=*/true) &&
         is_executing_sql("%", /*is_read_only=*/false) &&
         !is_executing_sql("%'rebuild'%", /*is_read_only=*/false);
}

bool Connection::is_discarding_errors() const {
  // ALTER TABLE resolves each view and trigger, and reports any failure as SQLITE_ERROR.
  const bool is_resolving_schema =
      list_running_statements().size() > 1 &&
      std::ranges::any_of(list_statements(*handle_), is_being_prepared) &&
      is_executing_sql("%alter%table%", /*is_read_only=*/false);
  // From version 3.44, an integrity check opens each virtual table, and may repeat a failed
  // prepare.
  const bool is_preparing_check =
      std::ranges::any_of(list_statements(*handle_), [](sqlite3_stmt* statement) {
        return is_being_prepared(statement) && has_column_name(statement, 0, "*_check");
      });
  return is_resolving_schema || is_preparing_check || is_listing_tables() || is_opening_rtree() ||
         is_checking_fts3_content() ||
         std::ranges::any_of(list_running_statements(), is_statistics_query);
}

// A constructor's statement can be the only one.
bool Connection::is_using_virtual_table() const {
  const std::vector<sqlite3_stmt*> statements = list_running_statements();
  return std::ranges::any_of(statements, is_module_statement) ||
         (has_blob_handle() &&
          (statements.size() > 1 || sqlite3_data_count(statements.front()) == 0));
}

// sqlite3_vtab_config() fails outside xConnect and xCreate.
bool Connection::is_opening_virtual_table() const {
  const bool is_creating = is_executing_sql("%create%virtual%table%", /*is_read_only=*/false) &&
                           std::ranges::none_of(list_statements(*handle_), is_being_prepared);
  return !is_creating &&
         sqlite3_vtab_config(*handle_, SQLITE_VTAB_CONSTRAINT_SUPPORT, 0) == SQLITE_OK;
}

bool Connection::is_reading_schema_table() const {
  return std::ranges::any_of(list_running_statements(), [](sqlite3_stmt* statement) {
    return sqlite3_sql(statement) == nullptr && has_column_name(statement, 3, "*rootpage");
  });
}

std::optional<std::uint32_t> Connection::query_schema_cookie(const char* schema) const {
  const std::string text = query_setting(*handle_, format_pragma(schema, "schema_version").c_str());
  return text.empty() ? std::nullopt : std::optional(static_cast<std::uint32_t>(std::stoi(text)));
}

// SQLite has no getter for that setting, so this causes SQLITE_ERROR_MISSING_COLLSEQ.
bool Connection::returns_primary_codes() const {
  const auto statement =
      prepare_internal_statement(*handle_, "SELECT '' = '' COLLATE interlock_missing");
  return sqlite3_errcode(*handle_) != sqlite3_extended_errcode(*handle_);
}

bool Connection::has_blob_handle() const {
  return std::ranges::any_of(list_running_statements(), [](sqlite3_stmt* statement) {
    return sqlite3_sql(statement) == nullptr && sqlite3_column_count(statement) <= 1;
  });
}

bool Connection::is_executing_sql(const char* pattern, bool is_read_only) const {
  return std::ranges::any_of(list_running_statements(), [=](sqlite3_stmt* statement) {
    const char* const sql = sqlite3_sql(statement);
    return sql != nullptr && (sqlite3_stmt_readonly(statement) != 0) == is_read_only &&
           sqlite3_strlike(pattern, sql, 0) == 0;
  });
}

bool Connection::has_changed_local_file() const {
  return std::ranges::any_of(list_databases(), [](const OpenDatabase& database) {
    return database.is_local_file() && database.has_active_journal();
  });
}

std::vector<File*> Connection::list_other_shared_files(const File& file) const {
  std::vector<File*> files;
  for (const OpenDatabase& other : list_other_databases(file)) {
    if (File* const other_file = find_file(other.handle)) {
      files.push_back(other_file);
    }
  }
  return files;
}

void Connection::require_normal_locking_mode(const File& file) const {
  if (find_file(list_databases().front().handle) != nullptr) {
    return;  // `main` refuses the pragma.
  }
  // If the query fails, DatabaseFile detects the mode after the first commit.
  if (query_setting(*handle_, format_pragma(get_database(file).schema, "locking_mode").c_str()) ==
      "exclusive") {
    throw storage::Error(storage::ErrorKind::unsupported, kExclusiveModeMessage);
  }
}

Connection::CommitPlan Connection::plan_commit(const File& file) const {
  require_normal_locking_mode(file);
  const OpenDatabase own = get_database(file);
  const std::vector<OpenDatabase> others = list_other_databases(file);
  if (!own.has_active_journal()) {
    throw storage::Error(
        storage::ErrorKind::unsupported,
        "journal_mode=OFF is not supported; name the schema, as in PRAGMA main.journal_mode=OFF");
  }
  const bool has_later_write = std::ranges::any_of(others, [](const OpenDatabase& other) {
    // A temporary database has no file until it exceeds its cache. With journal_mode=OFF or WAL,
    // nothing shows whether a local file has changed.
    return !other.commits_earlier && other.handle->pMethods != nullptr && other.is_writing() &&
           !other.is_vacuum_target() &&
           (find_file(other.handle) == nullptr || other.has_active_journal());
  });
  const bool has_changes = own.has_changes();
  if (has_changes && std::ranges::any_of(others, [](const OpenDatabase& other) {
        return other.is_persistent() && other.has_changes();
      })) {
    throw storage::Error(storage::ErrorKind::unsupported, kTwoFilesMessage);
  }
  return {.has_later_write = has_later_write,
          .is_optional = !has_changes && std::ranges::any_of(others, &OpenDatabase::is_writing),
          .has_changes = has_changes};
}

std::vector<OpenDatabase> Connection::list_databases(const File* file) const {
  std::vector<OpenDatabase> databases = list_open_databases(*handle_);
  bool is_before_file = true;
  for (OpenDatabase& database : databases) {
    is_before_file &= find_file(database.handle) != file;
    database.commits_earlier = is_before_file;
  }
  return databases;
}

OpenDatabase Connection::get_database(const File& file) const {
  for (const OpenDatabase& database : list_databases()) {
    if (find_file(database.handle) == &file) {
      return database;
    }
  }
  throw storage::Error(storage::ErrorKind::io, "the connection does not list the database");
}

std::vector<OpenDatabase> Connection::list_other_databases(const File& file) const {
  std::vector<OpenDatabase> databases = list_databases(&file);
  std::erase_if(databases,
                [&](const OpenDatabase& database) { return find_file(database.handle) == &file; });
  return databases;
}

}  // namespace interlock::sqlite
