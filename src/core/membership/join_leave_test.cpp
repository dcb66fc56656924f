// Joins, restarts, leaves, operator changes, and disks or configurations that must be refused.
#include "membership/membership_messages.hpp"
#include "membership/record_changes.hpp"
#include "membership/testing/test_fixture.hpp"

namespace interlock {
namespace {

using namespace std::chrono_literals;

class JoinLeaveTest : public MembershipTest {};
INSTANTIATE_TEST_SUITE_P(Seeds, JoinLeaveTest, MembershipTest::get_seeds());

TEST_P(JoinLeaveTest, JoinsEightNodesAtOnceAndThenANinth) {
  cluster_.start_nodes(kAllNodes);
  expect_members_within(kAllNodes, 50ms);
  cluster_.start_nodes(get_node_bit(40));
  expect_members_within(kAllNodes | get_node_bit(40), 200ms);
  EXPECT_EQ(get_agent(0).get_view().addresses[40], "host-40:7000");
  EXPECT_EQ(get_agent(40).get_self(), make_member_id(40, 9));
}

TEST_P(JoinLeaveTest, DefersJoinsWhileEightMembersAreUnestablished) {
  const NodeMask nodes = get_first_nodes(16);
  cluster_.set_links(nodes, nodes, LinkState::blocked);
  cluster_.start_nodes(nodes);
  cluster_.run_for(500ms);
  EXPECT_EQ(cluster_.get_record().members.size(), 1 + 8);
  cluster_.set_links(nodes, nodes, LinkState::open);
  expect_stable_members(nodes, 0);
}

TEST_P(JoinLeaveTest, JoinsOnceWhenSwapOutcomesAreUnknown) {
  cluster_.options.disk_failure_probability = 0.2;
  cluster_.start_nodes(kAllNodes);
  expect_members_within(kAllNodes, 10s);
  EXPECT_EQ(cluster_.get_record().epoch, 8);
}

TEST_P(JoinLeaveTest, LearnsOfItsJoinSoonAfterLostReplies) {
  int lost_count = 0;
  cluster_.is_reply_lost = [&](const ControlRequest& request) {
    return request.operation <= ControlOperation::swap_record &&
           cluster_.disk.get_revision() != 0 && ++lost_count <= 3;
  };
  cluster_.start_nodes(0x01);
  expect_members_within(0x01, 500ms);
}

TEST_P(JoinLeaveTest, RepeatsLostLeaveSoonDespiteLongSuspicionTimeout) {
  cluster_.options.timing.suspicion_timeout = 40s;
  form_cluster(0x07);
  cluster_.nodes_without_disk = 0x04;
  cluster_.leave_nodes(0x04);
  cluster_.run_for(500ms);
  cluster_.nodes_without_disk = 0;
  expect_members_within(0x03, 3s);
}

TEST_P(JoinLeaveTest, ReplacesOwnCrashedIncarnation) {
  form_cluster(0x01);
  cluster_.kill_nodes(0x01);
  cluster_.start_nodes(0x01);
  expect_members_within(0x01, 750ms);
  EXPECT_EQ(cluster_.get_evictions().at(0).evidence.cause, EvictionCause::restarted);
}

TEST_P(JoinLeaveTest, RefusesSecondProcessWithSameNodeId) {
  form_cluster();
  const TestProcess& first = cluster_.get_process(3);
  cluster_.start_nodes(0x08);
  expect_state(3, MemberState::failed, "another process is running as node 3");
  EXPECT_TRUE(cluster_.has_lease(first));
  EXPECT_EQ(cluster_.get_record().epoch, 8);
}

TEST_P(JoinLeaveTest, ColdStartEvictsEveryOldIncarnation) {
  form_cluster();
  cluster_.kill_nodes(kAllNodes);
  cluster_.disk.restart();
  const NodeMask nodes = 1 + cluster_.draw_below(kAllNodes);
  cluster_.start_nodes(nodes);
  expect_members_within(nodes, 1s);
  expect_stable_members(nodes, 8);
  EXPECT_THAT(cluster_.get_record().departures, testing::IsEmpty());
}

TEST_P(JoinLeaveTest, JoinerToleratesOutageThatPrecededIt) {
  form_cluster(0x01);
  cluster_.nodes_without_disk = 0x01;
  cluster_.run_for(2s);
  cluster_.start_nodes(0x02);
  cluster_.run_for(6500ms);
  cluster_.nodes_without_disk = 0;
  expect_stable_members(0x03, 0);
}

TEST_P(JoinLeaveTest, LeaveEndsLeaseAtOnceAndNeedsNoLeaseWait) {
  form_cluster();
  cluster_.leave_nodes(0x01);
  EXPECT_FALSE(cluster_.has_lease(cluster_.get_process(0)));
  expect_members_within(0xfe, 20ms);
  expect_state(0, MemberState::left, "left the cluster");
  EXPECT_THAT(cluster_.get_process(1).fenced_members, testing::IsEmpty());
}

TEST_P(JoinLeaveTest, AllNodesLeaveAtOnceAndRestartWithNewTiming) {
  form_cluster();
  cluster_.leave_nodes(kAllNodes);
  expect_members_within(0, 50ms);
  visit_nodes(kAllNodes, [&](NodeId node) { expect_state(node, MemberState::left, "left"); });
  MembershipConfig config = cluster_.make_config(0);
  config.timing.lease_period = 200ms;
  cluster_.start_process(config);
  expect_members_within(0x01, 20ms);
  expect_stable_members(0x01, 0);
}

TEST_P(JoinLeaveTest, RollingRestartChangesTiming) {
  form_cluster(0x07);
  for (const MembershipTiming timing : {MembershipTiming{6s, 1s, 20s}, {100ms, 20ms, 400ms}}) {
    visit_nodes(0x07, [&](NodeId node) {
      cluster_.leave_nodes(get_node_bit(node));
      expect_state(node, MemberState::left, "left the cluster");
      MembershipConfig config = cluster_.make_config(node);
      config.timing = timing;
      cluster_.start_process(config);
      expect_stable_members(0x07, 0);
    });
    EXPECT_EQ(cluster_.get_record().timing, timing);
  }
}

TEST_P(JoinLeaveTest, WaitsOutLeasePeriodOfDepartedMember) {
  form_cluster(0x01);
  MembershipConfig config = cluster_.make_config(1);
  config.timing = {3s, 50ms, 10s};
  cluster_.start_process(config);
  cluster_.run_for(1s);
  cluster_.set_paused(0x02, true);
  cluster_.change_record([](MembershipRecord& record) { evict_node(record, 1, {}); });
  EXPECT_THAT(cluster_.run_until_members(0x01),
              testing::AllOf(testing::Gt(2900ms), testing::Lt(4s)));
}

TEST_P(JoinLeaveTest, ReplacesStoppedMembersOfIncompatibleVersion) {
  form_cluster(0x07);
  cluster_.set_paused(0x07, true);
  MembershipConfig config = cluster_.make_config(2 + GetParam() % 2);
  config.protocol_range = {kMaxProtocolVersion + 1, kMaxProtocolVersion + 1};
  cluster_.start_process(config);
  expect_members_within(get_node_bit(config.node), 1600ms);
  EXPECT_EQ(cluster_.get_evictions().at(0).evidence.cause, EvictionCause::incompatible_version);
  EXPECT_EQ(cluster_.get_record().epoch, 4);
}

TEST_P(JoinLeaveTest, LeaveDuringJoinAddsNoMember) {
  form_cluster(0x01);
  cluster_.start_nodes(0x02);
  cluster_.run_for(cluster_.draw_duration(3ms));
  cluster_.leave_nodes(0x02);
  expect_state(1, MemberState::left, "this node");
  expect_stable_members(0x01, 0);
}

TEST_P(JoinLeaveTest, LeaveEndsWithoutDisk) {
  form_cluster(0x03);
  cluster_.nodes_without_disk = 0x02;
  cluster_.leave_nodes(0x02);
  expect_state(1, MemberState::left, "did not confirm");
  expect_stable_members(0x01, 1);
}

TEST_P(JoinLeaveTest, OperatorKeepsNodeOutUntilAdmit) {
  cluster_.options.rejoins_after_fence = true;
  form_cluster();
  cluster_.change_record([](MembershipRecord& record) {
    evict_node(record, 2, {});
    exclude_node(record, 2, {});
  });
  expect_members_within(0xfb, 400ms);
  expect_stable_members(0xfb, 1);
  expect_state(2, MemberState::joining, "interlock admit");
  cluster_.change_record([](MembershipRecord& record) { admit_node(record, 2, {}); });
  expect_members_within(kAllNodes, 100ms);
}

TEST_P(JoinLeaveTest, RefusesMismatchedConfiguration) {
  form_cluster(0x01);
  MembershipConfig config = cluster_.make_config(1);
  config.protocol_range = {kMaxProtocolVersion + 1, kMaxProtocolVersion + 2};
  cluster_.start_process(config);
  expect_state(1, MemberState::failed, "protocol versions");
  config = cluster_.make_config(1);
  config.cluster_id = "other";
  cluster_.start_process(config);
  expect_state(1, MemberState::failed, "belongs to cluster 'test', not 'other'");
  expect_stable_members(0x01, 0);
}

TEST_P(JoinLeaveTest, StopsOnOlderOrEmptyDisk) {
  form_cluster(0x01);
  const MemoryControlDisk backup = cluster_.disk;
  cluster_.start_nodes(0x02);
  expect_members_within(0x03, 20ms);
  cluster_.disk = backup;
  expect_state(0, MemberState::failed, "older than this node's view");
  expect_state(1, MemberState::failed, "revision 1, but this node has seen revision 2");
  cluster_.disk = {};
  MembershipConfig config = cluster_.make_config(0);
  config.minimum_revision = 2;
  cluster_.start_process(config);
  expect_state(0, MemberState::failed, "is empty");
  EXPECT_EQ(cluster_.disk.get_revision(), 0);
}

TEST_P(JoinLeaveTest, StopsOnCorruptRecord) {
  form_cluster(0x01);
  cluster_.disk.execute({.operation = ControlOperation::swap_record,
                         .revision = 1,
                         .bytes = cluster_.disk.get_record_bytes() + "x"});
  expect_state(0, MemberState::failed, "wrong checksum");
}

TEST(MembershipAgentTest, RejectsMalformedMessages) {
  TestProcess process({.cluster_id = "test"});
  const auto receive = [&](MessageType type, const std::string& payload) {
    process.agent.receive_message({}, make_member_id(1, 1), type, payload);
  };
  EXPECT_THROW(receive(95, ""), ProtocolError);
  EXPECT_THROW(receive(PeerHeartbeatMessage::kType, "x"), ProtocolError);
  EXPECT_THROW(receive(RecordAnnouncementMessage::kType,
                       encode(RecordAnnouncementMessage{1, {.cluster_id = "other"}})),
               ProtocolError);
  EXPECT_EQ(process.agent.get_record_revision(), 0);
}

TEST(MembershipAgentTest, JoinsAndPartitionsSixtyFourNodes) {
  TestCluster cluster(1);
  const NodeMask nodes = get_first_nodes(64);
  cluster.start_nodes(nodes);
  EXPECT_LE(cluster.run_until_members(nodes), 2s);
  cluster.run_for(1s);
  cluster.kill_nodes(0x01);
  EXPECT_LE(cluster.run_until_members(nodes - 1), 350ms);
  const NodeMask odd_nodes = 0xaaaaaaaaaaaaaaaa;
  cluster.partition_nodes(odd_nodes, ~odd_nodes);
  EXPECT_LE(cluster.run_until_members(odd_nodes), 1450ms);
  EXPECT_LE(cluster.member_swap_count, 12);
  EXPECT_THAT(cluster.violations, testing::IsEmpty());
}

TEST(MembershipAgentTest, GivesNoLeaseWhileRecoveryBacklogIsFull) {
  TestCluster cluster(1);
  cluster.options.finishes_departures = false;
  cluster.change_record([&](MembershipRecord& record) {
    for (std::size_t count = 0; count <= kRecoveryBacklogLimit; ++count) {
      add_member(record, cluster.make_config(0), {}, {});
    }
  });
  cluster.start_nodes(0x01);
  cluster.run_for(2s);
  EXPECT_EQ(cluster.get_process(0).agent.get_state(), MemberState::member);
  EXPECT_FALSE(cluster.has_lease(cluster.get_process(0)));
  cluster.options.finishes_departures = true;
  EXPECT_LE(cluster.run_until_members(0x01), 100ms);
  EXPECT_THAT(cluster.violations, testing::IsEmpty());
}

}  // namespace
}  // namespace interlock
