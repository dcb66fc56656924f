// Runs a callback after SQLite has handled a failure, and before it returns to the program.
#pragma once

#include <functional>
#include <memory>

#include "sqlite/api.hpp"

namespace interlock::sqlite {

// After SQLITE_IOERR or SQLITE_CANTOPEN, SQLite's only later call to a VFS is xGetLastError of that
// of `main`, on the same thread.
class LastErrorHook {
 public:
  struct State;

  // `outer_statement` is running or being prepared on this thread. `callback` runs at most once,
  // while that statement is not running, and not after the current step has returned.
  LastErrorHook(sqlite3_stmt* outer_statement, std::function<void()> callback);
  LastErrorHook(const LastErrorHook&) = delete;
  LastErrorHook& operator=(const LastErrorHook&) = delete;
  ~LastErrorHook();

  // Call it in each xGetLastError.
  static void run_if_due() noexcept;

 private:
  const std::shared_ptr<State> state_;
};

}  // namespace interlock::sqlite
