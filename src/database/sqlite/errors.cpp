#include "sqlite/errors.hpp"

#include <fmt/format.h>

#include <cstdio>
#include <cstdlib>

namespace interlock::sqlite {
namespace {

int get_result_code(storage::ErrorKind kind, int io_code) {
  switch (kind) {
    case storage::ErrorKind::busy:
      return SQLITE_BUSY;
    case storage::ErrorKind::conflict:
      return SQLITE_BUSY_SNAPSHOT;
    case storage::ErrorKind::full:
      return SQLITE_FULL;
    case storage::ErrorKind::corrupt:
      // SQLite rolls back as after any I/O error, and reports SQLITE_CORRUPT.
      return io_code == SQLITE_IOERR_READ ? SQLITE_IOERR_CORRUPTFS : SQLITE_CORRUPT;
    default:
      return io_code;
  }
}

}  // namespace

bool is_lock_refusal(const storage::Error& error) {
  return error.get_kind() == storage::ErrorKind::busy ||
         error.get_kind() == storage::ErrorKind::conflict;
}

storage::Error get_current_error() {
  try {
    throw;
  } catch (const storage::Error& error) {
    return error;
  } catch (const std::exception& error) {
    return {storage::ErrorKind::io, error.what()};
  }
}

int report_error(int code, std::string_view database_name, std::string_view cause) noexcept try {
  const std::string message = fmt::format("interlock: database {:?}: {}", database_name, cause);
  sqlite3_log(code, "%s", message.c_str());
  const char* const log_level = std::getenv("INTERLOCK_LOG_LEVEL");
  if ((code & 0xFF) != SQLITE_BUSY && code != kRollbackConflictCode &&
      (log_level == nullptr || sqlite3_stricmp(log_level, "off") != 0)) {
    std::fprintf(stderr, "%s\n", message.c_str());
  }
  return code;
} catch (const std::bad_alloc&) {
  return code;
}

int report_current_exception(int io_code, std::string_view database_name) noexcept {
  try {
    throw;
  } catch (const ConfigurationError& error) {
    return report_error(SQLITE_CANTOPEN, database_name, error.what());
  } catch (const storage::Error& error) {
    return report_error(get_result_code(error.get_kind(), io_code), database_name, error.what());
  } catch (const std::bad_alloc&) {
    return SQLITE_IOERR_NOMEM;
  } catch (const std::exception& error) {
    return report_error(io_code, database_name, error.what());
  }
}

}  // namespace interlock::sqlite
