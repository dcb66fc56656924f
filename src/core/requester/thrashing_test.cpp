// Lock thrashing on real engines: sessions lock three rows in random order.
#include "requester/testing/session_application.hpp"
#include "simulator/tests/known_issues.hpp"

namespace interlock::simulator {
namespace {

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
  EXPECT_LT(application.measure_commit_rate(rows, 1s), 0.1 * kOfferedRate);
  EXPECT_EQ(rows.retryable_count, 0);
}

// Unrelated sessions, on names of their own, run throughout each test.
class ThrashingRecoveryTest : public testing::Test {
 protected:
  explicit ThrashingRecoveryTest(std::uint64_t seed = 1) : application_(kNodeCount, seed) {
    application_.start_sessions(unrelated_, kUnrelatedSessionCount, 1ms);
  }

  void start_load() {
    application_.start_sessions(rows_, kSessionCount, kMaxThinkTime);
    application_.run_for(500ms);
  }
  // Within 2 s the rate is back and refusals are rare, after at most one per session.
  void verify_recovery(double expected_rate = kOfferedRate) {
    application_.run_for(2s);
    const int retryable_count = rows_.retryable_count;
    EXPECT_LE(retryable_count, kSessionCount);
    EXPECT_GT(application_.measure_commit_rate(rows_, 0s), 0.9 * expected_rate);
    EXPECT_EQ(rows_.retryable_count, retryable_count);
    EXPECT_EQ(unrelated_.retryable_count, 0);
  }

  SessionApplication application_;
  SessionGroup rows_ = application_.make_row_group({kRowCount});
  int name_count_ = 0;
  SessionGroup unrelated_{
      [this] {
        return Steps{{fmt::format("row/{}", kRowCount * 100 + ++name_count_), Mode::EX}};
      },
      20ms};
};

class SlowHolderTest : public testing::WithParamInterface<int>, public ThrashingRecoveryTest {
 protected:
  SlowHolderTest() : ThrashingRecoveryTest(GetParam()) {}
};
INSTANTIATE_TEST_SUITE_P(Seeds, SlowHolderTest, testing::Range(1, 6));

TEST_P(SlowHolderTest, RecoversWithoutDelayOfUnrelatedWork) {
  rows_.requests_admission = GetParam() % 2 == 0;
  start_load();
  application_.hold_locks({"row/0", "row/1"}, 2s);
  verify_recovery();
  EXPECT_EQ(application_.get_period_count(), 1);
  EXPECT_LT(unrelated_.max_first_answer_delay, 5ms);
}

TEST_F(ThrashingRecoveryTest, AdmitsUnrelatedWorkPromptly) {
  rows_.requests_admission = unrelated_.requests_admission = true;
  start_load();
  application_.hold_locks({"row/0", "row/1"}, 12s);
  EXPECT_EQ(rows_.retryable_count, 0);
  verify_recovery();
  EXPECT_LT(unrelated_.max_first_answer_delay, 50ms);
}

TEST_F(ThrashingRecoveryTest, IdleTransactionsDoNotStopAdmissions) {
  application_.start_sessions(rows_, kSessionCount, 0ms);
  application_.run_for(1500ms);
  SessionGroup idle{
      .make_steps = unrelated_.make_steps, .max_step_time = 24h, .requests_admission = true};
  application_.start_sessions(idle, 5000 * kNodeCount, 0ms);
  application_.run_for(1ms);
  SessionGroup last{
      .make_steps = unrelated_.make_steps, .max_think_time = 24h, .requests_admission = true};
  application_.start_sessions(last, kNodeCount, 0ms);
  application_.run_for(100ms);
  EXPECT_EQ(last.commit_count, 0);
  application_.run_for(1900ms);
  EXPECT_EQ(last.commit_count, kNodeCount);
}

TEST_F(ThrashingRecoveryTest, AdmitsFirstAttemptsAheadOfRetries) {
  application_.start_sessions(rows_, kSessionCount, 0ms);
  application_.run_for(1500ms);
  SessionGroup retries{.make_steps = unrelated_.make_steps,
                       .max_think_time = 24h,
                       .max_step_time = 20ms,
                       .requests_admission = true,
                       .victim_cost = 1};
  unrelated_.requests_admission = true;
  unrelated_.max_first_answer_delay = {};
  application_.start_sessions(retries, 20'000, 0ms);
  application_.run_for(1s);
  EXPECT_GE(retries.commit_count, 20'000);
  EXPECT_GT(retries.max_first_answer_delay, 100ms);
  EXPECT_LT(unrelated_.max_first_answer_delay, 5ms);
}

TEST_F(ThrashingRecoveryTest, RecoversFromBurst) {
  application_.start_sessions(rows_, kSessionCount, 0ms);
  verify_recovery();
}

TEST_F(ThrashingRecoveryTest, RecoversFromBurstWithImmediateRetries) {
  rows_.retries_at_once = true;
  SessionGroup burst = rows_;
  burst.max_think_time = 24h;
  start_load();
  application_.start_sessions(burst, kSessionCount, 0ms);
  EXPECT_GT(application_.measure_commit_rate(rows_, 2s), 0.9 * kOfferedRate);
  EXPECT_GE(burst.commit_count, kSessionCount);
  EXPECT_LT(burst.retryable_count, 10 * kSessionCount);
  EXPECT_EQ(unrelated_.retryable_count, 0);
  EXPECT_LT(unrelated_.max_first_answer_delay, 5ms);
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

TEST_F(ThrashingRecoveryTest, RecoversThroughCrash) {
  start_load();
  application_.hold_locks({"row/0", "row/1"}, 2s);
  application_.run_for(900ms);
  application_.crash_node(3);
  verify_recovery(kOfferedRate * 3 / kNodeCount);
}

TEST_F(ThrashingRecoveryTest, RecoversFromDdl) {
  rows_.make_steps = [make_row_steps = rows_.make_steps] {
    Steps steps = make_row_steps();
    steps.emplace(steps.begin(), "@3/table", Mode::CW);
    return steps;
  };
  start_load();
  application_.hold_locks({"@3/table"}, 2s);
  verify_recovery();
}

TEST_F(ThrashingRecoveryTest, RecoversWithZipfRowsAndDoesNotRelapse) {
  rows_ = application_.make_row_group({.row_count = 400'000, .zipf_exponent = 0.7});
  rows_.max_step_time = 1ms;
  start_load();
  application_.hold_locks({"row/0"}, 4s);
  application_.run_for(2s);
  const int early_retryable_count = rows_.retryable_count;
  EXPECT_GT(application_.measure_commit_rate(rows_, 0s), 0.9 * kOfferedRate);
  const int retryable_count = rows_.retryable_count;
  const int late_count = retryable_count - early_retryable_count;
  expect_bug_only_if_listed("DL-17, in part", late_count > 0.001 * kOfferedRate,
                            fmt::format("late_count={}", late_count));
  EXPECT_LE(retryable_count, kSessionCount / 8);
  for (int second = 3; second < 13; ++second) {
    EXPECT_GT(application_.measure_commit_rate(rows_, 0s), 0.9 * kOfferedRate);
  }
  EXPECT_LE(rows_.retryable_count - retryable_count, 0.001 * kOfferedRate);
  EXPECT_EQ(unrelated_.retryable_count, 0);
  EXPECT_EQ(application_.get_period_count(), 1);
}

// The known remainder of DL-17 misses the limit in about 5% of the schedules, and each change of a
// message gives every seed a new schedule. Without that bug's fix, over half of them miss it.
TEST(ThrashingTest, RefusalsOnZipfRowsEndWithinTwoSecondsInMostSeeds) {
  int miss_count = 0;
  for (std::uint64_t seed = 1; seed <= 6; ++seed) {
    SessionApplication application(kNodeCount, seed);
    SessionGroup rows = application.make_row_group({.row_count = 400'000, .zipf_exponent = 0.7});
    rows.max_step_time = 1ms;
    application.start_sessions(rows, kSessionCount, kMaxThinkTime);
    application.run_for(500ms);
    application.hold_locks({"row/0"}, 4s);
    application.run_for(2s);
    const int early_retryable_count = rows.retryable_count;
    application.measure_commit_rate(rows, 0s);
    miss_count += rows.retryable_count - early_retryable_count > 0.001 * kOfferedRate ? 1 : 0;
  }
  EXPECT_LE(miss_count, 2);
}

TEST_F(ThrashingRecoveryTest, RecoversWithBinaryNames) {
  rows_ = application_.make_row_group(
      {.row_count = 20'000, .rows_per_transaction = 5, .is_hashed = true});
  start_load();
  application_.hold_locks({"row/0", "row/1"}, 2s);
  verify_recovery();
}

TEST_F(ThrashingRecoveryTest, DoesNotAffectRowsThatAreLockedInOrder) {
  rows_ = application_.make_row_group({.row_count = kRowCount, .is_sorted = true});
  rows_.requests_admission = true;
  start_load();
  std::vector<LockId> locks;
  for (int row = kRowCount - 100; row < kRowCount; ++row) {
    locks.push_back(application_.request_exclusive_lock(fmt::format("row/{}", row)));
  }
  EXPECT_LT(application_.measure_commit_rate(rows_, 2s), 0.1 * kOfferedRate);
  for (const LockId lock : locks) {
    application_.release_lock(lock);
  }
  EXPECT_GT(application_.measure_commit_rate(rows_, 1s), 0.9 * kOfferedRate);
  EXPECT_LT(rows_.max_first_answer_delay, 5ms);
  application_.disconnect_disk(3s);
  EXPECT_GT(application_.measure_commit_rate(rows_, 1s), 0.9 * kOfferedRate);
  EXPECT_EQ(application_.get_period_count(), 0);
}

TEST_F(ThrashingRecoveryTest, FewSessionsThatDeadlockConstantlyDelayNoUnrelatedWork) {
  SessionGroup hot_rows = application_.make_row_group({40});
  hot_rows.max_think_time = 1ms;
  unrelated_.requests_admission = true;
  application_.start_sessions(hot_rows, 300, 100ms);
  application_.run_for(1500ms);
  EXPECT_LT(unrelated_.max_first_answer_delay, 5ms);
}

}  // namespace
}  // namespace interlock::simulator
