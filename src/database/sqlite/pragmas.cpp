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

const char* get_pragma_name(void* argument) { return static_cast<char**>(argument)[1]; }

bool has_name(void* argument, const char* name) {
  return sqlite3_stricmp(get_pragma_name(argument), name) == 0;
}

// Returns the empty string for a query.
const char* get_pragma_value(void* argument) {
  const char* const value = static_cast<char**>(argument)[2];
  return value != nullptr ? value : "";
}

int refuse_pragma(void* argument, const char* reason) {
  *static_cast<char**>(argument) =
      sqlite3_mprintf("vfs=interlock does not support PRAGMA %s=%s: %s", get_pragma_name(argument),
                      get_pragma_value(argument), reason);
  return SQLITE_ERROR;
}

}  // namespace

int check_shared_pragma(void* argument) {
  const char* const value = get_pragma_value(argument);
  if (has_name(argument, "journal_mode") && is_journal_mode(value, "wal")) {
    return refuse_pragma(
        argument, "WAL needs memory that all connections share, and the VFS has its own redo log");
  }
  if (has_name(argument, "mmap_size") && std::strtoll(value, nullptr, 0) > kFetchOnlyMappingLimit) {
    return refuse_pragma(argument, "the shared disk cannot be mapped into memory");
  }
  return check_local_pragma(argument, /*is_main=*/true);
}

int check_local_pragma(void* argument, bool is_main) {
  const char* const value = get_pragma_value(argument);
  if (has_name(argument, "journal_mode") && is_journal_mode(value, "off")) {
    return refuse_pragma(argument, "a transaction must be able to roll back; use MEMORY");
  }
  if (is_main && has_name(argument, "locking_mode") && sqlite3_stricmp(value, "exclusive") == 0) {
    return refuse_pragma(argument, "each transaction must release the locks of a shared database");
  }
  return SQLITE_NOTFOUND;
}

bool announces_full_scan(void* argument) {
  return is_integrity_check(argument) || is_page_count(argument) ||
         has_name(argument, "writable_schema");
}

bool is_integrity_check(void* argument) {
  return has_name(argument, "integrity_check") || has_name(argument, "quick_check");
}

bool is_page_count(void* argument) { return has_name(argument, "page_count"); }

}  // namespace interlock::sqlite
