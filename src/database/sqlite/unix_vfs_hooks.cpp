#include "sqlite/unix_vfs_hooks.hpp"

#include <array>
#include <filesystem>
#include <set>

#include "sqlite/last_error_hook.hpp"
#include "sqlite/local_file_guard.hpp"
#include "sqlite/super_journal.hpp"

namespace interlock::sqlite {
namespace {

constexpr std::array kUnixVfsNames = {"unix", "unix-dotfile", "unix-excl", "unix-none"};

sqlite3_vfs original_vfs;
thread_local bool is_finding_shared_cache = false;

int open_unix_file(sqlite3_vfs* vfs, const char* path, sqlite3_file* handle, int flags,
                   int* output_flags) try {
  if (is_finding_shared_cache) {
    handle->pMethods = nullptr;
    return SQLITE_CANTOPEN;
  }
  record_super_journal(path, flags);
  const int code = original_vfs.xOpen(vfs, path, handle, flags, output_flags);
  if (code == SQLITE_OK) {
    LocalFileGuard::record_open_file(path, handle, flags);
  }
  return code;
} catch (const std::bad_alloc&) {
  handle->pMethods->xClose(handle);
  handle->pMethods = nullptr;
  return SQLITE_NOMEM;
}

int delete_unix_file(sqlite3_vfs* vfs, const char* path, int must_sync) {
  return run_deletion(path, must_sync, [=] { return original_vfs.xDelete(vfs, path, must_sync); });
}

int get_last_unix_error(sqlite3_vfs* vfs, int capacity, char* message) {
  const int error_number = original_vfs.xGetLastError(vfs, capacity, message);
  LastErrorHook::run_if_due();
  return error_number;
}

// Only an existing shared cache opens without xOpen, so this touches no file.
void record_shared_cache(const std::string& path, const char* vfs_name) {
  sqlite3* connection = nullptr;
  is_finding_shared_cache = true;
  const int code = sqlite3_open_v2(path.c_str(), &connection,
                                   SQLITE_OPEN_READONLY | SQLITE_OPEN_SHAREDCACHE, vfs_name);
  is_finding_shared_cache = false;
  const std::unique_ptr<sqlite3, int (*)(sqlite3*)> owner(connection, sqlite3_close);
  if (code == SQLITE_OK) {
    LocalFileGuard::record_open_database(list_open_databases(connection).front());
  }
}

}  // namespace

void install_unix_vfs_hooks() {
  const sqlite3_vfs* const unix_vfs = sqlite3_vfs_find("unix");
  if (unix_vfs == nullptr) {
    return;
  }
  original_vfs = *unix_vfs;
  for (const char* const name : kUnixVfsNames) {
    sqlite3_vfs* const vfs = sqlite3_vfs_find(name);
    if (vfs != nullptr && vfs->xOpen == original_vfs.xOpen &&
        vfs->xDelete == original_vfs.xDelete && vfs->xGetLastError == original_vfs.xGetLastError) {
      vfs->xOpen = open_unix_file;
      vfs->xDelete = delete_unix_file;
      vfs->xGetLastError = get_last_unix_error;
    }
  }
}

void record_earlier_files(sqlite3* loader) {
  std::set<std::string> paths;
  std::error_code error;
  for (const auto& entry : std::filesystem::directory_iterator("/proc/self/fd", error)) {
    paths.insert(std::filesystem::read_symlink(entry, error));
  }
  std::erase_if(paths, [](const std::string& path) { return !path.starts_with('/'); });
  // A statement of `loader` may hold the mutex of its shared caches, which an open would wait for.
  for (const OpenDatabase& database : list_open_databases(loader)) {
    if (database.is_persistent() && database.has_local_handle()) {
      LocalFileGuard::record_open_database(database);
      paths.erase(sqlite3_db_filename(loader, database.schema));
    }
  }
  for (const char* const name : kUnixVfsNames) {
    if (const sqlite3_vfs* const vfs = sqlite3_vfs_find(name);
        vfs != nullptr && vfs->xOpen == open_unix_file) {
      for (const std::string& path : paths) {
        record_shared_cache(path, name);
      }
    }
  }
}

}  // namespace interlock::sqlite
