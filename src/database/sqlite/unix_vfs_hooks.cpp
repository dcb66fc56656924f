#include "sqlite/unix_vfs_hooks.hpp"

#include "sqlite/local_file_guard.hpp"
#include "sqlite/release_rollback.hpp"
#include "sqlite/super_journal.hpp"

namespace interlock::sqlite {
namespace {

sqlite3_vfs original_vfs;

int open_unix_file(sqlite3_vfs* vfs, const char* path, sqlite3_file* handle, int flags,
                   int* output_flags) try {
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
  ReleaseRollback::run_if_due();
  return error_number;
}

}  // namespace

void install_unix_vfs_hooks() {
  const sqlite3_vfs* const unix_vfs = sqlite3_vfs_find("unix");
  if (unix_vfs == nullptr) {
    return;
  }
  original_vfs = *unix_vfs;
  for (const char* const name : {"unix", "unix-dotfile", "unix-excl", "unix-none"}) {
    sqlite3_vfs* const vfs = sqlite3_vfs_find(name);
    if (vfs != nullptr && vfs->xOpen == original_vfs.xOpen &&
        vfs->xDelete == original_vfs.xDelete && vfs->xGetLastError == original_vfs.xGetLastError) {
      vfs->xOpen = open_unix_file;
      vfs->xDelete = delete_unix_file;
      vfs->xGetLastError = get_last_unix_error;
    }
  }
}

}  // namespace interlock::sqlite
