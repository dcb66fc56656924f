#include "sqlite/database_file.hpp"

#include <fmt/core.h>
#include <unistd.h>

#include <thread>

#include "sqlite/errors.hpp"
#include "sqlite/pragmas.hpp"
#include "storage/node_disk.hpp"
#include "storage/standard_descriptors.hpp"

namespace interlock::sqlite {
namespace {

using storage::Error;
using storage::ErrorKind;

using Clock = std::chrono::steady_clock;
using namespace std::chrono_literals;

constexpr const char* kLockPrefix = "sqlite/";
// Covers another connection's commit, and a release that is in flight.
constexpr auto kMinLockTimeout = 250ms;
// A query that has started may have returned rows, so it waits out the failure of a node.
constexpr auto kMinReadTimeout = 3s;
constexpr auto kSerialOperationTimeout = 30s;
constexpr auto kMaxRetryDelay = 256ms;
constexpr std::uint64_t kMaxSerializedSize = 1ULL << 31;  // SQLite allocates no larger buffer.
constexpr int kMinVersionForNestedNomem = 3'039'003;

thread_local storage::LockClient* waiting_client = nullptr;
thread_local bool is_resetting_schemas = false;

bool is_lock_refusal(const Error& error) {
  return error.get_kind() == ErrorKind::busy || error.get_kind() == ErrorKind::conflict;
}

Error get_current_error() {
  try {
    throw;
  } catch (const Error& error) {
    return error;
  } catch (const std::exception& error) {
    return {ErrorKind::io, error.what()};
  }
}

bool is_release_statement(sqlite3_stmt* commit) {
  return commit != nullptr && sqlite3_strlike("%release%", sqlite3_sql(commit), 0) == 0;
}

Node attach_node(const std::filesystem::path& socket_path) {
  storage::reserve_standard_descriptors();
  Result<Node> node = Node::attach(socket_path);
  // SQLite would repeat the call after SQLITE_BUSY, and busy_timeout does not count its duration.
  if (node.get_status().get_code() == StatusCode::timeout) {
    throw Error(ErrorKind::io, node.get_status().get_message());
  }
  return storage::get_or_throw(std::move(node));
}

// Fails a statement with `code`, a kind of SQLITE_IOERR, after which SQLite ends the transaction.
struct PendingFailureError : std::exception {
  explicit PendingFailureError(int result_code) : code(result_code) {}

  int code;
};

}  // namespace

// Everything that ends with the node's incarnation.
struct DatabaseFile::Attachment {
  Attachment(const DatabaseOptions& options, const storage::StoreOptions& store_options)
      : node(attach_node(options.socket_path)),
        disk(node),
        store(node, disk, store_options),
        file(store, options.name, store_options.may_format) {}

  Node node;
  storage::NodeDisk disk;
  storage::PageStore store;
  storage::SharedFile file;
};

DatabaseFile::DatabaseFile(const char* path, DatabaseOptions options)
    : path_(path), journal_registration_(path, connection_), options_(std::move(options)) {
  attach_to_node();
}

DatabaseFile::~DatabaseFile() = default;

std::size_t DatabaseFile::read_bytes(std::uint64_t offset, std::span<std::byte> buffer) {
  std::size_t size = 0;
  const auto read = [&] {
    const std::span part = clip_to_file(buffer, offset, get_file().get_size());
    read_image(get_file(), written_counter_, schema_cookie_, offset, part);
    size = part.size();
  };
  if (lock_level_ == SQLITE_LOCK_NONE) {
    try {
      run_without_lock(read);
    } catch (const Error&) {
      return 0;  // sqlite3_open() reads the page size, and the first transaction corrects it.
    }
    return size;
  }
  throw_if_aborted();
  if (!are_commits_excluded_ && connection_.is_checking_integrity()) {
    min_wait_time_ = kMinLockTimeout;
    exclude_commits();  // The pragma has reached only a `main` that is not shared.
  }
  run_page_access(read);
  if (!are_commits_excluded_) {
    verify_other_files();
  }
  if (offset == 0 && size >= kHeaderSize && has_unfinished_vacuum(buffer) &&
      !connection_.get_database(*this).is_main()) {
    install_vacuum_limit();
  }
  return size;
}

void DatabaseFile::write_bytes(std::uint64_t offset, std::span<const std::byte> bytes) {
  // SQLite has kept its lock. It would not increment the change counter for this commit.
  if (commit_state_ == CommitState::ended) {
    throw Error(ErrorKind::unsupported, kExclusiveModeMessage);
  }
  cancel_commit();  // After phase one, only a rollback writes.
  has_uncommitted_writes_ = true;
  if (offset == 0) {
    record_header_write(bytes);
  }
  if (!abort_cause_) {  // Otherwise the write is part of a rollback, or its commit will fail.
    run_page_access([&] { write_image(get_file(), schema_cookie_, offset, bytes); });
  }
}

void DatabaseFile::truncate_bytes(std::uint64_t size) {
  if (size == 0) {
    has_commit_header_ = false;
    cancel_commit();
  }
  get_file().set_size(size);
}

std::uint64_t DatabaseFile::get_size() {
  if (lock_level_ == SQLITE_LOCK_NONE) {
    run_serial_operation([this] { run_without_lock([] {}); });
  }
  return get_file().get_size();
}

void DatabaseFile::raise_lock(int level) {
  min_wait_time_ = kMinLockTimeout;
  if (lock_level_ == SQLITE_LOCK_NONE) {
    begin_transaction();
  }
  try {
    take_locks(level);
  } catch (const Error& error) {
    if ((is_lock_refusal(error) && !abort_cause_) || !must_ignore_lock_failure()) {
      throw;
    }
    is_cache_stale_ = true;
    abort_transaction(std::current_exception());
  }
  lock_level_ = std::max(lock_level_, level);
}

// After BEGIN IMMEDIATE, a commit also locks the files that it has only read. Their failure would
// leave a local file without a journal half written.
bool DatabaseFile::must_ignore_lock_failure() const {
  return lock_level_ == SQLITE_LOCK_RESERVED && connection_.find_commit_statement() != nullptr &&
         local_guard_->has_irreversible_write() &&
         !connection_.get_database(*this).has_active_journal();
}

void DatabaseFile::take_locks(int level) {
  throw_if_aborted();
  if (lock_level_ < SQLITE_LOCK_RESERVED && level >= SQLITE_LOCK_RESERVED) {
    lock_writer();
  }
  // A concurrent writer locks in its commit, so that a cache spill blocks nobody.
  if (level == SQLITE_LOCK_EXCLUSIVE && lock_level_ < level &&
      get_file().get_file_locks().is_serial_writer()) {
    // After a refused cache spill, SQLite asks again for each further page.
    if (std::exchange(was_exclusive_refused_, true) && connection_.get_activity(*this).may_write) {
      min_wait_time_ = 0s;
    }
    get_file().get_file_locks().lock_for_commit();
  }
}

void DatabaseFile::lower_lock(int level) {
  if (level >= lock_level_) {
    return;
  }
  lock_level_ = level;
  restore_extended_codes();
  has_uncommitted_writes_ = has_commit_header_ = was_exclusive_refused_ = false;
  if (local_guard_ && local_guard_->take_failure()) {
    if (sqlite3_stmt* const commit = connection_.find_commit_statement(/*needs_write=*/false);
        is_release_statement(commit)) {
      record_failed_release(commit, SQLITE_IOERR_LOCK);
    }
  }
  if (level == SQLITE_LOCK_NONE) {
    local_guard_.reset();
  } else if (local_guard_) {
    local_guard_->end_write_transaction();
  }
  try {
    cancel_commit();
    commit_state_ = CommitState::none;
    get_file().discard_writes();
    get_file().get_file_locks().unlock_writer();
  } catch (const Error&) {
    abort_transaction(std::current_exception());  // A finished commit must not seem to fail.
  }
  if (level == SQLITE_LOCK_NONE) {
    end_transaction();
  }
}

int DatabaseFile::control_file(int operation, void* argument) {
  switch (operation) {
    case SQLITE_FCNTL_SYNC:
      min_wait_time_ = kMinLockTimeout;
      synchronize_file(static_cast<const char*>(argument));
      return SQLITE_OK;
    case SQLITE_FCNTL_COMMIT_PHASETWO:
      finish_commit();
      return SQLITE_OK;
    case SQLITE_FCNTL_PRAGMA:
      return std::exchange(is_resetting_schemas, false) ? SQLITE_NOTFOUND : handle_pragma(argument);
    case SQLITE_FCNTL_PDB:
      connection_.set_handle(argument);
      if (sqlite3_db_name(connection_.get_handle(), 0) == nullptr) {
        install_vacuum_limit();  // The connection is being opened, and has no callback yet.
      }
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
  restore_extended_codes();
  try {
    throw;
  } catch (const PendingFailureError& error) {
    if (connection_.is_discarding_errors()) {
      pending_failure_code_ = error.code;
      return kDeferredFailureCode;
    }
    if (would_keep_uncommitted_schema()) {
      pending_write_failure_code_ = error.code;
      prevent_partial_commit();
      return report_error(kDeferredFailureCode, options_.name,
                          "the transaction of an earlier failure may still be open; roll back, "
                          "and run the transaction again");
    }
    record_rollback_of_all_files();
    roll_back_in_schema_load();  // The statement can be ATTACH.
    return report_error(
        error.code, options_.name,
        "the transaction of an earlier failure may still have been open, and is now "
        "rolled back; run the transaction again");
  } catch (const std::exception&) {
    int code = report_failure(io_code);
    was_lock_busy_ = (code & 0xFF) == SQLITE_BUSY;
    // An integrity check would return the failure as a row that reports damage.
    if (code != SQLITE_BUSY && lock_level_ != SQLITE_LOCK_NONE &&
        get_current_error().get_kind() != ErrorKind::corrupt &&
        connection_.is_checking_integrity()) {
      sqlite3_interrupt(connection_.get_handle());
    }
    if (!connection_.has_handle()) {
      return code;
    }
    if (connection_.is_discarding_errors()) {
      code = replace_discarded_code(code);
    } else if (!was_lock_busy_ && would_keep_uncommitted_schema()) {
      prevent_partial_commit();
      code = kDeferredFailureCode;
    } else if ((code & 0xFF) == SQLITE_IOERR) {
      record_io_error(code == kCommitConflictCode ? code : SQLITE_IOERR_LOCK);
    }
    // In a commit, a virtual table only writes its buffers, which the rollback then discards.
    if ((code & 0xFF) != SQLITE_BUSY && code != kDeferredFailureCode &&
        code != kIgnoredFailureCode && connection_.find_commit_statement() == nullptr) {
      record_rollback_of_all_files();
    }
    return code;
  }
} catch (const std::bad_alloc&) {
  abort_transaction(std::current_exception());
  return SQLITE_IOERR_NOMEM;
}

// Returns the code for a nested statement whose failure SQLite does not pass on.
int DatabaseFile::replace_discarded_code(int code) {
  const bool is_opening_rtree = connection_.is_opening_rtree();
  if (is_opening_rtree && code != SQLITE_BUSY && connection_.returns_primary_codes()) {
    return kIgnoredFailureCode;  // The table only lacks its estimate, and its next read fails.
  }
  if (is_opening_rtree && code != SQLITE_BUSY && connection_.has_transaction_on(*this) &&
      may_have_changed_schema()) {
    // SQLITE_IOERR_NOMEM would roll back inside the constructor.
    sqlite3_extended_result_codes(connection_.get_handle(), 0);
    are_extended_codes_suspended_ = true;
    return kIgnoredFailureCode;
  }
  has_unusable_table_ |= is_opening_rtree;
  const int deferred_code = was_lock_busy_ ? code : kDeferredFailureCode;
  const bool is_only_statement = connection_.list_running_statements().size() == 1;
  if (code == SQLITE_BUSY || !connection_.has_transaction_on(*this) ||
      (connection_.is_in_autocommit_mode() && is_only_statement)) {
    return deferred_code;  // The outer statement has yet to lock the file.
  }
  // It would list a table without columns, and no commit would fail afterwards.
  const bool is_reading_table_list =
      connection_.is_listing_tables() && !connection_.get_database(*this).is_writing();
  if (!is_reading_table_list && !is_opening_rtree && !connection_.is_checking_fts3_content()) {
    return deferred_code;
  }
  if (is_reading_table_list && is_only_statement &&
      std::ranges::none_of(connection_.list_other_databases(*this), [](const OpenDatabase& other) {
        return other.is_persistent() || other.is_writing();
      })) {
    // After SQLite's rollback, the outer statement locks the file again, and gets this code.
    unreported_rollback_code_ = was_lock_busy_ ? kCommitConflictCode : SQLITE_IOERR_LOCK;
    return unreported_rollback_code_;
  }
  if (sqlite3_libversion_number() < kMinVersionForNestedNomem) {
    return deferred_code;
  }
  if (is_reading_table_list && connection_.is_using_virtual_table() &&
      would_keep_uncommitted_schema() && schedule_table_list_failure()) {
    return SQLITE_CANTOPEN;  // It causes no rollback, and SQLite's own modules pass it on.
  }
  return SQLITE_IOERR_NOMEM;  // SQLite passes only this code on to the outer statement.
}

void DatabaseFile::restore_extended_codes() {
  if (std::exchange(are_extended_codes_suspended_, false)) {
    sqlite3_extended_result_codes(connection_.get_handle(), 1);
  }
}

// Returns false if the VFS of `main` does not forward xGetLastError.
bool DatabaseFile::schedule_table_list_failure() {
  sqlite3_stmt* const pragma = connection_.find_table_list_statement();
  bool was_called = false;
  last_error_hook_.emplace(pragma, [&] { was_called = true; });
  connection_.query_last_error();
  last_error_hook_.emplace(pragma, [this] { fail_table_list(); });
  return was_called;
}

void DatabaseFile::fail_table_list() {
  if (connection_.has_returned_to_table_list()) {
    connection_.fail_outer_prepares();
  } else if (sqlite3_stmt* const pragma = connection_.find_table_list_statement()) {
    last_error_hook_.emplace(pragma, [this] { fail_table_list(); });
  }
}

// Only a shared file knows its committed cookie.
bool DatabaseFile::may_have_changed_schema() const {
  const auto may_have_changed = [this](const OpenDatabase& database) {
    const auto* const file = static_cast<DatabaseFile*>(find_file(database.handle));
    return database.is_writing() &&
           (file == nullptr || connection_.query_schema_cookie(database.schema) !=
                                   file->schema_cookie_.get_committed_value());
  };
  return std::ranges::any_of(list_open_databases(connection_.get_handle()), may_have_changed);
}

// A rollback inside a virtual table's constructor resets no schema. A higher cookie is no remedy,
// since not every statement that depends on a schema checks its cookie.
bool DatabaseFile::would_keep_uncommitted_schema() const {
  return sqlite3_txn_state(connection_.get_handle(), nullptr) == SQLITE_TXN_WRITE &&
         connection_.find_commit_statement() == nullptr && connection_.is_opening_virtual_table() &&
         may_have_changed_schema();
}

// After kDeferredFailureCode, SQLite may keep the rows that the outer statement has changed.
void DatabaseFile::prevent_partial_commit() {
  if (!connection_.has_partial_write_elsewhere(*this)) {
    return;
  }
  for (File* const file : connection_.list_other_shared_files(*this)) {
    if (auto& other = static_cast<DatabaseFile&>(*file); other.lock_level_ != SQLITE_LOCK_NONE) {
      other.abort_transaction(std::make_exception_ptr(Error(
          ErrorKind::io, fmt::format("a statement has failed in database {:?}", options_.name))));
    }
  }
}

// Call it before a failure that makes SQLite roll back at once.
void DatabaseFile::record_rollback() {
  if (sqlite3_txn_state(connection_.get_handle(), nullptr) != SQLITE_TXN_WRITE) {
    return;
  }
  has_unusable_table_ |= connection_.is_using_virtual_table();
  if (connection_.is_reading_schema_table()) {
    reset_schemas();
  }
}

void DatabaseFile::record_rollback_of_all_files() {
  record_rollback();
  for (File* const file : connection_.list_other_shared_files(*this)) {
    static_cast<DatabaseFile*>(file)->record_rollback();
  }
}

// SQLite continues with the incomplete journal after kDeferredFailureCode.
int DatabaseFile::handle_journal_exception(int io_code) noexcept try {
  if (!connection_.is_discarding_errors() && !would_keep_uncommitted_schema()) {
    record_rollback_of_all_files();
    return report_current_exception(io_code, options_.name);
  }
  is_cache_stale_ = true;
  return handle_exception(io_code);
} catch (const std::bad_alloc&) {
  return SQLITE_IOERR_NOMEM;
}

int DatabaseFile::report_failure(int io_code) {
  const Error error = get_current_error();
  if (lock_level_ == SQLITE_LOCK_NONE) {
    local_guard_.reset();
  }
  if (!is_lock_refusal(error)) {
    is_cache_stale_ |= error.get_kind() != ErrorKind::full;
    abort_transaction(std::current_exception());
    return report_current_exception(io_code, options_.name);
  }
  if (lock_level_ == SQLITE_LOCK_NONE) {
    get_file().end_transaction();
    return SQLITE_BUSY;
  }
  // A serial writer can be the victim only of a deadlock over several databases.
  if (io_code == SQLITE_IOERR_LOCK && !abort_cause_ &&
      (error.get_kind() == ErrorKind::busy || get_file().get_file_locks().is_serial_writer())) {
    return SQLITE_BUSY;
  }
  abort_transaction(std::current_exception());
  if (connection_.find_commit_statement() != nullptr) {
    return report_error(kCommitConflictCode, options_.name, error.what());
  }
  // SQLite does not undo the part of a statement that ran before a busy code. This file can refuse
  // the commit only if that asks it for the EXCLUSIVE lock or writes to it.
  if (io_code == SQLITE_IOERR_READ && lock_level_ != SQLITE_LOCK_RESERVED &&
      !has_uncommitted_writes_ && connection_.has_partial_write_elsewhere(*this)) {
    return report_error(
        SQLITE_IOERR_LOCK, options_.name,
        "a lock conflict has interrupted a statement that changes another database; "
        "run the transaction again");
  }
  return report_error(SQLITE_BUSY_SNAPSHOT, options_.name, error.what());
}

bool DatabaseFile::sleep_in_lock_wait(std::chrono::microseconds duration) {
  if (waiting_client != nullptr) {
    waiting_client->sleep_while_pending(duration);
  }
  return waiting_client != nullptr;
}

// The request keeps its position in the queue while the busy handler runs.
bool DatabaseFile::should_keep_waiting(std::chrono::nanoseconds wait_time) {
  storage::LockClient& client = attachment_->store.get_client();
  const auto min_wait_time = is_in_serial_operation_ ? kSerialOperationTimeout : min_wait_time_;
  if (wait_time < min_wait_time) {
    client.sleep_while_pending(min_wait_time - wait_time);
    return true;
  }
  storage::LockClient* const outer_client = std::exchange(waiting_client, &client);
  const bool should_wait = !is_in_serial_operation_ && connection_.invoke_busy_handler();
  waiting_client = outer_client;
  return should_wait;
}

storage::SharedFile& DatabaseFile::get_file() { return attachment_->file; }

std::uint64_t DatabaseFile::count_free_frames() {
  return attachment_->store.get_catalog().count_free_frames();
}

void DatabaseFile::attach_to_node() {
  schema_cookie_.record_reattachment();
  attachment_ = std::make_unique<Attachment>(
      options_, storage::StoreOptions{
                    .lock_prefix = kLockPrefix,
                    .label = fmt::format("sqlite pid={} database={}", ::getpid(), options_.name),
                    .may_format = options_.may_create && attachment_ == nullptr,
                    .cache_size = options_.cache_size,
                    .busy_handler = std::bind_front(&DatabaseFile::should_keep_waiting, this),
                    .validate_commit = [this] { verify_other_files(); }});
}

void DatabaseFile::begin_transaction() {
  const Connection::Activity activity = connection_.get_activity(*this);
  end_failed_transaction(activity);
  if (!std::exchange(was_lock_busy_, false)) {
    connection_.require_normal_locking_mode(*this);
  }
  const bool is_full_scan = activity.has_statement && expects_full_scan_;
  are_commits_excluded_ = !options_.is_concurrent || activity.needs_serial_locks || is_full_scan;
  const bool was_refused = std::exchange(refused_sql_, std::nullopt) == activity.sql;
  // A writer can queue only before it has SHARED, when SQLite has not yet said that it writes this
  // database. So it queues if it was just refused RESERVED, or if it must wait anyway.
  const auto lock_file = [&](storage::FileLocks& locks) {
    const Mode mode = are_commits_excluded_ ? Mode::PR : Mode::CR;
    bool may_wait = true;
    if (activity.may_write && (was_refused || (activity.has_statement &&
                                               !locks.lock_for_read(mode, /*may_wait=*/false)))) {
      may_wait = locks.lock_writer(are_commits_excluded_ ? Mode::EX : Mode::CW, /*may_wait=*/true);
    }
    if (!locks.lock_for_read(mode, may_wait)) {
      throw Error(ErrorKind::busy, "another connection is committing");
    }
  };
  const bool may_release_root = !are_commits_excluded_ && !activity.is_autocommit_query;
  try {
    // A step of a backup has no statement, and a changed counter would restart that backup.
    get_file().begin_transaction(
        may_release_root, lock_file,
        /*may_compare_pages=*/std::exchange(are_page_versions_known_, false) &&
            !activity.has_statement);
  } catch (const Error& error) {
    if (error.get_kind() != ErrorKind::disconnected) {
      throw;
    }
    attach_to_node();
    get_file().begin_transaction(may_release_root, lock_file);
  }
  verify_other_files();
  if (is_full_scan && is_serialization_statement(activity.sql.c_str())) {
    load_snapshot();
  }
  if (activity.needs_serial_locks && connection_.is_checking_integrity()) {
    prepare_integrity_check();
  }
  expects_full_scan_ &= !is_full_scan;
  if (std::exchange(has_unusable_table_, false)) {
    schema_cookie_.force_schema_reload();
    is_cache_stale_ = true;
  }
  // A counter that SQLite has not seen makes it drop its own cache, so that it reads, and thereby
  // locks, every page that the transaction uses.
  if (std::exchange(abort_cause_, nullptr) || is_cache_stale_ || !get_file().is_unchanged()) {
    change_counter_ += change_counter_ + 1 == written_counter_ ? 2 : 1;
  }
  written_counter_ = change_counter_;
  is_cache_stale_ = false;
  are_page_versions_known_ = true;
  has_released_locks_ = false;
  local_guard_.emplace(connection_.get_handle(), options_.name,
                       LocalFileGuard::Callbacks{
                           .verify_locks = [this] { verify_locks(); },
                           .update_change_state = [this] { update_change_state(); },
                           .would_keep_schema = [this] { return would_keep_uncommitted_schema(); },
                           .prepare_rollback =
                               [this] {
                                 record_rollback();
                                 if (connection_.is_in_autocommit_mode()) {
                                   connection_.protect_temporary_rollbacks();
                                 }
                               }});
  for (const OpenDatabase& other : connection_.list_other_databases(*this)) {
    if (other.has_local_handle()) {
      local_guard_->add_database(other);
    }
  }
}

// Thread-safe during a transaction. A request waits while the node has no valid lease.
void DatabaseFile::verify_locks() const {
  if (has_released_locks_) {
    throw Error(ErrorKind::io, "an earlier statement has failed");
  }
  if (!attachment_->node.is_lease_valid()) {
    storage::LockClient client(attachment_->node, kLockPrefix);
    attachment_->file.get_file_locks().verify_locks(client);
  }
}

// SQLite stays out of autocommit mode after a failed outermost RELEASE, and after a failure outside
// any statement. The program's later statements would then never commit.
void DatabaseFile::record_io_error(int code) {
  if (sqlite3_stmt* const commit = connection_.find_commit_statement();
      is_release_statement(commit)) {
    record_failed_release(commit, code);
  } else if (!connection_.is_in_autocommit_mode()) {
    if (roll_back_in_schema_load()) {
      take_pending_failure();
    } else if (!connection_.has_transaction_on(*this) && !connection_.is_accessing_rows()) {
      pending_failure_code_ = code;  // SQLite may discard this error, which would hide a rollback.
    }
  }
}

// Returns false, and changes nothing, unless SQLite is loading a schema outside autocommit mode.
bool DatabaseFile::roll_back_in_schema_load() {
  if (connection_.is_in_autocommit_mode() || !connection_.is_loading_schema()) {
    return false;
  }
  if (!connection_.has_transaction_on(*this)) {  // Otherwise the load's own statement rolls back.
    connection_.roll_back_transaction();
  }
  reset_schemas();
  return true;
}

// A rollback inside a schema load does not remove the uncommitted tables from the cached schemas.
void DatabaseFile::reset_schemas() const {
  is_resetting_schemas = true;
  connection_.reset_schemas();
  is_resetting_schemas = false;
}

// Without a local file, the program keeps its savepoints, as in stock SQLite.
void DatabaseFile::record_failed_release(sqlite3_stmt* release, int code) {
  pending_failure_code_ = code;
  if (std::ranges::any_of(connection_.list_other_databases(*this), &OpenDatabase::is_local_file)) {
    last_error_hook_.emplace(release, [this] {
      connection_.roll_back_transaction();
      if (connection_.is_in_autocommit_mode()) {
        take_pending_failure();
      }
    });
  }
}

// Covers all of the connection's shared files.
int DatabaseFile::take_pending_failure(int DatabaseFile::*member) {
  int code = std::exchange(this->*member, SQLITE_OK);
  for (File* const file : connection_.list_other_shared_files(*this)) {
    code = std::max(code, std::exchange(static_cast<DatabaseFile*>(file)->*member, SQLITE_OK));
  }
  return code;
}

// No call tells whether the program has since ended that transaction and begun another.
void DatabaseFile::end_failed_transaction(const Connection::Activity& activity) {
  if (!activity.has_statement) {
    return;  // SQLite may discard the error of any other call.
  }
  if (unreported_rollback_code_ != SQLITE_OK && !connection_.is_discarding_errors()) {
    throw PendingFailureError(std::exchange(unreported_rollback_code_, SQLITE_OK));
  }
  if (connection_.is_in_autocommit_mode()) {
    pending_write_failure_code_ = SQLITE_OK;
  }
  if (const int code = take_pending_failure();
      code != SQLITE_OK && !connection_.is_in_autocommit_mode()) {
    throw PendingFailureError(code);
  }
}

// Each file has its own attachment. Call this after taking locks: the transaction is serializable
// only if it held those of all its files at one time.
void DatabaseFile::verify_other_files() {
  for (File* const file : connection_.list_other_shared_files(*this)) {
    auto& other = static_cast<DatabaseFile&>(*file);
    if (other.lock_level_ == SQLITE_LOCK_NONE) {
      continue;
    }
    try {
      other.throw_if_aborted();
      other.verify_locks();
    } catch (const Error& error) {
      throw Error(ErrorKind::io,
                  fmt::format("the transaction has lost its locks of database {:?}: {}",
                              other.options_.name, error.what()));
    }
  }
}

// As in stock SQLite, this fails at once. SQLite then releases SHARED if it can, and starts again.
void DatabaseFile::lock_writer() {
  Connection::Activity activity = connection_.get_activity(*this);
  if (activity.has_statement) {
    if (const int code = take_pending_failure(&DatabaseFile::pending_write_failure_code_);
        code != SQLITE_OK && !connection_.is_in_autocommit_mode()) {
      throw PendingFailureError(code);
    }
  }
  const bool is_serial = !options_.is_concurrent || activity.needs_serial_locks;
  storage::FileLocks& locks = get_file().get_file_locks();
  if (!locks.lock_writer(is_serial ? Mode::EX : Mode::CW, /*may_wait=*/false)) {
    refused_sql_ = std::move(activity.sql);
    throw Error(ErrorKind::busy, "another connection is writing the database");
  }
  try {
    if (locks.is_serial_writer()) {
      exclude_commits();
    }
  } catch (const Error&) {
    locks.unlock_writer();
    throw;
  }
}

void DatabaseFile::exclude_commits() {
  if (!are_commits_excluded_) {
    get_file().get_file_locks().lock_for_read(Mode::PR, /*may_wait=*/true);
    get_file().lock_root();
    verify_other_files();
    are_commits_excluded_ = true;
  }
}

void DatabaseFile::end_transaction() {
  get_file().end_transaction();
  try {
    attachment_->store.get_log().checkpoint_if_due();
  } catch (const std::exception&) {
    // The commit is durable, and the next writer of the segment repeats the checkpoint.
    report_current_exception(SQLITE_IOERR_WRITE, options_.name);
  }
}

// Takes only page locks, and so waits for no more than a commit that is being written.
void DatabaseFile::run_without_lock(const std::function<void()>& operation) try {
  min_wait_time_ = kMinLockTimeout;
  are_page_versions_known_ = false;
  get_file().begin_transaction(/*may_release_root=*/false, [](storage::FileLocks&) {});
  operation();
  get_file().end_transaction();
} catch (const Error&) {
  get_file().end_transaction();
  throw;
}

// A write also reads, if it covers only part of a stored page.
void DatabaseFile::run_page_access(const std::function<void()>& operation) {
  if (!are_commits_excluded_) {
    min_wait_time_ = lock_level_ == SQLITE_LOCK_SHARED ? kMinReadTimeout : kMinLockTimeout;
    try {
      operation();
      return;
    } catch (const storage::LockLimitError&) {
      get_file().escalate_read_locks();
      exclude_commits();
    }
  }
  run_serial_operation([&] {
    try {
      operation();
    } catch (const storage::LockLimitError&) {
      get_file().escalate_read_locks();
      throw;
    }
  });
}

// No other transaction keeps a lock that `operation` needs. A refusal thus has a transient cause,
// such as a rebuild, and SQLite could not handle SQLITE_BUSY here.
void DatabaseFile::run_serial_operation(const std::function<void()>& operation) {
  const Clock::time_point deadline = Clock::now() + kSerialOperationTimeout;
  for (auto delay = 1ms;; delay = std::min(2 * delay, kMaxRetryDelay)) {
    try {
      is_in_serial_operation_ = true;
      operation();
      is_in_serial_operation_ = false;
      return;
    } catch (const std::exception& error) {
      is_in_serial_operation_ = false;
      if (!is_lock_refusal(get_current_error())) {
        throw;
      }
      if (Clock::now() >= deadline) {
        throw Error(ErrorKind::io, error.what());
      }
    }
    std::this_thread::sleep_for(delay);
  }
}

int DatabaseFile::handle_pragma(void* argument) try {
  if (announces_full_scan(argument)) {
    prepare_full_scan(
        may_start_serialization(argument, connection_.get_activity(*this).sql.c_str()));
  }
  const bool is_check = is_integrity_check(static_cast<char**>(argument)[1]);
  if (is_check && lock_level_ != SQLITE_LOCK_NONE) {
    prepare_integrity_check();
  }
  // Without a schema, the pragma reaches only `main`, but checks every database.
  if (is_check && connection_.get_database(*this).is_main()) {
    for (File* const file : connection_.list_other_shared_files(*this)) {
      if (auto& other = static_cast<DatabaseFile&>(*file); other.lock_level_ != SQLITE_LOCK_NONE) {
        if (const int code = other.handle_pragma(argument); code != SQLITE_NOTFOUND) {
          return code;
        }
      }
    }
  }
  return check_pragma(argument);
} catch (const std::exception&) {
  const int code = handle_exception(SQLITE_IOERR_FSYNC);
  if ((code & 0xFF) == SQLITE_IOERR) {
    connection_.roll_back_transaction();  // SQLite does that only after a failed sqlite3_step().
  }
  return code;
}

// After a failed read, an integrity check reports damage, and sqlite3_serialize() stores zeros.
void DatabaseFile::prepare_full_scan(bool needs_snapshot) {
  expects_full_scan_ = true;  // Also for the retry after a conflict.
  if (lock_level_ != SQLITE_LOCK_NONE) {
    throw_if_aborted();
    min_wait_time_ = kMinLockTimeout;
    exclude_commits();
    expects_full_scan_ = false;
    if (needs_snapshot) {
      load_snapshot();
    }
  }
}

// Until its transaction ends, FTS5 can keep a blob handle open. With it, an interrupt of the check
// would stay in force, and fail each ROLLBACK too.
void DatabaseFile::prepare_integrity_check() {
  if (connection_.has_blob_handle()) {
    run_page_access([this] { get_file().load_snapshot(); });
  }
}

// sqlite3_serialize() reports the failure of its pragma, so that reads every page in advance.
void DatabaseFile::load_snapshot() {
  if (get_file().get_committed_size() < kMaxSerializedSize) {
    run_page_access([this] { get_file().load_snapshot(); });
  }
}

void DatabaseFile::abort_transaction(std::exception_ptr cause) {
  abort_cause_ = std::move(cause);
  has_released_locks_ = true;
  get_file().end_transaction();
}

void DatabaseFile::throw_if_aborted() const {
  if (abort_cause_) {
    std::rethrow_exception(abort_cause_);
  }
}

}  // namespace interlock::sqlite
