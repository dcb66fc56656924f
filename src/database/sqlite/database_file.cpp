#include "sqlite/database_file.hpp"

#include <fmt/core.h>
#include <unistd.h>

#include <thread>

#include "sqlite/errors.hpp"
#include "sqlite/pragmas.hpp"
#include "sqlite/statement_check.hpp"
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

thread_local storage::LockClient* waiting_client = nullptr;

Node attach_node(const std::filesystem::path& socket_path) {
  storage::reserve_standard_descriptors();
  Result<Node> node = Node::attach(socket_path);
  // SQLite would repeat the call after SQLITE_BUSY, and busy_timeout does not count its duration.
  if (node.get_status().get_code() == StatusCode::timeout) {
    throw Error(ErrorKind::io, node.get_status().get_message());
  }
  return storage::get_or_throw(std::move(node));
}

// That table-valued function lets a program count the pages without a snapshot.
bool has_page_count_function(const std::string& sql) {
  return sqlite3_strlike("%pragma!_page!_count%", sql.c_str(), '!') == 0;
}

// Any pragma that serves sqlite3_serialize() has to name the schema.
bool may_start_serialization(const std::string& sql) {
  return sqlite3_strlike("%pragma%.%page_count%", sql.c_str(), 0) == 0 &&
         !has_page_count_function(sql);
}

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
    : journal_registration_(path, connection_), options_(std::move(options)) {
  attach_to_node();
  invalidate_file_lists();
}

DatabaseFile::~DatabaseFile() { invalidate_file_lists(); }

std::size_t DatabaseFile::read_bytes(std::uint64_t offset, std::span<std::byte> buffer) {
  std::size_t size = 0;
  const auto read = [&] {
    const std::span part = clip_to_file(buffer, offset, get_file().get_size());
    read_image(get_file(), written_counter_, schema_cookie_, offset, part);
    size = part.size();
  };
  if (!transaction_.is_open()) {
    try {
      run_without_lock(read);
    } catch (const Error&) {
      return 0;  // sqlite3_open() reads the page size, and the first transaction corrects it.
    }
    return size;
  }
  throw_if_aborted();
  if (transaction_.locking == Locking::concurrent &&
      is_checking_integrity(connection_.get_handle())) {
    wait_policy_ = {kMinLockTimeout};
    exclude_commits();  // The pragma has reached only a local `main`.
  }
  run_page_access(read);
  if (transaction_.locking == Locking::concurrent) {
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
  if (transaction_.phase == WritePhase::ended) {
    throw Error(ErrorKind::unsupported, "locking_mode=EXCLUSIVE is not supported");
  }
  cancel_commit();  // After phase one, only a rollback writes.
  if (offset == 0) {
    record_header_write(bytes);
  }
  if (!transaction_
           .abort_cause) {  // Otherwise the write is part of a rollback, or its commit will fail.
    run_page_access([&] { write_image(get_file(), schema_cookie_, offset, bytes); });
  }
}

void DatabaseFile::truncate_bytes(std::uint64_t size) {
  if (size == 0) {
    cancel_commit();
    if (transaction_.phase == WritePhase::committing) {
      transaction_.phase = WritePhase::none;
    }
  }
  get_file().set_size(size);
}

std::uint64_t DatabaseFile::get_size() {
  if (!transaction_.is_open()) {
    run_serial_operation([this] { run_without_lock([] {}); });
  }
  return get_file().get_size();
}

// While a cursor is open, SQLite keeps SHARED, and no other call precedes a statement that reads
// only cached pages.
void DatabaseFile::verify_cache() {
  throw_if_aborted();
  // sqlite3_serialize() would store zeros after a failure. Its pragma has made this check.
  if (!attachment_->node.is_lease_valid() &&
      (!get_file().has_snapshot() || count_executing_statements(connection_.get_handle()) != 0))
      [[unlikely]] {
    run_page_access([this] { verify_lease(); });
  }
}

bool DatabaseFile::is_cache_protected() const {
  return !transaction_.is_open() ||
         (!transaction_.abort_cause && attachment_->node.is_lease_valid());
}

void DatabaseFile::require_fetch_calls() {
  if (!has_fetch_calls_) [[unlikely]] {
    connection_.enable_fetch_calls();
  }
  if (!has_fetch_calls_) [[unlikely]] {
    throw ConfigurationError(
        "the extension needs PRAGMA mmap_size, which the authorizer or this build of SQLite "
        "refuses");
  }
}

// SQLite has set the file's mmap_size to `limit`, or asks for it if that is negative.
void DatabaseFile::handle_mapping_limit(sqlite3_int64& limit) {
  const sqlite3_int64 new_limit = std::exchange(limit, 0);
  if (new_limit < 0) {
    return;
  }
  has_fetch_calls_ = new_limit != 0;
  if (transaction_.is_open()) {
    require_fetch_calls();
  }
}

void DatabaseFile::raise_lock(int level) {
  wait_policy_ = {kMinLockTimeout};
  if (!transaction_.is_open()) {
    begin_transaction();
  }
  throw_if_aborted();
  if (transaction_.lock_level < SQLITE_LOCK_RESERVED && level >= SQLITE_LOCK_RESERVED) {
    lock_writer();
  }
  if (transaction_.lock_level < SQLITE_LOCK_EXCLUSIVE && level == SQLITE_LOCK_EXCLUSIVE) {
    lock_exclusive();
  }
  transaction_.lock_level = std::max(transaction_.lock_level, level);
}

void DatabaseFile::lower_lock(int level) {
  if (level >= transaction_.lock_level) {
    return;
  }
  transaction_.lock_level = level;
  try {
    cancel_commit();
    get_file().discard_writes();
    get_file().get_file_locks().unlock_writer();
  } catch (const Error&) {
    abort_transaction(std::current_exception());  // A finished commit must not seem to fail.
  }
  transaction_.phase = WritePhase::none;
  if (level == SQLITE_LOCK_NONE) {
    end_transaction();
  }
}

int DatabaseFile::control_file(int operation, void* argument) {
  switch (operation) {
    case SQLITE_FCNTL_SYNC:
      wait_policy_ = {kMinLockTimeout};
      synchronize_file(static_cast<const char*>(argument));
      return SQLITE_OK;
    case SQLITE_FCNTL_COMMIT_PHASETWO:
      finish_commit();
      return SQLITE_OK;
    case SQLITE_FCNTL_PRAGMA:
      return handle_pragma(argument);
    case SQLITE_FCNTL_PDB:
      connection_.set_handle(argument);
      if (connection_.is_being_opened()) {
        install_vacuum_limit();
        connection_.refuse_foreign_commits();
        install_statement_check(connection_.get_handle());
      }
      return SQLITE_OK;
    case SQLITE_FCNTL_BUSYHANDLER:
      connection_.set_busy_handler(argument);
      return SQLITE_OK;
    case SQLITE_FCNTL_MMAP_SIZE:
      handle_mapping_limit(*static_cast<sqlite3_int64*>(argument));
      return SQLITE_OK;
    case SQLITE_FCNTL_VFSNAME:
      *static_cast<char**>(argument) = sqlite3_mprintf("interlock");
      return SQLITE_OK;
    default:
      return SQLITE_NOTFOUND;
  }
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
  if (wait_time < wait_policy_.min_wait_time) {
    client.sleep_while_pending(wait_policy_.min_wait_time - wait_time);
    return true;
  }
  storage::LockClient* const outer_client = std::exchange(waiting_client, &client);
  const bool should_wait = wait_policy_.asks_busy_handler && connection_.invoke_busy_handler();
  waiting_client = outer_client;
  return should_wait;
}

storage::SharedFile& DatabaseFile::get_file() { return attachment_->file; }

const storage::LockClient& DatabaseFile::get_lock_client() {
  return attachment_->store.get_client();
}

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
  if (failure_) {
    std::rethrow_exception(failure_);
  }
  connection_.require_supported_files();
  require_fetch_calls();
  const Activity activity = get_activity(connection_.get_handle());
  // An R*Tree's constructor discards SQLITE_BUSY from its read of sqlite_stat1, and the table then
  // finds and stores no row. Under the busy handler, SQLite repeats the same statement.
  const bool may_have_lost_error =
      hints_.refused_reader_sql && hints_.refused_reader_sql != activity.sql;
  hints_.refused_reader_sql = hints_.refused_reader_sql.value_or(activity.sql);
  const bool is_full_scan = activity.has_statement && hints_.expects_full_scan;
  lock_shared(activity,
              is_full_scan || needs_serial_locks(activity) ? Locking::serial : Locking::concurrent);
  if (options_.is_concurrent || may_have_lost_error) {
    run_page_access([this] { schema_scan_.update_result(get_file()); });
  }
  if (schema_scan_.has_virtual_table() && transaction_.locking == Locking::concurrent) {
    get_file().end_transaction();
    lock_shared(activity, Locking::serial);
  }
  verify_other_files();
  if (is_full_scan && may_start_serialization(activity.sql)) {
    load_snapshot();
  }
  if (may_have_lost_error && schema_scan_.has_analyzed_rtree()) {
    schema_cookie_.force_schema_reload();
    cache_state_ = CacheState::stale;
  }
  hints_.refused_reader_sql.reset();
  hints_.expects_full_scan &= !is_full_scan;
  // A counter that SQLite has not seen makes it drop its own cache, so that it reads, and thereby
  // locks, every page that the transaction uses.
  if (cache_state_ == CacheState::stale) {
    change_counter_ += change_counter_ + 1 == written_counter_ ? 2 : 1;
  }
  written_counter_ = change_counter_;
  cache_state_ = CacheState::versioned;
}

void DatabaseFile::lock_shared(const Activity& activity, Locking locking) {
  transaction_ = {.locking = locking};
  wait_policy_ = {kMinLockTimeout};
  const bool is_serial = locking == Locking::serial;
  const bool was_refused = std::exchange(hints_.refused_writer_sql, std::nullopt) == activity.sql;
  // A writer can queue only before it has SHARED, when SQLite has not yet said that it writes this
  // database. So it queues if it was just refused RESERVED, or if it must wait anyway.
  const auto lock_file = [&](storage::FileLocks& locks) {
    const Mode mode = is_serial ? Mode::PR : Mode::CR;
    bool may_wait = true;
    if (activity.may_write && (was_refused || (activity.has_statement &&
                                               !locks.lock_for_read(mode, /*may_wait=*/false)))) {
      may_wait = locks.lock_writer(is_serial ? Mode::EX : Mode::CW, /*may_wait=*/true);
    }
    if (!locks.lock_for_read(mode, may_wait)) {
      throw Error(ErrorKind::busy, "another connection is committing");
    }
  };
  const bool may_release_root = !is_serial && !activity.is_autocommit_query;
  // A step of a backup has no statement, and a changed counter would restart that backup.
  const bool may_compare_pages = cache_state_ == CacheState::versioned && !activity.has_statement;
  cache_state_ = std::max(cache_state_, CacheState::unversioned);
  try {
    join_open_transaction();
    get_file().begin_transaction(may_release_root, lock_file, may_compare_pages);
  } catch (const Error& error) {
    if (error.get_kind() != ErrorKind::disconnected) {
      throw;
    }
    attach_to_node();
    get_file().begin_transaction(may_release_root, lock_file);
  }
  if (!get_file().is_unchanged()) {
    cache_state_ = CacheState::stale;
  }
}

// Another socket may belong to another cluster, whose transaction IDs are unrelated.
void DatabaseFile::join_open_transaction() {
  for (DatabaseFile* const other : connection_.list_shared_files()) {
    if (other != this && other->transaction_.is_open() && !other->transaction_.abort_cause &&
        other->options_.socket_path == options_.socket_path) {
      attachment_->store.get_client().set_joined_transaction(
          other->get_lock_client().get_transaction_id());
      return;
    }
  }
}

// SQLite and its virtual tables discard some errors of their queries, and so would a conflict.
bool DatabaseFile::needs_serial_locks(const Activity& activity) const {
  return !options_.is_concurrent || activity.needs_serial_locks ||
         schema_scan_.has_virtual_table() || connection_.has_earlier_wal_file(*this);
}

// As in stock SQLite, this fails at once. SQLite then releases SHARED if it can, and starts again.
void DatabaseFile::lock_writer() {
  Activity activity = get_activity(connection_.get_handle());
  if (activity.has_statement) {
    end_failed_release();
  }
  storage::FileLocks& locks = get_file().get_file_locks();
  if (!locks.lock_writer(needs_serial_locks(activity) ? Mode::EX : Mode::CW, /*may_wait=*/false)) {
    hints_.refused_writer_sql = std::move(activity.sql);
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

// A concurrent writer locks in its commit, so that a cache spill blocks nobody.
void DatabaseFile::lock_exclusive() {
  storage::FileLocks& locks = get_file().get_file_locks();
  if (!locks.is_serial_writer()) {
    return;
  }
  // After a refused cache spill, SQLite asks again for each further page.
  if (std::exchange(transaction_.phase, WritePhase::exclusive_requested) != WritePhase::none &&
      get_activity(connection_.get_handle()).may_write) {
    wait_policy_ = {0s};
  }
  locks.lock_for_commit();
}

void DatabaseFile::exclude_commits() {
  if (transaction_.locking == Locking::concurrent) {
    get_file().get_file_locks().lock_for_read(Mode::PR, /*may_wait=*/true);
    get_file().lock_root();
    verify_other_files();
    transaction_.locking = Locking::serial;
  }
}

void DatabaseFile::verify_lease() {
  if (!attachment_->node.is_lease_valid()) {
    storage::LockClient client(attachment_->node, kLockPrefix);
    get_file().get_file_locks().verify_locks(client);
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
  wait_policy_ = {kMinLockTimeout};
  cache_state_ = std::max(cache_state_, CacheState::unversioned);
  get_file().begin_transaction(/*may_release_root=*/false, [](storage::FileLocks&) {});
  operation();
  get_file().end_transaction();
} catch (const Error&) {
  get_file().end_transaction();
  throw;
}

// A write also reads, if it covers only part of a stored page.
void DatabaseFile::run_page_access(const std::function<void()>& operation) {
  if (transaction_.locking == Locking::concurrent) {
    wait_policy_ = {transaction_.lock_level == SQLITE_LOCK_SHARED ? kMinReadTimeout
                                                                  : kMinLockTimeout};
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
    const WaitPolicy outer_policy =
        std::exchange(wait_policy_, {kSerialOperationTimeout, /*asks_busy_handler=*/false});
    try {
      operation();
      wait_policy_ = outer_policy;
      return;
    } catch (const std::exception& error) {
      wait_policy_ = outer_policy;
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
    const std::string sql = get_activity(connection_.get_handle()).sql;
    prepare_full_scan(/*needs_snapshot=*/is_page_count(argument) && !has_page_count_function(sql));
  }
  // Without a schema, the pragma reaches only `main`, but checks every database.
  if (is_integrity_check(argument) && connection_.get_database(*this).is_main()) {
    for (DatabaseFile* const other : connection_.list_shared_files()) {
      if (other != this && other->transaction_.is_open()) {
        if (const int code = other->handle_pragma(argument); code != SQLITE_NOTFOUND) {
          return code;
        }
      }
    }
  }
  return check_shared_pragma(argument);
} catch (const std::exception&) {
  return handle_exception(SQLITE_IOERR_ACCESS);
}

// After a failed read, an integrity check reports damage, and sqlite3_serialize() stores zeros.
void DatabaseFile::prepare_full_scan(bool needs_snapshot) {
  hints_.expects_full_scan = true;  // Also for the retry after a conflict.
  if (transaction_.is_open()) {
    throw_if_aborted();
    wait_policy_ = {kMinLockTimeout};
    exclude_commits();
    hints_.expects_full_scan = false;
    if (needs_snapshot) {
      load_snapshot();
    }
  }
}

// sqlite3_serialize() reports the failure of its pragma, so that reads every page in advance.
void DatabaseFile::load_snapshot() {
  if (get_file().get_committed_size() < kMaxSerializedSize) {
    run_page_access([this] {
      verify_lease();
      get_file().load_snapshot();
    });
  }
}

}  // namespace interlock::sqlite
