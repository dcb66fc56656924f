// The replacement of a slow resolver, and one victim per cycle across it. Every time is simulated.
#include <gmock/gmock.h>

#include "deadlock/testing/fake_cluster.hpp"

namespace interlock::deadlock {
namespace {

using namespace std::chrono_literals;
using ::testing::ElementsAre;
using ::testing::IsEmpty;

// The indexes of the requests in make_ring(n, 2).
constexpr std::size_t kFirstRequestIndex = 1;
constexpr std::size_t kSecondRequestIndex = 3;

// Closes a cycle of `length` transactions from node 1 on every 70 ms, and calls `inject_fault` once
// per `fault_period`. Returns the longest time to a victim, in milliseconds.
std::int64_t measure_longest_cycle(FakeCluster& cluster, Duration fault_period,
                                   const std::function<void()>& inject_fault,
                                   std::size_t length = 2) {
  std::vector<MonotonicTime> closing_times;
  Duration longest_duration{};
  const std::size_t first_index = cluster.get_scenario().size();
  cluster.victim_observer = [&](std::size_t index) {
    longest_duration = std::max(
        longest_duration, cluster.get_time() - closing_times[(index - first_index) / (2 * length)]);
  };
  for (Duration time{}; time < 20s; time += 10ms) {
    if (time % fault_period == 0ms) {
      inject_fault();
    }
    if (time % 70ms == 0ms && time < 10s) {
      cluster.add_scenario(make_ring(1 + kScenarioNodeCount * closing_times.size(), length));
      closing_times.push_back(cluster.get_time());
    }
    cluster.run_for(10ms);
  }
  cluster.victim_observer = nullptr;
  EXPECT_EQ(cluster.get_victims().size(), closing_times.size());
  return longest_duration / 1ms;
}

TEST(ResolverElectionTest, MeetsTheBoundBesideOneSlowNode) {
  for (const NodeId node : {0, 3}) {
    for (const Duration delay : {20ms, 49ms, 51ms, 200ms, 450ms}) {
      FakeCluster cluster;
      EXPECT_LT(measure_longest_cycle(cluster, 1h, [&] { cluster.set_node_delay(node, delay); }),
                delay < 50ms ? 1000 : 400)
          << "node=" << node << " delay_ms=" << delay / 1ms;
    }
  }
}

TEST(ResolverElectionTest, MeetsTheBoundWhileMajorityWithResolverIsSilent) {
  FakeCluster cluster;
  cluster.run_for(1s);
  for (const NodeId node : {0, 2, 3}) {
    cluster.set_node_delay(node, 1h);
  }
  constexpr std::uint64_t kOtherTransaction = 1 + kScenarioNodeCount;  // Also on node 1.
  cluster.add_scenario({make_hold(1, "a", Mode::EX), make_hold(kOtherTransaction, "b", Mode::EX),
                        make_wait(1, "b"), make_wait(kOtherTransaction, "a")});
  cluster.run_for(2s);
  EXPECT_EQ(cluster.get_victims().size(), 1);
}

TEST(SlowMemberTest, MeetsTheBoundInItsFirstSlowRound) {
  FakeCluster cluster;
  cluster.run_for(1s);
  cluster.set_node_delay(2, 450ms);
  cluster.add_scenario(make_ring(1, 2));
  cluster.run_for(2s);
  EXPECT_EQ(cluster.get_victims().size(), 1);
}

// Node 0 is the first resolver.
TEST(SlowMemberTest, MeetsTheBoundWithAnySlowMembersAtRoundTripOf500Ms) {
  constexpr Duration kRoundTrip = 500ms;
  for (NodeMask slow_nodes = 1; slow_nodes <= FakeCluster::kAllNodes; ++slow_nodes) {
    FakeCluster cluster;
    for (std::uint64_t transaction = 10'000; transaction < 10'400; ++transaction) {
      cluster.add_scenario(
          {make_hold(transaction, "table", Mode::CW), make_wait(transaction + 400, "table")});
    }
    cluster.run_for(1s);
    const auto delay_nodes = [&] {
      const bool is_delay_doubled = (slow_nodes & 1) != 0 && slow_nodes != 1;
      const Duration delay = kRoundTrip / (is_delay_doubled ? 4 : 2);
      visit_nodes(slow_nodes, [&](NodeId node) { cluster.set_node_delay(node, delay); });
    };
    EXPECT_LT(measure_longest_cycle(cluster, 1h, delay_nodes, kScenarioNodeCount),
              (2s - kRoundTrip / 2) / 1ms)  // The blocking notices take the rest.
        << "slow_nodes=" << slow_nodes;
  }
}

// The cycles are on nodes 1 and 2, and their victims on node 2.
TEST(SlowMemberTest, ResolvesItsCyclesInTwoRoundTrips) {
  for (const NodeId node : {1, 2}) {
    for (const Duration round_trip : {400ms, 600ms, 900ms}) {
      FakeCluster cluster;
      cluster.set_node_delay(node, round_trip / 2);
      // Leaf waits, and locks that block them.
      for (std::uint64_t transaction = 10'000; transaction < 12'000; ++transaction) {
        cluster.add_scenario(
            {make_hold(transaction, "table", Mode::CW), make_wait(transaction + 2000, "table")});
      }
      cluster.run_for(3s);
      EXPECT_LT(measure_longest_cycle(cluster, 1h, [] {}), 2 * round_trip / 1ms + 50)
          << "node=" << node;
    }
  }
}

// The two requests never wait at the same time, in either order of their reports.
TEST(SlowMemberTest, CancelsNothingIfOneWaitEndsBeforeTheOtherBegins) {
  for (const std::size_t first_wait : {kFirstRequestIndex, kSecondRequestIndex}) {
    for (Duration delay = 0ms; delay < 1500ms; delay += 23ms) {
      FakeCluster cluster;
      cluster.set_node_delay(2, 200ms);
      Scenario ring = make_ring(1, 2);
      ring[first_wait].victim_cost = 1;
      cluster.add_blocking_notice(cluster.add_lock(ring[0]));
      cluster.add_blocking_notice(cluster.add_lock(ring[2]));
      const std::size_t index = cluster.add_lock(ring[first_wait]);
      cluster.run_for(2s);
      cluster.pause_node(1, 500ms);
      cluster.add_lock(make_wait(3, "other"));
      cluster.run_for(delay);
      cluster.release_lock(index);
      cluster.add_lock(ring[kFirstRequestIndex + kSecondRequestIndex - first_wait]);
      cluster.run_for(3s);
      ASSERT_NE(cluster.get_delivery_count(EarlyConfirmation::kType, 0), 0);
      ASSERT_THAT(cluster.get_victims(), IsEmpty()) << "delay_ms=" << delay / 1ms;
    }
  }
}

TEST(SlowMemberTest, MeetsTheBoundWithTwoMembersAndARoundTripOf900Milliseconds) {
  FakeCluster cluster(0b0011, 64);
  EXPECT_LT(measure_longest_cycle(
                cluster, 1h, [&] { cluster.set_node_delay(0, 450ms); }, 1),
            2000);
}

TEST(ResolverElectionTest, MeetsTheBoundBesideOneFlappingNode) {
  for (const auto inject_fault : {&FakeCluster::disconnect_node, &FakeCluster::pause_node}) {
    for (const NodeId node : {0, 3}) {
      for (const Duration period : {90ms, 140ms, 300ms, 900ms}) {
        FakeCluster cluster;
        EXPECT_LT(measure_longest_cycle(cluster, period,
                                        [&] { (cluster.*inject_fault)(node, period - 150us); }),
                  period < 150ms ? 1500 : 400)
            << "node=" << node << " period_ms=" << period / 1ms;
      }
    }
  }
}

TEST(ResolverElectionTest, KeepsTheResolverIfOnlyOneMemberFindsItSlow) {
  FakeCluster cluster;
  const Term term = cluster.get_detector(0).get_term();
  measure_longest_cycle(cluster, 1s, [&] { cluster.disconnect_node(3, 900ms); });
  EXPECT_EQ(cluster.get_detector(3).get_term(), term);
}

TEST(ResolverElectionTest, VotesOnlyWhileItsOwnProbeIsOverdue) {
  FakeCluster cluster;
  const auto request_vote = [&cluster] {
    DeadlockDetector& voter = cluster.get_detector(1);
    voter.receive_message(cluster.get_time(), 3, VoteRequest::kType,
                          encode(VoteRequest{voter.get_term(), 99}));
    voter.request_immediate_round(cluster.get_time());  // Makes the cluster take its outbox.
    cluster.run_for(200ms);
    return cluster.get_delivery_count(Vote::kType, 3);
  };
  EXPECT_EQ(request_vote(), 0);
  cluster.pause_node(0, 1s);
  EXPECT_EQ(request_vote(), 0);
  EXPECT_EQ(request_vote(), 1);
}

TEST(ResolverElectionTest, KeepsTheResolverIfAllLinksAreSlow) {
  FakeCluster cluster;
  const Term term = cluster.get_detector(0).get_term();
  const auto delay_all_nodes = [&] {
    visit_nodes(FakeCluster::kAllNodes, [&](NodeId node) { cluster.set_node_delay(node, 40ms); });
  };
  EXPECT_LT(measure_longest_cycle(cluster, 1h, delay_all_nodes), 2000);
  EXPECT_EQ(cluster.get_detector(0).get_term(), term);
}

// Only node 1 has a wait, so the other voters start to probe at its request.
TEST(ResolverElectionTest, ReplacesAResolverThatPausesAtAnyPointOfARound) {
  for (Duration delay = 0us; delay < 8ms; delay += 50us) {
    FakeCluster cluster;
    cluster.add_scenario(make_ring(1, 1));
    cluster.run_for(delay);
    cluster.pause_node(0, 1s);
    ASSERT_TRUE(cluster.run_until_victim_count(1, 350ms)) << "delay_ns=" << delay.count();
  }
}

TEST(ResolverElectionTest, ResolvesCycleThroughTheSlowFormerResolver) {
  for (const NodeMask members : {0b1111, 0b0111, 0b0011}) {
    FakeCluster cluster(members);
    cluster.set_node_delay(0, 150ms);
    cluster.add_scenario(make_ring(4, 2));
    cluster.run_for(2s);
    EXPECT_THAT(cluster.get_victims(), ElementsAre(kSecondRequestIndex)) << "members=" << members;
  }
}

TEST(ResolverElectionTest, ReplacesAFlappingResolverAmongTwoOrThreeMembers) {
  for (const NodeMask members : {0b0111, 0b0011}) {
    FakeCluster cluster(members);
    EXPECT_LT(measure_longest_cycle(
                  cluster, 900ms, [&] { cluster.pause_node(0, 899ms); }, 1),
              400);
  }
}

// The paused resolver is about to cancel its own request. A new resolver would choose the other
// request of that cycle, for a second cycle.
class EarlierTermTest : public ::testing::Test {
 protected:
  void SetUp() override {
    Scenario ring = make_ring(4, 2);
    ring[2].victim_cost = ring[kSecondRequestIndex].victim_cost = 1;
    cluster_.add_scenario(ring);
    ASSERT_TRUE(cluster_.run_until_delivery(ConfirmationQuery::kType, 1));
    ASSERT_TRUE(cluster_.run_until_delivery(ConfirmationReport::kType, 0));
    cluster_.pause_node(0, 900ms);
    Scenario second_cycle{make_hold(6, "row/4"), make_wait(6, "row/5")};
    second_cycle[0].victim_cost = second_cycle[1].victim_cost = 7;
    cluster_.add_scenario(second_cycle);
    cluster_.add_blocking_notice(ring.size());
    cluster_.run_for(800ms);
    ASSERT_NE(cluster_.get_resolver(1), 0);
    ASSERT_THAT(cluster_.get_victims(), IsEmpty());
  }

  FakeCluster cluster_;
};

TEST_F(EarlierTermTest, CancelsAConfirmedRequestOnceTheVictimsNodeFollowsTheNewTerm) {
  cluster_.victim_observer = [this](std::size_t index) {
    EXPECT_TRUE(list_requests_on_cycles(cluster_.get_scenario()).contains(index));
  };
  cluster_.run_for(200ms);
  EXPECT_TRUE(cluster_.get_victims().contains(kSecondRequestIndex));
}

TEST_F(EarlierTermTest, CancelsAConfirmedRequestOnceTheVictimsNodeHasDeparted) {
  cluster_.change_epoch(0b1110);
  cluster_.run_for(20ms);
  EXPECT_THAT(cluster_.get_victims(), ElementsAre(kSecondRequestIndex));
}

TEST(ResolverElectionTest, IgnoresCancelOfAnEarlierTerm) {
  FakeCluster cluster;
  cluster.add_scenario(make_ring(1, 2));
  ASSERT_TRUE(cluster.run_until_delivery(ConfirmationQuery::kType, 2));
  cluster.disconnect_node(0, 1s);
  cluster.get_lock(kSecondRequestIndex).spec.victim_cost = 7;
  ASSERT_TRUE(cluster.run_until_delivery(CancelCommand::kType, 2));
  cluster.run_for(2s);
  EXPECT_THAT(cluster.get_victims(), ElementsAre(kFirstRequestIndex));
}

TEST(ResolverElectionTest, ProceedsWithoutAPausedMemberAfterTheResolverHasDeparted) {
  for (const NodeId paused_node : {1, 3}) {
    FakeCluster cluster;
    cluster.pause_node(paused_node, 1s);
    cluster.change_epoch(0b1110);
    cluster.add_scenario(make_ring(2, 1));
    EXPECT_TRUE(cluster.run_until_victim_count(1, 200ms)) << "paused_node=" << paused_node;
  }
}

TEST(ResolverElectionTest, TellsANewMemberTheTermWhileTheResolverIsPaused) {
  FakeCluster cluster(0b0111);
  cluster.pause_node(0, 1s);
  cluster.change_epoch(0b1111);
  cluster.run_for(1ms);
  EXPECT_EQ(cluster.get_detector(3).get_term(), cluster.get_detector(0).get_term());
  cluster.add_scenario(make_ring(3, 1));
  EXPECT_TRUE(cluster.run_until_victim_count(1, 350ms));
}

}  // namespace
}  // namespace interlock::deadlock
