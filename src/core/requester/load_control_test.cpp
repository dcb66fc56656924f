// Load control on real engines: sessions lock three rows in random order.
#include "requester/testing/session_application.hpp"

namespace interlock::simulator {
namespace {

using namespace std::chrono_literals;

constexpr NodeId kNodeCount = 4;
constexpr int kSessionCount = 8000;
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
  rows_.make_steps = [make_row_steps = rows_.make_steps] {
    auto steps = make_row_steps();
    steps.emplace(steps.begin(), "table", Mode::CW);
    return steps;
  };
  start_load();
  const LockId table = application_.request_exclusive_lock("table");
  application_.run_for(2s);
  application_.release_lock(table);
  verify_recovery();
  EXPECT_EQ(rows_.retryable_count, 0);
}

// Runs sessions on names of their own, and compares their rate with that before the blockage.
class UnrelatedWorkTest : public ThrashingRecoveryTest {
 protected:
  void SetUp() override {
    application_.start_sessions(unrelated_, kNodeCount, 1ms);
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
  application_.start_sessions(late_group, kNodeCount, 1ms);
  EXPECT_GT(application_.measure_commit_rate(late_group, 0s), 0.9 * initial_rate_);
  EXPECT_LT(late_group.max_first_answer_delay, 5ms);
}

}  // namespace
}  // namespace interlock::simulator
