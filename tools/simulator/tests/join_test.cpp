// A joining node takes over the locked resources of its directory shards.
#include <gtest/gtest.h>

#include "simulator/scenario/scripted_cluster.hpp"

namespace interlock::simulator {
namespace {

constexpr std::string_view kJoinerRow = "@2/row";
constexpr NodeId kJoiner = 2;

class JoinTest : public testing::Test {
 protected:
  // Leaves kJoinerRow held in EX, by a node that is neither its master nor the joiner.
  void SetUp() override {
    injector_.leave_cluster(kJoiner);
    cluster_.run_for(1s);
    ClientLock& probe = acquire_row(0, Mode::NL);
    old_master_ = cluster_.get_master(probe).value();
    holder_ = &acquire_row(1 - old_master_, Mode::EX);
    client_.release_lock(probe);
    cluster_.run_for(10ms);
  }

  ClientLock& acquire_row(NodeId node, Mode mode) {
    return cluster_.acquire_lock(cluster_.begin_transaction(node), kJoinerRow, mode);
  }

  void write_and_convert_down() {
    client_.set_value(*holder_, "written");
    client_.request_conversion(*holder_, Mode::PR);
  }

  void verify_moved_value() {
    cluster_.run_for(1s);
    EXPECT_EQ(cluster_.get_master(*holder_), kJoiner);
    const ValueBlock value = *cluster_.read_value(kJoiner, acquire_row(kJoiner, Mode::PR).id);
    EXPECT_TRUE(value.is_valid);
    EXPECT_EQ(value.get_bytes(), "written");
  }

  ScriptedCluster cluster_{
      {.node_count = 3, .engine = {.policy = {.placement = Placement::directory_node}}}};
  Client& client_ = cluster_.get_client();
  FaultInjector& injector_ = cluster_.get_injector();
  NodeId old_master_ = 0;
  ClientLock* holder_ = nullptr;
};

TEST_F(JoinTest, MovesHeldLock) {
  injector_.start_node(kJoiner);
  cluster_.run_for(1s);
  EXPECT_EQ(cluster_.get_master(*holder_), kJoiner);
  EXPECT_EQ(cluster_.try_lock(kJoiner, kJoinerRow, Mode::CR), StatusCode::conflict);
}

TEST_F(JoinTest, MovesFrequentlyUsedResourceThatHadNoLock) {
  client_.release_lock(*holder_);
  cluster_.run_for(10ms);
  injector_.start_node(kJoiner);
  for (int count = 0; count < 20; ++count) {
    cluster_.run_for(300ms);
    ASSERT_EQ(cluster_.try_lock(0, kJoinerRow, Mode::EX), StatusCode::ok);
  }
  EXPECT_EQ(cluster_.get_master(acquire_row(0, Mode::EX)), kJoiner);
}

TEST_F(JoinTest, MovesValueWithReadLock) {
  write_and_convert_down();
  cluster_.run_for(10ms);
  injector_.start_node(kJoiner);
  verify_moved_value();
}

TEST_F(JoinTest, MovesValueWhoseWriteCrossesTheMove) {
  const Engine& master = cluster_.get_engine(old_master_);
  injector_.start_node(kJoiner);
  cluster_.wait_until([&] { return master.get_statistics().mastered_lock_count == 0; });
  ASSERT_EQ(cluster_.get_master(*holder_), old_master_);
  write_and_convert_down();
  verify_moved_value();
}

TEST_F(JoinTest, KeepsValueValidWhenDownConversionTimesOutDuringTheMove) {
  client_.set_value(*holder_, "written");
  client_.request_conversion(*holder_, Mode::PW);
  cluster_.run_for(10ms);
  injector_.start_node(kJoiner);
  cluster_.wait_until([&] { return cluster_.get_master(*holder_) != old_master_; });
  injector_.pause_node(kJoiner, 50ms);
  client_.request_conversion(*holder_, Mode::PR, {.acknowledge = true, .timeout = 20ms});
  cluster_.run_for(30ms);
  EXPECT_EQ(holder_->outcome, StatusCode::ok);
  verify_moved_value();
}

TEST_F(JoinTest, MovesContendedResource) {
  const ClientLock& waiter =
      cluster_.queue_lock(cluster_.begin_transaction(0), kJoinerRow, Mode::EX);
  injector_.start_node(kJoiner);
  cluster_.run_for(1s);
  EXPECT_EQ(cluster_.get_master(waiter), kJoiner);
  client_.release_lock(*holder_);
  EXPECT_EQ(cluster_.wait_for_outcome(waiter), StatusCode::ok);
}

// The waiter is queued and granted in the epoch of the join, before the master scans kJoinerRow. It
// is persistent, so the delivery of its grant awaits a publication during the move.
TEST_F(JoinTest, KeepsPositionOfRequestWithUndeliveredGrant) {
  const NodeId requester = 1 - old_master_;
  ClientLock& waiter = acquire_row(requester, Mode::NL);
  ClientLock& later = acquire_row(old_master_, Mode::NL);
  SimulatedNetwork& network = cluster_.get_network();
  injector_.start_node(kJoiner);
  network.hold_link(kJoiner, old_master_);
  cluster_.wait_until([&] {
    return cluster_.get_engine(old_master_).get_rebuild_progress().phase == RebuildPhase::flushing;
  });
  client_.request_conversion(waiter, Mode::EX, {.persistent = true});
  cluster_.run_for(5ms);
  ASSERT_TRUE(waiter.model->request && waiter.model->request->queued);

  network.hold_link(kJoiner, requester);
  client_.release_lock(*holder_, {.acknowledge = true});
  network.hold_link(old_master_, requester);
  cluster_.run_for(5ms);
  network.release_link(kJoiner, old_master_);
  cluster_.run_for(5ms);
  client_.request_conversion(later, Mode::EX);
  network.release_link(kJoiner, requester);
  network.release_link(old_master_, requester);
  cluster_.run_for(1s);
  EXPECT_EQ(waiter.model->held_mode, Mode::EX);
  EXPECT_EQ(later.model->held_mode, Mode::NL);
}

TEST_F(JoinTest, LaterRequestDoesNotOvertakeOneThatCrossesTheJoin) {
  const auto request_row = [this] {
    return &cluster_.request_lock(cluster_.begin_transaction(0), "@1/row", Mode::EX);
  };
  injector_.cut_links(get_node_bit(kJoiner), get_node_bit(0), false, 400ms);
  SimulatedNetwork& network = cluster_.get_network();
  network.hold_link(0, 1);
  const ClientLock* const first = request_row();
  injector_.start_node(kJoiner);
  cluster_.wait_until([this] {
    return cluster_.get_engine(1).get_rebuild_progress().phase != RebuildPhase::complete;
  });
  network.release_link(0, 1);
  cluster_.run_for(50ms);
  ASSERT_EQ(cluster_.get_engine(0).get_rebuild_progress().phase, RebuildPhase::flushing);
  EXPECT_EQ(first->outcome, StatusCode::ok);  // Its resend awaits no flush marker.
  const ClientLock* const second = request_row();
  cluster_.run_for(1s);
  EXPECT_EQ(first->outcome, StatusCode::ok);
  EXPECT_TRUE(second->is_pending());
}

}  // namespace
}  // namespace interlock::simulator
