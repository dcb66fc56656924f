// Runs the extension inside an instrumented program, which the sanitizers need.
// tests/test_sqlite_usage.py covers its behavior in detail.
#include <sqlite3.h>

#include <thread>

#include "runtime/testing/cluster_fixture.hpp"

namespace interlock::sqlite {
namespace {

class Database {
 public:
  explicit Database(const std::string& uri) {
    sqlite3* handle = nullptr;
    EXPECT_EQ(
        sqlite3_open_v2(uri.c_str(), &handle,
                        SQLITE_OPEN_READWRITE | SQLITE_OPEN_CREATE | SQLITE_OPEN_URI, nullptr),
        SQLITE_OK);
    handle_.reset(handle);
    sqlite3_busy_timeout(handle, std::chrono::milliseconds(kTestTimeout).count());
    sqlite3_enable_load_extension(handle, 1);
  }

  sqlite3* get_handle() { return handle_.get(); }

  // Returns the first column of the last row, or the error message.
  std::string run_script(const std::string& script) {
    std::string result;
    const auto store_row = [](void* output, int, char** values, char**) {
      *static_cast<std::string*>(output) = values[0] != nullptr ? values[0] : "";
      return 0;
    };
    const int code = sqlite3_exec(handle_.get(), script.c_str(), store_row, &result, nullptr);
    return code == SQLITE_OK ? result : sqlite3_errmsg(handle_.get());
  }

 private:
  std::unique_ptr<sqlite3, int (*)(sqlite3*)> handle_{nullptr, sqlite3_close};
};

class ExtensionTest : public JoinedClusterFixture {
 protected:
  ExtensionTest() {
    const auto library = get_interlock_program().parent_path() / "../lib/libinterlock_sqlite.so";
    EXPECT_EQ(Database(":memory:").run_script("SELECT load_extension('" + library.string() + "')"),
              "");
  }

  Database open_database(NodeId node, const std::string& parameters = "") {
    return Database("file:test?vfs=interlock&cache_pages=128&socket=" +
                    config_.nodes[node].socket_file.string() + parameters);
  }
};

TEST_F(ExtensionTest, CommitsInterleavedTransactionsAndReportsAConflict) {
  Database first = open_database(0, "&concurrent=1");
  Database second = open_database(1, "&concurrent=1");
  EXPECT_EQ(first.run_script("CREATE TABLE a(x UNIQUE); CREATE TABLE b(x UNIQUE);"
                             "BEGIN; INSERT INTO a VALUES (randomblob(400000))"),
            "");
  EXPECT_EQ(second.run_script("INSERT INTO b VALUES (randomblob(9000))"), "");
  EXPECT_EQ(first.run_script("COMMIT; BEGIN; SELECT count(*) FROM a"), "1");
  EXPECT_EQ(second.run_script("INSERT INTO b VALUES (randomblob(9000))"), "");
  EXPECT_EQ(first.run_script("DELETE FROM b"), "database is locked");
  EXPECT_EQ(first.run_script("ROLLBACK; DELETE FROM a; PRAGMA page_size=512; VACUUM"), "");
  EXPECT_EQ(second.run_script("SELECT sum(length(x)) FROM b"), "18000");
  EXPECT_EQ(second.run_script("PRAGMA integrity_check"), "ok");
}

TEST_F(ExtensionTest, ReceivesAGrantWhileTheProgramsOwnBusyHandlerSleeps) {
  Database holder = open_database(0);
  Database waiter = open_database(1);
  EXPECT_EQ(holder.run_script("CREATE TABLE a(x); BEGIN IMMEDIATE"), "");
  const auto commit_and_sleep = [](void* database, int call_count) -> int {
    if (call_count == 2) {
      EXPECT_EQ(static_cast<Database*>(database)->run_script("COMMIT"), "");
    }
    constexpr std::chrono::milliseconds kSleepTime(10);
    std::this_thread::sleep_for(kSleepTime);
    return call_count * kSleepTime < kTestTimeout ? 1 : 0;
  };
  sqlite3_busy_handler(waiter.get_handle(), commit_and_sleep, &holder);
  EXPECT_EQ(waiter.run_script("INSERT INTO a VALUES (1)"), "");
}

TEST_F(ExtensionTest, RefusesStatementsAfterAFailureUntilItIsReopened) {
  Database database = open_database(2);
  Database idle = open_database(2);
  EXPECT_EQ(database.run_script("CREATE TABLE a AS SELECT 1 AS x; BEGIN; UPDATE a SET x = 2"), "");
  nodes_.pop_back();
  EXPECT_EQ(database.run_script("COMMIT"), "disk I/O error");
  EXPECT_EQ(database.run_script("SELECT x FROM a"), "disk I/O error");
  nodes_.push_back(get_value(Node::open(config_file_, 2)));
  EXPECT_EQ(database.run_script("SELECT x FROM a"), "disk I/O error");
  EXPECT_EQ(database.run_script("CREATE TEMP TABLE b(x)"), "interrupted");
  EXPECT_EQ(open_database(2).run_script("SELECT x FROM a"), "1");
  EXPECT_EQ(idle.run_script("SELECT x FROM a"), "1");
}

TEST_F(ExtensionTest, ChecksTheWritesOfLocalFiles) {
  for (const std::string journal_mode : {"delete", "wal"}) {
    const std::string path = config_file_.parent_path() / (journal_mode + ".db");
    Database database = open_database(2);
    EXPECT_EQ(database.run_script("CREATE VIRTUAL TABLE IF NOT EXISTS a USING fts5(x)"), "");
    EXPECT_EQ(database.run_script("ATTACH '" + path + "' AS local"), "");
    EXPECT_EQ(database.run_script("PRAGMA local.journal_mode=" + journal_mode), journal_mode);
    EXPECT_EQ(database.run_script("CREATE TABLE local.b AS SELECT count(*) AS x FROM a;"
                                  "BEGIN; UPDATE b SET x = (SELECT count(*) + 1 FROM a)"),
              "");
    nodes_.pop_back();
    EXPECT_EQ(database.run_script("COMMIT"), "disk I/O error");
    nodes_.push_back(get_value(Node::open(config_file_, 2)));
    EXPECT_EQ(Database(path).run_script("SELECT x FROM b"), "0");
  }
}

}  // namespace
}  // namespace interlock::sqlite
