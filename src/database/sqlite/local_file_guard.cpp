#include "sqlite/local_file_guard.hpp"

#include <algorithm>
#include <atomic>
#include <cstring>
#include <map>
#include <mutex>

#include "sqlite/database_image.hpp"
#include "sqlite/errors.hpp"
#include "sqlite/pragmas.hpp"

namespace interlock::sqlite {

struct LocalFileGuard::State {
  std::string database_name;
  std::mutex verification_mutex;
  std::function<void()> verify_locks;  // Empty once the guard is destroyed.
  std::atomic<bool> is_committed = false;
  std::atomic<bool> has_failure = false;

  int report_failure(int code, std::string_view cause) {
    has_failure = true;
    return report_error(code, database_name, cause);
  }
};

namespace {

struct GuardedFile {
  std::shared_ptr<LocalFileGuard::State> guard;
  bool is_main = false;
  bool is_temporary = false;
  bool is_wal = false;  // The log itself, and not its database.
  bool was_written = false;
  bool is_change_forbidden = false;
};

struct ForwardingMethods : sqlite3_io_methods {
  const sqlite3_io_methods* original;
};

struct GuardTable {
  std::mutex mutex;
  std::multimap<sqlite3_file*, GuardedFile> files;
  std::map<const sqlite3_io_methods*, ForwardingMethods> methods;  // By the original table.

  auto find_entries(sqlite3_file* handle) {
    const auto [first, end] = files.equal_range(handle);
    std::vector<GuardedFile*> entries;
    std::for_each(first, end, [&](auto& entry) { entries.push_back(&entry.second); });
    return entries;
  }
};

// Never destroyed, since a program's static destructors may close connections.
GuardTable& get_guard_table() {
  static auto* const table = new GuardTable();
  return *table;
}

const sqlite3_io_methods& get_original_methods(sqlite3_file* handle) {
  return *static_cast<const ForwardingMethods*>(handle->pMethods)->original;
}

std::vector<GuardedFile> copy_entries(sqlite3_file* handle) {
  const std::lock_guard lock(get_guard_table().mutex);
  std::vector<GuardedFile> entries;
  for (const GuardedFile* const entry : get_guard_table().find_entries(handle)) {
    entries.push_back(*entry);
  }
  return entries;
}

void reset_entries(sqlite3_file* handle, bool was_written) {
  const std::lock_guard lock(get_guard_table().mutex);
  for (GuardedFile* const entry : get_guard_table().find_entries(handle)) {
    entry->was_written = was_written;
    entry->is_change_forbidden = false;
  }
}

bool has_stored_commit(std::span<const GuardedFile> entries) {
  return std::ranges::any_of(entries, [](auto& entry) { return entry.guard->is_committed.load(); });
}

int verify_shared_locks(std::span<const GuardedFile> entries) {
  if (has_stored_commit(entries) || std::ranges::any_of(entries, &GuardedFile::is_temporary)) {
    return SQLITE_OK;
  }
  for (const GuardedFile& entry : entries) {
    try {
      const std::lock_guard lock(entry.guard->verification_mutex);
      if (entry.guard->verify_locks) {
        entry.guard->verify_locks();
      }
    } catch (const storage::Error& error) {
      return entry.guard->report_failure(
          SQLITE_IOERR_LOCK, std::string("the transaction has lost its locks: ") + error.what());
    }
  }
  return SQLITE_OK;
}

int close_local_file(sqlite3_file* handle) {
  {
    const std::lock_guard lock(get_guard_table().mutex);
    get_guard_table().files.erase(handle);
  }
  handle->pMethods = &get_original_methods(handle);
  return handle->pMethods->xClose(handle);
}

// EXCLUSIVE precedes the first write, so this failure needs no journal.
int lock_local_file(sqlite3_file* handle, int level) try {
  const int code = verify_shared_locks(copy_entries(handle));
  return code != SQLITE_OK ? code : get_original_methods(handle).xLock(handle, level);
} catch (const std::bad_alloc&) {
  return SQLITE_IOERR_NOMEM;
}

int write_local_file(sqlite3_file* handle, const void* data, int size, sqlite3_int64 offset) try {
  const std::vector<GuardedFile> entries = copy_entries(handle);
  const std::span bytes(static_cast<const std::byte*>(data), size);
  if (std::ranges::any_of(entries, &GuardedFile::is_wal)) {
    if (const int code = verify_shared_locks(entries); code != SQLITE_OK) {
      return code;
    }
  } else if (offset != 0 || bytes.size() < kHeaderSize || !is_initial_header(bytes)) {
    const auto forbidding = std::ranges::find_if(entries, &GuardedFile::is_change_forbidden);
    reset_entries(handle, /*was_written=*/forbidding == entries.end());
    if (forbidding != entries.end()) {
      return forbidding->guard->report_failure(SQLITE_IOERR_WRITE, kTwoFilesMessage);
    }
  }
  const int code = get_original_methods(handle).xWrite(handle, data, size, offset);
  return code == SQLITE_FULL && has_stored_commit(entries) ? SQLITE_IOERR_WRITE : code;
} catch (const std::bad_alloc&) {
  return SQLITE_IOERR_NOMEM;
}

int control_local_file(sqlite3_file* handle, int operation, void* argument) try {
  if (operation == SQLITE_FCNTL_COMMIT_PHASETWO) {
    reset_entries(handle, /*was_written=*/false);
  } else if (operation == SQLITE_FCNTL_SYNC) {  // A rollback has written every page by now.
    if (const int code = verify_shared_locks(copy_entries(handle)); code != SQLITE_OK) {
      return code;
    }
  } else if (operation == SQLITE_FCNTL_PRAGMA && sets_exclusive_mode(argument) &&
             std::ranges::any_of(copy_entries(handle), &GuardedFile::is_main)) {
    *static_cast<char**>(argument) = sqlite3_mprintf(
        "cannot set locking_mode=EXCLUSIVE inside a transaction on a database of vfs=interlock");
    return SQLITE_ERROR;
  }
  return get_original_methods(handle).xFileControl(handle, operation, argument);
} catch (const std::bad_alloc&) {
  return SQLITE_IOERR_NOMEM;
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
  return methods;
}

// `handle` keeps the forwarding table until it is closed.
void add_entry(sqlite3_file* handle, GuardedFile entry) {
  GuardTable& table = get_guard_table();
  const std::lock_guard lock(table.mutex);
  if (const sqlite3_io_methods* const original = handle->pMethods;
      original->xClose != close_local_file) {
    handle->pMethods =
        &table.methods.try_emplace(original, make_forwarding_methods(original)).first->second;
  }
  if (std::ranges::count(table.find_entries(handle), entry.guard, &GuardedFile::guard) == 0) {
    table.files.emplace(handle, std::move(entry));
  }
}

}  // namespace

LocalFileGuard::LocalFileGuard(std::string database_name, std::function<void()> verify_locks)
    : state_(std::make_shared<State>()) {
  state_->database_name = std::move(database_name);
  state_->verify_locks = std::move(verify_locks);
}

LocalFileGuard::~LocalFileGuard() {
  const std::scoped_lock lock(get_guard_table().mutex, state_->verification_mutex);
  state_->verify_locks = nullptr;
  std::erase_if(get_guard_table().files, [&](auto& entry) { return entry.second.guard == state_; });
}

void LocalFileGuard::add_database(const OpenDatabase& database) {
  add_entry(database.handle, {.guard = state_,
                              .is_main = database.schema == sqlite3_db_name(database.connection, 0),
                              .is_temporary = !database.is_persistent(),
                              .was_written = database.may_have_spilled()});
  if (sqlite3_file* const wal = database.find_wal()) {
    add_entry(wal, {.guard = state_, .is_wal = true});
  }
}

void LocalFileGuard::forbid_change(const OpenDatabase& database) {
  const std::lock_guard lock(get_guard_table().mutex);
  for (GuardedFile* const entry : get_guard_table().find_entries(database.handle)) {
    entry->is_change_forbidden |= entry->guard == state_ && !entry->was_written;
  }
}

void LocalFileGuard::record_commit() { state_->is_committed = true; }

bool LocalFileGuard::take_failure() { return state_->has_failure.exchange(false); }

void LocalFileGuard::end_write_transaction() {
  state_->is_committed = false;
  const std::lock_guard lock(get_guard_table().mutex);
  for (auto& [handle, entry] : get_guard_table().files) {
    entry.is_change_forbidden &= entry.guard != state_;
  }
}

}  // namespace interlock::sqlite
