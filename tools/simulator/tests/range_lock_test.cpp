// Range locks in the schedules that random seeds reach only rarely.
#include <gmock/gmock.h>

#include "simulator/tests/takeover_fixture.hpp"

namespace interlock::simulator {
namespace {

class RangeLockTest : public TakeoverTest {
 protected:
  ClientLock& request_range(ClientTransaction& transaction, const std::string& name,
                            std::int64_t begin, std::int64_t end, Mode mode = Mode::EX,
                            const RequestOptions& options = {}) {
    ClientLock& lock = *client_.request_lock(get_node(transaction.owner), &transaction, name, mode,
                                             options, false, make_integer_range(begin, end));
    cluster_.run_for(5ms);
    return lock;
  }
  ClientLock& request_range(NodeId node, std::int64_t begin, std::int64_t end, Mode mode = Mode::EX,
                            const RequestOptions& options = {}) {
    return request_range(cluster_.begin_transaction(node), name_, begin, end, mode, options);
  }
};

TEST_F(RangeLockTest, FailedMasterRetainsOnlyItsOwnRanges) {
  request_range(kFailingNode, 3, 7);
  const ClientLock& survivor = request_range(1, 7, 9);
  const ClientLock& waiter = request_range(2, 6, 7);
  const MemberId failed_member = crash_node();

  EXPECT_EQ(survivor.outcome, StatusCode::ok);
  EXPECT_EQ(request_range(2, 0, 3).outcome, StatusCode::ok);
  EXPECT_EQ(request_range(2, 8, 9, Mode::CR, {.no_wait = true}).outcome, StatusCode::conflict);
  EXPECT_EQ(request_range(2, 9, 12, Mode::EX, {.fail_if_retained = true}).outcome, StatusCode::ok);
  EXPECT_EQ(request_range(2, 4, 5, Mode::PR, {.fail_if_retained = true}).outcome,
            StatusCode::conflict);
  const auto retained_locks = client_.list_retained_locks(0, failed_member);
  cluster_.run_for(20ms);
  EXPECT_THAT(*retained_locks,
              testing::ElementsAre(testing::Field(&RetainedLock::range, make_integer_range(3, 7))));
  EXPECT_FALSE(waiter.outcome);

  recover_member(failed_member);
  EXPECT_EQ(waiter.outcome, StatusCode::ok);
}

TEST_F(RangeLockTest, PausedMasterDelaysOnlyOverlappingRequests) {
  request_range(kFailingNode, 3, 7);
  pause_and_demote_node(250ms);

  EXPECT_EQ(request_range(1, 7, 9).outcome, StatusCode::ok);
  EXPECT_FALSE(request_range(2, 2, 4).outcome);
}

TEST_F(RangeLockTest, QueuedRequestOfPausedMasterDelaysOnlyOverlappingWaiters) {
  ClientLock& overlapping_holder = request_range(1, 0, 3);
  ClientLock& disjoint_holder = request_range(1, 6, 9);
  request_range(kFailingNode, 0, 3, Mode::CR);
  const ClientLock& overlapping_waiter = request_range(2, 0, 3, Mode::CR);
  const ClientLock& disjoint_waiter = request_range(2, 6, 9);
  pause_and_demote_node(250ms);

  client_.release_lock(overlapping_holder);
  client_.release_lock(disjoint_holder);
  cluster_.run_for(10ms);
  EXPECT_FALSE(overlapping_waiter.outcome);
  EXPECT_EQ(disjoint_waiter.outcome, StatusCode::ok);
}

TEST_F(RangeLockTest, LongRecoveryRefusesOnlyRequestsThatWaitForIt) {
  request_range(kFailingNode, 0, 2);
  const MemberId failed_member = crash_node();
  cluster_.run_for(9s);
  ClientLock& holder = request_range(1, 7, 9);
  const ClientLock& overlapping_waiter = request_range(2, 1, 4);
  const ClientLock& indirect_waiter = request_range(2, 3, 5);
  const ClientLock& disjoint_waiter = request_range(2, 7, 9);
  cluster_.run_for(2s);

  EXPECT_EQ(overlapping_waiter.outcome, StatusCode::retryable);
  EXPECT_EQ(indirect_waiter.outcome, StatusCode::retryable);
  EXPECT_FALSE(disjoint_waiter.outcome);
  client_.release_lock(holder);
  EXPECT_EQ(cluster_.wait_for_outcome(disjoint_waiter), StatusCode::ok);
  recover_member(failed_member);
}

TEST_F(RangeLockTest, HandoverKeepsOrderAmongOverlappingWaiters) {
  ClientLock& holder = request_range(0, 0, 3);
  ClientLock& first_waiter = request_range(1, 2, 5);
  const ClientLock& second_waiter = request_range(2, 4, 7);
  injector_.hand_over_and_leave(kFailingNode);
  cluster_.wait_until([&] { return cluster_.get_master(holder) == 0; });
  cluster_.wait_until_stable();

  EXPECT_EQ(request_range(0, 7, 9).outcome, StatusCode::ok);
  EXPECT_FALSE(second_waiter.outcome);
  client_.release_lock(holder);
  EXPECT_EQ(cluster_.wait_for_outcome(first_waiter), StatusCode::ok);
  EXPECT_FALSE(second_waiter.outcome);
  client_.release_lock(first_waiter);
  EXPECT_EQ(cluster_.wait_for_outcome(second_waiter), StatusCode::ok);
}

TEST_F(RangeLockTest, CycleNeedsOverlappingRanges) {
  ClientTransaction& first = cluster_.begin_transaction(0);
  ClientTransaction& second = cluster_.begin_transaction(1);
  ClientTransaction& third = cluster_.begin_transaction(2);
  request_range(first, name_, 0, 3);
  request_range(second, name_, 3, 6);
  request_range(third, name_, 6, 9);
  const ClientLock& first_wait = request_range(first, name_, 5, 6);
  const ClientLock& second_wait = request_range(second, name_, 8, 9);
  cluster_.run_for(2s);
  EXPECT_FALSE(first_wait.outcome || second_wait.outcome);

  const ClientLock& third_wait = request_range(third, name_, 2, 3);
  cluster_.run_for(200ms);
  const std::array outcomes{first_wait.outcome, second_wait.outcome, third_wait.outcome};
  EXPECT_EQ(std::ranges::count(outcomes, StatusCode::deadlock), 1);
}

TEST_F(RangeLockTest, CycleRunsThroughWaiterThatOverlapsBothRanges) {
  ClientTransaction& holder = cluster_.begin_transaction(0);
  request_range(holder, name_, 0, 3);
  const ClientLock& bridge = request_range(1, 2, 6);
  const ClientLock& last_request = request_range(holder, name_, 5, 9);
  cluster_.run_for(200ms);

  EXPECT_NE(bridge.outcome == StatusCode::deadlock, last_request.outcome == StatusCode::deadlock);
}

TEST_F(RangeLockTest, OrphanKeepsItsRangeThroughKeeperFailure) {
  cluster_.wait_for_outcome(request_range(1, 3, 7, Mode::EX, {.persistent = true}));
  const MemberId failed_member = crash_node(1);
  recover_member(failed_member);
  const MemberId keeper = cluster_.get_member(0);
  injector_.crash_node(0, true);
  cluster_.run_for(1s);
  client_.complete_recovery(2, keeper);
  cluster_.wait_until_stable();

  EXPECT_EQ(request_range(2, 7, 9).outcome, StatusCode::ok);
  EXPECT_EQ(request_range(2, 6, 7, Mode::CR, {.no_wait = true}).outcome, StatusCode::conflict);
  constexpr RequestOptions kAdoption{.persistent = true, .adopt_orphan = true};
  EXPECT_EQ(cluster_.wait_for_outcome(request_range(2, 3, 6, Mode::EX, kAdoption)),
            StatusCode::conflict);
  EXPECT_EQ(cluster_.wait_for_outcome(request_range(2, 3, 7, Mode::EX, kAdoption)), StatusCode::ok);
}

}  // namespace
}  // namespace interlock::simulator
