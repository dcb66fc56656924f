// Turns exceptions into SQLite's result codes.
#pragma once

#include <string_view>

#include "sqlite/api.hpp"
#include "storage/error.hpp"

namespace interlock::sqlite {

inline constexpr const char* kTwoFilesMessage =
    "a transaction that also changes another database file cannot commit atomically; "
    "change each in a transaction of its own";

inline constexpr const char* kForeignFileMessage =
    "a writable file of another VFS cannot share a transaction with a shared database; "
    "attach it without vfs=, or with mode=ro";

inline constexpr const char* kReopenMessage =
    "an earlier failure has disabled the connection; close it, and open a new one";

// The result of a lock conflict after which SQLite rolls back. Any kind of SQLITE_BUSY would invite
// the caller to repeat only a COMMIT. SQLite itself never returns this code.
inline constexpr int kRollbackConflictCode = SQLITE_IOERR_BLOCKED;

// The connection has a combination of files that the VFS does not support. Its result is
// SQLITE_CANTOPEN, which ends only the statement.
class ConfigurationError : public storage::Error {
 public:
  explicit ConfigurationError(const std::string& message)
      : Error(storage::ErrorKind::unsupported, message) {}
};

bool is_lock_refusal(const storage::Error& error);
// Returns the exception that is being handled. Any other type becomes ErrorKind::io.
storage::Error get_current_error();

// A VFS cannot set the message of a result code. So the cause goes to SQLite's error log and,
// unless `code` reports a lock conflict, to standard error. Returns `code`.
int report_error(int code, std::string_view database_name, std::string_view cause) noexcept;

// Reports the exception that is being handled. `io_code` is the result for an I/O failure.
int report_current_exception(int io_code, std::string_view database_name) noexcept;

}  // namespace interlock::sqlite
