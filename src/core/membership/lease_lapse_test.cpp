// Nodes whose path to the disk is too slow or too unreliable to keep a lease.
#include "membership/testing/test_fixture.hpp"

namespace interlock {
namespace {

using namespace std::chrono_literals;

class LeaseLapseTest : public MembershipTest {
 protected:
  void SetUp() override {
    cluster_.options.rejoins_after_fence = true;
    form_cluster(nodes_);
  }

  void repeat_outages(NodeMask nodes, Duration outage, Duration period, Duration duration) {
    for (Duration elapsed{}; elapsed < duration; elapsed += period) {
      cluster_.nodes_without_disk = nodes;
      cluster_.run_for(outage);
      cluster_.nodes_without_disk = 0;
      cluster_.run_for(period - outage);
    }
  }

  const NodeMask nodes_ = get_first_nodes(2 + GetParam() % 3);
};
INSTANTIATE_TEST_SUITE_P(Seeds, LeaseLapseTest, MembershipTest::get_seeds());

TEST_P(LeaseLapseTest, EvictsNodeWithSlowPathOnceAndReadmitsItAfterRepair) {
  constexpr std::array kRoundTrips{285ms, 295ms, 300ms, 310ms,  350ms,
                                   480ms, 520ms, 900ms, 1100ms, 1500ms};
  cluster_.disk_delays[0] = kRoundTrips[GetParam() % kRoundTrips.size()] / 2;
  expect_members_within(nodes_ - 1, 3500ms);
  EXPECT_EQ(cluster_.get_evictions().at(0).evidence.cause, EvictionCause::lease_lapsed);
  cluster_.run_for(60s);
  expect_stable_members(nodes_ - 1, 1);
  cluster_.disk_delays[0] = {};
  expect_members_within(nodes_, 2200ms);
}

TEST_P(LeaseLapseTest, ToleratesSlowPathThatKeepsLease) {
  cluster_.disk_delays[0] = 6ms * GetParam();
  cluster_.run_for(60s);
  expect_stable_members(nodes_, 0);
}

TEST_P(LeaseLapseTest, EvictsNodeWithIntermittentLeaseOnce) {
  repeat_outages(0x01, 400ms + 20ms * GetParam(), 1s, 60s);
  ASSERT_EQ(cluster_.get_evictions().size(), 1);
  EXPECT_EQ(cluster_.get_evictions()[0].evidence.cause, EvictionCause::lease_lapsed);
  EXPECT_EQ(cluster_.get_record().get_member_nodes(), nodes_ - 1);
  expect_members_within(nodes_, 2200ms);
}

TEST_P(LeaseLapseTest, RejoinDelayOutgrowsIntervalBetweenOutages) {
  repeat_outages(0x01, GetParam() % 2 == 0 ? 900ms : 1500ms, 6s, 300s);
  EXPECT_LE(cluster_.get_evictions().size(), 4);
  EXPECT_EQ(cluster_.get_record().get_member_nodes(), nodes_ - 1);
}

TEST_P(LeaseLapseTest, ToleratesRareShortOutagesOfOneNode) {
  repeat_outages(0x01, 850ms, 20s, 200s);
  expect_stable_members(nodes_, 0);
}

TEST_P(LeaseLapseTest, RepeatedPausesAreNoLapses) {
  for (int round = 0; round < 30; ++round) {
    cluster_.set_paused(0x01, true);
    cluster_.run_for(600ms);
    cluster_.set_paused(0x01, false);
    cluster_.run_for(400ms);
  }
  expect_stable_members(nodes_, 0);
}

TEST_P(LeaseLapseTest, DiskThatIsSlowForEverybodyEvictsNobody) {
  cluster_.options.max_disk_delay = 1ms + 2ms * GetParam();
  for (Duration round_trip = 150ms; round_trip < 600ms; round_trip += 10ms) {
    cluster_.disk_delays.fill(round_trip / 2);
    cluster_.run_for(10s);
  }
  cluster_.disk_delays = {};
  expect_stable_members(nodes_, 0);
}

TEST_P(LeaseLapseTest, DiskThatStallsForEverybodyEvictsNobody) {
  repeat_outages(nodes_, 240ms + 30ms * GetParam(), 1s, 60s);
  expect_stable_members(nodes_, 0);
}

// The paths of eight nodes fail or return at different times. The seed selects the difference.
class SharedOutageTest : public MembershipTest {
 protected:
  void SetUp() override { form_cluster(); }

  void run_without_disk(NodeMask nodes, Duration duration) {
    cluster_.nodes_without_disk = nodes;
    cluster_.run_for(duration);
    cluster_.nodes_without_disk = 0;
  }

  const Duration skew_ = 300ms * (1 + GetParam());
};
INSTANTIATE_TEST_SUITE_P(Seeds, SharedOutageTest, MembershipTest::get_seeds());

TEST_P(SharedOutageTest, PathsThatReturnEarlyEvictNobody) {
  for (const NodeMask late_nodes : {0xfe, 0x7f, 0xf0, 0x06, 0x01}) {
    run_without_disk(kAllNodes, 3s);
    run_without_disk(late_nodes, skew_);
    expect_stable_members(kAllNodes, 0);
  }
}

TEST_P(SharedOutageTest, PathsThatReturnOneByOneEvictNobody) {
  run_without_disk(kAllNodes, 3s);
  for (NodeMask late_nodes = kAllNodes / 2; late_nodes != 0; late_nodes /= 2) {
    run_without_disk(late_nodes, skew_ / 7);
  }
  expect_stable_members(kAllNodes, 0);
}

TEST_P(SharedOutageTest, PathThatFailsLateOrNeverEvictsNobody) {
  for (const Duration common_duration : {3s, 0s}) {
    run_without_disk(0xfe, skew_);
    run_without_disk(kAllNodes, common_duration);
    expect_stable_members(kAllNodes, 0);
  }
}

TEST_P(SharedOutageTest, OnlyFastPathEvictsNobody) {
  cluster_.disk_delays.fill(200ms);
  cluster_.disk_delays[0] = {};
  cluster_.run_for(skew_);
  cluster_.disk_delays = {};
  expect_stable_members(kAllNodes, 0);
}

TEST_P(SharedOutageTest, SwitchPortThatReturnsEarlyEvictsNobody) {
  cluster_.set_links(kAllNodes, kAllNodes, LinkState::blocked);
  run_without_disk(kAllNodes, 3s);
  run_without_disk(0xfe, skew_);
  cluster_.set_links(kAllNodes, kAllNodes, LinkState::open);
  expect_stable_members(kAllNodes, 0);
}

TEST_P(SharedOutageTest, EvictsNodesWhosePathsNeverReturn) {
  run_without_disk(kAllNodes, skew_);
  cluster_.nodes_without_disk = 0xfe;
  expect_members_within(0x01, 7800ms);
}

TEST_P(SharedOutageTest, EvictsNodesWhosePathsStaySlow) {
  cluster_.disk_delays[0] = cluster_.disk_delays[1] = 200ms;
  expect_members_within(0xfc, 8500ms);
}

TEST_P(SharedOutageTest, EvictsNodeThatStoppedDuringOutageWithoutDelay) {
  cluster_.set_paused(0x04, true);
  run_without_disk(kAllNodes, skew_);
  expect_members_within(0xfb, 1700ms);
}

TEST_P(SharedOutageTest, EvictsNodeThatLaterLosesDiskAloneWithoutDelay) {
  run_without_disk(0xfe, skew_);
  cluster_.run_for(2s);
  cluster_.nodes_without_disk = 0x02;
  expect_members_within(0xfd, 1450ms);
}

class LongLeaseOutageTest : public SharedOutageTest {
 protected:
  void SetUp() override {
    constexpr std::array kLeasePeriods{750ms, 900ms, 2000ms, 5000ms, 60000ms};
    cluster_.options.timing.lease_period = kLeasePeriods[GetParam() % kLeasePeriods.size()];
    form_cluster();
  }
};
INSTANTIATE_TEST_SUITE_P(Seeds, LongLeaseOutageTest, MembershipTest::get_seeds());

TEST_P(LongLeaseOutageTest, PathsThatReturnEarlyEvictNobody) {
  for (const NodeMask late_nodes : {0xfe, 0x06, 0x01}) {
    run_without_disk(kAllNodes, 2s);
    run_without_disk(late_nodes, skew_);
    expect_stable_members(kAllNodes, 0);
  }
}

TEST_P(LongLeaseOutageTest, PathsThatFailTogetherEvictNobody) {
  for (const NodeMask nodes : {0xfe, 0x06}) {
    run_without_disk(nodes, skew_);
    expect_stable_members(kAllNodes, 0);
  }
}

TEST_P(LongLeaseOutageTest, EvictsNodeThatLosesDiskAlone) {
  cluster_.nodes_without_disk = 0x02;
  cluster_.run_for(1450ms);
  EXPECT_EQ(cluster_.get_record().get_member_nodes(), 0xfd);
}

// The disk, or every observer, stalls in each period. The seed selects the phase and the kind.
class RecurringStallTest : public MembershipTest {
 protected:
  // Returns the time until the record has exactly `nodes`, or Duration::max() after 60 s.
  Duration repeat_stalls_until_members(NodeMask nodes, Duration stall, Duration period) {
    const NodeMask disconnected_nodes = cluster_.nodes_without_disk;
    const bool stalls_disk = GetParam() % 2 == 0;
    for (Duration elapsed{}; elapsed < 60s; elapsed += period) {
      cluster_.nodes_without_disk = stalls_disk ? kAllNodes : disconnected_nodes;
      cluster_.set_paused(stalls_disk ? 0 : nodes, true);
      cluster_.run_for(stall);
      cluster_.nodes_without_disk = disconnected_nodes;
      cluster_.set_paused(stalls_disk ? 0 : nodes, false);
      cluster_.run_for(period - stall);
      if (cluster_.get_record().get_member_nodes() == nodes) {
        return elapsed + period;
      }
    }
    return Duration::max();
  }
};
INSTANTIATE_TEST_SUITE_P(Seeds, RecurringStallTest, MembershipTest::get_seeds());

// TEST-2. The observers have the disk for 1.6 s within 3.2 s.
TEST_P(RecurringStallTest, EvictsPausedMember) {
  form_cluster(0x07);
  cluster_.set_paused(0x02, true);
  EXPECT_LE(repeat_stalls_until_members(0x05, 400ms, 800ms), 3200ms);
  expect_stable_members(0x05, 1);
}

// NODE-39.
TEST_P(RecurringStallTest, JoinerEvictsSilentMembers) {
  const NodeMask nodes = get_first_nodes(2 + GetParam() % 3);
  form_cluster(nodes);
  cluster_.set_paused(nodes - 1, true);
  cluster_.kill_nodes(0x01);
  cluster_.start_nodes(0x01);
  EXPECT_LE(repeat_stalls_until_members(0x01, 500ms, 2s), 24s);
}

TEST_P(RecurringStallTest, EvictsRunningMemberWithoutDisk) {
  form_cluster(0x07);
  cluster_.nodes_without_disk = 0x02;
  EXPECT_LE(repeat_stalls_until_members(0x05, 400ms, 1s), 30s);
}

TEST_P(RecurringStallTest, EvictsMemberWithSlowPath) {
  form_cluster(0x07);
  cluster_.disk_delays[1] = 200ms;
  EXPECT_LE(repeat_stalls_until_members(0x05, 400ms, 1500ms), 40s);
}

TEST_P(RecurringStallTest, EvictsPartitionedMember) {
  form_cluster(0x07);
  cluster_.partition_nodes(0x02, 0x05);
  EXPECT_LE(repeat_stalls_until_members(0x05, 400ms, 800ms), 16s);
}

}  // namespace
}  // namespace interlock
