#include "sqlite/database_file.hpp"

#include <fmt/core.h>
#include <unistd.h>

#include "sqlite/errors.hpp"
#include "sqlite/pragmas.hpp"
#include "storage/node_disk.hpp"

namespace interlock::sqlite {
namespace {

using storage::Error;
using storage::ErrorKind;

// Below SQLITE_MAX_SCHEMA_RETRY, which is 25 in Debian and 50 by default.
constexpr int kMaxRestartCount = 12;
constexpr std::chrono::seconds kMinReadTimeout(3);

std::optional<ErrorKind> get_current_error_kind() {
  try {
    throw;
  } catch (const Error& error) {
    return error.get_kind();
  } catch (const std::exception&) {
    return std::nullopt;
  }
}

}  // namespace

// Everything that ends with the node's incarnation.
struct DatabaseFile::Attachment {
  Attachment(const DatabaseOptions& options, const storage::StoreOptions& store_options)
      : node(storage::get_or_throw(Node::attach(options.socket_path))),
        disk(node),
        store(node, disk, store_options),
        file(store, options.name, store_options.may_format) {}

  Node node;
  storage::NodeDisk disk;
  storage::PageStore store;
  storage::SharedFile file;
};

DatabaseFile::DatabaseFile(DatabaseOptions options) : options_(std::move(options)) {
  attach_to_node();
}

DatabaseFile::~DatabaseFile() = default;

std::size_t DatabaseFile::read_bytes(std::uint64_t offset, std::span<std::byte> buffer) {
  if (lock_level_ == SQLITE_LOCK_NONE) {
    return read_without_lock(offset, buffer);
  }
  throw_if_aborted();
  read_start_time_ = std::chrono::steady_clock::now();
  buffer = clip_to_file(buffer, offset, get_file().get_size());
  read_image(get_file(), written_counter_, offset, buffer);
  backup_tracker_.record_read(get_file(), offset, buffer.size());
  return buffer.size();
}

void DatabaseFile::write_bytes(std::uint64_t offset, std::span<const std::byte> bytes) {
  has_uncommitted_writes_ = true;
  if (offset == 0) {
    written_counter_ = get_change_counter(bytes);
  }
  if (!abort_cause_) {  // Otherwise the write is part of a rollback, or its commit will fail.
    write_image(get_file(), offset, bytes);
  }
}

void DatabaseFile::truncate_bytes(std::uint64_t size) {
  if (size == 0) {
    written_counter_ = change_counter_;
  }
  get_file().set_size(size);
}

std::uint64_t DatabaseFile::get_size() {
  if (lock_level_ == SQLITE_LOCK_NONE) {
    raise_lock(SQLITE_LOCK_SHARED);
    lower_lock(SQLITE_LOCK_NONE);
  }
  return get_file().get_size();
}

void DatabaseFile::raise_lock(int level) {
  if (lock_level_ == SQLITE_LOCK_NONE) {
    begin_transaction();
  } else if (lock_level_ == SQLITE_LOCK_SHARED && level > SQLITE_LOCK_SHARED) {
    throw_if_aborted();
    backup_tracker_.finish_steps(get_file());
  }
  if (level == SQLITE_LOCK_EXCLUSIVE && abort_cause_ && !connection_.get_changes(*this).has_own) {
    throw_if_aborted();  // A commit makes no later call to a file that it has not changed.
  }
  if (level == SQLITE_LOCK_EXCLUSIVE && !abort_cause_ &&
      connection_.is_beginning_exclusively(*this)) {
    get_file().lock_exclusively();
  }
  lock_level_ = std::max(lock_level_, level);
}

void DatabaseFile::lower_lock(int level) {
  if (level >= lock_level_) {
    return;
  }
  lock_level_ = level;
  has_uncommitted_writes_ = false;
  get_file().discard_writes();
  if (level == SQLITE_LOCK_NONE) {
    end_transaction();
  }
}

int DatabaseFile::control_file(int operation, void* argument) {
  switch (operation) {
    case SQLITE_FCNTL_SYNC:
      // A rollback ends with the same call, but has restored the change counter.
      if (written_counter_ != change_counter_) {
        commit_transaction();
      }
      return SQLITE_OK;
    case SQLITE_FCNTL_COMMIT_PHASETWO:
      return commit_in_phase_two();
    case SQLITE_FCNTL_PRAGMA:
      if (announces_full_scan(argument)) {
        prepare_full_scan();
      }
      return check_pragma(argument);
    case SQLITE_FCNTL_PDB:
      connection_.set_handle(argument);
      return SQLITE_OK;
    case SQLITE_FCNTL_BUSYHANDLER:
      connection_.set_busy_handler(argument);
      return SQLITE_OK;
    case SQLITE_FCNTL_VFSNAME:
      *static_cast<char**>(argument) = sqlite3_mprintf("interlock");
      return SQLITE_OK;
    default:
      return SQLITE_NOTFOUND;
  }
}

int DatabaseFile::handle_exception(int io_code) noexcept try {
  const std::optional<ErrorKind> kind = get_current_error_kind();
  // SQLite does not undo the part of a statement that ran before SQLITE_BUSY. So a writer survives
  // a timeout only in its commit.
  const bool can_continue = kind == ErrorKind::busy && !abort_cause_ &&
                            (lock_level_ == SQLITE_LOCK_SHARED || io_code == SQLITE_IOERR_FSYNC);
  if (!can_continue) {
    get_file().end_transaction();
    const bool was_aborted = std::exchange(abort_cause_, std::current_exception()) != nullptr;
    // SQLite itself repeats a failed xLock.
    if (kind == ErrorKind::conflict && !was_aborted && io_code != SQLITE_IOERR_LOCK &&
        should_restart_statement()) {
      return SQLITE_SCHEMA;  // sqlite3_step() rolls back, and runs the statement again.
    }
  }
  const int code = report_current_exception(io_code, options_.name);
  return code == SQLITE_BUSY ? select_busy_code(io_code) : code;
} catch (const std::bad_alloc&) {
  return SQLITE_IOERR_NOMEM;
}

// SQLite takes a plain SQLITE_BUSY to mean that nothing has happened, which is not always so.
int DatabaseFile::select_busy_code(int io_code) const {
  if (io_code == SQLITE_IOERR_LOCK) {
    // The extended code makes SQLite repeat the start of the transaction, and not only this call.
    return lock_level_ == SQLITE_LOCK_RESERVED ? SQLITE_BUSY_SNAPSHOT : SQLITE_BUSY;
  }
  if (!connection_.is_executing_statement()) {
    return SQLITE_BUSY_SNAPSHOT;  // Ends a backup, which would otherwise skip the page.
  }
  const Connection::Changes changes = connection_.get_changes(*this);
  if (changes.has_other && !changes.has_own && lock_level_ != SQLITE_LOCK_RESERVED &&
      connection_.get_activity() == Connection::Activity::transaction &&
      !std::ranges::all_of(connection_.list_running_statements(), sqlite3_stmt_readonly)) {
    // This file takes no part in the commit, so it could not refuse half of the statement.
    return report_error(
        SQLITE_IOERR_LOCK, options_.name,
        "a lock conflict has interrupted a statement that changes another database; "
        "run the transaction again");
  }
  return SQLITE_BUSY;
}

// A query that has started may have returned rows, so it waits out the failure of a node.
bool DatabaseFile::should_keep_waiting() const {
  return connection_.invoke_busy_handler() ||
         (lock_level_ == SQLITE_LOCK_SHARED &&
          std::chrono::steady_clock::now() < read_start_time_ + kMinReadTimeout);
}

storage::SharedFile& DatabaseFile::get_file() { return attachment_->file; }

void DatabaseFile::attach_to_node() {
  attachment_ = std::make_unique<Attachment>(
      options_, storage::StoreOptions{
                    .lock_prefix = "sqlite/",
                    .label = fmt::format("sqlite pid={} database={}", ::getpid(), options_.name),
                    .may_format = options_.may_create && attachment_ == nullptr,
                    .cache_size = options_.cache_size,
                    .busy_handler = [this] { return should_keep_waiting(); }});
}

void DatabaseFile::begin_transaction() {
  using enum Connection::Activity;
  const Connection::Activity activity = connection_.get_activity();
  const bool may_write =
      activity != no_statement && !std::exchange(expects_full_scan_, false) && activity != query;
  abort_cause_ = nullptr;
  try {
    get_file().begin_transaction(may_write);
  } catch (const Error& error) {
    if (error.get_kind() != ErrorKind::disconnected) {
      throw;
    }
    attach_to_node();
    get_file().begin_transaction(may_write);
  }
  // A counter that SQLite has not seen makes it drop its own cache, so that it reads, and thereby
  // locks, every page that the transaction uses.
  if (!backup_tracker_.begin_transaction(get_file(),
                                         activity == no_statement && get_file().get_size() != 0)) {
    change_counter_ += change_counter_ + 1 == written_counter_ ? 2 : 1;
  }
  written_counter_ = change_counter_;
}

void DatabaseFile::end_transaction() {
  get_file().end_transaction();
  if (!abort_cause_) {
    restart_count_ = 0;
  }
  try {
    attachment_->store.get_log().checkpoint_if_due();
  } catch (const std::exception&) {
    // The commit is durable, and the next writer of the segment repeats the checkpoint.
    report_current_exception(SQLITE_IOERR_WRITE, options_.name);
  }
}

void DatabaseFile::commit_transaction() {
  throw_if_aborted();
  if (connection_.get_changes(*this).has_other_file) {
    throw Error(ErrorKind::unsupported,
                "a transaction that also changes another database file cannot commit atomically; "
                "change each in a transaction of its own");
  }
  // An open cursor would continue on SQLite's copies of the pages.
  std::function<void()> report_move;
  if (connection_.list_running_statements().size() <= 1) {
    report_move = [this] {
      abort_cause_ = std::make_exception_ptr(
          Error(ErrorKind::conflict, "the commit has renumbered the transaction's pages"));
    };
  }
  commit_image(get_file(), report_move);
  has_uncommitted_writes_ = false;
  change_counter_ = written_counter_;
  restart_count_ = 0;
}

// SQLite increments the change counter once per transaction. If ROLLBACK TO undoes that between
// two attempts to commit, the second attempt is recognized only here.
int DatabaseFile::commit_in_phase_two() try {
  if (has_uncommitted_writes_) {
    commit_transaction();
  }
  return SQLITE_OK;
} catch (const std::exception&) {
  // The journal is gone. Unlike SQLITE_BUSY, the extended code ends the transaction.
  const int code = handle_exception(SQLITE_IOERR_WRITE);
  return code == SQLITE_BUSY ? SQLITE_BUSY_SNAPSHOT : code;
}

// sqlite3_open() reads the page size. It corrects a wrong one in the first transaction.
std::size_t DatabaseFile::read_without_lock(std::uint64_t offset, std::span<std::byte> buffer) {
  std::size_t size = 0;
  try {
    raise_lock(SQLITE_LOCK_SHARED);
    size = read_bytes(offset, buffer);
  } catch (const Error&) {
    get_file().end_transaction();
  }
  lower_lock(SQLITE_LOCK_NONE);
  return size;
}

// An integrity check would report a page that a conflict keeps it from reading as damaged. With the
// root locked, no read has a conflict.
void DatabaseFile::prepare_full_scan() {
  expects_full_scan_ = true;  // Also for the retry after a conflict.
  if (lock_level_ != SQLITE_LOCK_NONE) {
    throw_if_aborted();
    get_file().lock_root();
    expects_full_scan_ = false;
  }
}

void DatabaseFile::throw_if_aborted() const {
  if (abort_cause_) {
    std::rethrow_exception(abort_cause_);
  }
}

// With a busy handler, stock SQLite makes a single statement wait instead of fail.
bool DatabaseFile::should_restart_statement() {
  const bool should_restart = restart_count_ < kMaxRestartCount &&
                              connection_.get_activity() == Connection::Activity::update &&
                              connection_.invoke_busy_handler();
  restart_count_ = should_restart ? restart_count_ + 1 : 0;
  return should_restart;
}

}  // namespace interlock::sqlite
