// Short timeouts, flow control, and the name index of large transactions.
#include <gtest/gtest.h>

#include <ctime>

#include "simulator/scenario/scripted_cluster.hpp"

namespace interlock::simulator {
namespace {

constexpr std::string_view kRow = "@2/row";
constexpr NodeId kRemoteMaster = 2;

class RequesterTest : public testing::Test {
 protected:
  explicit RequesterTest(const RequesterLimits& limits = {})
      : cluster_(
            {.node_count = 3,
             .engine = {.limits = limits, .policy = {.placement = Placement::directory_node}}}) {}

  ClientLock& request_row(NodeId node, Mode mode, const RequestOptions& options = {}) {
    return cluster_.request_lock(cluster_.begin_transaction(node), kRow, mode, options);
  }
  Statistics get_statistics(NodeId node) { return cluster_.get_engine(node).get_statistics(); }
  // Returns the time until the pending request of `lock` ends with a timeout.
  Duration measure_timeout(const ClientLock& lock) {
    const TrueTime start_time = cluster_.get_scheduler().get_time();
    EXPECT_EQ(cluster_.wait_for_outcome(lock), StatusCode::timeout);
    return cluster_.get_scheduler().get_time() - start_time;
  }

  ScriptedCluster cluster_;
  Client& client_ = cluster_.get_client();
};

class LockLimitTest : public RequesterTest {
 protected:
  LockLimitTest() : RequesterTest({.max_lock_count = 1}) {}
};

TEST_F(LockLimitTest, CountsNoEndedRequestThatAwaitsItsAnswer) {
  const auto request_lock = [this] { return client_.request_lock(0, nullptr, kRow, Mode::EX); };
  ClientLock* const lock = request_lock();
  ASSERT_NE(lock, nullptr);
  EXPECT_EQ(request_lock(), nullptr);
  client_.cancel_request(*lock);
  ASSERT_EQ(cluster_.get_engine(0).get_lock_count(), 1U);
  EXPECT_NE(request_lock(), nullptr);
}

class ShortTimeoutTest : public RequesterTest, public testing::WithParamInterface<Duration> {};

INSTANTIATE_TEST_SUITE_P(Timeouts, ShortTimeoutTest, testing::Values(0ns, 1ns, 10us));

TEST_P(ShortTimeoutTest, GrantsFreeLockAndConversion) {
  ClientLock& lock = request_row(0, Mode::PR, {.timeout = GetParam()});
  ASSERT_EQ(cluster_.wait_for_outcome(lock), StatusCode::ok);
  client_.request_conversion(lock, Mode::PW, {.timeout = GetParam()});
  EXPECT_EQ(cluster_.wait_for_outcome(lock), StatusCode::ok);
  client_.request_at_least(*lock.transaction, kRow, Mode::EX, {.timeout = GetParam()});
  EXPECT_EQ(cluster_.wait_for_outcome(lock), StatusCode::ok);
}

TEST_P(ShortTimeoutTest, FailsBlockedLockAndConversionAfterOneRoundTrip) {
  cluster_.wait_for_outcome(request_row(1, Mode::PR));
  EXPECT_LT(measure_timeout(request_row(0, Mode::EX, {.timeout = GetParam()})), 1ms);
  ClientLock& lock = cluster_.acquire_lock(cluster_.begin_transaction(0), kRow, Mode::PR);
  client_.request_conversion(lock, Mode::EX, {.timeout = GetParam()});
  EXPECT_LT(measure_timeout(lock), 1ms);
}

TEST_P(ShortTimeoutTest, FailsWhileMasterIsSilent) {
  cluster_.get_injector().pause_node(kRemoteMaster, 400ms);
  EXPECT_LE(measure_timeout(request_row(0, Mode::EX, {.timeout = GetParam()})),
            GetParam() == 0ns ? 251ms : 21ms);
}

TEST_F(RequesterTest, ZeroTimeoutNeitherQueuesNorNotifies) {
  const ClientLock& holder = cluster_.acquire_lock(cluster_.begin_transaction(1), kRow, Mode::EX);
  measure_timeout(request_row(0, Mode::EX, {.timeout = 0ns}));
  EXPECT_EQ(cluster_.wait_for_outcome(request_row(0, Mode::EX, {.no_wait = true, .timeout = 0ns})),
            StatusCode::conflict);
  cluster_.run_for(10ms);
  EXPECT_TRUE(holder.blocked_modes.empty());
  EXPECT_EQ(get_statistics(0).queued_count, 0);
}

class SmallWindowTest : public RequesterTest {
 protected:
  SmallWindowTest() : RequesterTest({.max_unanswered_request_count = 4, .request_window = 1}) {}
};

TEST_F(SmallWindowTest, RunningTransactionWithAttachedLockPassesFullWindow) {
  ClientLock& cached_lock = *client_.request_lock(0, nullptr, "@2/page", Mode::PR);
  ClientTransaction& transaction = cluster_.begin_transaction(0);
  cluster_.acquire_lock(transaction, "@2/first", Mode::EX);
  client_.attach_lock(transaction, cached_lock);
  request_row(0, Mode::CR);
  const ClientLock& backlogged_lock = request_row(0, Mode::CR);

  cluster_.acquire_lock(transaction, "@2/second", Mode::EX);

  EXPECT_TRUE(backlogged_lock.is_pending());
}

TEST_F(SmallWindowTest, RunningTransactionDoesNotPassOverdueRequestForSameName) {
  ClientTransaction& transaction = cluster_.begin_transaction(0);
  cluster_.acquire_lock(transaction, "@2/first", Mode::EX);
  cluster_.get_injector().cut_links(get_node_bit(0), get_node_bit(kRemoteMaster), false, 300ms);
  cluster_.request_lock(cluster_.begin_transaction(0), "@2/other", Mode::EX);
  const ClientLock& backlogged_lock = request_row(0, Mode::EX);
  cluster_.run_for(250ms);

  const ClientLock& later_lock = cluster_.request_lock(transaction, kRow, Mode::EX);

  cluster_.run_for(500ms);
  EXPECT_EQ(backlogged_lock.outcome, StatusCode::ok);
  EXPECT_TRUE(later_lock.is_pending());
}

TEST_F(SmallWindowTest, BackloggedRequestsCountAsUnanswered) {
  int accepted_count = 0;
  for (int count = 0; count < 10; ++count) {
    accepted_count +=
        client_.request_lock(0, &cluster_.begin_transaction(0), kRow, Mode::CR) != nullptr ? 1 : 0;
  }
  EXPECT_EQ(accepted_count, 4);
}

// Each search is compared with the client's own list of locks, of which many are equal.
TEST_F(RequesterTest, LargeTransactionFindsItsStrongestLock) {
  Random random(1);
  ClientTransaction& transaction = cluster_.begin_transaction(0);
  const auto draw_name = [&] { return fmt::format("page/{}", random.draw_bits() % 20); };
  const auto draw_mode = [&] { return random.draw_choice({Mode::NL, Mode::CR, Mode::PR}); };
  const auto draw_lock = [&] {
    return transaction.locks[random.draw_bits() % transaction.locks.size()];
  };
  for (int step = 0; step < 600; ++step) {
    cluster_.acquire_lock(transaction, draw_name(), draw_mode());
    ClientLock& converted_lock = *draw_lock();
    client_.request_conversion(converted_lock, draw_mode());
    cluster_.wait_for_outcome(converted_lock);
    if (transaction.locks.size() > 60) {
      client_.release_lock(*draw_lock());
    }
    const Resource& resource = *draw_lock()->model->resource;
    std::optional<Mode> expected_mode;
    for (const Lock* lock : resource.locks) {
      expected_mode = std::max(expected_mode, lock->held_mode);
    }
    const Result<HoldResult> result = cluster_.call_engine(0, [&](Engine& engine) {
      return engine.request_at_least(
          {.transaction = transaction.started.handle, .name = resource.name});
    });
    ASSERT_EQ(result->prior_mode, expected_mode) << "step=" << step;
  }
}

Duration read_thread_cpu_time() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
}

// The bound is the CPU time of 500 requests. An index that is built by the first search takes that
// of over 10,000.
TEST(LargeTransactionTest, FirstSearchDoesNotVisitEveryLock) {
  constexpr int kLockCount = 100'000;
  SimulatedCluster cluster({.node_count = 1});
  cluster.start_cluster();
  cluster.call_engine(0, [&](Engine& engine) {
    const TransactionHandle transaction = engine.begin_transaction({})->handle;
    const Duration start_time = read_thread_cpu_time();
    for (int number = 0; number < kLockCount; ++number) {
      EXPECT_TRUE(
          engine.request_lock({transaction, fmt::format("row/{}", number), Mode::EX}).is_ok());
    }
    const Duration search_time = read_thread_cpu_time();
    EXPECT_EQ(engine.request_at_least({transaction, "row/77", Mode::PR})->prior_mode, Mode::EX);
    EXPECT_LT((read_thread_cpu_time() - search_time).count(),
              (search_time - start_time).count() / 200);
    return true;
  });
}

}  // namespace
}  // namespace interlock::simulator
