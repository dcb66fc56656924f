#include "sqlite/last_error_hook.hpp"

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

thread_local std::weak_ptr<LastErrorHook::State> scheduled_hook;

}  // namespace

struct LastErrorHook::State {
  std::mutex mutex;
  sqlite3* connection = nullptr;
  sqlite3_stmt* outer_statement = nullptr;  // It may have been finalized.
  std::pair<int, int> step_counters;
  std::function<void()> callback;  // Empty once it has run, or `connection` may be closed.

  // A virtual table can replace the result code, and the next call then concerns another failure.
  bool is_in_failed_step() const {
    sqlite3_stmt* statement = sqlite3_next_stmt(connection, nullptr);
    while (statement != nullptr && statement != outer_statement) {
      statement = sqlite3_next_stmt(connection, statement);
    }
    return statement != nullptr && get_step_counters(outer_statement) == step_counters;
  }
};

LastErrorHook::LastErrorHook(sqlite3_stmt* outer_statement, std::function<void()> callback)
    : state_(std::make_shared<State>()) {
  state_->connection = sqlite3_db_handle(outer_statement);
  state_->outer_statement = outer_statement;
  state_->step_counters = get_step_counters(outer_statement);
  state_->callback = std::move(callback);
  scheduled_hook = state_;
}

LastErrorHook::~LastErrorHook() {
  const std::lock_guard lock(state_->mutex);
  state_->callback = nullptr;
}

void LastErrorHook::run_if_due() noexcept try {
  const std::shared_ptr<State> state = scheduled_hook.lock();
  if (!state) {
    return;
  }
  std::unique_lock lock(state->mutex);
  if (!state->callback) {
    return;
  }
  const std::optional connection_lock = try_lock_connection(state->connection);
  if (connection_lock && state->is_in_failed_step() &&
      sqlite3_stmt_busy(state->outer_statement) == 0) {
    const std::function<void()> callback = std::exchange(state->callback, nullptr);
    lock.unlock();
    callback();
  }
} catch (const std::exception&) {
  report_current_exception(SQLITE_IOERR, "main");
}

}  // namespace interlock::sqlite
