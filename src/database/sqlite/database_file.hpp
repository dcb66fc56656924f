// A connection's main database file on the shared disk.
#pragma once

#include <exception>

#include "sqlite/backup_tracker.hpp"
#include "sqlite/connection.hpp"
#include "sqlite/file_methods.hpp"

namespace interlock::sqlite {

struct DatabaseOptions {
  std::string name;
  std::filesystem::path socket_path;
  bool may_create = false;
  std::size_t cache_size = storage::StoreOptions().cache_size;
};

// One transaction of the SharedFile lasts from SQLite's SHARED lock to its release. RESERVED
// excludes nobody, and neither does the EXCLUSIVE lock of a commit. SQLite serializes the calls.
class DatabaseFile : public File {
 public:
  explicit DatabaseFile(DatabaseOptions options);
  ~DatabaseFile() override;

  std::size_t read_bytes(std::uint64_t offset, std::span<std::byte> buffer) override;
  void write_bytes(std::uint64_t offset, std::span<const std::byte> bytes) override;
  void truncate_bytes(std::uint64_t size) override;
  std::uint64_t get_size() override;
  void raise_lock(int level) override;
  void lower_lock(int level) override;
  int control_file(int operation, void* argument) override;
  int handle_exception(int io_code) noexcept override;

 private:
  struct Attachment;

  storage::SharedFile& get_file();
  void attach_to_node();
  void begin_transaction();
  void end_transaction();
  void commit_transaction();
  int commit_in_phase_two();
  std::size_t read_without_lock(std::uint64_t offset, std::span<std::byte> buffer);
  void prepare_full_scan();
  void throw_if_aborted() const;
  bool should_restart_statement();
  bool should_keep_waiting() const;
  int select_busy_code(int io_code) const;

  const DatabaseOptions options_;
  Connection connection_;
  std::unique_ptr<Attachment> attachment_;
  BackupTracker backup_tracker_;
  int lock_level_ = SQLITE_LOCK_NONE;
  // Why the transaction can neither read nor commit any more.
  std::exception_ptr abort_cause_;
  std::uint32_t change_counter_ = 0;   // As SQLite reads it.
  std::uint32_t written_counter_ = 0;  // As SQLite last wrote it.
  std::chrono::steady_clock::time_point read_start_time_;
  int restart_count_ = 0;
  bool has_uncommitted_writes_ = false;
  bool expects_full_scan_ = false;
};

}  // namespace interlock::sqlite
