#include "sqlite/super_journal.hpp"

#include <utility>

#include "sqlite/connection.hpp"
#include "sqlite/file_names.hpp"

namespace interlock::sqlite {
namespace {

thread_local std::string super_journal_path;
// A rollback deletes the super-journal by another pointer.
thread_local const char* created_path = nullptr;
thread_local sqlite3_file* scheduled_database = nullptr;

}  // namespace

void record_super_journal(const char* path, int flags) {
  if ((flags & SQLITE_OPEN_SUPER_JOURNAL) != 0 && (flags & SQLITE_OPEN_CREATE) != 0) {
    created_path = path;
    scheduled_database = nullptr;
  }
}

bool schedule_phase_two(const char* path, sqlite3_file* database) {
  scheduled_database = path == created_path ? database : nullptr;
  return scheduled_database != nullptr;
}

void cancel_phase_two(const File& database) {
  if (scheduled_database != nullptr && find_file(scheduled_database) == &database) {
    scheduled_database = nullptr;
  }
}

int run_deletion(const char* path, int must_sync, const std::function<int()>& delete_path) {
  if (scheduled_database == nullptr || path != created_path || must_sync == 0) {
    return delete_path();
  }
  sqlite3_file* const database = std::exchange(scheduled_database, nullptr);
  const int code =
      database->pMethods->xFileControl(database, SQLITE_FCNTL_COMMIT_PHASETWO, nullptr);
  if (code == SQLITE_OK) {
    delete_path();  // No other file depends on it, and a stored commit must not seem to fail.
  }
  return code;
}

SubstituteSuperJournal::SubstituteSuperJournal(const char* path) : JournalFile("main") {
  super_journal_path = path;
}

// Each write is the name of a journal, by the pointer that identifies it.
void SubstituteSuperJournal::write_bytes(std::uint64_t /*offset*/,
                                         std::span<const std::byte> bytes) {
  if (connection_ == nullptr) {
    connection_ = find_journal_connection(reinterpret_cast<const char*>(bytes.data()));
  }
}

int SubstituteSuperJournal::sync_file() {
  if (connection_ == nullptr || connection_->has_changed_local_file()) {
    return report_error(SQLITE_CANTOPEN, "main",
                        "a changed local file needs the super-journal " + super_journal_path +
                            ", which cannot be created");
  }
  return SQLITE_OK;
}

bool SubstituteSuperJournal::has_path(const char* path) {
  return !super_journal_path.empty() && super_journal_path == path;
}

void SubstituteSuperJournal::delete_file() { super_journal_path.clear(); }

}  // namespace interlock::sqlite
