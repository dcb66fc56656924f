// No try-lock conflicts with a lock whose release was acknowledged, even after a failure.
#include "simulator/tests/takeover_fixture.hpp"

namespace interlock::simulator {
namespace {

using ReleaseVisibilityTest = TakeoverTest;

TEST_F(ReleaseVisibilityTest, MasterAcknowledgesItsOwnReleaseAfterItsWitness) {
  ClientLock& lock = acquire_lock(kFailingNode, name_, Mode::EX);
  cluster_.get_network().hold_link(kFailingNode, 0);
  client_.release_lock(lock, {.acknowledge = true});
  cluster_.run_for(20ms);
  // The record of a released lock lasts until the acknowledgement.
  EXPECT_EQ(cluster_.get_engine(kFailingNode).get_lock_count(), 1);
  cluster_.get_network().release_link(kFailingNode, 0);
  cluster_.run_for(20ms);
  EXPECT_EQ(cluster_.get_engine(kFailingNode).get_lock_count(), 0);
}

TEST_F(ReleaseVisibilityTest, FailedNodesIdleDelegationCausesNoConflict) {
  const std::string remote_name = make_name(1, 2);
  obtain_delegation(kFailingNode, remote_name, Mode::CW);
  client_.release_lock(acquire_lock(kFailingNode, remote_name, Mode::CW), {.acknowledge = true});
  const MemberId member = crash_node();
  EXPECT_EQ(cluster_.try_lock(0, remote_name, Mode::EX), StatusCode::retryable);
  injector_.demote_node(1);
  cluster_.run_for(200ms);
  EXPECT_EQ(cluster_.try_lock(0, remote_name, Mode::EX), StatusCode::retryable);
  client_.complete_recovery(0, member);
  cluster_.run_for(200ms);
  EXPECT_EQ(cluster_.try_lock(0, remote_name, Mode::EX), StatusCode::ok);
}

TEST_F(ReleaseVisibilityTest, SurvivorsIdleDelegationBesideFailedNodesCausesNoConflict) {
  const std::string remote_name = make_name(1, 2);
  obtain_delegation(kFailingNode, remote_name, Mode::CW);
  crash_node();
  obtain_delegation(0, remote_name, Mode::CW);
  EXPECT_EQ(cluster_.try_lock(1, remote_name, Mode::EX), StatusCode::retryable);
}

TEST_F(ReleaseVisibilityTest, FailedNodesUnusedPrefetchCausesNoConflict) {
  const std::array names{name_, make_name(1, 2)};
  for (const std::string& name : names) {
    client_.prefetch_lock(cluster_.get_member(kFailingNode), name, Mode::EX);
  }
  cluster_.run_for(5ms);
  crash_node();
  for (const std::string& name : names) {
    EXPECT_EQ(cluster_.try_lock(0, name, Mode::EX), StatusCode::retryable) << name;
    EXPECT_EQ(cluster_.wait_for_outcome(request_lock(0, name, Mode::EX, {.timeout = 0ms})),
              StatusCode::retryable);
    EXPECT_EQ(
        cluster_.wait_for_outcome(request_lock(0, name, Mode::EX, {.fail_if_retained = true})),
        StatusCode::conflict);
  }
}

// The master ends the retained locks in slices, after their departure has left its view.
TEST_F(ReleaseVisibilityTest, RecoveredNodesUnusedPrefetchCausesNoConflict) {
  for (int index = 0; index < 1000; ++index) {
    request_unchecked_lock(1, fmt::format("@1/{}", index), Mode::EX);
  }
  const std::string remote_name = make_name(1, 2);
  client_.prefetch_lock(cluster_.get_member(kFailingNode), remote_name, Mode::EX);
  cluster_.run_for(5ms);
  client_.complete_recovery(0, crash_node());
  cluster_.wait_until(
      [this] { return cluster_.get_engine(1).get_membership().get_view().departures.empty(); });
  EXPECT_NE(cluster_.try_lock(1, remote_name, Mode::EX), StatusCode::conflict);
}

TEST_F(ReleaseVisibilityTest, PrefetchedReleaseThatNeverArrivesCausesNoConflict) {
  const std::string remote_name = make_name(1, 2);
  ClientLock& lock = acquire_lock(kFailingNode, remote_name, Mode::EX);
  client_.prefetch_release(lock);
  cluster_.run_for(5ms);
  cluster_.get_network().hold_link(kFailingNode, 1);
  client_.release_lock(lock, {.acknowledge = true});
  cluster_.run_for(5ms);
  ASSERT_EQ(cluster_.get_engine(kFailingNode).get_lock_count(), 0);
  crash_node();
  EXPECT_EQ(cluster_.try_lock(0, remote_name, Mode::EX), StatusCode::retryable);
}

// Its other lock is never restored, so its witness records stay in force.
TEST_F(ReleaseVisibilityTest, ReleaseThatASuccessorHasAcknowledgedCausesNoConflict) {
  ClientLock& lock = acquire_lock(kFailingNode, name_, Mode::EX);
  acquire_lock(kFailingNode, make_name(kFailingNode, 1), Mode::EX);
  cluster_.get_network().hold_link(kFailingNode, 0);
  demote_node();
  client_.release_lock(lock, {.acknowledge = true});
  cluster_.run_for(5ms);
  cluster_.get_network().hold_link(1, kFailingNode);
  step_link(kFailingNode, 0,
            [this] { return cluster_.get_engine(kFailingNode).get_lock_count() == 1; });
  crash_node();
  EXPECT_EQ(cluster_.try_lock(0, name_, Mode::EX), StatusCode::retryable);
}

TEST_F(ReleaseVisibilityTest, FailedNodesHeldLockCausesConflict) {
  const std::array names{name_, make_name(1, 2)};
  for (const std::string& name : names) {
    acquire_lock(kFailingNode, name, Mode::EX);
  }
  crash_node();
  for (const std::string& name : names) {
    EXPECT_EQ(cluster_.try_lock(0, name, Mode::EX), StatusCode::conflict) << name;
  }
}

}  // namespace
}  // namespace interlock::simulator
