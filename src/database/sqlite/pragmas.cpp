#include "sqlite/pragmas.hpp"

#include <cstdlib>
#include <cstring>

#include "sqlite/api.hpp"

namespace interlock::sqlite {
namespace {

// SQLite accepts any prefix of a journal mode.
bool is_journal_mode(const char* value, const char* mode) {
  return *value != '\0' && sqlite3_strnicmp(value, mode, static_cast<int>(std::strlen(value))) == 0;
}

bool is_exclusive_mode(const char* name, const char* value) {
  return sqlite3_stricmp(name, "locking_mode") == 0 && sqlite3_stricmp(value, "exclusive") == 0;
}

// Returns null if the pragma can be honoured.
const char* find_refusal_reason(const char* name, const char* value) {
  if (sqlite3_stricmp(name, "journal_mode") == 0) {
    if (is_journal_mode(value, "wal")) {
      return "WAL needs memory that all connections share, and the VFS has its own redo log";
    }
    if (is_journal_mode(value, "off")) {
      return "a transaction must be able to roll back after a conflict";
    }
  }
  if (is_exclusive_mode(name, value)) {
    return "the VFS locks pages, and never the whole database";
  }
  if (sqlite3_stricmp(name, "mmap_size") == 0 && std::strtoll(value, nullptr, 0) > 0) {
    return "the shared disk cannot be mapped into memory";
  }
  return nullptr;
}

}  // namespace

int check_pragma(void* argument) {
  char** const elements = static_cast<char**>(argument);
  const char* const name = elements[1];
  const char* const value = elements[2];
  const char* const reason = value == nullptr ? nullptr : find_refusal_reason(name, value);
  if (reason == nullptr) {
    return SQLITE_NOTFOUND;
  }
  elements[0] =
      sqlite3_mprintf("vfs=interlock does not support PRAGMA %s=%s: %s", name, value, reason);
  return SQLITE_ERROR;
}

bool sets_exclusive_mode(void* argument) {
  char** const elements = static_cast<char**>(argument);
  return elements[2] != nullptr && is_exclusive_mode(elements[1], elements[2]);
}

bool is_integrity_check(const char* name) {
  return sqlite3_stricmp(name, "integrity_check") == 0 || sqlite3_stricmp(name, "quick_check") == 0;
}

bool announces_full_scan(void* argument) {
  const char* const name = static_cast<char**>(argument)[1];
  return is_integrity_check(name) || sqlite3_stricmp(name, "page_count") == 0 ||
         sqlite3_stricmp(name, "writable_schema") == 0;
}

bool may_start_serialization(void* argument, const char* running_sql) {
  return std::strcmp(static_cast<char**>(argument)[1], "page_count") == 0 &&
         sqlite3_strlike("%pragma_page_count%", running_sql, 0) != 0;
}

bool is_serialization_statement(const char* sql) {
  return sqlite3_strglob("*PRAGMA \"*\".page_count*", sql) == 0;
}

}  // namespace interlock::sqlite
