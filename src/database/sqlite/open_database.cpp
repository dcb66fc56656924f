#include "sqlite/open_database.hpp"

#include <utility>

#include "sqlite/big_endian.hpp"
#include "sqlite/database_image.hpp"
#include "sqlite/local_file.hpp"

namespace interlock::sqlite {
namespace {

// The header of a rollback journal, from SQLite's "Database File Format".
constexpr std::size_t kJournalPageCountOffset = 16;
constexpr std::size_t kJournalHeaderSize = 28;
constexpr std::array<std::uint8_t, 8> kJournalMagic = {0xD9, 0xD5, 0x05, 0xF9,
                                                       0x20, 0xA1, 0x63, 0xD7};

// The result has zeros beyond the end of the file, and for a file that is not open.
template <std::size_t kSize>
std::array<std::byte, kSize> read_file_prefix(sqlite3_file* handle) {
  std::array<std::byte, kSize> bytes{};
  if (handle != nullptr && handle->pMethods != nullptr) {
    const int code = handle->pMethods->xRead(handle, bytes.data(), bytes.size(), 0);
    if (code != SQLITE_OK && code != SQLITE_IOERR_SHORT_READ) {
      throw storage::Error(
          storage::ErrorKind::io,
          std::string("cannot read the header of one of the connection's files: ") +
              sqlite3_errstr(code));
    }
  }
  return bytes;
}

}  // namespace

bool OpenDatabase::is_writing() const {
  return sqlite3_txn_state(connection, schema) == SQLITE_TXN_WRITE;
}

// In some versions, a database of the VFS `memdb` has a file name.
bool OpenDatabase::is_persistent() const {
  if (*sqlite3_db_filename(connection, schema) == '\0') {
    return false;
  }
  sqlite3_vfs* vfs = nullptr;
  sqlite3_file_control(connection, schema, SQLITE_FCNTL_VFS_POINTER, &vfs);
  return vfs == nullptr || std::string_view(vfs->zName) != "memdb";
}

bool OpenDatabase::is_intercepted() const {
  return find_file(handle) != nullptr || is_local_handle(handle);
}

bool OpenDatabase::is_in_wal_mode() const {
  return is_local_file() && sqlite::is_in_wal_mode(read_file_prefix<kHeaderSize>(handle));
}

sqlite3_file* OpenDatabase::get_journal() const {
  sqlite3_file* journal = nullptr;
  sqlite3_file_control(connection, schema, SQLITE_FCNTL_JOURNAL_POINTER, &journal);
  return journal;
}

// The name counts only if the magic number after it ends the journal.
void OpenDatabase::hide_super_journal() const {
  sqlite3_file* const journal = get_journal();
  std::array<std::uint8_t, kJournalMagic.size()> bytes{};
  constexpr int kSize = bytes.size();
  sqlite3_int64 size = 0;
  if (journal->pMethods != nullptr && journal->pMethods->xFileSize(journal, &size) == SQLITE_OK &&
      size >= kSize &&
      journal->pMethods->xRead(journal, bytes.data(), kSize, size - kSize) == SQLITE_OK &&
      bytes == kJournalMagic) {
    journal->pMethods->xTruncate(journal, size - kSize);
  }
}

bool OpenDatabase::has_changes() const {
  const std::optional<std::uint32_t> page_count = read_original_page_count();
  if (page_count != 0U) {
    return page_count.has_value();
  }
  sqlite3_int64 size = 0;
  if (handle->pMethods->xFileSize(handle, &size) != SQLITE_OK) {
    return true;
  }
  // SQLite writes page 1 in the file's own commit, and in a savepoint's rollback after a spill.
  // Until then, zeros precede the other pages.
  const auto header = read_file_prefix<kHeaderSize>(handle);
  if (header.front() == std::byte{0}) {
    return size != 0;
  }
  return !is_initial_header(header) ||
         (is_local_file() && std::cmp_greater(size, get_page_size(header)));
}

// With locking_mode=EXCLUSIVE, a journal stays open between transactions, without a header.
std::optional<std::uint32_t> OpenDatabase::read_original_page_count() const {
  if (!is_writing() || is_in_wal_mode()) {
    return std::nullopt;
  }
  const auto header = read_file_prefix<kJournalHeaderSize>(get_journal());
  if (storage::is_zero(header)) {
    return std::nullopt;
  }
  return load_big_endian(header, kJournalPageCountOffset);
}

std::vector<OpenDatabase> list_open_databases(sqlite3* connection,
                                              const std::function<bool(const char*)>& filter) {
  std::vector<OpenDatabase> databases;
  for (int index = 0; const char* const schema = sqlite3_db_name(connection, index); ++index) {
    if (const char* const path = sqlite3_db_filename(connection, schema);
        path == nullptr || (filter && !filter(path))) {
      continue;
    }
    sqlite3_file* handle = nullptr;
    sqlite3_file_control(connection, schema, SQLITE_FCNTL_FILE_POINTER, &handle);
    if (handle != nullptr) {
      databases.push_back({connection, schema, handle});
    }
  }
  return databases;
}

bool is_temporary_path(const char* path) {
  // All databases in memory have the same static string.
  static const char* const memory_path = [] {
    sqlite3* connection = nullptr;
    const int code = sqlite3_open_v2(":memory:", &connection, SQLITE_OPEN_READONLY, nullptr);
    const char* const result =
        code == SQLITE_OK ? sqlite3_db_filename(connection, "main") : nullptr;
    sqlite3_close(connection);
    return result;
  }();
  return *path == '\0' && path != memory_path;
}

}  // namespace interlock::sqlite
