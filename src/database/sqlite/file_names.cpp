#include "sqlite/file_names.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <atomic>
#include <filesystem>
#include <mutex>
#include <unordered_map>

#include "storage/error.hpp"

namespace interlock::sqlite {
namespace {

struct ResolvedName {
  std::string escaped_name;
  std::string path;
  bool is_substitute = false;
};

thread_local ResolvedName latest_name;

struct JournalTable {
  std::mutex mutex;
  std::unordered_map<const char*, const Connection*> paths;
};

// Never destroyed, since a program's static destructors may close connections.
JournalTable& get_journal_table() {
  static auto* const table = new JournalTable();
  return *table;
}

std::string escape_name(std::string_view name) {
  std::string text;
  for (const char character : name) {
    text += character == '/' ? "%2F" : character == '%' ? "%25" : std::string(1, character);
  }
  return text;
}

// With cache=shared, SQLite merges equal paths. A DatabaseFile serves only one connection.
std::string make_path_suffix() {
  static std::atomic<std::uint64_t> path_count = 0;
  return fmt::format("@{}", ++path_count);
}

}  // namespace

int resolve_name(sqlite3_vfs* local_vfs, const char* name, std::span<char> output) {
  const int code =
      local_vfs->xFullPathname(local_vfs, name, static_cast<int>(output.size()), output.data());
  std::error_code ignored_error;  // The working directory may have been deleted.
  if ((code & 0xFF) == SQLITE_OK &&
      is_directory(std::filesystem::path(output.data()).parent_path(), ignored_error)) {
    latest_name = {escape_name(name), output.data()};
  } else {
    latest_name = {escape_name(name),
                   std::filesystem::current_path(ignored_error) / escape_name(name),
                   /*is_substitute=*/true};
  }
  if (is_on_shared_disk(name)) {
    latest_name.path += make_path_suffix();
  }
  if (latest_name.path.size() >= output.size()) {
    throw storage::Error(storage::ErrorKind::unsupported, "the name is too long");
  }
  std::copy_n(latest_name.path.c_str(), latest_name.path.size() + 1, output.begin());
  return latest_name.is_substitute ? SQLITE_OK : code;
}

bool is_on_shared_disk(const char* path) {
  const char* const vfs_name = sqlite3_uri_parameter(path, "vfs");
  return (vfs_name != nullptr && std::string_view(vfs_name) == kSharedVfsName) ||
         sqlite3_uri_parameter(path, "socket") != nullptr;
}

bool is_substitute_path(const char* path) {
  return path != nullptr && latest_name.is_substitute && latest_name.path == path;
}

std::string get_database_name(const char* path) {
  // A journal is opened long after its database, and needs the name only for messages.
  const std::string_view text = sqlite3_filename_database(path);
  return text == latest_name.path
             ? latest_name.escaped_name
             : std::string(text.substr(0, text.rfind('@')).substr(text.rfind('/') + 1));
}

bool is_journal_on_shared_disk(const char* path) {
  return find_journal_connection(path) != nullptr;
}

const Connection* find_journal_connection(const char* path) {
  const std::lock_guard lock(get_journal_table().mutex);
  const auto entry = get_journal_table().paths.find(path);
  return entry == get_journal_table().paths.end() ? nullptr : entry->second;
}

JournalRegistration::JournalRegistration(const char* database_path, const Connection& connection)
    : paths_{sqlite3_filename_journal(database_path), sqlite3_filename_wal(database_path)} {
  const std::lock_guard lock(get_journal_table().mutex);
  for (const char* const path : paths_) {
    get_journal_table().paths[path] = &connection;
  }
}

JournalRegistration::~JournalRegistration() {
  const std::lock_guard lock(get_journal_table().mutex);
  for (const char* const path : paths_) {
    get_journal_table().paths.erase(path);
  }
}

}  // namespace interlock::sqlite
