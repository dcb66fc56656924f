// Checks the locks for the uses of page 1 and of the parsed schema, which SQLite omits from xFetch.
// Beside an open cursor, a statement that needs only those makes no call to the VFS.
#pragma once

#include "sqlite/api.hpp"

namespace interlock::sqlite {

// Sets a trace callback and a progress handler. Either suffices, so a program may replace one.
void install_statement_check(sqlite3* handle);
// Call it when a DatabaseFile is constructed or destroyed. Thread-safe.
void invalidate_file_lists() noexcept;

}  // namespace interlock::sqlite
