// The super-journal of a commit on several files.
#pragma once

#include <functional>

#include "sqlite/journal_file.hpp"

namespace interlock::sqlite {

class Connection;

// SQLite commits several files by deleting their super-journal, and discards all later errors. So
// phase two of a shared file runs just before that deletion. These concern the calling thread.

// The arguments are those of xOpen.
void record_super_journal(const char* path, int flags);
// `path` is the argument of SQLITE_FCNTL_SYNC. Returns false if this VFS has not created it.
bool schedule_phase_two(const char* path, sqlite3_file* database);
void cancel_phase_two(const File& database);
// Implements xDelete with `delete_path`, after a scheduled phase two.
int run_deletion(const char* path, int must_sync, const std::function<int()>& delete_path);

// SQLite creates a super-journal beside `main` once two databases are in a write transaction. For a
// shared `main` that is in the working directory, which need not be writable. This substitute is in
// memory. It fails the commit if a local file has changed, whose recovery would read the real one.
class SubstituteSuperJournal : public JournalFile {
 public:
  explicit SubstituteSuperJournal(const char* path);

  void write_bytes(std::uint64_t offset, std::span<const std::byte> bytes) override;
  int sync_file() override;

  // A super-journal exists only during one call of SQLite, so these concern the calling thread.
  static bool has_path(const char* path);
  static void delete_file();

 private:
  const Connection* connection_ = nullptr;
};

}  // namespace interlock::sqlite
