// The rollback journal of a database on the shared disk.
#pragma once

#include <string>

#include "sqlite/database_file.hpp"
#include "sqlite/errors.hpp"
#include "sqlite/file_methods.hpp"
#include "storage/spill_buffer.hpp"

namespace interlock::sqlite {

// It serves only ROLLBACK and savepoints. No uncommitted write reaches the shared disk, so the
// journal need not outlive its process.
class JournalFile : public File {
 public:
  explicit JournalFile(std::string database_name, DatabaseFile* database = nullptr)
      : database_name_(std::move(database_name)), database_(database) {}

  std::size_t read_bytes(std::uint64_t offset, std::span<std::byte> buffer) override {
    buffer = clip_to_file(buffer, offset, content_.get_size());
    content_.read_bytes(offset, buffer);
    return buffer.size();
  }
  void write_bytes(std::uint64_t offset, std::span<const std::byte> bytes) override;
  void truncate_bytes(std::uint64_t size) override;
  std::uint64_t get_size() override;
  int handle_exception(int io_code) noexcept override {
    return database_ != nullptr ? database_->handle_exception(io_code)
                                : report_current_exception(io_code, database_name_);
  }

 private:
  const std::string database_name_;
  DatabaseFile* const database_;  // Null for a super-journal. SQLite closes the journal first.
  storage::SpillBuffer content_;
  std::string super_journal_path_;  // Empty unless the journal ends with one.
};

}  // namespace interlock::sqlite
