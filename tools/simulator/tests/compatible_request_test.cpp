// A new request that conflicts with no holder and no queued request is granted on arrival.
#include "simulator/tests/takeover_fixture.hpp"

namespace interlock::simulator {
namespace {

// An index build holds name_ in PR.
class CompatibleRequestTest : public TakeoverTest {
 protected:
  bool is_granted_locally(NodeId node) {
    ClientLock& lock = request_lock(node, name_, Mode::CR);
    const bool is_granted = lock.outcome == StatusCode::ok;
    client_.release_lock(lock);
    return is_granted;
  }

  ClientLock& index_build_ = acquire_lock(0, name_, Mode::PR);
};

TEST_F(CompatibleRequestTest, PassesWriterButNotConflictingRequest) {
  queue_lock(1, name_, Mode::CW);
  EXPECT_TRUE(is_granted_at_once(2, name_, Mode::CR));
  EXPECT_EQ(cluster_.try_lock(2, name_, Mode::CR), StatusCode::ok);
  EXPECT_FALSE(is_granted_at_once(2, name_, Mode::PR));
  queue_lock(1, name_, Mode::EX);
  EXPECT_FALSE(is_granted_at_once(2, name_, Mode::CR));
}

TEST_F(CompatibleRequestTest, RecallsOnlyConflictingDelegations) {
  obtain_delegation(1, name_, Mode::PR);
  obtain_delegation(2, name_, Mode::CR);
  queue_lock(0, name_, Mode::CW);
  EXPECT_FALSE(is_granted_at_once(1, name_, Mode::PR));
  EXPECT_TRUE(is_granted_locally(2));
  queue_lock(0, name_, Mode::EX);
  EXPECT_FALSE(is_granted_at_once(2, name_, Mode::CR));
}

TEST_F(CompatibleRequestTest, OffersDelegationWhileWriterWaits) {
  const ClientLock& writer = queue_lock(1, name_, Mode::CW);
  obtain_delegation(2, name_, Mode::CR);
  EXPECT_TRUE(is_granted_locally(2));
  client_.release_lock(index_build_);
  EXPECT_EQ(cluster_.wait_for_outcome(writer), StatusCode::ok);
  EXPECT_TRUE(is_granted_locally(2));
}

TEST_F(CompatibleRequestTest, PassesDeferredWriterButNotDeferredConflict) {
  obtain_delegation(1, name_, Mode::PR);
  injector_.pause_node(1, 200ms);
  request_lock(0, name_, Mode::CW);
  cluster_.run_for(5ms);
  EXPECT_TRUE(is_granted_at_once(2, name_, Mode::CR));
  EXPECT_FALSE(is_granted_at_once(2, name_, Mode::PR));
}

TEST_F(CompatibleRequestTest, PassesWritersThatQueueWhileResourceIsFrozen) {
  queue_lock(1, name_, Mode::CW);
  injector_.pause_node(kFailingNode, 300ms);
  const ClientLock& reader = request_lock(2, name_, Mode::CR);
  const ClientLock& later_writer = request_lock(2, name_, Mode::CW);
  demote_node();

  EXPECT_EQ(reader.outcome, StatusCode::ok);
  EXPECT_TRUE(later_writer.is_pending());
}

TEST_F(CompatibleRequestTest, IsNotQueuedForLaterConflictWhileResourceIsFrozen) {
  queue_lock(1, name_, Mode::CW);
  injector_.pause_node(kFailingNode, 300ms);
  const ClientLock& reader = request_lock(2, name_, Mode::CR);
  request_lock(2, name_, Mode::EX);
  const ClientLock& later_reader = request_lock(2, name_, Mode::CR);
  demote_node();

  EXPECT_EQ(reader.outcome, StatusCode::ok);
  EXPECT_TRUE(later_reader.is_pending());
}

TEST_F(CompatibleRequestTest, StaysAheadOfLaterConflictThroughSecondTakeover) {
  constexpr std::string_view kTable = "@3/table";
  ClientLock& holder = acquire_lock(0, kTable, Mode::PR);
  const MemberId failed_member = crash_node();
  const NodeId master = cluster_.get_master(holder).value();
  const NodeId requester = (master + 1) % kFailingNode;
  const ClientLock& reader = request_lock(requester, kTable, Mode::CR);
  request_lock(requester, kTable, Mode::EX);
  cluster_.run_for(20ms);
  injector_.demote_node(master);
  cluster_.run_for(300ms);
  client_.release_lock(holder);
  client_.complete_recovery(0, failed_member);
  cluster_.run_for(400ms);

  EXPECT_EQ(reader.outcome, StatusCode::ok);
}

TEST_F(CompatibleRequestTest, PassesWitnessedWriterOfPausedMaster) {
  queue_lock(kFailingNode, name_, Mode::CW);
  ClientLock& exclusive_request = queue_lock(1, name_, Mode::EX);
  const ClientLock& queued_reader = queue_lock(2, name_, Mode::CR);
  client_.release_lock(exclusive_request);
  pause_and_demote_node(300ms);

  EXPECT_TRUE(is_granted_at_once(2, name_, Mode::CR));
  EXPECT_FALSE(is_granted_at_once(2, name_, Mode::PR));
  EXPECT_TRUE(queued_reader.is_pending());
}

}  // namespace
}  // namespace interlock::simulator
