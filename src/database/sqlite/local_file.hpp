// A VFS shim for the local databases that a connection opens through this extension.
//
// SQLite makes no call to a shared file when it locks or commits another file. So the shim forwards
// every call to the default VFS, and fails these:
//   1. A lock, a transaction's first write and a write to a write-ahead log, once a shared file has
//      lost its locks. A file that was written earlier has been exclusive since, so its commit is
//      serializable. No write of a rollback fails.
//   2. The first write of a change beside a prepared shared commit. The journal of an empty file
//      does not reveal that change earlier.
//   3. The pragmas of check_local_pragma().
// It has no state outside the file's handle, and SQLite serializes the calls to that.
#pragma once

#include "sqlite/api.hpp"

namespace interlock::sqlite {

// Returns szOsFile for a shim around `local_vfs`.
int get_local_handle_size(const sqlite3_vfs& local_vfs);
// Implements xOpen for SQLITE_OPEN_MAIN_DB and SQLITE_OPEN_WAL.
int open_local_file(sqlite3_vfs* local_vfs, const char* path, sqlite3_file* handle, int flags,
                    int* output_flags);
bool is_local_handle(const sqlite3_file* handle);

}  // namespace interlock::sqlite
