// The part of DatabaseFile that turns a failure into a result code.
//
// SQLite discards some errors, and keeps a wrong schema or virtual table after others. A VFS cannot
// tell which call is such a case. So only a failure that SQLite always handles leaves the
// connection usable: a lock refusal, a damaged page, and a refusal of a commit.
#include <fmt/core.h>

#include "sqlite/database_file.hpp"
#include "sqlite/errors.hpp"

namespace interlock::sqlite {

using storage::Error;
using storage::ErrorKind;

namespace {

class FailedReleaseError : public Error {
 public:
  FailedReleaseError()
      : Error(ErrorKind::conflict, "the transaction of a failed RELEASE may still be open") {}
};

}  // namespace

int DatabaseFile::handle_exception(int io_code) noexcept {
  try {
    throw;
  } catch (const FailedReleaseError& error) {
    return report_error(kRollbackConflictCode, options_.name, error.what());
  } catch (const std::exception&) {
    return report_failure(io_code);
  }
}

int DatabaseFile::report_failure(int io_code) noexcept try {
  const Error error = get_current_error();
  if (!connection_.has_handle()) {
    return report_current_exception(io_code, options_.name);
  }
  int code = SQLITE_OK;
  if (is_lock_refusal(error)) {
    code = report_lock_refusal(error, io_code);
  } else {
    abort_transaction(std::current_exception());
    code = report_current_exception(io_code, options_.name);
    if (error.get_kind() == ErrorKind::corrupt || code == SQLITE_CANTOPEN) {
      return code;
    }
    // SQLITE_IOERR_FSYNC stands for the calls of a commit.
    if (io_code != SQLITE_IOERR_FSYNC ||
        (error.get_kind() != ErrorKind::full && error.get_kind() != ErrorKind::unsupported)) {
      code = disable_connection(code);
    }
  }
  if ((code & 0xFF) == SQLITE_IOERR) {
    record_failed_commit();
  }
  // An integrity check would return the failure as a row that reports damage.
  if (code != SQLITE_BUSY && transaction_.is_open() &&
      is_checking_integrity(connection_.get_handle())) {
    sqlite3_interrupt(connection_.get_handle());
  }
  return code;
} catch (const std::exception&) {
  abort_transaction(std::current_exception());
  if (connection_.has_handle()) {
    connection_.refuse_statements();
  }
  return SQLITE_IOERR_NOMEM;
}

bool DatabaseFile::try_verify_cache() noexcept try {
  if (transaction_.is_open()) {
    verify_cache();
  }
  return true;
} catch (const std::exception&) {
  handle_exception(SQLITE_IOERR_READ);
  return false;
}

int DatabaseFile::check_local_access(bool is_change) noexcept {
  int io_code = SQLITE_IOERR_LOCK;
  try {
    if (transaction_.is_open()) {
      verify_locks();
    }
    if (is_change && transaction_.phase == WritePhase::prepared) {
      io_code = SQLITE_IOERR_FSYNC;
      throw Error(ErrorKind::unsupported, kTwoFilesMessage);
    }
    return SQLITE_OK;
  } catch (const std::exception&) {
    connection_.protect_temporary_rollbacks();
    return handle_exception(io_code);
  }
}

int DatabaseFile::report_lock_refusal(const Error& error, int io_code) {
  if (!transaction_.is_open()) {
    get_file().end_transaction();
    return SQLITE_BUSY;
  }
  // A serial writer can be the victim only of a deadlock over several databases. After SQLITE_BUSY
  // it would keep its locks and wait again, which helps only if its opponent is a reader. No
  // transaction that began with BEGIN IMMEDIATE has a file that it only reads.
  sqlite3* const connection = connection_.get_handle();
  const auto must_roll_back = [&] {
    return !get_file().get_file_locks().is_serial_writer() ||
           (is_in_commit_statement(connection) &&
            std::ranges::any_of(connection_.list_shared_files(), [](const DatabaseFile* file) {
              return file->transaction_.lock_level == SQLITE_LOCK_SHARED;
            }));
  };
  if (io_code == SQLITE_IOERR_LOCK && !transaction_.abort_cause &&
      (error.get_kind() == ErrorKind::busy || !must_roll_back())) {
    return SQLITE_BUSY;
  }
  abort_transaction(std::current_exception());
  if (is_in_commit_statement(connection)) {
    return report_error(kRollbackConflictCode, options_.name, error.what());
  }
  // SQLite does not undo the part of a statement that ran before a busy code. This file is sure to
  // refuse the commit only if that asks it for the EXCLUSIVE lock.
  if (io_code == SQLITE_IOERR_READ && transaction_.lock_level != SQLITE_LOCK_RESERVED &&
      connection_.has_partial_write_elsewhere(*this)) {
    return count_executing_statements(connection) > 1
               ? disable_connection(report_error(SQLITE_IOERR_READ, options_.name, error.what()))
               : report_error(kRollbackConflictCode, options_.name, error.what());
  }
  return report_error(SQLITE_BUSY_SNAPSHOT, options_.name, error.what());
}

// Returns the result of the failed call, for which `code` is the usual one.
int DatabaseFile::disable_connection(int code) {
  const auto cause = std::make_exception_ptr(Error(ErrorKind::io, kReopenMessage));
  for (DatabaseFile* const file : connection_.list_shared_files()) {
    file->abort_transaction(cause);
    file->failure_ = cause;
  }
  connection_.refuse_statements();
  sqlite3* const connection = connection_.get_handle();
  if (count_executing_statements(connection) <= 1 ||
      sqlite3_txn_state(connection, nullptr) != SQLITE_TXN_WRITE) {
    return code;
  }
  // That command of FTS3 and FTS4 takes any other failure for the end of its table, and reports
  // damage.
  if (is_checking_full_text_index(connection)) {
    return SQLITE_IOERR_NOMEM;
  }
  // After `code`, SQLite would roll back at once, although the outer statement may discard the
  // error and succeed. A program would then find no transaction to commit, and no error. After this
  // code the transaction stays open, and its commit fails.
  return SQLITE_ABORT;
}

// After a failed outermost RELEASE, SQLite has rolled back but stays out of autocommit mode. The
// later statements of a program that does not roll back would never commit.
void DatabaseFile::record_failed_commit() {
  if (!connection_.is_in_autocommit_mode() || !is_executing(connection_.get_handle(), "release")) {
    return;
  }
  if (connection_.has_local_file()) {
    disable_connection(SQLITE_IOERR);
  }
  for (DatabaseFile* const file : connection_.list_shared_files()) {
    file->hints_.has_failed_release = true;
  }
}

// No call tells whether the program has since ended that transaction and begun another.
void DatabaseFile::end_failed_release() {
  if (!hints_.has_failed_release) {
    return;
  }
  for (DatabaseFile* const file : connection_.list_shared_files()) {
    file->hints_.has_failed_release = false;
  }
  if (!connection_.is_in_autocommit_mode()) {
    throw FailedReleaseError();
  }
}

// A request waits while the node has no valid lease.
void DatabaseFile::verify_locks() {
  try {
    throw_if_aborted();
    verify_lease();
  } catch (const Error& error) {
    throw Error(ErrorKind::io,
                fmt::format("the transaction has lost its locks of database {:?}: {}",
                            options_.name, error.what()));
  }
}

// Each file has its own attachment. Call this after taking locks: the transaction is serializable
// only if it held those of all its files at one time.
void DatabaseFile::verify_other_files() {
  for (DatabaseFile* const file : connection_.list_shared_files()) {
    if (file != this && file->transaction_.is_open()) {
      file->verify_locks();
    }
  }
}

void DatabaseFile::abort_transaction(std::exception_ptr cause) {
  transaction_.abort_cause = std::move(cause);
  cache_state_ = CacheState::stale;
  get_file().end_transaction();
}

void DatabaseFile::throw_if_aborted() const {
  if (transaction_.abort_cause) {
    std::rethrow_exception(transaction_.abort_cause);
  }
}

}  // namespace interlock::sqlite
