// What the files of one of a connection's databases reveal about its transaction.
#pragma once

#include <optional>

#include "sqlite/file_methods.hpp"

namespace interlock::sqlite {

// `main`, `temp` or an attached database, of any VFS. Valid during one call from `connection`.
struct OpenDatabase {
  sqlite3* connection = nullptr;
  const char* schema = nullptr;
  sqlite3_file* handle = nullptr;
  bool commits_earlier = false;  // Than the file that the connection is calling.

  bool is_writing() const;
  // It is neither temporary nor in memory.
  bool is_persistent() const;
  bool is_local_file() const { return is_persistent() && find_file(handle) == nullptr; }
  bool is_vacuum_target() const;
  bool is_in_wal_mode() const;
  // Whether `handle` is an open file in the local file system, which may be temporary.
  bool has_local_handle() const;
  // Returns null unless the database has an open write-ahead log.
  sqlite3_file* find_wal() const;
  // Whether an earlier statement of the transaction may have written to the local file.
  bool may_have_spilled() const;
  // Whether the transaction has changed a page. Always false with journal_mode=OFF or WAL.
  bool has_active_journal() const { return read_original_page_count().has_value(); }
  // The same, but not for the page 1 that BEGIN IMMEDIATE gives an empty file. That case is
  // recognized only if `is_flushed`, which says that SQLite has written its other changed pages.
  bool has_changes(bool is_flushed) const;

 private:
  sqlite3_file* find_journal() const;
  std::optional<std::uint32_t> read_original_page_count() const;
};

}  // namespace interlock::sqlite
