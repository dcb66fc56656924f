// The pragmas that a database on the shared disk cannot honour.
#pragma once

namespace interlock::sqlite {

// Handles SQLITE_FCNTL_PRAGMA. Returns SQLITE_ERROR with a message, or else SQLITE_NOTFOUND.
int check_pragma(void* argument);

}  // namespace interlock::sqlite
