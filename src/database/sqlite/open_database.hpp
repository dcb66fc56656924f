// What the files of one of a connection's databases reveal about its transaction.
#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "sqlite/file_methods.hpp"

namespace interlock::sqlite {

// `main`, `temp` or an attached database, of any VFS. Valid during one call from `connection`.
struct OpenDatabase {
  sqlite3* connection = nullptr;
  const char* schema = nullptr;
  sqlite3_file* handle = nullptr;
  bool commits_earlier = false;  // Than the file that the connection is calling.

  bool is_main() const { return schema == sqlite3_db_name(connection, 0); }
  bool is_writing() const;
  // It is neither temporary nor in memory.
  bool is_persistent() const;
  bool is_local_file() const { return is_persistent() && find_file(handle) == nullptr; }
  // Whether its calls go through this extension.
  bool is_intercepted() const;
  bool is_foreign_file() const { return is_persistent() && !is_intercepted(); }
  bool is_in_wal_mode() const;
  // Whether the transaction has changed a page. Always false without a rollback journal.
  bool has_active_journal() const { return read_original_page_count().has_value(); }
  // The same, but not for the page 1 that BEGIN IMMEDIATE gives an empty file. For such a file it
  // covers only the pages that SQLite has written, which are all after the file's phase one.
  bool has_changes() const;
  // Returns the open log in WAL mode, and otherwise the rollback journal, which may be closed.
  sqlite3_file* get_journal() const;
  // Makes the journal name no super-journal. Call it only in a commit or a rollback.
  void hide_super_journal() const;

 private:
  std::optional<std::uint32_t> read_original_page_count() const;
};

// In the order of their commits. `filter` gets each result of sqlite3_db_filename().
//
// To wait for the mutex of a listed shared cache, SQLite releases those of the others. So inside a
// method of a local file, `filter` must reject every shared cache but that file's.
std::vector<OpenDatabase> list_open_databases(sqlite3* connection,
                                              const std::function<bool(const char*)>& filter = {});

// Whether a result of sqlite3_db_filename() is that of a database in a temporary file.
bool is_temporary_path(const char* path);

}  // namespace interlock::sqlite
