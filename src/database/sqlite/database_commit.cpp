// The part of DatabaseFile that follows the two phases of SQLite's commit.
#include "sqlite/database_file.hpp"
#include "sqlite/errors.hpp"

namespace interlock::sqlite {

// A commit increments the change counter, and a rollback restores it. An empty file has no counter:
// its commit writes an arbitrary one, and its rollback truncates the file.
void DatabaseFile::record_header_write(std::span<const std::byte> header) {
  written_counter_ = get_change_counter(header);
  has_commit_header_ = written_counter_ != change_counter_ || get_file().get_committed_size() == 0;
  is_cache_stale_ |= is_in_wal_mode(header);  // write_image() changes that mode.
}

// SQLITE_FCNTL_SYNC ends phase one, and also a rollback that has written to the file.
void DatabaseFile::synchronize_file() {
  const bool is_commit = std::exchange(has_commit_header_, false);
  if (commit_state_ == CommitState::deferred) {
    commit_state_ = CommitState::none;
  }
  if (commit_state_ == CommitState::reversible) {
    throw_if_aborted();
    run_serial_operation([this] { get_file().commit_writes(); });
    change_counter_ = written_counter_;
  } else if (commit_state_ == CommitState::irreversible) {
    throw storage::Error(
        storage::ErrorKind::io,
        "the commit is stored, although SQLite has failed to finish it in another file");
  } else if (is_commit) {
    commit_transaction();
  } else if (is_cache_stale_) {
    // An open cursor or the exclusive mode keeps SQLite's cache in use, unless the rollback fails.
    if (connection_.list_running_statements().size() > 1) {
      throw_if_aborted();
    }
    connection_.require_normal_locking_mode(*this);
  }
}

// Only a write reveals a change to a local file that has no journal, or to page 1 of an empty one.
void DatabaseFile::forbid_local_changes(bool includes_journaled_files) {
  guard_local_files();
  if (!local_guard_) {
    return;
  }
  for (const OpenDatabase& other : connection_.list_other_databases(*this)) {
    if (other.is_local_file() && (other.is_writing() || !connection_.is_in_autocommit_mode()) &&
        !other.is_in_wal_mode() &&
        ((includes_journaled_files && !other.commits_earlier) || !other.has_active_journal())) {
      local_guard_->forbid_change(other);
    }
  }
}

// Only its own phase one shows whether an empty file has changed. So the last such shared file
// decides for the earlier ones, and a refusal has nothing to reverse.
void DatabaseFile::commit_transaction() {
  throw_if_aborted();
  std::vector<DatabaseFile*> files = {this};
  for (const OpenDatabase& other : connection_.list_other_databases(*this)) {
    if (!other.commits_earlier && other.is_writing() && other.is_in_wal_mode()) {
      break;  // Its phase one is final, and must not precede a commit that can fail.
    }
    auto* const file = static_cast<DatabaseFile*>(find_file(other.handle));
    // Outside autocommit mode, a backup commits only its destination.
    if (file != nullptr && !other.commits_earlier && other.has_active_journal() &&
        connection_.is_in_autocommit_mode() && file->get_file().get_committed_size() == 0) {
      connection_.require_normal_locking_mode(*file);
      commit_state_ = CommitState::deferred;
      return;
    }
    if (file != nullptr && file->commit_state_ == CommitState::deferred) {
      files.push_back(file);
    }
  }
  std::vector<std::pair<DatabaseFile*, Connection::CommitPlan>> commits;
  for (DatabaseFile* const file : files) {
    file->commit_state_ = CommitState::none;
    commits.emplace_back(file, connection_.prepare_commit(*file, *this));
  }
  // At most one file has changes. It is the last, so that no failure of the others follows it.
  std::ranges::partition(commits, [](const auto& commit) { return !commit.second.has_changes; });
  for (auto& [file, plan] : commits) {
    plan.is_reversible |= file != commits.back().first;
    try {
      file->store_commit(plan);
    } catch (const std::exception&) {
      if (file != this) {
        file->is_cache_stale_ = true;
        file->abort_transaction(std::current_exception());
      }
      throw;
    }
  }
}

void DatabaseFile::store_commit(const Connection::CommitPlan& plan) {
  if (plan.has_changes && plan.is_reversible) {
    forbid_local_changes(/*includes_journaled_files=*/true);
  }
  storage::FileLocks& locks = get_file().get_file_locks();
  std::function<void()> report_move;
  const auto commit = [&] {
    try {
      if (plan.is_reversible) {
        commit_image_reversibly(get_file());
      } else {
        commit_image(get_file(), report_move);
      }
    } catch (const storage::Error& error) {
      // The full disk might also prevent the reversal of the other file's commit.
      if (!plan.is_optional || error.get_kind() != storage::ErrorKind::full) {
        throw;
      }
      get_file().discard_writes();
    }
  };
  if (locks.is_serial_writer()) {
    run_serial_operation(commit);
  } else {
    // An open cursor would continue on SQLite's copies of the pages.
    if (connection_.list_running_statements().size() <= 1) {
      report_move = [this] {
        abort_cause_ = std::make_exception_ptr(storage::Error(
            storage::ErrorKind::conflict, "the commit has renumbered the transaction's pages"));
      };
    }
    locks.lock_for_commit(/*excludes_readers=*/plan.is_reversible);
    commit();
  }
  commit_state_ = plan.is_reversible ? CommitState::reversible : CommitState::irreversible;
  if (local_guard_ && plan.has_changes) {
    local_guard_->record_commit();
  }
  has_uncommitted_writes_ = false;
  change_counter_ = written_counter_;
}

// Stores SQLite's truncation. Without it the file only has unused pages beyond the header's count.
void DatabaseFile::finish_commit() {
  if (commit_state_ == CommitState::deferred) {
    throw storage::Error(storage::ErrorKind::io,
                         "nothing was committed: SQLite has skipped phase one of another database");
  }
  if (std::exchange(commit_state_, CommitState::ended) != CommitState::reversible || abort_cause_) {
    return;
  }
  try {
    run_serial_operation([this] { get_file().commit_writes(); });
  } catch (const std::exception&) {
    abort_transaction(std::current_exception());  // A finished commit must not seem to fail.
    report_current_exception(SQLITE_IOERR_TRUNCATE, options_.name);
  }
}

}  // namespace interlock::sqlite
