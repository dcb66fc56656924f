// The pragmas that a database on the shared disk cannot honour, or must prepare for.
#pragma once

namespace interlock::sqlite {

// An mmap_size that maps no page, but makes SQLite call xFetch.
inline constexpr long long kFetchOnlyMappingLimit = 1;

// These handle SQLITE_FCNTL_PRAGMA. They return SQLITE_ERROR with a message, or SQLITE_NOTFOUND.
// SQLite shows a pragma without a schema only to `main`, but can apply it to every database.
int check_shared_pragma(void* argument);
int check_local_pragma(void* argument, bool is_main);

// Whether the pragma precedes a scan of the whole database that cannot report a conflict. The
// shell's `.dump` starts with writable_schema, and sqlite3_serialize() with page_count.
bool announces_full_scan(void* argument);
bool is_integrity_check(void* argument);
bool is_page_count(void* argument);

}  // namespace interlock::sqlite
