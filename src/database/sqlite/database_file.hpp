// A connection's main database file on the shared disk.
#pragma once

#include <atomic>
#include <exception>

#include "sqlite/connection.hpp"
#include "sqlite/database_image.hpp"
#include "sqlite/file_methods.hpp"
#include "sqlite/file_names.hpp"
#include "sqlite/last_error_hook.hpp"
#include "sqlite/local_file_guard.hpp"

namespace interlock::sqlite {

struct DatabaseOptions {
  std::string name;
  std::filesystem::path socket_path;
  bool may_create = false;
  // Raises the commit rate on disjoint pages, but programs must retry after a conflict.
  // See journal/sqlite-concurrency.md.
  bool is_concurrent = false;
  std::size_t cache_size = storage::StoreOptions().cache_size;
};

// One transaction of the SharedFile lasts from SQLite's SHARED lock to its release. SHARED,
// RESERVED and EXCLUSIVE are the three steps of storage::FileLocks. SQLite serializes the calls.
//
// Invariants:
//   1. Only raise_lock() fails with SQLITE_BUSY, and it has then changed nothing.
//   2. Any other failure aborts the transaction, which can then neither read nor commit.
//   3. A serial transaction has no conflict, and so never fails with SQLITE_BUSY_SNAPSHOT.
//   4. A commit gets its locks and space in phase one. It is stored once no other file can fail, in
//      a call whose error SQLite reports, and is never reversed.
//   5. A transaction reads and commits only while all its shared files have their locks.
//   6. After SQLITE_IOERR, no statement on a shared file succeeds in the same SQL transaction.
//   7. A failure that SQLite discards ends no SQL transaction, unless the outer statement fails
//   too.
//   8. No failure causes a rollback after which SQLite would keep an uncommitted schema.
class DatabaseFile : public File {
 public:
  // `path` is the argument of xOpen.
  DatabaseFile(const char* path, DatabaseOptions options);
  ~DatabaseFile() override;

  std::size_t read_bytes(std::uint64_t offset, std::span<std::byte> buffer) override;
  void write_bytes(std::uint64_t offset, std::span<const std::byte> bytes) override;
  void truncate_bytes(std::uint64_t size) override;
  std::uint64_t get_size() override;
  void raise_lock(int level) override;
  void lower_lock(int level) override;
  int control_file(int operation, void* argument) override;
  int handle_exception(int io_code) noexcept override;
  int handle_journal_exception(int io_code) noexcept;

  // Inside a busy handler that a DatabaseFile has invoked, sleeps until its lock is granted or
  // `duration` has passed. Otherwise returns false at once.
  static bool sleep_in_lock_wait(std::chrono::microseconds duration);

 private:
  struct Attachment;

  enum class CommitState : std::uint8_t {
    none,
    optional,  // Only the initial page 1 is written. Phase two tries to store it.
    prepared,  // Phase one is over, and another file may still fail.
    stored,
    ended,  // Phase two is over, and SQLite is about to unlock the file.
  };

  storage::SharedFile& get_file();
  std::uint64_t count_free_frames();
  void attach_to_node();
  void begin_transaction();
  void take_locks(int level);
  bool must_ignore_lock_failure() const;
  void lock_writer();
  void exclude_commits();
  void end_transaction();
  void verify_locks() const;
  void verify_other_files();
  bool roll_back_in_schema_load();
  void reset_schemas() const;
  void record_io_error(int code);
  void record_failed_release(sqlite3_stmt* release, int code);
  int take_pending_failure(int DatabaseFile::*member = &DatabaseFile::pending_failure_code_);
  void end_failed_transaction(const Connection::Activity& activity);
  int report_failure(int io_code);
  bool may_have_changed_schema() const;
  bool would_keep_uncommitted_schema() const;
  void prevent_partial_commit();
  void record_rollback();
  void record_rollback_of_all_files();
  int replace_discarded_code(int code);
  void restore_extended_codes();
  bool schedule_table_list_failure();
  void fail_table_list();

  // database_commit.cpp
  void record_header_write(std::span<const std::byte> header);
  void update_change_state();
  void synchronize_file(const char* super_journal_path);
  void commit_transaction(const char* super_journal_path);
  void prepare_commit(bool may_renumber);
  void store_commit();
  void cancel_commit();
  void finish_commit();
  void store_initial_page();
  void install_vacuum_limit();
  unsigned limit_vacuum(unsigned page_count, unsigned free_page_count, unsigned page_size) noexcept;

  void run_without_lock(const std::function<void()>& operation);
  void run_page_access(const std::function<void()>& operation);
  void run_serial_operation(const std::function<void()>& operation);
  int handle_pragma(void* argument);
  void prepare_full_scan(bool needs_snapshot);
  void prepare_integrity_check();
  void load_snapshot();
  void abort_transaction(std::exception_ptr cause);
  void throw_if_aborted() const;
  bool should_keep_waiting(std::chrono::nanoseconds wait_time);

  const char* const path_;
  Connection connection_;
  const JournalRegistration journal_registration_;
  const DatabaseOptions options_;
  std::unique_ptr<Attachment> attachment_;
  int lock_level_ = SQLITE_LOCK_NONE;
  bool are_commits_excluded_ = false;  // Those of other connections.
  std::exception_ptr abort_cause_;
  std::uint32_t change_counter_ = 0;   // As SQLite reads it.
  std::uint32_t written_counter_ = 0;  // As SQLite last wrote it.
  SchemaCookie schema_cookie_;
  // A virtual table may have kept the state of a failed call, so SQLite must open it again.
  bool has_unusable_table_ = false;
  CommitState commit_state_ = CommitState::none;
  bool has_commit_header_ = false;  // SQLite has written page 1 for a commit, and not restored it.
  bool is_cache_stale_ = false;     // SQLite's copies of the pages may differ from the stored ones.
  bool are_page_versions_known_ = false;  // To the SharedFile, for all of those copies.
  // The result of a failure whose SQL transaction may still be open.
  int pending_failure_code_ = SQLITE_OK;
  // The same after a constructor has reported it. Failing each read would fail each retry too.
  int pending_write_failure_code_ = SQLITE_OK;
  int unreported_rollback_code_ = SQLITE_OK;  // That transaction has changed no persistent file.
  std::optional<LastErrorHook> last_error_hook_;
  bool are_extended_codes_suspended_ = false;  // Only in an aborted transaction.
  bool was_lock_busy_ = false;  // SQLite may be repeating the call under its busy handler.
  // The statement that was refused RESERVED in the previous transaction.
  std::optional<std::string> refused_sql_;
  // How long a lock request of the running call stays queued before the busy handler is asked.
  std::chrono::nanoseconds min_wait_time_{};
  bool is_in_serial_operation_ = false;
  bool was_exclusive_refused_ = false;  // In this write transaction.
  bool has_uncommitted_writes_ = false;
  bool has_auto_vacuum_ = false;  // In the page 1 that SQLite last wrote.
  bool expects_full_scan_ = false;
  std::atomic<bool> has_released_locks_ = false;  // Before SQLite's transaction has ended.
  std::optional<LocalFileGuard> local_guard_;     // In a transaction.
};

}  // namespace interlock::sqlite
