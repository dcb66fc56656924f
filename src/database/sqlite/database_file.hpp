// A connection's main database file on the shared disk.
#pragma once

#include "sqlite/connection.hpp"
#include "sqlite/database_image.hpp"
#include "sqlite/file_methods.hpp"
#include "sqlite/file_names.hpp"
#include "sqlite/schema_scan.hpp"
#include "sqlite/statements.hpp"
#include "sqlite/transaction_state.hpp"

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
//   6. After a failure of the node, the disk or TMPDIR, no statement of the connection succeeds.
//   7. No transaction on a database with a virtual table is concurrent.
//   8. SQLite reads its cache only after verify_cache(), which needs the locks and a valid lease.
class DatabaseFile : public File {
 public:
  // `path` is the argument of xOpen.
  DatabaseFile(const char* path, DatabaseOptions options);
  ~DatabaseFile() override;

  std::size_t read_bytes(std::uint64_t offset, std::span<std::byte> buffer) override;
  void write_bytes(std::uint64_t offset, std::span<const std::byte> bytes) override;
  void truncate_bytes(std::uint64_t size) override;
  std::uint64_t get_size() override;
  void verify_cache() override;
  void raise_lock(int level) override;
  void lower_lock(int level) override;
  int control_file(int operation, void* argument) override;
  int handle_exception(int io_code) noexcept override;
  // Whether the file has no transaction, or one with its locks and a valid lease. Never waits.
  bool is_cache_protected() const;
  // verify_cache() outside a call from SQLite's pager. Returns false after a failure.
  bool try_verify_cache() noexcept;
  // Returns SQLITE_OK if a local file of the connection may be locked or written now. `is_change`
  // says that the write could not be rolled back together with this file after a crash.
  int check_local_access(bool is_change) noexcept;

  // Inside a busy handler that a DatabaseFile has invoked, sleeps until its lock is granted or
  // `duration` has passed. Otherwise returns false at once.
  static bool sleep_in_lock_wait(std::chrono::microseconds duration);

 private:
  struct Attachment;

  // What earlier calls have left for the next transaction.
  struct Hints {
    std::optional<std::string> refused_writer_sql;  // The statement that was refused RESERVED.
    std::optional<std::string> refused_reader_sql;  // The first one that was refused SHARED.
    bool expects_full_scan = false;
    bool has_failed_release = false;
  };

  // How a lock request of the running call waits.
  struct WaitPolicy {
    std::chrono::nanoseconds min_wait_time{};
    bool asks_busy_handler = true;  // After that time.
  };

  storage::SharedFile& get_file();
  const storage::LockClient& get_lock_client();
  std::uint64_t count_free_frames();
  void attach_to_node();
  void begin_transaction();
  void lock_shared(const Activity& activity, Locking locking);
  void join_open_transaction();
  bool needs_serial_locks(const Activity& activity) const;
  void lock_writer();
  void lock_exclusive();
  void exclude_commits();
  void end_transaction();
  void verify_lease();
  void require_fetch_calls();
  void handle_mapping_limit(sqlite3_int64& limit);
  void run_without_lock(const std::function<void()>& operation);
  void run_page_access(const std::function<void()>& operation);
  void run_serial_operation(const std::function<void()>& operation);
  int handle_pragma(void* argument);
  void prepare_full_scan(bool needs_snapshot);
  void load_snapshot();
  bool should_keep_waiting(std::chrono::nanoseconds wait_time);

  // database_failure.cpp
  int report_failure(int io_code) noexcept;
  int report_lock_refusal(const storage::Error& error, int io_code);
  int disable_connection(int code);
  void record_failed_commit();
  void end_failed_release();
  void verify_locks();
  void verify_other_files();
  void abort_transaction(std::exception_ptr cause);
  void throw_if_aborted() const;

  // database_commit.cpp
  void record_header_write(std::span<const std::byte> header);
  void synchronize_file(const char* super_journal_path);
  void commit_transaction(const char* super_journal_path);
  void prepare_commit(bool may_renumber);
  void prepare_serial_commit();
  void store_commit();
  void cancel_commit();
  void finish_commit();
  void store_initial_page();
  void install_vacuum_limit();
  unsigned limit_vacuum(unsigned page_count, unsigned free_page_count, unsigned page_size) noexcept;

  Connection connection_;
  const JournalRegistration journal_registration_;
  const DatabaseOptions options_;
  std::unique_ptr<Attachment> attachment_;
  std::exception_ptr failure_;  // It has disabled the connection, and is never cleared.
  TransactionState transaction_;
  Hints hints_;
  WaitPolicy wait_policy_;
  bool has_fetch_calls_ = false;
  CacheState cache_state_ = CacheState::unversioned;
  std::uint32_t change_counter_ = 0;   // As SQLite reads it.
  std::uint32_t written_counter_ = 0;  // As SQLite last wrote it.
  SchemaCookie schema_cookie_;
  SchemaScan schema_scan_;
};

}  // namespace interlock::sqlite
