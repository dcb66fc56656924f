#include "sqlite/local_file_guard.hpp"

#include <algorithm>
#include <atomic>
#include <cstring>
#include <map>
#include <mutex>
#include <thread>

#include "sqlite/connection.hpp"
#include "sqlite/database_image.hpp"
#include "sqlite/errors.hpp"
#include "sqlite/pragmas.hpp"

namespace interlock::sqlite {

struct LocalFileGuard::State {
  sqlite3* connection = nullptr;
  std::string database_name;
  std::mutex verification_mutex;
  Callbacks callbacks;  // Empty once the guard is destroyed.
  std::atomic<ChangeState> change_state = ChangeState::none;
  std::atomic<bool> has_failure = false;
  std::vector<sqlite3_file*> handles;  // Some may be closed. GuardTable::mutex protects it.

  // Skips `call` if the guard is destroyed, or if another thread is using its connection. The
  // current call is then from another user of a shared cache. `call` may destroy the guard.
  void call_with_connection(const std::function<void()>& call) {
    std::unique_lock lock(verification_mutex);
    if (!callbacks.verify_locks) {
      return;
    }
    if (const std::optional connection_lock = try_lock_connection(connection)) {
      lock.unlock();
      call();
    }
  }

  int report_failure(int code, std::string_view cause) {
    call_with_connection([&] {
      Connection caller;
      caller.set_handle(static_cast<void*>(&connection));
      if (caller.is_discarding_errors() || callbacks.would_keep_schema()) {
        code = kDeferredFailureCode;
      } else {
        callbacks.prepare_rollback();
      }
    });
    if (code != kDeferredFailureCode) {
      has_failure = true;
    }
    return report_error(code, database_name, cause);
  }
};

namespace {

using Guard = std::shared_ptr<LocalFileGuard::State>;

struct DeferredWrite {
  sqlite3_int64 offset = 0;
  std::vector<std::byte> bytes;
};

struct GuardEntry {
  Guard guard;
  bool is_main = false;
};

// A database or a write-ahead log that has the forwarding table.
struct LocalFile {
  sqlite3** connection = nullptr;    // Its current user. Null if it predates the extension.
  sqlite3_file* database = nullptr;  // Only of a log.
  sqlite3_file* journal = nullptr;   // Null in WAL mode.
  const char* wal_path = nullptr;
  std::vector<GuardEntry> entries;
  bool is_temporary = false;
  // It is recorded without a guard too. Empty until a file that predates the extension shows it.
  std::optional<bool> has_uncommitted_write;
  // Both concern the current transaction.
  bool was_written = false;
  bool has_unjournaled_write = false;
  std::vector<DeferredWrite> deferred_writes;
  std::thread::id deferring_thread;

  bool has_guard(const Guard& guard) const {
    return std::ranges::count(entries, guard, &GuardEntry::guard) != 0;
  }
  bool is_unjournaled() const { return journal != nullptr && journal->pMethods == nullptr; }
  void set_written(bool is_written) {
    was_written = is_written;
    has_unjournaled_write = is_written && is_unjournaled();
  }
  void clear_writes() {
    has_uncommitted_write = false;
    set_written(false);
  }
  // Returns those that concern the current call.
  std::vector<Guard> list_guards() const {
    std::vector<Guard> guards;
    for (const GuardEntry& entry : entries) {
      if (!is_temporary && (connection == nullptr || *connection == entry.guard->connection)) {
        guards.push_back(entry.guard);
      }
    }
    return guards;
  }
};

struct ForwardingMethods : sqlite3_io_methods {
  const sqlite3_io_methods* original;
};

struct GuardTable {
  std::mutex mutex;
  std::map<sqlite3_file*, LocalFile> files;
  std::multimap<sqlite3*, Guard> guards;
  std::map<const sqlite3_io_methods*, ForwardingMethods> methods;  // By the original table.
};

// Never destroyed, since a program's static destructors may close connections.
GuardTable& get_guard_table() {
  static auto* const table = new GuardTable();
  return *table;
}

// Returns visit(the LocalFile of `handle`), which runs under the table's mutex.
template <typename Visit>
auto visit_file(sqlite3_file* handle, Visit visit) {
  const std::lock_guard lock(get_guard_table().mutex);
  return visit(get_guard_table().files[handle]);
}

// Calls visit(handle, file) for each open file of `guard`, under the table's mutex.
template <typename Visit>
void visit_guarded_files(const Guard& guard, Visit visit) {
  GuardTable& table = get_guard_table();
  const std::lock_guard lock(table.mutex);
  for (sqlite3_file* const handle : guard->handles) {
    if (const auto file = table.files.find(handle);
        file != table.files.end() && file->second.has_guard(guard)) {
      visit(handle, file->second);
    }
  }
}

const sqlite3_io_methods& get_original_methods(sqlite3_file* handle) {
  return *static_cast<const ForwardingMethods*>(handle->pMethods)->original;
}

std::vector<Guard> list_guards(sqlite3_file* handle) {
  return visit_file(handle, std::mem_fn(&LocalFile::list_guards));
}

Guard find_guard(std::span<const Guard> guards, ChangeState change_state) {
  const auto found = std::ranges::find_if(
      guards, [=](const Guard& guard) { return guard->change_state == change_state; });
  return found == guards.end() ? nullptr : *found;
}

int verify_shared_locks(std::span<const Guard> guards) {
  for (const Guard& guard : guards) {
    try {
      const std::lock_guard lock(guard->verification_mutex);
      if (guard->callbacks.verify_locks) {
        guard->callbacks.verify_locks();
      }
    } catch (const storage::Error& error) {
      return guard->report_failure(
          SQLITE_IOERR_LOCK, std::string("the transaction has lost its locks: ") + error.what());
    }
  }
  return SQLITE_OK;
}

bool has_unjournaled_write(const Guard& guard) {
  bool has_write = false;
  visit_guarded_files(guard, [&](sqlite3_file* /*handle*/, const LocalFile& file) {
    has_write |= file.has_unjournaled_write;
  });
  return has_write;
}

void add_guard(const Guard& guard, const OpenDatabase& database) {
  LocalFileGuard::record_open_database(database);
  const bool is_main = database.is_main();
  const bool is_temporary = !database.is_persistent();
  const bool is_writing = database.is_writing();
  const bool may_have_spilled = database.may_have_spilled();
  sqlite3_file* const journal = database.is_in_wal_mode() ? nullptr : database.get_journal();
  const std::lock_guard lock(get_guard_table().mutex);
  LocalFile& file = get_guard_table().files[database.handle];
  if (file.has_guard(guard)) {
    return;
  }
  guard->handles.push_back(database.handle);
  file.entries.push_back({guard, is_main});
  file.is_temporary = is_temporary;
  if (is_temporary) {
    return;
  }
  file.journal = journal;
  if (file.entries.size() == 1) {
    file.set_written(is_writing && file.has_uncommitted_write.value_or(may_have_spilled));
  }
}

// For a file that was attached after a shared file's transaction began.
void add_missing_guards(sqlite3_file* handle) {
  std::vector<Guard> missing_guards;
  const char* const wal_path = visit_file(handle, [&](const LocalFile& file) {
    const auto [first, end] =
        get_guard_table().guards.equal_range(file.connection ? *file.connection : nullptr);
    for (auto entry = first; entry != end; ++entry) {
      if (!file.has_guard(entry->second)) {
        missing_guards.push_back(entry->second);
      }
    }
    return file.wal_path;
  });
  const auto is_own_path = [=](const char* path) {
    return *path != '\0' && sqlite3_filename_wal(path) == wal_path;
  };
  for (const Guard& guard : missing_guards) {
    for (const OpenDatabase& database : list_open_databases(guard->connection, is_own_path)) {
      add_guard(guard, database);
    }
  }
}

// `call` returns a result code.
template <typename Call>
int catch_exceptions(int io_code, Call call) noexcept try {
  return call();
} catch (const std::exception&) {
  return report_current_exception(io_code, "local");
}

int perform_deferred_writes(sqlite3_file* handle) {
  const std::vector<DeferredWrite> writes = visit_file(handle, [](LocalFile& file) {
    if (!file.deferred_writes.empty()) {
      file.set_written(true);
    }
    return std::exchange(file.deferred_writes, {});
  });
  const sqlite3_io_methods& methods = get_original_methods(handle);
  for (const auto& [offset, bytes] : writes) {
    if (const int code =
            methods.xWrite(handle, bytes.data(), static_cast<int>(bytes.size()), offset);
        code != SQLITE_OK) {
      return code;
    }
  }
  return writes.empty() ? SQLITE_OK : methods.xSync(handle, SQLITE_SYNC_NORMAL);
}

int close_local_file(sqlite3_file* handle) {
  {
    const std::lock_guard lock(get_guard_table().mutex);
    get_guard_table().files.erase(handle);
  }
  handle->pMethods = &get_original_methods(handle);
  return handle->pMethods->xClose(handle);
}

// False while SQLite prepares a statement or runs ATTACH. Their failure would end no transaction.
bool is_accessing_rows(const Guard& guard) {
  bool is_accessing = true;
  guard->call_with_connection([&] {
    Connection connection;
    connection.set_handle(static_cast<void*>(&guard->connection));
    is_accessing = connection.is_accessing_rows();
  });
  return is_accessing;
}

// EXCLUSIVE precedes the first write, so this failure needs no journal.
int lock_local_file(sqlite3_file* handle, int level) {
  return catch_exceptions(SQLITE_IOERR_LOCK, [&] {
    add_missing_guards(handle);
    visit_file(handle, [](LocalFile& file) {
      file.clear_writes();
      file.deferred_writes.clear();
    });
    std::vector<Guard> guards = list_guards(handle);
    if (level == SQLITE_LOCK_SHARED) {
      std::erase_if(guards, std::not_fn(is_accessing_rows));
    } else if (level == SQLITE_LOCK_EXCLUSIVE &&
               std::ranges::any_of(guards, has_unjournaled_write)) {
      guards.clear();  // The commit of a file without a journal also locks the unchanged files.
    }
    const int code = verify_shared_locks(guards);
    return code != SQLITE_OK ? code : get_original_methods(handle).xLock(handle, level);
  });
}

// With cache=shared, this can be a connection's first call to a file in WAL mode.
int lock_wal_index(sqlite3_file* handle, int offset, int count, int flags) {
  return catch_exceptions(SQLITE_IOERR_SHMLOCK, [&] {
    if ((flags & SQLITE_SHM_LOCK) != 0) {
      add_missing_guards(handle);
    }
    return get_original_methods(handle).xShmLock(handle, offset, count, flags);
  });
}

// Returns the result of the write, or nothing if it is to be performed.
std::optional<int> intercept_write(sqlite3_file* handle, std::span<const std::byte> bytes,
                                   sqlite3_int64 offset) {
  std::unique_lock lock(get_guard_table().mutex);
  LocalFile& file = get_guard_table().files[handle];
  const bool is_wal = file.database != nullptr;
  const std::vector<Guard> guards =
      (is_wal ? get_guard_table().files[file.database] : file).list_guards();
  if (guards.empty() || (!is_wal && (file.journal == nullptr || file.was_written))) {
    return std::nullopt;
  }
  const bool is_unjournaled = file.is_unjournaled();
  if (!is_wal && offset == 0 && bytes.size() >= kHeaderSize && is_initial_header(bytes)) {
    return std::nullopt;
  }
  if (!file.deferred_writes.empty()) {
    file.deferred_writes.push_back({offset, {bytes.begin(), bytes.end()}});
    return SQLITE_OK;
  }
  file.was_written = !is_unjournaled;  // The next write may belong to a rollback.
  lock.unlock();
  if (is_unjournaled) {
    for (const Guard& guard : guards) {
      guard->call_with_connection([&] { guard->callbacks.update_change_state(); });
    }
  }
  Guard changed_guard = find_guard(guards, ChangeState::committing);
  if (!changed_guard && is_unjournaled) {
    changed_guard = find_guard(guards, ChangeState::changed);
  }
  if (changed_guard && !is_wal) {
    return changed_guard->report_failure(SQLITE_IOERR_WRITE, kTwoFilesMessage);
  }
  if (const int code = verify_shared_locks(guards); code != SQLITE_OK) {
    return code;
  }
  if (!is_unjournaled) {
    return std::nullopt;
  }
  lock.lock();
  // Only phase one writes page 1. It starts with it, and reads no page afterwards.
  if (offset == 0 && find_guard(guards, ChangeState::unknown)) {
    file.deferred_writes.push_back({offset, {bytes.begin(), bytes.end()}});
    file.deferring_thread = std::this_thread::get_id();
    return SQLITE_OK;
  }
  file.set_written(true);
  return std::nullopt;
}

int write_local_file(sqlite3_file* handle, const void* data, int size, sqlite3_int64 offset) {
  return catch_exceptions(SQLITE_IOERR_WRITE, [&] {
    // SQLite locks no file with nolock=1, and no shared cache that is already exclusive.
    add_missing_guards(visit_file(
        handle, [&](const LocalFile& file) { return file.database ? file.database : handle; }));
    const std::optional<int> code =
        intercept_write(handle, std::span(static_cast<const std::byte*>(data), size), offset);
    if (code) {
      return *code;
    }
    visit_file(handle, [](LocalFile& file) { file.has_uncommitted_write = true; });
    return get_original_methods(handle).xWrite(handle, data, size, offset);
  });
}

// Returns SQLITE_OK if the call is to be forwarded.
int intercept_control(sqlite3_file* handle, int operation, void* argument) {
  if (operation == SQLITE_FCNTL_PDB) {
    visit_file(handle,
               [&](LocalFile& file) { file.connection = static_cast<sqlite3**>(argument); });
  } else if (operation == SQLITE_FCNTL_COMMIT_PHASETWO) {
    const int code = perform_deferred_writes(handle);  // A backup commits no other file.
    visit_file(handle, std::mem_fn(&LocalFile::clear_writes));
    return code;
  } else if (operation == SQLITE_FCNTL_SYNC) {  // A rollback has written every page by now.
    const std::vector<Guard> guards = list_guards(handle);
    if (std::ranges::none_of(guards, has_unjournaled_write)) {
      return verify_shared_locks(guards);
    }
  } else if (operation == SQLITE_FCNTL_PRAGMA && sets_exclusive_mode(argument) &&
             visit_file(handle, [](const LocalFile& file) {
               return std::ranges::any_of(file.entries, &GuardEntry::is_main);
             })) {
    *static_cast<char**>(argument) = sqlite3_mprintf(
        "cannot set locking_mode=EXCLUSIVE inside a transaction on a database of vfs=interlock");
    return SQLITE_ERROR;
  }
  return SQLITE_OK;
}

int control_local_file(sqlite3_file* handle, int operation, void* argument) {
  return catch_exceptions(SQLITE_IOERR_FSYNC, [&] {
    const int code = intercept_control(handle, operation, argument);
    return code != SQLITE_OK
               ? code
               : get_original_methods(handle).xFileControl(handle, operation, argument);
  });
}

ForwardingMethods make_forwarding_methods(const sqlite3_io_methods* original) {
  ForwardingMethods methods{{}, original};
  // A table of an earlier version may end before the later members.
  std::memcpy(static_cast<sqlite3_io_methods*>(&methods), original,
              original->iVersion == 1   ? offsetof(sqlite3_io_methods, xShmMap)
              : original->iVersion == 2 ? offsetof(sqlite3_io_methods, xFetch)
                                        : sizeof(sqlite3_io_methods));
  methods.iVersion = std::min(methods.iVersion, 3);
  methods.xClose = close_local_file;
  methods.xLock = lock_local_file;
  methods.xWrite = write_local_file;
  methods.xFileControl = control_local_file;
  methods.xShmLock = methods.xShmLock != nullptr ? lock_wal_index : nullptr;
  return methods;
}

// The caller holds the table's mutex. `handle` keeps the forwarding table until it is closed.
LocalFile& install_forwarding_methods(sqlite3_file* handle) {
  GuardTable& table = get_guard_table();
  if (const sqlite3_io_methods* const original = handle->pMethods;
      original->xClose != close_local_file) {
    handle->pMethods =
        &table.methods.try_emplace(original, make_forwarding_methods(original)).first->second;
  }
  return table.files[handle];
}

}  // namespace

LocalFileGuard::LocalFileGuard(sqlite3* connection, std::string database_name, Callbacks callbacks)
    : state_(std::make_shared<State>()) {
  state_->connection = connection;
  state_->database_name = std::move(database_name);
  state_->callbacks = std::move(callbacks);
  const std::lock_guard lock(get_guard_table().mutex);
  get_guard_table().guards.emplace(connection, state_);
}

LocalFileGuard::~LocalFileGuard() {
  end_write_transaction();
  visit_guarded_files(state_, [&](sqlite3_file* /*handle*/, LocalFile& file) {
    std::erase_if(file.entries, [&](const GuardEntry& entry) { return entry.guard == state_; });
  });
  GuardTable& table = get_guard_table();
  const std::scoped_lock lock(table.mutex, state_->verification_mutex);
  state_->callbacks = {};
  const auto [first, end] = table.guards.equal_range(state_->connection);
  table.guards.erase(
      std::find_if(first, end, [&](const auto& entry) { return entry.second == state_; }));
}

void LocalFileGuard::record_open_file(const char* path, sqlite3_file* handle, int flags) {
  if ((flags & (SQLITE_OPEN_MAIN_DB | SQLITE_OPEN_WAL)) == 0) {
    return;
  }
  const std::lock_guard lock(get_guard_table().mutex);
  if ((flags & SQLITE_OPEN_MAIN_DB) != 0) {
    LocalFile& file = install_forwarding_methods(handle);
    file.wal_path = sqlite3_filename_wal(path);
    file.clear_writes();
    return;
  }
  for (auto& [database, file] : get_guard_table().files) {
    if (file.wal_path == path) {
      file.journal = nullptr;
      // Under a VFS that wraps `unix`, a database has two handles, and the outer one has the
      // guards.
      if (LocalFile& wal = install_forwarding_methods(handle);
          wal.database == nullptr || !file.entries.empty()) {
        wal.database = database;
      }
    }
  }
}

void LocalFileGuard::record_open_database(const OpenDatabase& database) {
  sqlite3_file* const wal = database.is_in_wal_mode() ? database.get_journal() : nullptr;
  const char* const wal_path =
      database.is_persistent()
          ? sqlite3_filename_wal(sqlite3_db_filename(database.connection, database.schema))
          : nullptr;
  const std::lock_guard lock(get_guard_table().mutex);
  install_forwarding_methods(database.handle).wal_path = wal_path;
  if (wal != nullptr && wal->pMethods != nullptr) {
    install_forwarding_methods(wal).database = database.handle;
  }
}

void LocalFileGuard::add_database(const OpenDatabase& database) { add_guard(state_, database); }

void LocalFileGuard::set_change_state(ChangeState change_state) {
  state_->change_state = change_state;
}

void LocalFileGuard::resolve_deferred_writes() {
  std::vector<sqlite3_file*> handles;
  visit_guarded_files(state_, [&](sqlite3_file* handle, const LocalFile& file) {
    if (file.deferred_writes.empty() || file.deferring_thread != std::this_thread::get_id()) {
      return;
    }
    if (state_->change_state == ChangeState::committing) {
      throw storage::Error(storage::ErrorKind::unsupported, kTwoFilesMessage);
    }
    if (!find_guard(file.list_guards(), ChangeState::unknown)) {
      handles.push_back(handle);
    }
  });
  for (sqlite3_file* const handle : handles) {
    if (const int code = perform_deferred_writes(handle); code != SQLITE_OK) {
      throw storage::Error(code == SQLITE_FULL ? storage::ErrorKind::full : storage::ErrorKind::io,
                           std::string("cannot write a local file: ") + sqlite3_errstr(code));
    }
  }
}

void LocalFileGuard::end_write_transaction() {
  state_->change_state = ChangeState::none;
  visit_guarded_files(state_, [](sqlite3_file* /*handle*/, LocalFile& file) {
    if (file.deferring_thread == std::this_thread::get_id()) {
      file.deferred_writes.clear();
    }
  });
}

bool LocalFileGuard::has_irreversible_write() const { return has_unjournaled_write(state_); }

bool LocalFileGuard::take_failure() { return state_->has_failure.exchange(false); }

}  // namespace interlock::sqlite
