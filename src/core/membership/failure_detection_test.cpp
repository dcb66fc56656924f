// Crashes, pauses, partitions and disk faults. Every time limit is in simulated time.
#include "membership/testing/test_fixture.hpp"

namespace interlock {
namespace {

using namespace std::chrono_literals;

class FailureDetectionTest : public MembershipTest {};
INSTANTIATE_TEST_SUITE_P(Seeds, FailureDetectionTest, MembershipTest::get_seeds());

TEST_P(FailureDetectionTest, EvictsCrashedNodeWithFewSwaps) {
  form_cluster();
  const NodeId victim = GetParam() % 8;
  const MemberId member = get_agent(victim).get_self();
  cluster_.kill_nodes(get_node_bit(victim));
  expect_members_within(kAllNodes & ~get_node_bit(victim), 350ms);
  expect_stable_members(kAllNodes & ~get_node_bit(victim), 1);
  EXPECT_LE(cluster_.member_swap_count, 4);
  EXPECT_THAT(cluster_.get_process((victim + 1) % 8).fenced_members, testing::ElementsAre(member));
  const MembershipEvent event = cluster_.get_evictions().at(0);
  EXPECT_EQ(event.evidence.cause, EvictionCause::connection_refused);
  // The wait counts from the last renewal, which is at most one interval before the crash.
  EXPECT_GE(event.phases.until_lease_expired, 245ms);
}

// When node 1 resumes, the slot of node 2 still reports it as silent.
TEST_P(FailureDetectionTest, PauseThatDiskOutageHidesIsNoPartition) {
  cluster_.options.timing.lease_period = 60s;
  form_cluster(0x07);
  cluster_.run_for(1s);
  cluster_.nodes_without_disk = 0x07;
  cluster_.set_paused(0x02, true);
  cluster_.set_links(0x02, 0x04, LinkState::blocked);
  cluster_.run_for(900ms + cluster_.draw_duration(50ms));
  cluster_.nodes_without_disk = 0;
  cluster_.run_for(120ms);
  cluster_.set_paused(0x02, false);
  cluster_.run_for(60ms);
  cluster_.set_links(0x02, 0x04, LinkState::open);
  cluster_.run_for(3s);
  EXPECT_EQ(cluster_.get_evictions().size(), 0);
}

TEST_P(FailureDetectionTest, LeaseWaitOverlapsDetection) {
  form_cluster();
  cluster_.set_paused(0x04, true);
  expect_members_within(0xfb, 1130ms);
}

TEST_P(FailureDetectionTest, WaitsOutWholeLeaseWhenDiskRestartHidesLastRenewal) {
  form_cluster(0x03);
  cluster_.set_paused(0x01, true);
  cluster_.run_for(200ms + cluster_.draw_duration(200ms));
  cluster_.set_paused(0x02, true);
  cluster_.run_for(2ms);
  cluster_.disk.restart();
  cluster_.change_record([](MembershipRecord& record) { evict_node(record, 1, {}); });
  cluster_.set_paused(0x01, false);
  expect_stable_members(0x01, 1);
  const DeparturePhases phases = cluster_.get_evictions().at(0).phases;
  EXPECT_GE(phases.until_lease_expired - phases.until_fenced, 300ms);
}

// The fixture fails if the departure expires while node 1 has its lease.
TEST_P(FailureDetectionTest, CountsRenewalBetweenLastReadAndFence) {
  form_cluster(0x03);
  cluster_.set_paused(0x02, true);
  cluster_.run_for(500ms);
  cluster_.disk_delays[0] = 100ms;
  cluster_.change_record([](MembershipRecord& record) { evict_node(record, 1, {}); });
  cluster_.run_until([&] { return !get_agent(0).get_view().departures.empty(); });
  cluster_.run_for(cluster_.draw_duration(90ms));
  cluster_.set_paused(0x02, false);
  while (!cluster_.has_lease(cluster_.get_process(1)) && cluster_.get_process(1).is_alive) {
    cluster_.run_for(10us);
  }
  cluster_.set_paused(0x02, true);
  expect_members_within(0x01, 1s);
}

TEST_P(FailureDetectionTest, SingleSurvivorContinues) {
  form_cluster();
  cluster_.kill_nodes(0x7f);
  expect_members_within(0x80, 500ms);
}

TEST_P(FailureDetectionTest, EvictsPausedNodeWhichEvictsNobodyOnResuming) {
  form_cluster();
  cluster_.set_paused(0x01, true);
  expect_members_within(0xfe, 1450ms);
  EXPECT_FALSE(cluster_.has_lease(cluster_.get_process(0)));
  cluster_.set_paused(0x01, false);
  expect_state(0, MemberState::fenced, "evicted");
  expect_stable_members(0xfe, 1);
}

TEST_P(FailureDetectionTest, ToleratesPausesShorterThanTimeout) {
  const NodeMask nodes = get_first_nodes(GetParam() % 2 == 0 ? 2 : 8);
  form_cluster(nodes);
  for (NodeId round = 0; round < 6; ++round) {
    cluster_.set_paused(get_node_bit(round % 2), true);
    cluster_.run_for(930ms);
    cluster_.set_paused(get_node_bit(round % 2), false);
    cluster_.run_for(100ms + cluster_.draw_duration(1s));
  }
  expect_stable_members(nodes, 0);
}

TEST_P(FailureDetectionTest, ToleratesPauseOfAllNodes) {
  form_cluster();
  cluster_.set_paused(kAllNodes, true);
  cluster_.run_for(10s);
  visit_nodes(kAllNodes, [&](NodeId node) {
    cluster_.set_paused(get_node_bit(node), false);
    cluster_.run_for(100ms);
  });
  expect_stable_members(kAllNodes, 0);
}

TEST_P(FailureDetectionTest, OwnPauseIsNotSilenceOfPeers) {
  form_cluster(0x03);
  cluster_.set_paused(0x03, true);
  cluster_.partition_nodes(0x01, 0x02);
  cluster_.run_for(10s);
  cluster_.set_paused(0x03, false);
  cluster_.run_for(700ms);
  cluster_.partition_nodes(0x01, 0x02, LinkState::open);
  expect_stable_members(0x03, 0);
}

TEST_P(FailureDetectionTest, ToleratesShortNetworkOutage) {
  form_cluster();
  cluster_.partition_nodes(0x0f, 0xf0);
  cluster_.run_for(700ms);
  cluster_.partition_nodes(0x0f, 0xf0, LinkState::open);
  expect_stable_members(kAllNodes, 0);
}

// The members write their slots at different times, so one read can mix reports from before and
// after the end of the partition. The paused node delays the decision until about that time.
TEST_P(FailureDetectionTest, PartitionThatHealsAtItsDecisionEvictsNoWinner) {
  constexpr NodeMask kMinority = 0x28;
  constexpr NodeMask kWinners = 0xd6;
  form_cluster();
  cluster_.partition_nodes(kMinority, kAllNodes & ~kMinority);
  cluster_.run_for(330ms);
  cluster_.set_paused(0x01, true);
  cluster_.run_for(980ms + cluster_.draw_duration(60ms));
  cluster_.partition_nodes(kMinority, kAllNodes & ~kMinority, LinkState::open);
  cluster_.run_for(2s);
  EXPECT_EQ(cluster_.get_record().get_member_nodes() & kWinners, kWinners);
}

TEST_P(FailureDetectionTest, DiskOutageOnlySuspendsLeases) {
  form_cluster();
  cluster_.nodes_without_disk = kAllNodes;
  cluster_.run_for(400ms + cluster_.draw_duration(20s));
  EXPECT_FALSE(cluster_.has_lease(cluster_.get_process(0)));
  cluster_.disk.restart();
  visit_nodes(kAllNodes, [&](NodeId node) {
    cluster_.nodes_without_disk &= ~get_node_bit(node);
    cluster_.run_for(100ms);
  });
  expect_stable_members(kAllNodes, 0);
}

TEST_P(FailureDetectionTest, EvictsOnlyNodeWithoutDisk) {
  form_cluster();
  cluster_.nodes_without_disk = 0x01;
  expect_members_within(0xfe, 1450ms);
  expect_stable_members(0xfe, 1);
}

TEST_P(FailureDetectionTest, EvictsCrashedNodeOnSlowDisk) {
  form_cluster();
  cluster_.options.max_disk_delay = 100ms;
  cluster_.run_for(5s);
  cluster_.set_paused(0x04, true);
  expect_members_within(0xfb, 4s);
  EXPECT_EQ(cluster_.get_evictions().size(), 1);
}

// Prior art: heartbeats continued while locking hung. Here the timers run, but no input is read.
TEST_P(FailureDetectionTest, EvictsNodeThatRenewsButReadsNoMessages) {
  form_cluster();
  cluster_.set_links(0xfe, 0x01, LinkState::blocked);
  expect_members_within(0xfe, 1450ms);
}

TEST_P(FailureDetectionTest, EvenSplitKeepsSideWithLowestNode) {
  form_cluster();
  cluster_.partition_nodes(0xe1, 0x1e,
                           GetParam() % 2 == 0 ? LinkState::blocked : LinkState::refusing);
  expect_members_within(0xe1, 1450ms);
  expect_stable_members(0xe1, 4);
}

TEST_P(FailureDetectionTest, LargerSideWinsAlsoBehindRefusingFirewall) {
  form_cluster();
  const NodeMask minority = get_first_nodes(1 + GetParam() % 3);
  cluster_.partition_nodes(minority, kAllNodes & ~minority,
                           GetParam() % 2 == 0 ? LinkState::blocked : LinkState::refusing);
  expect_members_within(kAllNodes & ~minority, 1450ms);
  expect_stable_members(kAllNodes & ~minority, std::popcount(minority));
}

TEST_P(FailureDetectionTest, LargestOfSmallGroupsWinsBehindRefusingFirewalls) {
  form_cluster();
  for (const NodeMask group : {0x03, 0x0c, 0x10}) {
    cluster_.partition_nodes(group, kAllNodes & ~group, LinkState::refusing);
  }
  expect_members_within(0xe0, 1450ms);
}

// NODE-101.
TEST_P(FailureDetectionTest, FirstLinksThatReturnAfterRefusalsEvictNobody) {
  form_cluster();
  cluster_.set_links(kAllNodes, kAllNodes, LinkState::refusing);
  cluster_.run_for(200ms);
  cluster_.set_links(0x3f, 0x3f, LinkState::open);
  cluster_.run_for(150ms);
  cluster_.set_links(kAllNodes, kAllNodes, LinkState::open);
  expect_stable_members(kAllNodes, 0);
}

TEST_P(FailureDetectionTest, FirstNodeThatRegainsDiskBehindRefusalsEvictsNobody) {
  form_cluster();
  cluster_.set_links(kAllNodes, kAllNodes, LinkState::refusing);
  cluster_.nodes_without_disk = kAllNodes;
  cluster_.run_for(1s);
  cluster_.nodes_without_disk = 0x7f;
  cluster_.run_for(1s);
  cluster_.nodes_without_disk = 0;
  cluster_.set_links(kAllNodes, kAllNodes, LinkState::open);
  expect_stable_members(kAllNodes, 0);
}

// NODE-120. The links among one to seven nodes stay open, and these regain the disk first.
TEST_P(FailureDetectionTest, ConnectedGroupThatRegainsDiskBehindRefusalsEvictsNobody) {
  form_cluster();
  const NodeMask group = get_first_nodes(1 + GetParam() % 7);
  cluster_.set_links(kAllNodes, kAllNodes, LinkState::refusing);
  cluster_.set_links(group, group, LinkState::open);
  cluster_.nodes_without_disk = kAllNodes;
  cluster_.run_for(500ms);
  cluster_.nodes_without_disk = kAllNodes & ~group;
  cluster_.run_for(300ms);
  cluster_.nodes_without_disk = 0;
  cluster_.set_links(kAllNodes, kAllNodes, LinkState::open);
  expect_stable_members(kAllNodes, 0);
}

TEST_P(FailureDetectionTest, OneWayLinkFailureEvictsHigherNode) {
  form_cluster();
  const bool is_upward = GetParam() % 2 == 0;
  cluster_.set_links(is_upward ? 0x04 : 0x20, is_upward ? 0x20 : 0x04,
                     GetParam() % 4 < 2 ? LinkState::blocked : LinkState::refusing);
  expect_members_within(0xdf, 1450ms);
  expect_stable_members(0xdf, 1);
  EXPECT_EQ(cluster_.get_evictions().at(0).evidence.unreachable_nodes, 0x04);
}

// Only the link to node 5 has carried a large packet.
TEST_P(FailureDetectionTest, EvictsOnlyNodeThatDropsLargePackets) {
  form_cluster();
  if (GetParam() % 3 != 0) {
    cluster_.senders_with_low_mtu = 0x04;
    cluster_.set_links(0x04, 0x20, LinkState::blocked);
  }
  if (GetParam() % 3 != 1) {
    cluster_.receivers_with_low_mtu = 0x04;
    cluster_.set_links(0x20, 0x04, LinkState::blocked);
  }
  expect_members_within(0xfb, 1450ms);
  expect_stable_members(0xfb, 1);
}

TEST_P(FailureDetectionTest, ShortPauseDuringPartitionCostsNoExtraNode) {
  form_cluster();
  cluster_.partition_nodes(0x80, 0x7f);
  cluster_.run_for(cluster_.draw_duration(700ms));
  cluster_.set_paused(0x02, true);
  cluster_.run_for(900ms);
  cluster_.set_paused(0x02, false);
  expect_stable_members(0x7f, 1);
}

TEST_P(FailureDetectionTest, ShortPauseBehindOneRefusingLinkIsNoCrash) {
  form_cluster();
  cluster_.partition_nodes(0x80, 0x02, LinkState::refusing);
  cluster_.run_for(cluster_.draw_duration(300ms));
  cluster_.set_paused(0x02, true);
  cluster_.run_for(400ms);
  cluster_.set_paused(0x02, false);
  expect_stable_members(0x7f, 1);
}

TEST_P(FailureDetectionTest, LargerSideWinsBehindRefusingFirewallRightAfterItsJoin) {
  form_cluster(0x01);
  cluster_.start_nodes(0x06);
  cluster_.run_until_members(0x07);
  cluster_.run_for(5ms + cluster_.draw_duration(50ms));
  cluster_.partition_nodes(0x01, 0x06, LinkState::refusing);
  expect_stable_members(0x06, 1);
}

TEST_P(FailureDetectionTest, RepeatedPausesDoNotDelayPartitionDecisionForever) {
  form_cluster();
  cluster_.set_links(0x01, 0x80, LinkState::blocked);
  for (int round = 0; round < 8; ++round) {
    cluster_.set_paused(0x02, true);
    cluster_.run_for(300ms);
    cluster_.set_paused(0x02, false);
    cluster_.run_for(300ms);
  }
  EXPECT_EQ(cluster_.get_record().get_member_nodes() & 0x81, 0x01);
}

TEST_P(FailureDetectionTest, RejoiningMajorityNeverDisplacesSurvivorsAndBacksOff) {
  form_cluster();
  cluster_.set_paused(0x1f, true);
  expect_members_within(0xe0, 1450ms);
  cluster_.partition_nodes(0x1f, 0xe0,
                           GetParam() % 2 == 0 ? LinkState::blocked : LinkState::refusing);
  cluster_.options.rejoins_after_fence = true;
  cluster_.set_paused(0x1f, false);
  cluster_.run_for(60s);
  for (const MembershipEvent& event : cluster_.get_evictions()) {
    EXPECT_LT(get_node(event.member), 5);
  }
  EXPECT_LE(cluster_.get_evictions().size(), 5 * 9);
  cluster_.partition_nodes(0x1f, 0xe0, LinkState::open);
  expect_members_within(kAllNodes, 18s);
}

TEST_P(FailureDetectionTest, RejoinsOnlyAfterFailedProbesSucceed) {
  form_cluster();
  cluster_.partition_nodes(0x80, 0x7f);
  expect_members_within(0x7f, 2s);
  cluster_.run_for(1s);
  MembershipAgent& agent = cluster_.start_process(cluster_.make_config(7)).agent;
  cluster_.run_for(200ms);
  const std::vector<ProbeRequest> requests = agent.take_probe_requests();
  ASSERT_EQ(requests.size(), 7);
  for (const ProbeRequest& request : requests) {
    agent.record_probe_result(request.member, get_node(request.member) != 3);
  }
  cluster_.run_for(30s);
  EXPECT_EQ(cluster_.get_evictions().size(), 1);
  EXPECT_THAT(agent.get_state_reason(), testing::HasSubstr("cannot reach node 3"));
  cluster_.partition_nodes(0x80, 0x7f, LinkState::open);
  agent.record_probe_result(requests[3].member, true);
  expect_members_within(kAllNodes, 300ms);
}

TEST_P(FailureDetectionTest, IdleNodeWakesOncePerRenewal) {
  form_cluster();
  const int start_count = cluster_.get_process(0).timer_count;
  cluster_.run_for(10s);
  EXPECT_LE(cluster_.get_process(0).timer_count - start_count, 203);
  for (const MemberHealth& health : get_agent(0).get_member_health({})) {
    EXPECT_TRUE(health.is_established);
    EXPECT_LE(health.heartbeat_age, 100ms);
  }
}

TEST(TestClusterTest, DetectsLeaseThatOutlastsItsWait) {
  TestCluster cluster(1);
  cluster.start_nodes(0x06);
  cluster.start_process(cluster.make_config(0)).clock_rate = 0.4;
  cluster.run_for(2s);
  cluster.partition_nodes(0x01, 0x06, LinkState::refusing);
  cluster.set_paused(0x01, true);
  cluster.run_for(2s);
  EXPECT_THAT(cluster.violations, testing::Contains(testing::HasSubstr("expired with a lease")));
}

}  // namespace
}  // namespace interlock
