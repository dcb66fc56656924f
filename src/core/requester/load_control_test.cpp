// Load control on real engines: sessions lock three rows in random order.
#include "requester/testing/session_application.hpp"

namespace interlock::simulator {
namespace {

using namespace std::chrono_literals;

constexpr NodeId kNodeCount = 4;
constexpr int kSessionCount = 8000;
constexpr int kUnrelatedSessionCount = 16;
constexpr int kRowCount = 6000;
constexpr Duration kMaxThinkTime = 1s;
constexpr double kOfferedRate = 2.0 * kSessionCount;  // Transactions per second.

TEST(ThrashingTest, CollapsesWithoutLoadControl) {
  SessionApplication application(kNodeCount, 1, false);
  SessionGroup rows = application.make_row_group({kRowCount});
  application.start_sessions(rows, kSessionCount, kMaxThinkTime);
  EXPECT_GT(application.measure_commit_rate(rows, 1s), 0.9 * kOfferedRate);
  application.hold_locks({"row/0", "row/1"}, 2s);
  const int initial_count = rows.commit_count;
  application.run_for(500ms);
  EXPECT_LT(rows.commit_count - initial_count, 0.1 * kOfferedRate);
}

class ThrashingRecoveryTest : public testing::Test {
 protected:
  void start_load() {
    application_.start_sessions(rows_, kSessionCount, kMaxThinkTime);
    application_.run_for(500ms);
  }
  void add_table_lock() {
    rows_.make_steps = [make_row_steps = rows_.make_steps] {
      Steps steps = make_row_steps();
      steps.emplace(steps.begin(), "@3/table", Mode::CW);
      return steps;
    };
  }
  void verify_recovery() {
    application_.run_for(1s);
    const int retryable_count = rows_.retryable_count;
    EXPECT_GT(application_.measure_commit_rate(rows_, 0s), 0.9 * kOfferedRate);
    EXPECT_EQ(rows_.retryable_count, retryable_count);
    EXPECT_EQ(rows_.late_retryable_count, 0);
  }

  SessionApplication application_{kNodeCount, 1};
  SessionGroup rows_ = application_.make_row_group({kRowCount});
};

TEST_F(ThrashingRecoveryTest, RecoversFromSlowHolder) {
  start_load();
  application_.hold_locks({"row/0", "row/1"}, 2s);
  verify_recovery();
}

TEST_F(ThrashingRecoveryTest, BoundsDelayBehindVerySlowHolder) {
  start_load();
  application_.hold_locks({"row/0", "row/1"}, 12s);
  verify_recovery();
  EXPECT_GT(rows_.retryable_count, 0);
  EXPECT_LT(rows_.max_first_answer_delay, 5100ms);
}

// The waiters that withhold the credit may be waiting for those PR locks.
TEST_F(ThrashingRecoveryTest, DoesNotDelayHoldersOfReadLocks) {
  int seat_count = 0;
  SessionGroup readers{
      [&] {
        return Steps{{"train", Mode::PR}, {fmt::format("seat/{}", ++seat_count % 20), Mode::EX}};
      },
      24h};
  const LockId train = application_.request_exclusive_lock("train");
  SessionGroup waiters{[] { return Steps{{"fare", Mode::PR}}; }, 24h};
  application_.request_exclusive_lock("fare");
  application_.run_for(100ms);
  application_.start_sessions(readers, 1000, 0ms);
  application_.start_sessions(waiters, 1000, 0ms);
  start_load();
  application_.request_exclusive_lock("row/0");
  ASSERT_LT(application_.measure_commit_rate(rows_, 2s), 0.1 * kOfferedRate);
  application_.release_lock(train);
  application_.run_for(100ms);
  EXPECT_EQ(readers.commit_count, 1000);
}

TEST_F(ThrashingRecoveryTest, RecoversFromBurst) {
  application_.start_sessions(rows_, kSessionCount, 0ms);
  verify_recovery();
  EXPECT_EQ(rows_.retryable_count, 0);
}

TEST_F(ThrashingRecoveryTest, RecoversFromPause) {
  start_load();
  application_.pause_node(3, 700ms);
  verify_recovery();
}

TEST_F(ThrashingRecoveryTest, RecoversFromDiskOutage) {
  start_load();
  application_.disconnect_disk(3s);
  verify_recovery();
}

TEST_F(ThrashingRecoveryTest, RecoversFromDdl) {
  add_table_lock();
  start_load();
  application_.hold_locks({"@3/table"}, 2s);
  verify_recovery();
  EXPECT_EQ(rows_.retryable_count, 0);
}

TEST_F(ThrashingRecoveryTest, RecoversWithZipfRows) {
  rows_ = application_.make_row_group({.row_count = 400'000, .zipf_exponent = 0.7});
  rows_.max_step_time = 1ms;
  start_load();
  application_.hold_locks({"row/0"}, 2s);
  verify_recovery();
}

TEST_F(ThrashingRecoveryTest, RecoversWithBinaryNamesAndOneQueuePerSession) {
  rows_ = application_.make_row_group(
      {.row_count = 20'000, .rows_per_transaction = 5, .is_hashed = true});
  rows_.queue_count = kSessionCount / kNodeCount;
  start_load();
  application_.hold_locks({"row/0", "row/1"}, 2s);
  verify_recovery();
}

TEST_F(ThrashingRecoveryTest, DoesNotDelayRowsThatAreLockedInOrder) {
  rows_ = application_.make_row_group({.row_count = kRowCount, .is_sorted = true});
  start_load();
  std::vector<LockId> locks;
  for (int row = kRowCount - 100; row < kRowCount; ++row) {
    locks.push_back(application_.request_exclusive_lock(fmt::format("row/{}", row)));
  }
  EXPECT_LT(application_.measure_commit_rate(rows_, 2s), 0.1 * kOfferedRate);
  for (const LockId lock : locks) {
    application_.release_lock(lock);
  }
  verify_recovery();
  EXPECT_EQ(rows_.retryable_count, 0);
  EXPECT_LT(rows_.max_first_answer_delay, 5ms);
}

TEST_F(ThrashingRecoveryTest, RefusesNoOrderedTransactionInDiskOutage) {
  rows_ = application_.make_row_group({.row_count = kRowCount, .is_sorted = true});
  start_load();
  application_.disconnect_disk(3s);
  verify_recovery();
  EXPECT_EQ(rows_.retryable_count, 0);
}

// The first lock of each transaction is on a table, so no withheld grant blocks a request.
class WithheldGrantTest : public ThrashingRecoveryTest {
 protected:
  void SetUp() override {
    add_table_lock();
    start_load();
    row_ = application_.request_exclusive_lock("row/0");
    EXPECT_LT(application_.measure_commit_rate(rows_, 2s), 0.1 * kOfferedRate);
  }

  LockId row_ = LockId::none;
};

TEST_F(WithheldGrantTest, IsDeliveredAfterStall) {
  application_.release_lock(row_);
  verify_recovery();
  EXPECT_EQ(rows_.retryable_count, 0);
  EXPECT_GT(rows_.max_first_answer_delay, 1s);
}

TEST_F(WithheldGrantTest, SurvivesCrashOfMaster) {
  application_.crash_node(3);
  application_.run_for(1s);
  application_.release_lock(row_);
  EXPECT_GT(application_.measure_commit_rate(rows_, 1s), 0.9 * kOfferedRate * 3 / kNodeCount);
  EXPECT_EQ(rows_.retryable_count, 0);
}

TEST_F(WithheldGrantTest, DoesNotBlockLaterDdl) {
  SessionGroup ddl{[] { return Steps{{"@3/table", Mode::EX}}; }, 24h};
  application_.start_sessions(ddl, 1, 0ms);
  application_.run_for(100ms);
  application_.release_lock(row_);
  verify_recovery();
  EXPECT_EQ(ddl.commit_count, 1);
}

// Runs sessions on names of their own, and compares their rate with that before the blockage.
class UnrelatedWorkTest : public ThrashingRecoveryTest {
 protected:
  void SetUp() override {
    application_.start_sessions(unrelated_, kUnrelatedSessionCount, 1ms);
    initial_rate_ = application_.measure_commit_rate(unrelated_, 0s);
  }

  int name_count_ = 0;
  SessionGroup unrelated_{
      [this] { return std::vector{std::pair(fmt::format("own/{}", ++name_count_), Mode::EX)}; },
      4ms};
  int initial_rate_ = 0;
};

TEST_F(UnrelatedWorkTest, IsNotDelayedByWaitersThatBlockNobody) {
  application_.request_exclusive_lock("table");
  SessionGroup waiters{[this] {
    ++name_count_;
    return std::vector<std::pair<std::string, Mode>>{
        {fmt::format("own/{}", name_count_), Mode::EX},
        {"table", name_count_ % 2 == 0 ? Mode::CW : Mode::EX}};
  }};
  application_.start_sessions(waiters, 20000, 1s);
  EXPECT_GT(application_.measure_commit_rate(unrelated_, 200ms), 0.95 * initial_rate_);
  EXPECT_LT(unrelated_.max_first_answer_delay, 5ms);
  EXPECT_LT(waiters.max_first_answer_delay, 5ms);
}

TEST_F(UnrelatedWorkTest, IsNotDelayedByFewSessionsThatDeadlockConstantly) {
  SessionGroup hot_rows = application_.make_row_group({40});
  hot_rows.max_think_time = 1ms;
  application_.start_sessions(hot_rows, 300, 100ms);
  EXPECT_GT(application_.measure_commit_rate(unrelated_, 200ms), 0.95 * initial_rate_);
  EXPECT_LT(unrelated_.max_first_answer_delay, 5ms);
}

TEST_F(ThrashingRecoveryTest, KeepsOrderOfOneNodesRequestsForOneName) {
  const LockId row = application_.request_exclusive_lock("row/0");
  start_load();
  application_.run_for(2s);
  std::deque<SessionGroup> groups;
  const auto has_committed = [](const SessionGroup& group) { return group.commit_count > 0; };
  for (int count = 0; count < 30; ++count) {
    groups.push_back({[] { return std::vector{std::pair(std::string("seat"), Mode::EX)}; }, 24h});
    application_.start_sessions(groups.back(), 1, 0ms);
  }
  for (int step = 0; step < 10'000; ++step) {
    application_.run_for(100us);
    ASSERT_TRUE(std::ranges::is_partitioned(groups, has_committed));
  }
  application_.release_lock(row);
  application_.run_for(1s);
  EXPECT_TRUE(std::ranges::all_of(groups, has_committed));
}

TEST_F(UnrelatedWorkTest, ContinuesBesideThrottledSessions) {
  application_.request_exclusive_lock("row/0");
  start_load();
  EXPECT_LT(application_.measure_commit_rate(rows_, 2s), 0.1 * kOfferedRate);
  EXPECT_GT(application_.measure_commit_rate(unrelated_, 0s), 0.9 * initial_rate_);
}

TEST_F(UnrelatedWorkTest, DoesNotPreventRecovery) {
  start_load();
  application_.hold_locks({"row/0", "row/1"}, 8s);
  verify_recovery();
}

TEST_F(UnrelatedWorkTest, StartsBesideThrottledSessions) {
  application_.request_exclusive_lock("row/0");
  start_load();
  EXPECT_LT(application_.measure_commit_rate(rows_, 2s), 0.1 * kOfferedRate);
  SessionGroup late_group{unrelated_.make_steps, unrelated_.max_think_time};
  application_.start_sessions(late_group, kUnrelatedSessionCount, 1ms);
  EXPECT_GT(application_.measure_commit_rate(late_group, 0s), 0.9 * initial_rate_);
  EXPECT_LT(late_group.max_first_answer_delay, 5ms);
}

TEST_F(UnrelatedWorkTest, ContinuesWithLongThinkTimes) {
  SessionGroup slow_group{unrelated_.make_steps};
  application_.start_sessions(slow_group, 2000, 1s);
  start_load();
  application_.hold_locks({"row/0"}, 3s);
  verify_recovery();
  EXPECT_LT(slow_group.max_first_answer_delay, 5ms);
  EXPECT_EQ(slow_group.retryable_count, 0);
}

// Requests locks on one node, all at one instant.
class BurstTest : public testing::Test {
 protected:
  static constexpr std::uint32_t kMaxUnansweredCount = 10'000;

  void SetUp() override {
    cluster_.start_cluster();
    cluster_.take_events(0);
  }

  TransactionHandle begin_transaction() {
    return cluster_.call_engine(0, [](Engine& engine) { return engine.begin_transaction({}); })
        ->handle;
  }
  Result<LockId> request_lock(TransactionHandle transaction, std::string_view name,
                              Mode mode = Mode::PR) {
    return cluster_.call_engine(0, [&](Engine& engine) {
      return engine.request_lock(
          {.transaction = transaction, .name = name, .mode = mode, .target = {.queue = 1}});
    });
  }
  std::vector<LockId> collect_answered_locks(Duration duration) {
    cluster_.get_scheduler().run_for(duration);
    std::vector<LockId> locks;
    for (const EngineEvent& event : cluster_.take_events(0)) {
      if (event.event.type != EventType::failed) {
        locks.push_back(event.event.lock);
      }
    }
    return locks;
  }

  SimulatedCluster cluster_{
      {.node_count = 1,
       .engine = {.limits = {.max_unanswered_request_count = kMaxUnansweredCount}}}};
};

TEST_F(BurstTest, PacesTransactionsWithSeveralRequests) {
  constexpr int kTransactionCount = 2000;
  constexpr int kLargeRequestCount = 2000;
  for (int index = 0; index <= kTransactionCount; ++index) {
    const TransactionHandle transaction = begin_transaction();
    for (int row = 0; row < (index < kTransactionCount ? 2 : kLargeRequestCount); ++row) {
      ASSERT_TRUE(request_lock(transaction, fmt::format("row/{}/{}", index, row)).is_ok());
    }
  }
  const std::size_t early_count = collect_answered_locks(5ms).size();
  EXPECT_LT(early_count, 500);
  EXPECT_EQ(early_count % 2, 0);
  EXPECT_EQ(early_count + collect_answered_locks(100ms).size(),
            2 * kTransactionCount + kLargeRequestCount);
}

TEST_F(BurstTest, KeepsOrderOfInterleavedRequests) {
  for (int count = 0; count < 128; ++count) {  // These take all credit.
    ASSERT_TRUE(request_lock(begin_transaction(), "first").is_ok());
  }
  collect_answered_locks(0ms);
  std::vector<TransactionHandle> transactions(2000);
  std::ranges::generate(transactions, [this] { return begin_transaction(); });
  std::vector<LockId> expected_locks;
  for (const std::string_view name : {"first", "second"}) {
    for (const TransactionHandle transaction : transactions) {
      const Mode mode = expected_locks.size() % 500 == 0 ? Mode::PW : Mode::EX;
      expected_locks.push_back(*request_lock(transaction, name, mode));
    }
    std::ranges::reverse(transactions);
  }
  EXPECT_EQ(collect_answered_locks(100ms), expected_locks);
}

TEST_F(BurstTest, CountsThrottledRequestsAsUnanswered) {
  std::uint32_t accepted_count = 0;
  for (std::uint32_t count = 0; count < 2 * kMaxUnansweredCount; ++count) {
    accepted_count +=
        request_lock(begin_transaction(), fmt::format("row/{}", count)).is_ok() ? 1 : 0;
  }
  EXPECT_EQ(accepted_count - cluster_.take_events(0).size(), kMaxUnansweredCount);
}

}  // namespace
}  // namespace interlock::simulator
