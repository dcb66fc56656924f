#include "sqlite/connection.hpp"

#include <fmt/core.h>

#include <algorithm>

#include "sqlite/database_file.hpp"
#include "sqlite/errors.hpp"
#include "sqlite/pragmas.hpp"
#include "sqlite/statements.hpp"

namespace interlock::sqlite {
namespace {

// `path` is a result of sqlite3_db_filename().
bool is_shared_path(const char* path) { return *path != '\0' && is_on_shared_disk(path); }

// A progress handler. SQLite also calls it when a statement has ended, whose result must stay. So
// must that of a step which has met the failure: an interrupt would roll back inside a nested
// statement.
int interrupt_statement(void* argument) {
  auto* const connection = static_cast<sqlite3*>(argument);
  return has_unmarked_step(connection) ? report_error(SQLITE_INTERRUPT, "main", kReopenMessage) : 0;
}

// A commit hook.
int check_foreign_commit(void* argument) noexcept try {
  auto* const connection = static_cast<sqlite3*>(argument);
  if (sqlite3_db_name(connection, 2) == nullptr) {
    return 0;
  }
  const std::vector<OpenDatabase> databases = list_open_databases(connection);
  const auto is_shared_and_used = [](const OpenDatabase& database) {
    return find_file(database.handle) != nullptr &&
           sqlite3_txn_state(database.connection, database.schema) != SQLITE_TXN_NONE;
  };
  for (const OpenDatabase& database : databases) {
    if (database.is_writing() && database.is_foreign_file() &&
        std::ranges::any_of(databases, is_shared_and_used) && !is_executing(connection, "vacuum")) {
      return report_error(SQLITE_CONSTRAINT_COMMITHOOK, database.schema, kForeignFileMessage);
    }
  }
  return 0;
} catch (const std::bad_alloc&) {
  return 1;
}

}  // namespace

void Connection::set_busy_handler(void* argument) {
  void** const elements = static_cast<void**>(argument);
  busy_handler_ = reinterpret_cast<int (*)(void*)>(elements[0]);
  busy_context_ = elements[1];
}

sqlite3* Connection::get_handle() const {
  if (handle_ == nullptr) {
    throw ConfigurationError("this build of SQLite does not send SQLITE_FCNTL_PDB");
  }
  return *handle_;
}

bool Connection::invoke_busy_handler() const {
  return busy_handler_ != nullptr && busy_handler_(busy_context_) != 0;
}

// SQLite accepts no schema name during a schema load. Without one, later attachments inherit it.
void Connection::enable_fetch_calls() const {
  const std::string sql = fmt::format("PRAGMA mmap_size={}", kFetchOnlyMappingLimit);
  sqlite3_stmt* statement = nullptr;
  sqlite3_prepare_v2(get_handle(), sql.c_str(), -1, &statement, nullptr);
  sqlite3_finalize(statement);
}

// The commit hook covers what has started earlier, such as a blob handle.
void Connection::refuse_statements() const {
  mark_executing_steps(get_handle());
  sqlite3_progress_handler(get_handle(), 1, interrupt_statement, get_handle());
  sqlite3_commit_hook(
      get_handle(),
      [](void*) { return report_error(SQLITE_CONSTRAINT_COMMITHOOK, "main", kReopenMessage); },
      nullptr);
}

void Connection::refuse_foreign_commits() const {
  sqlite3_commit_hook(get_handle(), check_foreign_commit, get_handle());
}

void Connection::require_supported_files() const {
  for (const OpenDatabase& database : list_open_databases(get_handle())) {
    const bool is_supported = database.is_main()
                                  ? database.is_intercepted()
                                  : !database.is_foreign_file() ||
                                        sqlite3_db_readonly(get_handle(), database.schema) == 1;
    if (!is_supported && !is_executing(get_handle(), "vacuum")) {
      throw ConfigurationError(
          database.is_main()
              ? "the connection's main database must be shared, or a file with vfs=interlock-local"
              : fmt::format("{:?}: {}", std::string_view(database.schema), kForeignFileMessage));
    }
  }
}

Connection::CommitPlan Connection::plan_commit(const File& file) const {
  if (is_executing(get_handle(), "vacuum")) {
    return {};  // The only other database in its write transaction is its temporary copy.
  }
  require_supported_files();
  const std::vector<OpenDatabase> others = list_other_databases(file);
  const bool has_later_write = std::ranges::any_of(others, [](const OpenDatabase& other) {
    // A temporary database has no file until it exceeds its cache. In WAL mode, or if a temporary
    // one has no journal, nothing shows whether it has changed.
    return !other.commits_earlier && other.handle->pMethods != nullptr && other.is_writing() &&
           (find_file(other.handle) == nullptr || other.has_active_journal());
  });
  const bool has_changes = get_database(file).has_changes();
  if (has_changes && std::ranges::any_of(others, [](const OpenDatabase& other) {
        return other.is_persistent() && other.has_changes();
      })) {
    throw storage::Error(storage::ErrorKind::unsupported, kTwoFilesMessage);
  }
  return {.has_later_write = has_later_write,
          .is_optional = !has_changes && std::ranges::any_of(others, &OpenDatabase::is_writing)};
}

void Connection::protect_temporary_rollbacks() const {
  for (const OpenDatabase& database : list_open_databases(get_handle(), is_temporary_path)) {
    if (database.handle->pMethods != nullptr && database.is_writing()) {
      database.hide_super_journal();
    }
  }
}

bool Connection::has_partial_write_elsewhere(const File& file) const {
  // In autocommit mode, the failure of the only writing statement rolls everything back.
  return count_running_writers(get_handle()) > (is_in_autocommit_mode() ? 1U : 0U) &&
         std::ranges::any_of(list_other_databases(file), &OpenDatabase::is_writing);
}

bool Connection::has_earlier_wal_file(const File& file) const {
  return std::ranges::any_of(list_other_databases(file), [](const OpenDatabase& other) {
    return other.commits_earlier && other.is_in_wal_mode();
  });
}

bool Connection::has_changed_local_file() const {
  return std::ranges::any_of(list_open_databases(get_handle()), [](const OpenDatabase& database) {
    return database.is_local_file() && database.has_active_journal();
  });
}

OpenDatabase Connection::get_database(const File& file) const {
  for (const OpenDatabase& database : list_open_databases(get_handle(), is_shared_path)) {
    if (find_file(database.handle) == &file) {
      return database;
    }
  }
  throw storage::Error(storage::ErrorKind::io, "the connection does not list the database");
}

std::vector<OpenDatabase> Connection::list_other_databases(const File& file) const {
  std::vector<OpenDatabase> others;
  bool is_before_file = true;
  for (OpenDatabase& database : list_open_databases(get_handle())) {
    if (find_file(database.handle) == &file) {
      is_before_file = false;
    } else {
      database.commits_earlier = is_before_file;
      others.push_back(database);
    }
  }
  return others;
}

bool Connection::has_local_file() const {
  for (int index = 0; const char* const schema = sqlite3_db_name(get_handle(), index); ++index) {
    if (const char* const path = sqlite3_db_filename(get_handle(), schema);
        path != nullptr && *path != '\0' && !is_on_shared_disk(path)) {
      return true;
    }
  }
  return false;
}

std::vector<DatabaseFile*> Connection::list_shared_files() const {
  std::vector<DatabaseFile*> files;
  for (const OpenDatabase& database : list_open_databases(get_handle(), is_shared_path)) {
    if (File* const file = find_file(database.handle)) {
      files.push_back(static_cast<DatabaseFile*>(file));
    }
  }
  return files;
}

}  // namespace interlock::sqlite
