// The 10 s bound, for each kind of delay and at the extremes of the valid timing settings.
#include <gtest/gtest.h>

#include "simulator/cluster/simulated_cluster.hpp"

namespace interlock::simulator {
namespace {

constexpr NodeId kNodeCount = 3;

class StallMonitorTest : public testing::TestWithParam<MembershipTiming> {
 protected:
  explicit StallMonitorTest(bool demotes_automatically = false)
      : cluster_({.node_count = kNodeCount,
                  .engine = {.membership = {.timing = GetParam(),
                                            .demotes_automatically = demotes_automatically}}}) {}
  void SetUp() override { cluster_.start_cluster(); }

  LockId request_lock(NodeId node, std::string_view name, const RequestOptions& options = {},
                      Mode mode = Mode::EX) {
    const LockId lock = *cluster_.call_engine(node, [&](Engine& engine) {
      return engine.request_lock(
          {.name = name, .mode = mode, .options = options, .target = {.queue = 1}});
    });
    run_for(5ms);
    return lock;
  }

  // Returns the outcomes of the requests of `node` since the previous call.
  std::vector<StatusCode> take_outcomes(NodeId node) {
    std::vector<StatusCode> outcomes;
    for (const auto& [queue, event] : cluster_.take_events(node)) {
      if (event.type == EventType::granted || event.type == EventType::failed) {
        outcomes.push_back(event.status);
      }
    }
    return outcomes;
  }

  void set_disk_available(bool is_available) {
    for (NodeId node = 0; node < kNodeCount; ++node) {
      is_available ? cluster_.get_disk().reconnect_node(node)
                   : cluster_.get_disk().disconnect_node(node);
    }
  }

  void run_for(Duration duration) { cluster_.get_scheduler().run_for(duration); }

  SimulatedCluster cluster_;
};

TEST_P(StallMonitorTest, RefusesEveryRequestInLongDiskOutage) {
  request_lock(1, "held");
  request_lock(0, "held");
  set_disk_available(false);
  run_for(GetParam().lease_period);
  request_lock(0, "@0/free", {.no_wait = true});
  for (int count = 0; count < 50; ++count) {
    request_lock(0, "@2/free");
  }
  run_for(9s);
  EXPECT_EQ(take_outcomes(0), std::vector(52, StatusCode::retryable));

  set_disk_available(true);
  run_for(25s);
  request_lock(0, "held", {.no_wait = true});
  request_lock(0, "@2/free", {.no_wait = true});
  EXPECT_EQ(take_outcomes(0), (std::vector{StatusCode::conflict, StatusCode::ok}));
}

TEST_P(StallMonitorTest, RefusesNothingInShortDiskOutage) {
  set_disk_available(false);
  run_for(GetParam().lease_period);
  request_lock(0, "free");
  run_for(5s);
  EXPECT_TRUE(take_outcomes(0).empty());
}

TEST_P(StallMonitorTest, EndsWaitsForPausedMasterAndPausedHolder) {
  request_lock(2, "@1/held");
  request_lock(2, "@2/held");
  request_lock(0, "@1/held");
  request_lock(0, "@2/held");
  cluster_.pause_node(2);
  request_lock(0, "@2/free");
  run_for(9500ms);
  EXPECT_EQ(take_outcomes(0).size(), 3);
}

TEST_P(StallMonitorTest, CountsDiskOutageFromTheMissedRenewal) {
  request_lock(1, "held");
  request_lock(0, "held");
  set_disk_available(false);
  run_for(9500ms);
  EXPECT_EQ(take_outcomes(0), std::vector{StatusCode::retryable});
}

TEST_P(StallMonitorTest, AddsUpOutagesWithShortGaps) {
  request_lock(1, "held");
  request_lock(0, "held");
  set_disk_available(false);
  run_for(4s);
  set_disk_available(true);
  run_for(700ms);
  set_disk_available(false);
  run_for(5s);
  EXPECT_EQ(take_outcomes(0), std::vector{StatusCode::retryable});
}

TEST_P(StallMonitorTest, RefusesNothingInSeparateShortOutages) {
  request_lock(1, "held");
  request_lock(0, "held");
  for (int count = 0; count < 4; ++count) {
    set_disk_available(false);
    run_for(4s);
    set_disk_available(true);
    run_for(4s);
  }
  EXPECT_TRUE(take_outcomes(0).empty());
}

TEST_P(StallMonitorTest, EndsWaitBehindQueuedRequestOfPausedNode) {
  request_lock(1, "@1/table", {}, Mode::CW);
  request_lock(2, "@1/table");
  request_lock(0, "@1/table", {}, Mode::CW);
  cluster_.pause_node(2);
  run_for(9500ms);
  EXPECT_EQ(take_outcomes(0).size(), 1);
}

TEST_P(StallMonitorTest, LetsRequestWaitForHealthyHolder) {
  request_lock(1, "held");
  request_lock(0, "held");
  run_for(60s);
  EXPECT_TRUE(take_outcomes(0).empty());
}

INSTANTIATE_TEST_SUITE_P(Timings, StallMonitorTest,
                         testing::Values(MembershipTiming{}, MembershipTiming{20ms, 5ms, 50ms},
                                         MembershipTiming{300ms, 50ms, 30s},
                                         MembershipTiming{60s, 10s, 600s}));

using StarvedMemberStallTest = StallMonitorTest;
INSTANTIATE_TEST_SUITE_P(Timings, StarvedMemberStallTest, testing::Values(MembershipTiming{}));

TEST_P(StarvedMemberStallTest, EndsWaitOnlyWhileUndemotedMembersStayStarved) {
  const auto starve_nodes = [this](Duration duration) {
    for (Duration time{}; time < duration; time += 200ms) {
      cluster_.pause_node(1);
      cluster_.pause_node(2);
      run_for(195ms);
      cluster_.resume_node(1);
      cluster_.resume_node(2);
      run_for(5ms);
    }
  };
  request_lock(2, "@0/held");
  request_lock(0, "@0/held");
  starve_nodes(5s);
  run_for(20s);
  EXPECT_TRUE(take_outcomes(0).empty());
  starve_nodes(9s);
  EXPECT_EQ(take_outcomes(0), std::vector{StatusCode::retryable});
}

class SlowMemberStallTest : public StallMonitorTest {
 protected:
  SlowMemberStallTest() : StallMonitorTest(true) {}

  void starve_node(NodeId node, Duration duration) {
    for (Duration time{}; time < duration; time += 200ms) {
      cluster_.pause_node(node);
      run_for(195ms);
      cluster_.resume_node(node);
      request_lock(0, "@2/probe", {}, Mode::NL);
    }
  }
  int count_refusals(NodeId node) {
    return static_cast<int>(std::ranges::count(take_outcomes(node), StatusCode::retryable));
  }
};
INSTANTIATE_TEST_SUITE_P(Timings, SlowMemberStallTest, testing::Values(MembershipTiming{}));

TEST_P(SlowMemberStallTest, EndsWaitOnlyWhileTheMemberStaysSlow) {
  request_lock(2, "@0/held");
  request_lock(1, "@0/held");
  starve_node(2, 5s);
  run_for(20s);
  EXPECT_EQ(count_refusals(1), 0);
  starve_node(2, 9600ms);
  EXPECT_EQ(count_refusals(1), 1);
}

}  // namespace
}  // namespace interlock::simulator
