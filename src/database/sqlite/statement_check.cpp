#include "sqlite/statement_check.hpp"

#include <algorithm>
#include <array>
#include <atomic>
#include <span>

#include "sqlite/database_file.hpp"
#include "sqlite/errors.hpp"
#include "sqlite/statements.hpp"

namespace interlock::sqlite {
namespace {

// Each program starts with Init and a Goto, at which SQLite calls the handler if that is due.
constexpr int kProgressInterval = 2;
constexpr std::size_t kMaxDatabaseCount = 127;  // SQLITE_MAX_ATTACHED is at most 125.

// It has no destructor, since a program may run statements while its thread exits.
struct ThreadCheckState {
  // The trace callback has checked the start of this connection's executing statement, which has
  // not returned to the program since.
  sqlite3* traced_handle = nullptr;
  const void* traced_statement = nullptr;
  // The shared files of listed_handle, while file_list_generation equals listed_generation.
  sqlite3* listed_handle = nullptr;
  std::uint64_t listed_generation = 0;
  std::size_t file_count = 0;
  std::array<DatabaseFile*, kMaxDatabaseCount> files{};
};

std::atomic<std::uint64_t> file_list_generation;
constinit thread_local ThreadCheckState check_state;

std::span<DatabaseFile* const> get_shared_files(sqlite3* handle) {
  ThreadCheckState& state = check_state;
  const std::uint64_t generation = file_list_generation.load(std::memory_order_relaxed);
  if (state.listed_handle != handle || state.listed_generation != generation) [[unlikely]] {
    Connection connection;
    connection.set_handle(static_cast<void*>(&handle));
    const std::vector<DatabaseFile*> files = connection.list_shared_files();
    std::ranges::copy(files, state.files.begin());
    state.file_count = files.size();
    state.listed_handle = handle;
    state.listed_generation = generation;
  }
  return std::span(state.files).first(state.file_count);
}

// Returns false, after it has reported the cause, if the executing statement must fail.
// `statement` is null if it is unknown.
bool may_use_caches(sqlite3* handle, sqlite3_stmt* statement) noexcept try {
  const std::span files = get_shared_files(handle);
  // try_verify_cache() may run a busy handler, which may use another connection.
  return std::ranges::all_of(files, &DatabaseFile::is_cache_protected) ||
         count_running_statements(handle) <= 1 ||
         (statement != nullptr ? is_transaction_control(statement)
                               : !may_interrupt_statement(handle)) ||
         std::ranges::all_of(std::vector(files.begin(), files.end()),
                             &DatabaseFile::try_verify_cache);
} catch (const std::exception& error) {
  report_error(SQLITE_INTERRUPT, "main", error.what());
  return false;
}

// A nested statement and a trigger, whose text is a comment, share the check of their statement.
int handle_trace_event(unsigned type, void* argument, void* subject, void* text) noexcept {
  auto* const handle = static_cast<sqlite3*>(argument);
  auto* const statement = static_cast<sqlite3_stmt*>(subject);
  ThreadCheckState& state = check_state;
  if (type != SQLITE_TRACE_STMT) {
    state.traced_handle = statement == state.traced_statement ? nullptr : state.traced_handle;
  } else if (text != sqlite3_sql(statement)) {
    return 0;
  } else if (may_use_caches(handle, statement)) {
    state.traced_handle = handle;
    state.traced_statement = statement;
  } else {
    sqlite3_interrupt(handle);
  }
  return 0;
}

// Nothing tells the start of an untraced statement from the next step of a cursor.
int check_untraced_progress(void* argument) noexcept {
  auto* const handle = static_cast<sqlite3*>(argument);
  return check_state.traced_handle == handle || may_use_caches(handle, nullptr) ? 0 : 1;
}

}  // namespace

void install_statement_check(sqlite3* handle) {
  sqlite3_trace_v2(handle, SQLITE_TRACE_STMT | SQLITE_TRACE_ROW | SQLITE_TRACE_PROFILE,
                   handle_trace_event, handle);
  sqlite3_progress_handler(handle, kProgressInterval, check_untraced_progress, handle);
}

void invalidate_file_lists() noexcept { ++file_list_generation; }

}  // namespace interlock::sqlite
