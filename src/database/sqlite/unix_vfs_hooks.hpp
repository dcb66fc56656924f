// Intercepts the calls to SQLite's own VFS that no shared file would see.
#pragma once

#include "sqlite/api.hpp"

namespace interlock::sqlite {

// Replaces xOpen, xDelete and xGetLastError of `unix` and its variants, for the life of the
// process. So LocalFileGuard finds a file that is attached inside a transaction, a commit can be
// stored at the deletion of a local super-journal, and a LastErrorHook runs. Call it once.
void install_unix_vfs_hooks();

// Shows LocalFileGuard the files of `loader`, and the shared caches that predate the hooks. ATTACH
// reuses such a cache without xOpen.
void record_earlier_files(sqlite3* loader);

}  // namespace interlock::sqlite
