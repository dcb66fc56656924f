// The part of DatabaseFile that follows the two phases of SQLite's commit.
#include "sqlite/database_file.hpp"
#include "sqlite/errors.hpp"
#include "sqlite/super_journal.hpp"

namespace interlock::sqlite {

// A commit increments the change counter, and a rollback restores it. An empty file has no counter:
// its commit writes an arbitrary one, and its rollback truncates the file.
void DatabaseFile::record_header_write(std::span<const std::byte> header) {
  connection_.protect_temporary_rollbacks();
  written_counter_ = get_change_counter(header);
  if (transaction_.phase != WritePhase::stored) {
    const bool is_commit =
        written_counter_ != change_counter_ || get_file().get_committed_size() == 0;
    transaction_.phase = is_commit ? WritePhase::committing : WritePhase::none;
  }
  if (is_in_wal_mode(header)) {
    cache_state_ = CacheState::stale;  // write_image() changes that mode.
  }
}

// SQLITE_FCNTL_SYNC ends phase one, and also a rollback that has written to the file.
void DatabaseFile::synchronize_file(const char* super_journal_path) {
  connection_.protect_temporary_rollbacks();
  if (transaction_.phase == WritePhase::stored) {
    throw storage::Error(
        storage::ErrorKind::io,
        "the commit is stored, although SQLite has failed to finish it in another file");
  }
  if (transaction_.phase == WritePhase::committing) {
    transaction_.phase = WritePhase::none;
    commit_transaction(super_journal_path);
  }
}

// SQLite reports the errors of phase two only without a super-journal. With one, its deletion is
// the last call that can fail the commit.
void DatabaseFile::commit_transaction(const char* super_journal_path) {
  throw_if_aborted();
  const Connection::CommitPlan plan = connection_.plan_commit(*this);
  if (plan.is_optional) {
    transaction_.phase = WritePhase::optional;
    return;
  }
  // An open cursor would continue on SQLite's copies of the pages, and a later file could not
  // verify the locks of this one.
  try {
    prepare_commit(/*may_renumber=*/!plan.has_later_write &&
                   count_running_statements(connection_.get_handle()) <= 1);
  } catch (const storage::Error& error) {
    if (error.get_kind() == storage::ErrorKind::full &&
        !connection_.get_database(*this).is_main() && has_auto_vacuum(read_header(get_file()))) {
      install_vacuum_limit();
    }
    // Free space would not help if a later file has changed too, which only its writes reveal.
    if (error.get_kind() == storage::ErrorKind::full && plan.has_later_write) {
      connection_.flush_caches();
      connection_.plan_commit(*this);
    }
    throw;
  }
  transaction_.phase = WritePhase::prepared;
  const bool can_defer =
      super_journal_path == nullptr ||
      schedule_phase_two(super_journal_path, connection_.get_database(*this).handle);
  if (!plan.has_later_write || !can_defer) {
    store_commit();
  }
}

void DatabaseFile::prepare_commit(bool may_renumber) {
  storage::FileLocks& locks = get_file().get_file_locks();
  if (locks.is_serial_writer()) {
    prepare_serial_commit();
    return;
  }
  std::function<void()> report_move;
  if (may_renumber) {
    report_move = [this] {
      cache_state_ = CacheState::stale;
      transaction_.abort_cause = std::make_exception_ptr(storage::Error(
          storage::ErrorKind::conflict, "the commit has renumbered the transaction's pages"));
    };
  }
  locks.lock_for_commit();
  prepare_image_commit(get_file(), report_move);
}

// The commit excludes every reader of the database, so it does not wait long for free locks.
void DatabaseFile::prepare_serial_commit() {
  constexpr auto kLockLimitTimeout = std::chrono::seconds(2);
  const auto deadline = std::chrono::steady_clock::now() + kLockLimitTimeout;
  const storage::LockClient& client = get_lock_client();
  bool is_first_refusal = true;  // It halves this connection's cache.
  run_serial_operation([&] {
    const std::uint64_t refusal_count = client.get_limit_refusal_count();
    try {
      prepare_image_commit(get_file(), /*report_move=*/{});
    } catch (const storage::Error& error) {
      if (is_lock_refusal(error) && client.get_limit_refusal_count() != refusal_count &&
          !std::exchange(is_first_refusal, false) && std::chrono::steady_clock::now() >= deadline) {
        throw storage::Error(storage::ErrorKind::full,
                             "the commit needs a lock for each changed page, and the node has "
                             "reached max_lock_count");
      }
      throw;
    }
  });
}

void DatabaseFile::store_commit() {
  get_file().store_commit();
  schema_cookie_.record_commit(get_file().get_header_commit_id());
  transaction_.phase = WritePhase::stored;
  change_counter_ = written_counter_;
}

void DatabaseFile::cancel_commit() {
  cancel_phase_two(*this);
  if (transaction_.phase == WritePhase::prepared || transaction_.phase == WritePhase::optional) {
    transaction_.phase = WritePhase::none;
    get_file().cancel_commit();
  }
}

void DatabaseFile::finish_commit() {
  if (transaction_.phase == WritePhase::prepared) {
    throw_if_aborted();
    store_commit();
  } else if (transaction_.phase == WritePhase::optional) {
    store_initial_page();
  } else if (transaction_.phase != WritePhase::stored) {
    throw_if_aborted();  // The transaction may have read only cached pages, and changed none.
    verify_locks();
  }
  transaction_.phase = WritePhase::ended;
}

// If it fails, the database stays empty, which equals the result.
void DatabaseFile::store_initial_page() {
  // A prepared commit holds a log segment, and possibly the last free space.
  for (DatabaseFile* const other : connection_.list_shared_files()) {
    if (other->transaction_.phase == WritePhase::prepared) {
      try {
        other->finish_commit();
      } catch (const std::exception&) {
        other->abort_transaction(std::current_exception());
        throw;
      }
    }
  }
  try {
    throw_if_aborted();
    prepare_commit(/*may_renumber=*/false);
    store_commit();
  } catch (const storage::Error& error) {
    cache_state_ = CacheState::stale;
    if (error.get_kind() != storage::ErrorKind::full) {
      abort_transaction(std::current_exception());
    }
  }
}

// It replaces the program's callback.
void DatabaseFile::install_vacuum_limit() {
  const auto get_vacuum_count = [](void* connection, const char* schema, unsigned page_count,
                                   unsigned free_page_count, unsigned page_size) {
    sqlite3_file* handle = nullptr;
    sqlite3_file_control(static_cast<sqlite3*>(connection), schema, SQLITE_FCNTL_FILE_POINTER,
                         &handle);
    File* const file = find_file(handle);
    return file == nullptr ? free_page_count
                           : static_cast<DatabaseFile*>(file)->limit_vacuum(
                                 page_count, free_page_count, page_size);
  };
  sqlite3_autovacuum_pages(connection_.get_handle(), get_vacuum_count, connection_.get_handle(),
                           nullptr);
}

// Returns how many free pages a commit with auto_vacuum=FULL removes. It logs each page that it
// moves, and that page's parent. What may not fit into the log is left to later commits.
unsigned DatabaseFile::limit_vacuum(unsigned page_count, unsigned free_page_count,
                                    unsigned page_size) noexcept try {
  const auto is_writing_file = [](const OpenDatabase& other) {
    return other.is_persistent() && other.is_writing();
  };
  if (free_page_count == 0 ||
      (!connection_.get_database(*this).has_active_journal() &&
       std::ranges::any_of(connection_.list_other_databases(*this), is_writing_file))) {
    return 0;  // An unchanged file must not prevent the commit of another.
  }
  const std::uint64_t frames_per_move =
      2 * storage::divide_rounding_up(page_size, storage::kPageSize);
  const std::uint64_t frame_count =
      frames_per_move * std::min(free_page_count, page_count - free_page_count);
  if (frame_count <= storage::kSegmentSize / 2) {
    return free_page_count;
  }
  const std::uint64_t free_frame_count = count_free_frames();
  if (frame_count <= free_frame_count) {
    return free_page_count;
  }
  // A deletion at the end of the file moves nothing, and fits only with a whole vacuum. SQLite
  // cannot flush a file after its phase one, after which only a temporary one has changed pages.
  const auto prevents_flush = [](const OpenDatabase& other) {
    return other.commits_earlier && other.is_writing() &&
           is_temporary_path(sqlite3_db_filename(other.connection, other.schema));
  };
  if (!had_free_pages(get_file())) {
    std::uint64_t move_count = 0;
    if (std::ranges::none_of(connection_.list_other_databases(*this), prevents_flush)) {
      connection_.flush_caches();
      throw_if_aborted();
      run_page_access([&] {
        move_count = count_used_pages(get_file(), page_count - free_page_count + 1, page_count);
      });
    }
    if (frames_per_move * move_count <= free_frame_count) {
      return free_page_count;
    }
  }
  return free_frame_count / 2 / frames_per_move;
} catch (const std::exception&) {
  abort_transaction(std::current_exception());
  return free_page_count;
}

}  // namespace interlock::sqlite
