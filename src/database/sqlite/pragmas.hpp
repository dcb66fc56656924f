// The pragmas that a database on the shared disk cannot honour, or must prepare for.
#pragma once

namespace interlock::sqlite {

// Handles SQLITE_FCNTL_PRAGMA. Returns SQLITE_ERROR with a message, or else SQLITE_NOTFOUND.
int check_pragma(void* argument);

// Whether the pragma compares every page with the header's page count and free list.
bool is_integrity_check(void* argument);

}  // namespace interlock::sqlite
