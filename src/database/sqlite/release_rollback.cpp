#include "sqlite/release_rollback.hpp"

#include <mutex>
#include <utility>

#include "sqlite/connection.hpp"
#include "sqlite/errors.hpp"

namespace interlock::sqlite {
namespace {

// The first rises when a statement starts, and the second when its step returns.
std::pair<int, int> get_step_counters(sqlite3_stmt* statement) {
  return {sqlite3_stmt_status(statement, SQLITE_STMTSTATUS_RUN, 0),
          sqlite3_stmt_status(statement, SQLITE_STMTSTATUS_VM_STEP, 0)};
}

thread_local std::weak_ptr<ReleaseRollback::State> scheduled_rollback;

}  // namespace

struct ReleaseRollback::State {
  std::mutex mutex;
  sqlite3* connection = nullptr;
  sqlite3_stmt* release = nullptr;  // It may have been finalized.
  std::pair<int, int> step_counters;
  std::function<void()> roll_back;  // Empty once it has run, or `connection` may be closed.

  // A virtual table can replace the result code, and the next call then concerns another failure.
  bool is_in_failed_step() const {
    sqlite3_stmt* statement = sqlite3_next_stmt(connection, nullptr);
    while (statement != nullptr && statement != release) {
      statement = sqlite3_next_stmt(connection, statement);
    }
    return statement != nullptr && get_step_counters(release) == step_counters;
  }
};

ReleaseRollback::ReleaseRollback(sqlite3_stmt* release, std::function<void()> roll_back)
    : state_(std::make_shared<State>()) {
  state_->connection = sqlite3_db_handle(release);
  state_->release = release;
  state_->step_counters = get_step_counters(release);
  state_->roll_back = std::move(roll_back);
  scheduled_rollback = state_;
}

ReleaseRollback::~ReleaseRollback() {
  const std::lock_guard lock(state_->mutex);
  state_->roll_back = nullptr;
}

void ReleaseRollback::run_if_due() noexcept try {
  const std::shared_ptr<State> state = scheduled_rollback.lock();
  if (!state) {
    return;
  }
  std::unique_lock lock(state->mutex);
  if (!state->roll_back) {
    return;
  }
  const std::optional connection_lock = try_lock_connection(state->connection);
  if (connection_lock && state->is_in_failed_step() && sqlite3_stmt_busy(state->release) == 0) {
    const std::function<void()> roll_back = std::exchange(state->roll_back, nullptr);
    lock.unlock();
    roll_back();
  }
} catch (const std::exception&) {
  report_current_exception(SQLITE_IOERR, "main");
}

}  // namespace interlock::sqlite
