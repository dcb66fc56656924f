// The entry point of libinterlock_sqlite.so, and the VFS `interlock`.
//
// Temporary files go to the default VFS. So does a plain path in ATTACH or VACUUM INTO, which
// reaches this VFS only because it inherits the connection's.
#include <fmt/core.h>

#include <charconv>

#include "sqlite/database_file.hpp"
#include "sqlite/errors.hpp"
#include "sqlite/journal_file.hpp"

SQLITE_EXTENSION_INIT1

namespace interlock::sqlite {
namespace {

constexpr int kMinSqliteVersion = 3'039'000;  // For sqlite3_db_name().

sqlite3_vfs* get_local_vfs(sqlite3_vfs* vfs) { return static_cast<sqlite3_vfs*>(vfs->pAppData); }

// `path` is a database's or its journal's, which SQLite stores beside the URI's parameters.
bool is_on_shared_disk(const char* path) {
  return sqlite3_uri_parameter(path, "vfs") != nullptr ||
         sqlite3_uri_parameter(path, "socket") != nullptr;
}

bool is_journal_on_shared_disk(const char* path) {
  const std::string_view text = path;
  return (text.ends_with("-journal") || text.ends_with("-wal")) && is_on_shared_disk(path);
}

std::string get_database_name(const char* path) {
  const std::string_view text = sqlite3_filename_database(path);
  return std::string(text.substr(text.rfind('/') + 1));
}

DatabaseOptions parse_options(const char* path, int flags) {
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
  DatabaseOptions options{.name = get_database_name(path),
                          .socket_path = std::filesystem::absolute(socket_path),
                          .may_create = (flags & SQLITE_OPEN_CREATE) != 0};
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

int open_file(sqlite3_vfs* vfs, const char* path, sqlite3_file* handle, int flags,
              int* output_flags) {
  constexpr int kFileTypes = SQLITE_OPEN_MAIN_DB | SQLITE_OPEN_MAIN_JOURNAL | SQLITE_OPEN_WAL;
  if ((flags & kFileTypes) == 0 || !is_on_shared_disk(path)) {
    return get_local_vfs(vfs)->xOpen(get_local_vfs(vfs), path, handle, flags, output_flags);
  }
  handle->pMethods = nullptr;
  try {
    if ((flags & SQLITE_OPEN_MAIN_DB) != 0) {
      install_file(handle, std::make_unique<DatabaseFile>(parse_options(path, flags)));
    } else if ((flags & SQLITE_OPEN_MAIN_JOURNAL) != 0) {
      install_file(handle, std::make_unique<JournalFile>(get_database_name(path)));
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
  return is_journal_on_shared_disk(path)
             ? SQLITE_OK
             : get_local_vfs(vfs)->xDelete(get_local_vfs(vfs), path, must_sync);
}

int check_access(sqlite3_vfs* vfs, const char* path, int flags, int* result) {
  *result = 0;
  return is_journal_on_shared_disk(path)
             ? SQLITE_OK
             : get_local_vfs(vfs)->xAccess(get_local_vfs(vfs), path, flags, result);
}

// The last component of the result is the database's name, with `/` and `%` escaped. The directory
// matters only to the super-journal, whose path SQLite derives from this one.
int get_full_path(sqlite3_vfs* vfs, const char* path, int capacity, char* output) try {
  if (!is_on_shared_disk(path)) {
    return get_local_vfs(vfs)->xFullPathname(get_local_vfs(vfs), path, capacity, output);
  }
  std::error_code ignored_error;  // The working directory may have been deleted.
  std::string full_path = std::filesystem::current_path(ignored_error) / "";
  for (const char character : std::string_view(path)) {
    full_path += character == '/' ? "%2F" : character == '%' ? "%25" : std::string(1, character);
  }
  if (std::ssize(full_path) >= capacity) {
    throw storage::Error(storage::ErrorKind::unsupported, "the name is too long");
  }
  std::copy_n(full_path.c_str(), full_path.size() + 1, output);
  return SQLITE_OK;
} catch (const std::exception&) {
  return report_current_exception(SQLITE_CANTOPEN, path);
}

// The other methods of the default VFS, such as its clock, do not depend on their first argument.
sqlite3_vfs make_vfs() {
  sqlite3_vfs* const local_vfs = sqlite3_vfs_find(nullptr);
  sqlite3_vfs vfs = *local_vfs;
  vfs.szOsFile = std::max<int>(vfs.szOsFile, sizeof(FileHandle));
  vfs.zName = "interlock";
  vfs.pAppData = local_vfs;
  vfs.xOpen = open_file;
  vfs.xDelete = delete_file;
  vfs.xAccess = check_access;
  vfs.xFullPathname = get_full_path;
  return vfs;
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
  static sqlite3_vfs vfs = interlock::sqlite::make_vfs();
  const int code = sqlite3_vfs_register(&vfs, /*makeDflt=*/0);
  // The VFS outlives the connection that loaded it.
  return code == SQLITE_OK ? SQLITE_OK_LOAD_PERMANENTLY : code;
}
