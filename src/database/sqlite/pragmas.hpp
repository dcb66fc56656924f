// The pragmas that a database on the shared disk cannot honour, or must prepare for.
#pragma once

namespace interlock::sqlite {

// Handles SQLITE_FCNTL_PRAGMA. Returns SQLITE_ERROR with a message, or else SQLITE_NOTFOUND.
int check_pragma(void* argument);
bool sets_exclusive_mode(void* argument);

// Whether the pragma precedes a scan of the whole database that cannot report a conflict. The
// shell's
// `.dump` starts with writable_schema, and sqlite3_serialize() with page_count.
bool announces_full_scan(void* argument);

// Whether the pragma, or the statement `sql`, may be the one that sqlite3_serialize() runs first.
// `running_sql` has the statements that are executing while the pragma is prepared.
bool may_start_serialization(void* argument, const char* running_sql);
bool is_serialization_statement(const char* sql);
// `name` is that of a pragma or of its result column, and may be null.
bool is_integrity_check(const char* name);

}  // namespace interlock::sqlite
