#include "sqlite/super_journal.hpp"

#include "sqlite/connection.hpp"
#include "sqlite/file_names.hpp"

namespace interlock::sqlite {
namespace {

thread_local std::string super_journal_path;

}  // namespace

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
