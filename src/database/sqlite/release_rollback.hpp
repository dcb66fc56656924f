// Ends the SQL transaction of an outermost RELEASE that has failed with SQLITE_IOERR.
#pragma once

#include <functional>
#include <memory>

#include "sqlite/api.hpp"

namespace interlock::sqlite {

// SQLite rolls the files back, and then leaves autocommit mode again. Its only later call to a VFS
// is xGetLastError, on the same thread and before sqlite3_step() returns.
class ReleaseRollback {
 public:
  struct State;

  // `release` is running on this thread. `roll_back` runs at most once, inside the same step.
  ReleaseRollback(sqlite3_stmt* release, std::function<void()> roll_back);
  ReleaseRollback(const ReleaseRollback&) = delete;
  ReleaseRollback& operator=(const ReleaseRollback&) = delete;
  ~ReleaseRollback();

  // Call it in each xGetLastError.
  static void run_if_due() noexcept;

 private:
  const std::shared_ptr<State> state_;
};

}  // namespace interlock::sqlite
