#include "sqlite/journal_file.hpp"

#include <filesystem>

#include "sqlite/big_endian.hpp"
#include "sqlite/super_journal.hpp"

namespace interlock::sqlite {
namespace {

// A journal may end with the path of a super-journal, that path's size and checksum, and a magic
// number. SQLite makes no other write of the magic number's size.
constexpr std::size_t kJournalMagicSize = 8;
constexpr std::size_t kPathFieldsSize = 8;

bool is_super_journal_present(const std::string& path) {
  std::error_code ignored_error;
  return SubstituteSuperJournal::has_path(path.c_str()) ||
         std::filesystem::exists(path, ignored_error);
}

}  // namespace

void JournalFile::write_bytes(std::uint64_t offset, std::span<const std::byte> bytes) {
  content_.write_bytes(offset, bytes);
  if (bytes.size() == kJournalMagicSize && offset >= kPathFieldsSize) {
    std::array<std::byte, kPathFieldsSize> fields;
    const std::uint64_t path_end = offset - fields.size();
    content_.read_bytes(path_end, fields);
    super_journal_path_.resize(std::min<std::uint64_t>(load_big_endian(fields, 0), path_end));
    content_.read_bytes(path_end - super_journal_path_.size(),
                        std::as_writable_bytes(std::span(super_journal_path_)));
  }
}

void JournalFile::truncate_bytes(std::uint64_t size) {
  if (size == 0) {
    super_journal_path_.clear();
  }
  content_.truncate_bytes(size);
}

// A rollback starts here, and SQLite skips it if the journal names a missing super-journal. The
// rollback of an earlier file deletes that one, since it finds this journal in no directory.
std::uint64_t JournalFile::get_size() {
  if (!super_journal_path_.empty() && !is_super_journal_present(super_journal_path_)) {
    content_.write_bytes(content_.get_size() - kJournalMagicSize,
                         std::array<std::byte, kJournalMagicSize>{});
    super_journal_path_.clear();
  }
  return content_.get_size();
}

}  // namespace interlock::sqlite
