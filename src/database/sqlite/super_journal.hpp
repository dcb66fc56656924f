// The super-journal of a commit that changes no local file.
#pragma once

#include "sqlite/journal_file.hpp"

namespace interlock::sqlite {

class Connection;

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
