// The entry point of libinterlock_sqlite.so, and the VFS `interlock`.
//
// Temporary files go to the default VFS. So does, through a shim, a plain path in ATTACH or VACUUM
// INTO, which inherits the connection's VFS, and a file with `vfs=interlock-local`.
#include <fmt/core.h>

#include <algorithm>
#include <array>
#include <charconv>

#include "sqlite/database_file.hpp"
#include "sqlite/errors.hpp"
#include "sqlite/journal_file.hpp"
#include "sqlite/local_file.hpp"
#include "sqlite/super_journal.hpp"

SQLITE_EXTENSION_INIT1

namespace interlock::sqlite {
namespace {

constexpr int kMinSqliteVersion = 3'039'000;  // For sqlite3_db_name().

sqlite3_vfs* get_local_vfs(sqlite3_vfs* vfs) { return static_cast<sqlite3_vfs*>(vfs->pAppData); }

// A program may pass parameters of its own, so only those that look like this VFS's are refused.
void refuse_unknown_parameters(const char* path) {
  constexpr std::array<std::string_view, 3> kKnownNames = {"socket", "concurrent", "cache_pages"};
  constexpr std::array kSimilarPatterns = {"sock%",      "concur%",    "cache_%", "lock_space%",
                                           "lockspace%", "interlock%", "node",    "node_id"};
  for (int index = 0; const char* const name = sqlite3_uri_key(path, index); ++index) {
    const auto matches_name = [name](const char* pattern) {
      return sqlite3_strlike(pattern, name, 0) == 0;
    };
    if (std::ranges::count(kKnownNames, name) == 0 &&
        std::ranges::any_of(kSimilarPatterns, matches_name)) {
      throw storage::Error(storage::ErrorKind::unsupported,
                           fmt::format("the URI parameter {:?} is unknown; the VFS has socket, "
                                       "concurrent and cache_pages, and uses the lockspace default",
                                       std::string_view(name)));
    }
  }
}

DatabaseOptions parse_options(const char* path, int flags) {
  refuse_unknown_parameters(path);
  const char* const socket_path = sqlite3_uri_parameter(path, "socket");
  if (socket_path == nullptr || *socket_path == '\0') {
    throw storage::Error(storage::ErrorKind::unsupported,
                         "the URI needs socket=PATH, the socket of a node on this host");
  }
  for (const char* const parameter : {"nolock", "immutable"}) {
    if (sqlite3_uri_boolean(path, parameter, 0) != 0) {
      throw storage::Error(
          storage::ErrorKind::unsupported,
          fmt::format("{}=1 is not supported, since every access needs locks", parameter));
    }
  }
  if (sqlite3_uri_boolean(path, "concurrent", 0) != sqlite3_uri_boolean(path, "concurrent", 1) &&
      sqlite3_uri_parameter(path, "concurrent") != nullptr) {
    throw storage::Error(storage::ErrorKind::unsupported,
                         fmt::format("concurrent must be 0 or 1, not {:?}",
                                     std::string_view(sqlite3_uri_parameter(path, "concurrent"))));
  }
  DatabaseOptions options{.name = get_database_name(path),
                          .socket_path = std::filesystem::absolute(socket_path),
                          .may_create = (flags & SQLITE_OPEN_CREATE) != 0,
                          .is_concurrent = sqlite3_uri_boolean(path, "concurrent", 0) != 0};
  if (const char* const parameter = sqlite3_uri_parameter(path, "cache_pages")) {
    const std::string_view text = parameter;
    const auto [end, error] = std::from_chars(text.begin(), text.end(), options.cache_size);
    if (error != std::errc() || end != text.end() || options.cache_size < storage::kMinCacheSize) {
      throw storage::Error(storage::ErrorKind::unsupported,
                           fmt::format("cache_pages must be an integer of at least {}, not {:?}",
                                       storage::kMinCacheSize, text));
    }
  }
  return options;
}

int open_super_journal(sqlite3_vfs* local_vfs, const char* path, sqlite3_file* handle, int flags,
                       int* output_flags) try {
  record_super_journal(path, flags);
  if (!SubstituteSuperJournal::has_path(path)) {
    const int code = local_vfs->xOpen(local_vfs, path, handle, flags, output_flags);
    if (handle->pMethods != nullptr) {
      return code;
    }
  }
  install_file(handle, std::make_unique<SubstituteSuperJournal>(path));
  return SQLITE_OK;
} catch (const std::bad_alloc&) {
  return SQLITE_NOMEM;
}

int open_file(sqlite3_vfs* vfs, const char* path, sqlite3_file* handle, int flags,
              int* output_flags) {
  constexpr int kFileTypes = SQLITE_OPEN_MAIN_DB | SQLITE_OPEN_MAIN_JOURNAL | SQLITE_OPEN_WAL;
  handle->pMethods = nullptr;
  if ((flags & SQLITE_OPEN_SUPER_JOURNAL) != 0 &&
      ((flags & SQLITE_OPEN_CREATE) != 0 || SubstituteSuperJournal::has_path(path))) {
    return open_super_journal(get_local_vfs(vfs), path, handle, flags, output_flags);
  }
  if ((flags & kFileTypes) == 0 || !is_on_shared_disk(path)) {
    if ((flags & SQLITE_OPEN_MAIN_DB) != 0 && is_substitute_path(path)) {
      return SQLITE_CANTOPEN;
    }
    return (flags & (SQLITE_OPEN_MAIN_DB | SQLITE_OPEN_WAL)) != 0 && path != nullptr
               ? open_local_file(get_local_vfs(vfs), path, handle, flags, output_flags)
               : get_local_vfs(vfs)->xOpen(get_local_vfs(vfs), path, handle, flags, output_flags);
  }
  try {
    if ((flags & SQLITE_OPEN_MAIN_DB) != 0) {
      install_file(handle, std::make_unique<DatabaseFile>(path, parse_options(path, flags)));
    } else if ((flags & SQLITE_OPEN_MAIN_JOURNAL) != 0) {
      File* const database = find_file(sqlite3_database_file_object(path));
      install_file(handle, std::make_unique<JournalFile>(get_database_name(path),
                                                         static_cast<DatabaseFile*>(database)));
    } else {
      throw storage::Error(storage::ErrorKind::unsupported, "journal_mode=WAL is not supported");
    }
  } catch (const std::exception&) {
    return report_current_exception(SQLITE_CANTOPEN, get_database_name(path));
  }
  if (output_flags != nullptr) {
    *output_flags = flags;
  }
  return SQLITE_OK;
}

int delete_file(sqlite3_vfs* vfs, const char* path, int must_sync) {
  const auto delete_path = [=] {
    if (SubstituteSuperJournal::has_path(path)) {
      SubstituteSuperJournal::delete_file();
      return SQLITE_OK;
    }
    return is_journal_on_shared_disk(path)
               ? SQLITE_OK
               : get_local_vfs(vfs)->xDelete(get_local_vfs(vfs), path, must_sync);
  };
  return run_deletion(path, must_sync, std::cref(delete_path));  // A copy would need memory.
}

int check_access(sqlite3_vfs* vfs, const char* path, int flags, int* result) {
  *result = SubstituteSuperJournal::has_path(path) ? 1 : 0;
  return *result != 0 || is_journal_on_shared_disk(path)
             ? SQLITE_OK
             : get_local_vfs(vfs)->xAccess(get_local_vfs(vfs), path, flags, result);
}

int get_full_path(sqlite3_vfs* vfs, const char* name, int capacity, char* output) try {
  return resolve_name(get_local_vfs(vfs), name, std::span(output, capacity));
} catch (const std::exception&) {
  return report_current_exception(SQLITE_CANTOPEN, name);
}

// The handler of busy_timeout sleeps for up to 100 ms, and would do so with the granted lock.
int sleep_thread(sqlite3_vfs* vfs, int duration_us) {
  return DatabaseFile::sleep_in_lock_wait(std::chrono::microseconds(duration_us))
             ? duration_us
             : get_local_vfs(vfs)->xSleep(get_local_vfs(vfs), duration_us);
}

template <auto kMethod, typename Result, typename... Arguments>
Result call_local_method(sqlite3_vfs* vfs, Arguments... arguments) {
  return (get_local_vfs(vfs)->*kMethod)(get_local_vfs(vfs), arguments...);
}

// The default VFS can be a shim whose methods read their own pAppData. A null method stays null.
template <auto... kMethods>
void forward_methods(sqlite3_vfs& vfs) {
  ((vfs.*kMethods =
        get_local_vfs(&vfs)->*kMethods == nullptr
            ? nullptr
            : std::remove_reference_t<decltype(vfs.*kMethods)>{call_local_method<kMethods>}),
   ...);
}

// The object `local_vfs` may end after the members of its version.
sqlite3_vfs make_vfs(const char* name, sqlite3_vfs* local_vfs) {
  sqlite3_vfs vfs{.iVersion = std::min(local_vfs->iVersion, 3),
                  .szOsFile = std::max<int>(get_local_handle_size(*local_vfs), sizeof(FileHandle)),
                  .mxPathname = local_vfs->mxPathname,
                  .zName = name,
                  .pAppData = local_vfs,
                  .xOpen = open_file,
                  .xDelete = delete_file,
                  .xAccess = check_access,
                  .xFullPathname = get_full_path,
                  .xSleep = sleep_thread};
  forward_methods<&sqlite3_vfs::xDlOpen, &sqlite3_vfs::xDlError, &sqlite3_vfs::xDlSym,
                  &sqlite3_vfs::xDlClose, &sqlite3_vfs::xRandomness, &sqlite3_vfs::xCurrentTime,
                  &sqlite3_vfs::xGetLastError>(vfs);
  if (vfs.iVersion >= 2) {
    forward_methods<&sqlite3_vfs::xCurrentTimeInt64>(vfs);
  }
  if (vfs.iVersion >= 3) {
    forward_methods<&sqlite3_vfs::xSetSystemCall, &sqlite3_vfs::xGetSystemCall,
                    &sqlite3_vfs::xNextSystemCall>(vfs);
  }
  return vfs;
}

// SQLite calls it at the end of each sqlite3_open(), before a program can have set an authorizer.
int set_up_connection(sqlite3* handle, char** /*message*/,
                      const sqlite3_api_routines* /*routines*/) noexcept try {
  sqlite3_vfs* vfs = nullptr;
  sqlite3_file_control(handle, nullptr, SQLITE_FCNTL_VFS_POINTER, &vfs);
  if (vfs != nullptr && vfs->xOpen == open_file) {
    Connection connection;
    connection.set_handle(static_cast<void*>(&handle));
    connection.enable_fetch_calls();
  }
  return SQLITE_OK;
} catch (const std::exception&) {
  return SQLITE_NOMEM;
}

// "The same VFS can be registered multiple times without injury", as sqlite3.h says.
int register_vfs_objects() {
  static sqlite3_vfs shared_vfs = make_vfs(kSharedVfsName, sqlite3_vfs_find(nullptr));
  static sqlite3_vfs local_vfs = make_vfs(kLocalVfsName, sqlite3_vfs_find(nullptr));
  const int code = sqlite3_vfs_register(&shared_vfs, /*makeDflt=*/0);
  return code != SQLITE_OK ? code : sqlite3_vfs_register(&local_vfs, /*makeDflt=*/0);
}

}  // namespace
}  // namespace interlock::sqlite

// SQLite derives this name from the library's.
extern "C" INTERLOCK_API int sqlite3_interlocksqlite_init(sqlite3* /*connection*/, char** message,
                                                          const sqlite3_api_routines* routines) {
  SQLITE_EXTENSION_INIT2(routines);
  if (sqlite3_libversion_number() < interlock::sqlite::kMinSqliteVersion) {
    *message =
        sqlite3_mprintf("vfs=interlock needs SQLite 3.39 or later, not %s", sqlite3_libversion());
    return SQLITE_ERROR;
  }
  int code = interlock::sqlite::register_vfs_objects();
  if (code == SQLITE_OK) {
    code =
        sqlite3_auto_extension(reinterpret_cast<void (*)()>(interlock::sqlite::set_up_connection));
  }
  // The VFS outlives the connection that loaded it.
  return code == SQLITE_OK ? SQLITE_OK_LOAD_PERMANENTLY : code;
}
