// A holder grants the next request itself, and no fault in between changes an outcome.
#include "protocol/direct_grant_messages.hpp"
#include "simulator/tests/takeover_fixture.hpp"

namespace interlock::simulator {
namespace {

constexpr Duration kDirectLinkDelay = 1ms;
constexpr NodeId kHolderNode = 1;
constexpr NodeId kSuccessorNode = 2;
constexpr NodeId kMasterNode = kFailingNode;

class DirectGrantTest : public TakeoverTest {
 protected:
  static ClusterOptions make_direct_options() {
    ClusterOptions options = make_options();
    options.network = {kDirectLinkDelay, kDirectLinkDelay, 0};
    return options;
  }
  DirectGrantTest() : TakeoverTest(make_direct_options()) { cluster_.run_for(10ms); }

  ClientLock& acquire_written_lock() {
    acquire_lock(0, name_, Mode::NL);
    write_value(0, name_, "old");
    return acquire_lock(kHolderNode, name_, Mode::EX);
  }
  // The master hears nothing from `nodes` for 50 ms.
  void stall_reports(NodeMask nodes) {
    injector_.cut_links(nodes, get_node_bit(kMasterNode), false, 50ms);
  }
  // Returns whether `successor` has been granted one hop after the release.
  bool hand_off(ClientLock& holder, const ClientLock& successor) {
    client_.release_lock(holder);
    cluster_.run_for(kDirectLinkDelay * 3 / 2);
    return successor.outcome == StatusCode::ok;
  }
  void crash_unreported(NodeId node) {
    injector_.crash_node(node, true);
    cluster_.get_network().truncate_link(node, kMasterNode, 0);
  }
  std::size_t count_retained_locks(MemberId owner) {
    cluster_.wait_until([this] {
      return cluster_.get_engine(0).get_rebuild_progress().phase == RebuildPhase::recovering;
    });
    cluster_.run_for(50ms);  // Node 0 claims the recoveries.
    const auto locks = client_.list_retained_locks(0, owner);
    cluster_.wait_until([this] { return !client_.has_unanswered_query(); });
    return locks->size();
  }

  ClientLock& holder_ = acquire_written_lock();
  ClientLock& successor_ = queue_lock(kSuccessorNode, name_, Mode::EX);
  ClientLock& last_waiter_ = queue_lock(0, name_, Mode::EX);
};

TEST_F(DirectGrantTest, CarriesValueAndHigherTokenInOneHop) {
  client_.set_value(holder_, "new");
  ASSERT_TRUE(hand_off(holder_, successor_));
  EXPECT_EQ(cluster_.read_value(kSuccessorNode, successor_.id)->get_bytes(), "new");
  EXPECT_GT(successor_.fencing_token, holder_.fencing_token);
  EXPECT_EQ(successor_.blocked_modes, std::vector{Mode::EX});
}

TEST_F(DirectGrantTest, BringsNoticeOfWaiterThatIsNoSuccessor) {
  queue_lock(kMasterNode, name_, Mode::EX);
  ASSERT_TRUE(hand_off(holder_, successor_));
  ASSERT_TRUE(hand_off(successor_, last_waiter_));
  EXPECT_EQ(last_waiter_.blocked_modes, std::vector{Mode::EX});
}

TEST_F(DirectGrantTest, MasterGrantsItsOwnPlannedRequestInOneHop) {
  ClientLock& own_waiter = queue_lock(kMasterNode, name_, Mode::EX);
  const ClientLock& next_waiter = queue_lock(kHolderNode, name_, Mode::EX);
  ASSERT_TRUE(hand_off(holder_, successor_));
  ASSERT_TRUE(hand_off(successor_, last_waiter_));
  ASSERT_TRUE(hand_off(last_waiter_, own_waiter));
  EXPECT_EQ(count_retained_locks(crash_node(kMasterNode)), 1);
  EXPECT_TRUE(next_waiter.is_pending());
}

TEST_F(DirectGrantTest, FailedMasterRetainsNoPlannedRequestBehindHolder) {
  queue_lock(kMasterNode, name_, Mode::EX);
  EXPECT_EQ(count_retained_locks(crash_node(kMasterNode)), 0);
  client_.release_lock(holder_);
  EXPECT_EQ(cluster_.wait_for_outcome(successor_), StatusCode::ok);
}

TEST_F(DirectGrantTest, DownConversionGrantsReader) {
  const std::string name = make_name();
  ClientLock& cached_lock = acquire_lock(kHolderNode, name, Mode::EX);
  const ClientLock& reader = queue_lock(kSuccessorNode, name, Mode::PR);
  client_.request_conversion(cached_lock, Mode::PR);
  cluster_.run_for(kDirectLinkDelay * 3 / 2);
  EXPECT_EQ(reader.outcome, StatusCode::ok);
}

TEST_F(DirectGrantTest, MasterOrdersReportsThatArriveInReverse) {
  stall_reports(get_node_bit(kHolderNode) | get_node_bit(kSuccessorNode));
  client_.set_value(holder_, "first");
  ASSERT_TRUE(hand_off(holder_, successor_));
  client_.set_value(successor_, "second");
  ASSERT_TRUE(hand_off(successor_, last_waiter_));
  client_.set_value(last_waiter_, "third");
  client_.release_lock(last_waiter_);
  cluster_.run_for(10ms);
  EXPECT_EQ(cluster_.try_lock(0, name_, Mode::EX), StatusCode::ok);
  cluster_.run_for(100ms);
  EXPECT_EQ(read_value(0, name_), "third");
}

TEST_F(DirectGrantTest, NullLockReadsValueOfUnreportedGrant) {
  stall_reports(get_node_bit(kHolderNode) | get_node_bit(kSuccessorNode));
  client_.set_value(holder_, "new");
  ASSERT_TRUE(hand_off(holder_, successor_));
  EXPECT_EQ(cluster_.read_value(0, acquire_lock(0, name_, Mode::NL).id)->get_bytes(), "new");
}

TEST_F(DirectGrantTest, CancelledSuccessorIsSkipped) {
  client_.release_lock(holder_);
  client_.cancel_request(successor_);
  EXPECT_EQ(cluster_.wait_for_outcome(last_waiter_), StatusCode::ok);
  EXPECT_EQ(successor_.outcome, StatusCode::cancelled);
}

TEST_F(DirectGrantTest, QueuedConversionPrecedesNamedSuccessor) {
  const std::string name = make_name();
  ClientLock& converter = acquire_lock(0, name, Mode::NL);
  ClientLock& holder = acquire_lock(kHolderNode, name, Mode::EX);
  const ClientLock& waiter = queue_lock(kSuccessorNode, name, Mode::EX);
  cluster_.queue_conversion(converter, Mode::EX);
  EXPECT_TRUE(hand_off(holder, converter));
  EXPECT_TRUE(waiter.is_pending());
}

// LOCK-1.
TEST_F(DirectGrantTest, GrantThatOvertakesRecallIgnoresRecalledSuccessor) {
  ClientLock& converter = acquire_lock(kHolderNode, name_, Mode::NL);
  cluster_.run_for(10ms);
  injector_.cut_links(get_node_bit(kMasterNode), get_node_bit(kSuccessorNode) | get_node_bit(0),
                      false, 50ms);
  cluster_.queue_conversion(converter, Mode::EX);
  client_.release_lock(holder_);
  ASSERT_EQ(cluster_.wait_for_outcome(converter), StatusCode::ok);
  ASSERT_TRUE(hand_off(converter, successor_));

  EXPECT_FALSE(hand_off(successor_, last_waiter_));
  EXPECT_EQ(cluster_.wait_for_outcome(last_waiter_), StatusCode::ok);
  EXPECT_GT(last_waiter_.fencing_token, successor_.fencing_token);
}

TEST_F(DirectGrantTest, FailedHolderRetainsNothingThatItHasGranted) {
  stall_reports(get_node_bit(kHolderNode));
  ASSERT_TRUE(hand_off(holder_, successor_));
  crash_unreported(kHolderNode);
  EXPECT_EQ(count_retained_locks(holder_.owner), 0);
  client_.release_lock(successor_);
  EXPECT_EQ(cluster_.wait_for_outcome(last_waiter_), StatusCode::ok);
}

TEST_F(DirectGrantTest, FailedSuccessorRetainsUnreportedGrant) {
  injector_.cut_links(get_node_bit(kHolderNode), get_node_bit(kMasterNode), false, 90ms);
  stall_reports(get_node_bit(kSuccessorNode));
  ASSERT_TRUE(hand_off(holder_, successor_));
  crash_unreported(kSuccessorNode);
  EXPECT_EQ(count_retained_locks(successor_.owner), 1);
  EXPECT_TRUE(last_waiter_.is_pending());
}

TEST_F(DirectGrantTest, FailedSuccessorWithoutGrantRetainsNothing) {
  crash_unreported(kSuccessorNode);
  EXPECT_EQ(count_retained_locks(successor_.owner), 0);
  client_.release_lock(holder_);
  EXPECT_EQ(cluster_.wait_for_outcome(last_waiter_), StatusCode::ok);
}

TEST_F(DirectGrantTest, SuccessorThatFailsWithItsHolderRetainsItsRequest) {
  stall_reports(get_node_bit(kHolderNode) | get_node_bit(kSuccessorNode));
  ASSERT_TRUE(hand_off(holder_, successor_));
  crash_unreported(kHolderNode);
  crash_unreported(kSuccessorNode);
  EXPECT_EQ(count_retained_locks(successor_.owner), 1);
  EXPECT_TRUE(last_waiter_.is_pending());
}

TEST_F(DirectGrantTest, SuccessorKeepsGrantThatFailedMasterNeverRecorded) {
  stall_reports(get_node_bit(kHolderNode) | get_node_bit(kSuccessorNode));
  ASSERT_TRUE(hand_off(holder_, successor_));
  recover_member(crash_node(kMasterNode));
  EXPECT_TRUE(last_waiter_.is_pending());
  client_.release_lock(successor_);
  EXPECT_EQ(cluster_.wait_for_outcome(last_waiter_), StatusCode::ok);
  EXPECT_GT(last_waiter_.fencing_token, successor_.fencing_token);
}

TEST_F(DirectGrantTest, HandoverMovesUnreportedGrant) {
  stall_reports(get_node_bit(kHolderNode) | get_node_bit(kSuccessorNode));
  client_.set_value(holder_, "new");
  injector_.drain_node(kMasterNode);
  ASSERT_TRUE(hand_off(holder_, successor_));
  cluster_.wait_until([this] { return cluster_.get_master(successor_) == 0; });
  client_.release_lock(successor_);
  ASSERT_EQ(cluster_.wait_for_outcome(last_waiter_), StatusCode::ok);
  EXPECT_EQ(cluster_.read_value(0, last_waiter_.id)->get_bytes(), "new");
}

}  // namespace
}  // namespace interlock::simulator
