// Tells the files on the shared disk from local ones.
//
// Only the URI's parameters say which a file is, and SQLite provides them only to xFullPathname
// and xOpen. The other methods of a VFS get plain strings.
#pragma once

#include <array>
#include <span>
#include <string>

#include "sqlite/api.hpp"

namespace interlock::sqlite {

class Connection;

inline constexpr const char* kSharedVfsName = "interlock";
// The same VFS under a name that needs no socket, for a local `main`.
inline constexpr const char* kLocalVfsName = "interlock-local";

// Implements xFullPathname, and records `name` for the xOpen that follows on this thread. The
// result is the local file's path, beside which SQLite also creates a super-journal. If no local
// file can have the name, it is a *substitute path* in the working directory. A shared database's
// path has a suffix that makes it unique in the process.
int resolve_name(sqlite3_vfs* local_vfs, const char* name, std::span<char> output);

// In these three, `path` is the argument of xOpen.
bool is_on_shared_disk(const char* path);
bool is_substitute_path(const char* path);
// Returns the name in the URI, with `/` and `%` escaped.
std::string get_database_name(const char* path);

// Whether `path` is the very pointer by which SQLite names a journal of an open shared database. A
// local database's journal may have equal characters. Thread-safe.
bool is_journal_on_shared_disk(const char* path);
// Returns the connection of that database, or null.
const Connection* find_journal_connection(const char* path);

// Makes is_journal_on_shared_disk() true for a database's journals.
class JournalRegistration {
 public:
  JournalRegistration(const char* database_path, const Connection& connection);
  JournalRegistration(const JournalRegistration&) = delete;
  JournalRegistration& operator=(const JournalRegistration&) = delete;
  ~JournalRegistration();

 private:
  const std::array<const char*, 2> paths_;
};

}  // namespace interlock::sqlite
