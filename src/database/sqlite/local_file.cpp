#include "sqlite/local_file.hpp"

#include <algorithm>
#include <memory>

#include "sqlite/database_file.hpp"
#include "sqlite/pragmas.hpp"
#include "sqlite/statement_check.hpp"

namespace interlock::sqlite {
namespace {

// The handle of the default VFS follows it.
struct LocalHandle : sqlite3_file {
  sqlite3_io_methods methods{};
  const char* path = nullptr;
  Connection connection;            // With cache=shared, the file's current user.
  LocalHandle* database = nullptr;  // Only of a write-ahead log, which SQLite closes first.
  bool was_written = false;         // In the current transaction.
};

LocalHandle& get_local_handle(sqlite3_file* handle) { return *static_cast<LocalHandle*>(handle); }

sqlite3_file* get_inner_handle(sqlite3_file* handle) {
  return reinterpret_cast<sqlite3_file*>(&get_local_handle(handle) + 1);
}

template <auto kMethod, typename Result = int, typename... Arguments>
Result call_inner_method(sqlite3_file* handle, Arguments... arguments) {
  sqlite3_file* const inner = get_inner_handle(handle);
  return (inner->pMethods->*kMethod)(inner, arguments...);
}

int check_shared_files(const LocalHandle& file, bool is_change) noexcept try {
  if (file.connection.has_handle()) {
    for (DatabaseFile* const shared : file.connection.list_shared_files()) {
      if (const int code = shared->check_local_access(is_change); code != SQLITE_OK) {
        return code;
      }
    }
  }
  return SQLITE_OK;
} catch (const std::bad_alloc&) {
  return SQLITE_IOERR_NOMEM;
}

int close_local_file(sqlite3_file* handle) {
  return call_inner_method<&sqlite3_io_methods::xClose>(handle);
}

int lock_local_file(sqlite3_file* handle, int level) {
  const int code = check_shared_files(get_local_handle(handle), /*is_change=*/false);
  return code != SQLITE_OK ? code : call_inner_method<&sqlite3_io_methods::xLock>(handle, level);
}

int unlock_local_file(sqlite3_file* handle, int level) {
  get_local_handle(handle).was_written = false;
  return call_inner_method<&sqlite3_io_methods::xUnlock>(handle, level);
}

int write_local_file(sqlite3_file* handle, const void* data, int size, sqlite3_int64 offset) {
  LocalHandle& file = get_local_handle(handle);
  const std::span bytes(static_cast<const std::byte*>(data), size);
  int code = SQLITE_OK;
  if (file.database != nullptr) {
    code = check_shared_files(*file.database, /*is_change=*/false);
  } else if (!file.was_written &&
             (offset != 0 || bytes.size() < kHeaderSize || !is_initial_header(bytes))) {
    file.was_written = true;  // After a failure, the next write belongs to a rollback.
    code = check_shared_files(file, /*is_change=*/true);
  }
  return code != SQLITE_OK
             ? code
             : call_inner_method<&sqlite3_io_methods::xWrite>(handle, data, size, offset);
}

int control_local_file(sqlite3_file* handle, int operation, void* argument) {
  LocalHandle& file = get_local_handle(handle);
  if (operation == SQLITE_FCNTL_PDB && !file.connection.has_handle()) {
    file.connection.set_handle(argument);
    if (file.connection.is_being_opened()) {
      file.connection.refuse_foreign_commits();
      install_statement_check(file.connection.get_handle());
    }
  } else if (operation == SQLITE_FCNTL_COMMIT_PHASETWO) {
    file.was_written = false;  // With nolock=1 or locking_mode=EXCLUSIVE, no unlock follows.
  } else if (operation == SQLITE_FCNTL_MMAP_SIZE &&
             *static_cast<sqlite3_int64*>(argument) == kFetchOnlyMappingLimit) {
    return SQLITE_OK;  // It is meant for the shared files, and this one keeps its limit.
  } else if (operation == SQLITE_FCNTL_PRAGMA && file.connection.has_handle()) {
    sqlite3* const connection = file.connection.get_handle();
    const char* const main_path = sqlite3_db_filename(connection, sqlite3_db_name(connection, 0));
    const bool is_main = main_path != nullptr && std::string_view(main_path) == file.path;
    if (const int code = check_local_pragma(argument, is_main); code != SQLITE_NOTFOUND) {
      return code;
    }
  }
  return call_inner_method<&sqlite3_io_methods::xFileControl>(handle, operation, argument);
}

// A null method stays null.
template <auto... kMethods>
void forward_file_methods(const sqlite3_io_methods& inner, sqlite3_io_methods& methods) {
  ((methods.*kMethods =
        inner.*kMethods == nullptr
            ? nullptr
            : std::remove_reference_t<decltype(methods.*kMethods)>{call_inner_method<kMethods>}),
   ...);
}

// The table `inner` may end after the members of its version.
sqlite3_io_methods make_shim_methods(const sqlite3_io_methods& inner) {
  using Methods = sqlite3_io_methods;
  Methods methods{.iVersion = std::min(inner.iVersion, 3),
                  .xClose = close_local_file,
                  .xWrite = write_local_file,
                  .xLock = lock_local_file,
                  .xUnlock = unlock_local_file,
                  .xFileControl = control_local_file};
  forward_file_methods<&Methods::xRead, &Methods::xTruncate, &Methods::xSync, &Methods::xFileSize,
                       &Methods::xCheckReservedLock, &Methods::xSectorSize,
                       &Methods::xDeviceCharacteristics>(inner, methods);
  if (inner.iVersion >= 2) {
    forward_file_methods<&Methods::xShmMap, &Methods::xShmLock, &Methods::xShmBarrier,
                         &Methods::xShmUnmap>(inner, methods);
  }
  if (inner.iVersion >= 3) {
    forward_file_methods<&Methods::xFetch, &Methods::xUnfetch>(inner, methods);
  }
  return methods;
}

}  // namespace

int get_local_handle_size(const sqlite3_vfs& local_vfs) {
  return static_cast<int>(sizeof(LocalHandle)) + local_vfs.szOsFile;
}

int open_local_file(sqlite3_vfs* local_vfs, const char* path, sqlite3_file* handle, int flags,
                    int* output_flags) {
  LocalHandle& file = *std::construct_at(static_cast<LocalHandle*>(handle));
  sqlite3_file* const inner = get_inner_handle(handle);
  inner->pMethods = nullptr;
  const int code = local_vfs->xOpen(local_vfs, path, inner, flags, output_flags);
  if (inner->pMethods != nullptr) {  // SQLite then calls xClose, also after a failure.
    file.methods = make_shim_methods(*inner->pMethods);
    file.pMethods = &file.methods;
    file.path = path;
    if ((flags & SQLITE_OPEN_WAL) != 0) {
      file.database = &get_local_handle(sqlite3_database_file_object(path));
    }
  }
  return code;
}

bool is_local_handle(const sqlite3_file* handle) {
  return handle->pMethods != nullptr && handle->pMethods->xClose == close_local_file;
}

}  // namespace interlock::sqlite
