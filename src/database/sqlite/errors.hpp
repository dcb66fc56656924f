// Turns exceptions into SQLite's result codes.
#pragma once

#include <string_view>

#include "sqlite/api.hpp"

namespace interlock::sqlite {

inline constexpr const char* kTwoFilesMessage =
    "a transaction that also changes another database file cannot commit atomically; "
    "change each in a transaction of its own";

// The result of a COMMIT or RELEASE that a lock conflict has rolled back. Any kind of SQLITE_BUSY
// would invite the caller to repeat only that statement. SQLite itself never returns this code.
inline constexpr int kCommitConflictCode = SQLITE_IOERR_BLOCKED;

// Replaces a code that the program would not get. SQLite ends only the nested statement for it, so
// the transaction stays open, and a later call reports the cause.
inline constexpr int kDeferredFailureCode = SQLITE_ABORT;

// Ends a nested query like any error. Its caller gets the primary code, SQLITE_OK, and no row.
inline constexpr int kIgnoredFailureCode = SQLITE_OK | (0x7F << 8);

// A VFS cannot set the message of a result code. So the cause goes to SQLite's error log and,
// unless `code` reports a lock conflict, to standard error. Returns `code`.
int report_error(int code, std::string_view database_name, std::string_view cause) noexcept;

// Reports the exception that is being handled. `io_code` is the result for an I/O failure.
int report_current_exception(int io_code, std::string_view database_name) noexcept;

}  // namespace interlock::sqlite
