// Demotion and promotion. Every time limit is in simulated time.
#include "membership/node_history.hpp"
#include "membership/record_changes.hpp"
#include "membership/testing/test_fixture.hpp"

namespace interlock {
namespace {

using namespace std::chrono_literals;

class DemotionTest : public MembershipTest {
 protected:
  void SetUp() override { cluster_.options.demotes_automatically = true; }

  void form_loaded_cluster(NodeMask nodes = kAllNodes) {
    form_cluster(nodes);
    cluster_.start_load(nodes);
    cluster_.run_for(100ms + cluster_.draw_duration(50ms));
  }

  NodeMask get_demoted_nodes() { return get_agent(0).get_view().demoted_nodes; }

  void expect_demoted_within(NodeMask nodes, std::chrono::milliseconds limit) {
    EXPECT_LE(cluster_.run_until([&] { return get_demoted_nodes() == nodes; }, 2 * limit) / 1ms,
              limit.count());
  }

  std::vector<DemotionCause> get_demotion_causes() const {
    std::vector<DemotionCause> causes;
    for (const MembershipEvent& event : cluster_.get_record().events) {
      if (event.type == MembershipEventType::demoted) {
        causes.push_back(event.demotion.cause);
      }
    }
    return causes;
  }

  Duration get_threshold(NodeId observer, NodeId node) {
    const MonotonicTime now = cluster_.get_local_time(cluster_.get_process(observer));
    return get_agent(observer).get_member_health(now)[node].demotion_threshold;
  }

  void pause_nodes(NodeMask nodes, Duration duration) {
    cluster_.set_paused(nodes, true);
    cluster_.run_for(duration);
    cluster_.set_paused(nodes, false);
  }

  void set_drained(NodeId node, bool is_drained) {
    cluster_.change_record([&](MembershipRecord& record) {
      EXPECT_TRUE((is_drained ? drain_node : undrain_node)(record, node, {}));
    });
  }
};
INSTANTIATE_TEST_SUITE_P(Seeds, DemotionTest, testing::Range(0, 8));

TEST_P(DemotionTest, DemotesPausedNodeAndPromotesItAfterHealthyPeriod) {
  const NodeMask nodes = get_first_nodes(2 + GetParam() % 7);
  form_loaded_cluster(nodes);
  cluster_.set_paused(0x02, true);
  expect_demoted_within(0x02, 40ms);
  cluster_.run_for(800ms);
  cluster_.set_paused(0x02, false);
  cluster_.run_for(1900ms);
  EXPECT_EQ(get_agent(1).get_view().demoted_nodes, 0x02);
  EXPECT_TRUE(cluster_.has_lease(cluster_.get_process(1)));
  expect_demoted_within(0, 200ms);
  expect_stable_members(nodes, 0);
  EXPECT_THAT(get_demotion_causes(), testing::ElementsAre(DemotionCause::unresponsive));
}

TEST_P(DemotionTest, OneRequestInIdleClusterSufficesForDemotion) {
  form_cluster();
  cluster_.set_paused(0x02, true);
  cluster_.send_lock_messages(7, 0x02);
  expect_demoted_within(0x02, 45ms);
}

TEST_P(DemotionTest, DemotesNodeThatPausesBeforeItsFirstAnswer) {
  for (NodeId node = 0; node < 3; ++node) {
    MembershipConfig config = cluster_.make_config(node);
    config.timing.suspicion_timeout = 60s;
    cluster_.start_process(config);
  }
  cluster_.run_until_members(0x07);
  cluster_.run_for(5ms);
  cluster_.set_paused(0x02, true);
  expect_demoted_within(0x02, 1600ms);
}

TEST_P(DemotionTest, IdleNodeRunsNoFrequentTimer) {
  form_cluster();
  const int start_count = cluster_.get_process(0).timer_count;
  cluster_.run_for(10s);
  EXPECT_LE(cluster_.get_process(0).timer_count - start_count, 203);
}

TEST_P(DemotionTest, SettingTurnsAutomaticDemotionOff) {
  cluster_.options = {.rejoins_after_fence = true, .demotes_automatically = false};
  form_loaded_cluster(0x07);
  pause_nodes(0x02, 2s);
  expect_stable_members(0x07, 1);
  EXPECT_THAT(get_demotion_causes(), testing::IsEmpty());
}

TEST_P(DemotionTest, FlappingNodeStaysDemotedUntilItIsHealthy) {
  form_loaded_cluster(get_first_nodes(2 + GetParam() % 3));
  for (int round = 0; round < 20; ++round) {
    pause_nodes(0x02, 600ms);
    cluster_.run_for(400ms);
  }
  EXPECT_EQ(get_demoted_nodes(), 0x02);
  EXPECT_EQ(get_demotion_causes().size(), 1);
  expect_demoted_within(0, 8s);
}

TEST_P(DemotionTest, PromotionDelayDoublesAndLaterResets) {
  form_cluster(0x07);
  for (const Duration expected_delay : {2s, 4s, 8s, 16s, 32s, 64s, 128s, 128s}) {
    pause_nodes(0x02, 500ms);
    cluster_.run_for(expected_delay * 95 / 100);
    EXPECT_EQ(get_demoted_nodes(), 0x02);
    cluster_.run_for(expected_delay / 10 + 300ms);
    EXPECT_EQ(get_demoted_nodes(), 0);
  }
  cluster_.run_for(4min);
  pause_nodes(0x02, 500ms);
  EXPECT_EQ(get_promotion_delay(cluster_.get_record(), 1), 2s);
}

TEST_P(DemotionTest, DemotesNodeWithSlowLinksOnce) {
  form_loaded_cluster(0x0f);
  cluster_.network_delays[1] = 10ms + 40ms * GetParam();
  expect_demoted_within(0x02, GetParam() == 0 ? 2s : 100ms);
  cluster_.run_for(20s);
  EXPECT_EQ(get_demoted_nodes(), 0x02);
  EXPECT_EQ(get_demotion_causes().size(), 1);
  cluster_.network_delays[1] = {};
  expect_demoted_within(0, 8s);
}

TEST_P(DemotionTest, KeepsSlowNodeWhileQuarterOfMembersIsDemoted) {
  form_loaded_cluster(0x0f);
  set_drained(3, true);
  expect_demoted_within(0x08, 60ms);
  cluster_.network_delays[1] = 10ms;
  cluster_.run_for(3s);
  EXPECT_EQ(get_demoted_nodes(), 0x08);
}

// One link at a time waits for a retransmission, so no two members see a delay together.
TEST_P(DemotionTest, DemotesNodeThatLosesPackets) {
  form_loaded_cluster();
  for (int round = 0; round < 40 && get_demoted_nodes() == 0; ++round) {
    const NodeMask peer = get_node_bit(cluster_.draw_below(7));
    const bool is_inbound = cluster_.draw_below(2) == 0;
    cluster_.set_links(is_inbound ? peer : 0x80, is_inbound ? 0x80 : peer, LinkState::blocked);
    cluster_.run_for(200ms);
    cluster_.partition_nodes(peer, 0x80, LinkState::open);
    cluster_.run_for(500ms);
  }
  EXPECT_EQ(get_demoted_nodes(), 0x80);
  EXPECT_THAT(get_demotion_causes(), testing::ElementsAre(DemotionCause::slow));
}

TEST_P(DemotionTest, DemotesNodeWhoseStallsStayBelowThreshold) {
  form_loaded_cluster(0x0f);
  for (int round = 0; round < 100; ++round) {
    pause_nodes(0x02, 20ms);
    cluster_.run_for(3ms);
  }
  EXPECT_EQ(get_demoted_nodes(), 0x02);
  EXPECT_THAT(get_demotion_causes(), testing::ElementsAre(DemotionCause::slow));
}

TEST_P(DemotionTest, ThresholdFollowsResponseTimes) {
  form_loaded_cluster(0x1f);
  for (Duration delay = 2ms; delay <= 80ms; delay += 2ms) {
    cluster_.options.max_network_delay = delay;
    cluster_.network_delays.fill(delay / 4);
    cluster_.run_for(500ms);
  }
  EXPECT_THAT(get_demotion_causes(), testing::IsEmpty());
  cluster_.set_paused(0x02, true);
  expect_demoted_within(0x02, 600ms);
  EXPECT_GT(cluster_.get_record().events.back().demotion.threshold, 100ms);
}

TEST_P(DemotionTest, LongPathToleratesRareStall) {
  cluster_.network_delays.fill(2ms);
  form_loaded_cluster();
  pause_nodes(0x02, 50ms);
  cluster_.run_for(100ms);
  EXPECT_THAT(get_demotion_causes(), testing::IsEmpty());
  cluster_.set_paused(0x04, true);
  expect_demoted_within(0x04, 90ms);
}

TEST_P(DemotionTest, SharedDelaysDemoteNobody) {
  form_loaded_cluster();
  for (int round = 0; round < 5; ++round) {
    pause_nodes(kAllNodes, cluster_.draw_duration(600ms));
    cluster_.run_for(500ms);
    cluster_.partition_nodes(0x0f, 0xf0);
    cluster_.run_for(300ms);
    cluster_.partition_nodes(0x0f, 0xf0, LinkState::open);
    cluster_.run_for(500ms);
  }
  cluster_.network_delays.fill(100ms);
  cluster_.run_for(5s);
  EXPECT_THAT(get_demotion_causes(), testing::IsEmpty());
}

// Only one link is in use when the partition begins, so its peer seems to be the only silent one.
TEST_P(DemotionTest, EvenPartitionOfIdleClusterDemotesNobody) {
  const int side_size = 2 + GetParam() % 3;
  const NodeMask nodes = get_first_nodes(2 * side_size);
  const NodeMask side = get_first_nodes(side_size);
  form_cluster(nodes);
  cluster_.partition_nodes(side, nodes & ~side);
  visit_nodes(nodes & ~side, [&](NodeId node) { cluster_.send_lock_messages(node, 0x01); });
  expect_stable_members(side, side_size);
  EXPECT_THAT(get_demotion_causes(), testing::IsEmpty());
}

TEST_P(DemotionTest, OneBadLinkDemotesNobody) {
  form_loaded_cluster(0x07);
  for (int round = 0; round < 10; ++round) {
    cluster_.partition_nodes(0x01, 0x02);
    cluster_.run_for(400ms);
    cluster_.partition_nodes(0x01, 0x02, LinkState::open);
    cluster_.run_for(400ms);
  }
  EXPECT_THAT(get_demotion_causes(), testing::IsEmpty());
}

TEST_P(DemotionTest, DemotesOnlyOneOfTwoSilentNodes) {
  form_loaded_cluster();
  pause_nodes(0x06, 500ms);
  EXPECT_THAT(get_demoted_nodes(), testing::AnyOf(0x02, 0x04));
}

TEST_P(DemotionTest, DemotesPausedNodeWhileAnotherAwaitsPromotion) {
  form_loaded_cluster(get_first_nodes(3 + GetParam() % 6));
  pause_nodes(0x02, 100ms);
  cluster_.run_for(500ms);
  cluster_.set_paused(0x04, true);
  expect_demoted_within(0x06, 40ms);
}

// On a saturated host, the scheduler stalls one node after another.
TEST_P(DemotionTest, WrongDemotionRaisesThresholdOfOtherNodes) {
  form_loaded_cluster();
  for (NodeId node = 1; node < 8; ++node) {
    pause_nodes(get_node_bit(node), 45ms);
    cluster_.run_for(100ms);
  }
  EXPECT_EQ(get_demoted_nodes(), 0x02);
  cluster_.run_for(60s);
  cluster_.set_paused(0x04, true);
  expect_demoted_within(0x04, 40ms);
}

TEST_P(DemotionTest, StallThatEndsBeforeItsDemotionRaisesEveryThreshold) {
  form_loaded_cluster();
  cluster_.disk_delays.fill(10ms);
  pause_nodes(0x02, 36ms);
  expect_demoted_within(0x02, 40ms);
  cluster_.run_for(100ms);
  visit_nodes(0xfc, [&](NodeId node) { EXPECT_GT(get_threshold(node, 0), 60ms); });
}

TEST_P(DemotionTest, DrainRaisesNoThreshold) {
  form_loaded_cluster(0x0f);
  set_drained(3, true);
  expect_demoted_within(0x08, 60ms);
  cluster_.run_for(100ms);
  EXPECT_EQ(get_threshold(0, 1), 25ms);
}

TEST_P(DemotionTest, BusyHostToleratesSeveralTimesItsUsualStall) {
  const int node_count = 3 + GetParam() % 6;
  form_loaded_cluster(get_first_nodes(node_count));
  for (int round = 0; round < 100; ++round) {
    pause_nodes(get_node_bit(round % node_count), 12ms);
    cluster_.run_for(20ms);
  }
  pause_nodes(0x02, 45ms);
  cluster_.run_for(100ms);
  EXPECT_THAT(get_demotion_causes(), testing::IsEmpty());
  cluster_.set_paused(0x02, true);
  expect_demoted_within(0x02, 85ms);
}

TEST_P(DemotionTest, NodeWhoseStallsShortenAfterItsDemotionStaysDemoted) {
  cluster_.network_delays.fill(2ms);
  form_loaded_cluster();
  for (int round = 0; round < 40; ++round) {
    pause_nodes(0x02, get_demoted_nodes() == 0 ? 100ms : 65ms);
    cluster_.run_for(400ms);
  }
  EXPECT_EQ(get_demotion_causes().size(), 1);
  EXPECT_EQ(get_demoted_nodes(), 0x02);
  expect_demoted_within(0, 2200ms);
}

TEST_P(DemotionTest, LargeClusterOnLongPathWaitsLongerForEachRoleChange) {
  const NodeMask nodes = get_first_nodes(16);
  cluster_.network_delays.fill(4ms);
  form_loaded_cluster(nodes);
  cluster_.run_for(500ms);
  pause_nodes(0x02, 110ms);
  cluster_.run_for(100ms);
  EXPECT_THAT(get_demotion_causes(), testing::IsEmpty());
  cluster_.set_paused(0x02, true);
  expect_demoted_within(0x02, 160ms);
  EXPECT_EQ(get_promotion_delay(cluster_.get_record(), 1), 4s);
}

TEST_P(DemotionTest, LongerSuspicionTimeoutRaisesThresholdUpToLimit) {
  const Duration timeout = 2s * (1 + GetParam());
  for (NodeId node = 0; node < 3; ++node) {
    MembershipConfig config = cluster_.make_config(node);
    config.timing.suspicion_timeout = timeout;
    cluster_.start_process(config);
  }
  cluster_.run_for(3s);
  EXPECT_NEAR(get_threshold(1, 0) / 1ms, timeout == 2s ? 50 : 67, 1);
}

TEST_P(DemotionTest, SaturatedHostToleratesLongerStalls) {
  form_loaded_cluster();
  for (int round = 0; round < 100; ++round) {
    pause_nodes(get_node_bit(round % 8), 8ms + 400us * round);
    cluster_.run_for(8ms);
  }
  cluster_.set_paused(0x02, true);
  cluster_.run_for(120ms);
  EXPECT_THAT(get_demotion_causes(), testing::IsEmpty());
  expect_demoted_within(0x02, 60ms);
}

// The rebuild that follows a demotion stalls one member after another, for longer and longer.
TEST_P(DemotionTest, DemotionInLargeClusterCausesAtMostOneMore) {
  form_loaded_cluster(get_first_nodes(24));
  pause_nodes(0x02, 200ms);
  for (NodeId node = 2; node < 24; ++node) {
    pause_nodes(get_node_bit(node), 40ms + 2ms * node);
  }
  EXPECT_LE(get_demotion_causes().size(), 2);
}

TEST_P(DemotionTest, TwoStalledLinksOfOneNodeSuffice) {
  form_loaded_cluster();
  cluster_.set_links(0x06, 0x80, LinkState::blocked);
  expect_demoted_within(0x80, 100ms);
}

TEST_P(DemotionTest, NodeInCrashLoopNeverServes) {
  form_cluster(0x0f);
  for (int round = 0; round < 20; ++round) {
    cluster_.kill_nodes(0x08);
    cluster_.run_for(20ms);
    cluster_.start_nodes(0x08);
    cluster_.run_for(200ms + cluster_.draw_duration(1s));
    EXPECT_EQ(get_agent(0).get_view().get_serving_nodes(), 0x07);
  }
  EXPECT_THAT(get_demotion_causes(), testing::Each(DemotionCause::recent_failure));
  expect_members_within(0x0f, 3s);
  expect_demoted_within(0, 2200ms);
}

TEST_P(DemotionTest, NoNodeBeginsToServeBeforeRecoveryIsComplete) {
  form_cluster(0x07);
  cluster_.options.finishes_departures = false;
  cluster_.kill_nodes(0x04);
  expect_members_within(0x03, 350ms);
  cluster_.start_nodes(0x08);
  cluster_.run_for(5s);
  EXPECT_EQ(get_demoted_nodes(), 0x08);
  EXPECT_THAT(get_demotion_causes(), testing::ElementsAre(DemotionCause::pending_takeover));
  cluster_.options.finishes_departures = true;
  expect_demoted_within(0, 100ms);
}

TEST_P(DemotionTest, DrainOutlastsRestartAndEndsOnlyWithUndrain) {
  form_cluster(0x07);
  set_drained(1, true);
  expect_demoted_within(0x02, 60ms);
  cluster_.leave_nodes(0x02);
  expect_members_within(0x05, 20ms);
  cluster_.start_nodes(0x02);
  expect_stable_members(0x07, 0);
  EXPECT_EQ(get_demoted_nodes(), 0x02);
  set_drained(1, false);
  expect_demoted_within(0, 60ms);
}

TEST_P(DemotionTest, DrainedNodeServesOnlyWhileItIsAlone) {
  form_cluster(0x03);
  set_drained(0, true);
  expect_demoted_within(0x01, 60ms);
  cluster_.kill_nodes(0x02);
  expect_members_within(0x01, 500ms);
  EXPECT_EQ(get_demoted_nodes(), 0);
  cluster_.start_nodes(0x02);
  expect_demoted_within(0x01, 20ms);
}

TEST(DemotionRecordTest, DemotionsDoNotDisplaceOtherEvents) {
  MembershipRecord record;
  add_member(record, {.node = 0}, {}, {});
  add_member(record, {.node = 1}, {}, {});
  for (std::size_t round = 0; round < kMaxEventCount; ++round) {
    demote_member(record, {1, {.cause = DemotionCause::slow}}, record.members[0].id, {});
    promote_members(record, 0x02, record.members[0].id, {});
  }
  EXPECT_EQ(record.events.front().type, MembershipEventType::joined);
  EXPECT_EQ(record.events.back().epoch, 2 + 2 * kMaxEventCount);
}

}  // namespace
}  // namespace interlock
