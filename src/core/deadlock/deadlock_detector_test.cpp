// The protocol between the detectors: triggers, confirmation, late members and epoch changes.
// Every time here is simulated.
#include <gmock/gmock.h>

#include "deadlock/burst_detector.hpp"
#include "deadlock/testing/fake_cluster.hpp"

namespace interlock::deadlock {
namespace {

using namespace std::chrono_literals;
using ::testing::ElementsAre;
using ::testing::IsEmpty;

// The indexes of the locks in make_ring(1, 2), whose transactions are on nodes 1 and 2.
constexpr std::size_t kFirstHold = 0;
constexpr std::size_t kFirstWait = 1;
constexpr std::size_t kSecondWait = 3;
constexpr NodeMask kAllNodes = FakeCluster::kAllNodes;

class DeadlockDetectorTest : public ::testing::Test {
 protected:
  void expect_final_victims(const IndexSet& expected) {
    cluster_.run_for(2s);
    EXPECT_EQ(cluster_.get_victims(), expected);
  }

  void alert_conversion_deadlock() {
    cluster_.get_detector(3).request_immediate_round(cluster_.get_time());
  }

  template <typename Message>
  void deliver_message(NodeId recipient, NodeId sender, const Message& message) {
    cluster_.get_detector(recipient).receive_message(cluster_.get_time(), sender, Message::kType,
                                                     encode(message));
  }

  RoundId make_round_id(std::uint32_t number) {
    return {cluster_.get_detector(0).get_term(), number};
  }

  FakeCluster cluster_;
};

TEST_F(DeadlockDetectorTest, ResolvesCycleAndRecordsIt) {
  cluster_.add_scenario(make_ring(1, 2));
  EXPECT_TRUE(cluster_.run_until_victim_count(1, 10ms));
  expect_final_victims({kSecondWait});
  const std::deque<DeadlockReport>& reports = cluster_.get_detector(0).get_recent_deadlocks();
  ASSERT_EQ(reports.size(), 1);
  ASSERT_EQ(reports[0].cycle.size(), 2);
  const DeadlockParticipant& victim = reports[0].cycle[0];
  EXPECT_EQ(victim.node, 2);
  EXPECT_EQ(victim.transaction.sequence, 2);
  EXPECT_EQ(victim.name, "row/1");
  EXPECT_EQ(victim.label, "booking");
  EXPECT_EQ(victim.requested_mode, Mode::EX);
  EXPECT_EQ(reports[0].cycle[1].name, "row/2");
}

TEST_F(DeadlockDetectorTest, SendsNothingForShortWaits) {
  const std::size_t byte_count = cluster_.get_delivered_byte_count();
  for (std::uint64_t transaction = 1; transaction < 100; transaction += 2) {
    const std::size_t first_index = cluster_.get_scenario().size();
    cluster_.add_scenario({make_hold(transaction, "row"), make_wait(transaction + 1, "row")});
    cluster_.run_for(3ms);
    cluster_.release_lock(first_index);
    cluster_.release_lock(first_index + 1);
  }
  EXPECT_EQ(cluster_.get_delivered_byte_count(), byte_count);
}

TEST_F(DeadlockDetectorTest, SleepsDuringUnchangingWaits) {
  Scenario scenario = make_cycle_behind_waiters(20'000);
  scenario.pop_back();
  cluster_.add_scenario(scenario);
  expect_final_victims({});
  for (NodeId node = 0; node < kScenarioNodeCount; ++node) {
    EXPECT_EQ(cluster_.get_detector(node).get_next_deadline(), kNever);
  }
}

TEST_F(DeadlockDetectorTest, ReportsNoWaitThatIsBehindEveryCycle) {
  constexpr std::size_t kWaiterCount = 5000;
  Scenario scenario = make_ring(1, 2);
  for (std::size_t index = 0; index < kWaiterCount; ++index) {
    scenario.push_back(make_wait(3 + index, "row/1"));
  }
  cluster_.add_scenario(scenario);
  expect_final_victims({kSecondWait});
  EXPECT_LT(cluster_.get_delivered_byte_count(), kWaiterCount);
}

TEST_F(DeadlockDetectorTest, FindsCycleThroughLeafWaitAmongManyContendedResources) {
  Scenario scenario{make_hold(1, "a", Mode::PR), make_hold(2, "b"), make_wait(1, "b"),
                    make_wait(3, "a"), make_wait(2, "a", Mode::PR)};
  for (std::uint64_t index = 0; index < 2 * kMaxChunkSize; ++index) {
    scenario.push_back(make_wait(4, std::to_string(index)));
  }
  cluster_.add_scenario(scenario);
  EXPECT_TRUE(cluster_.run_until_victim_count(1, 100ms));
}

TEST_F(DeadlockDetectorTest, FindsCycleClosedByLateNoticeWhileEveryWaitIsALeaf) {
  LockSpec joined_hold = make_hold(1, "row");
  joined_hold.node = 3;
  const std::size_t hold_index = cluster_.add_lock(joined_hold);
  const std::size_t wait_index = cluster_.add_lock(make_wait(1, "row"));
  expect_final_victims({});
  cluster_.add_blocking_notice(hold_index);
  expect_final_victims({wait_index});
}

TEST_F(DeadlockDetectorTest, FindsCycleClosedByLateNoticeOnNodeWithoutWaits) {
  Scenario scenario = make_ring(1, 2);
  LockSpec hold = scenario[kFirstHold];
  scenario.erase(scenario.begin());
  hold.node = 3;
  cluster_.add_scenario(scenario);
  const std::size_t hold_index = cluster_.add_lock(hold);
  expect_final_victims({});
  cluster_.add_blocking_notice(hold_index);
  EXPECT_TRUE(cluster_.run_until_victim_count(1, 10ms));
}

TEST_F(DeadlockDetectorTest, FindsCycleClosedByNewRequestOfAnOldWaiter) {
  cluster_.add_scenario(
      {make_hold(1, "a"), make_hold(3, "c"), make_wait(1, "c"), make_wait(2, "a")});
  const std::size_t hold_index = cluster_.add_lock(make_hold(2, "b"));
  expect_final_victims({});
  cluster_.add_lock(make_wait(1, "b"));
  cluster_.add_blocking_notice(hold_index);
  EXPECT_TRUE(cluster_.run_until_victim_count(1, 10ms));
}

// Transaction 1 holds on node 3, and waits on node 1 behind the EX request of transaction 5. Both
// of those waits are leaves on their node.
TEST_F(DeadlockDetectorTest, FindsCycleThroughAJoinedPartWithoutCollectingUnrelatedWaits) {
  constexpr std::size_t kWaiterCount = 5000;
  Scenario scenario{make_hold(2, "table", Mode::CW), make_wait(5, "table"),
                    make_wait(1, "table", Mode::CW), make_hold(1, "row"), make_wait(2, "row")};
  scenario[3].node = 3;
  for (std::size_t index = 0; index < kWaiterCount; ++index) {
    scenario.push_back(make_wait(10 + index, "table", Mode::CW));
  }
  const std::size_t byte_count = cluster_.get_delivered_byte_count();
  cluster_.add_scenario(scenario);
  expect_final_victims({1});
  EXPECT_LT(cluster_.get_delivered_byte_count() - byte_count, 4 * kWaiterCount);
}

TEST_F(DeadlockDetectorTest, FindsCyclesThroughMoreJoinedPartsThanAQueryCanList) {
  constexpr std::size_t kCycleCount = 4 * kMaxChunkSize;
  Scenario scenario = make_disjoint_cycles(kCycleCount);
  for (LockSpec& lock : scenario) {
    lock.node = (lock.node + (lock.held_mode ? 1 : 0)) % kScenarioNodeCount;
  }
  cluster_.add_scenario(scenario);
  EXPECT_TRUE(cluster_.run_until_victim_count(kCycleCount, 1s));
}

TEST_F(DeadlockDetectorTest, BoundsItsDutyCycleUnderConstantHandoffs) {
  constexpr std::size_t kWaiterCount = 5000;
  constexpr std::size_t kHandoffCount = 4000;
  constexpr Duration kHandoffInterval = 500us;
  for (std::size_t index = 0; index < kWaiterCount; ++index) {
    cluster_.add_lock(make_wait(10 + index, "hot"));
  }
  for (std::size_t index = 0; index < kHandoffCount; ++index) {
    cluster_.release_lock(index);
    cluster_.add_lock(make_wait(10 + kWaiterCount + index, "hot"));
    cluster_.run_for(kHandoffInterval);
  }
  EXPECT_LT(cluster_.get_slice_count(0) * FakeCluster::kSliceDuration,
            kHandoffCount * kHandoffInterval / 5);
  cluster_.add_scenario(make_ring(1, 2));
  EXPECT_TRUE(cluster_.run_until_victim_count(1, 100ms));
}

TEST_F(DeadlockDetectorTest, FindsSuccessiveCyclesAmongManyWaitsBeforeTheWaitThreshold) {
  for (std::uint64_t transaction = 1000; transaction < 1100; ++transaction) {
    cluster_.add_lock(make_wait(transaction, "hot"));
  }
  constexpr int kCycleCount = 100;
  const MonotonicTime start_time = cluster_.get_time();
  for (std::size_t count = 1; count <= kCycleCount; ++count) {
    cluster_.run_for(500us);
    cluster_.add_scenario(make_ring(2 * count, 2));
    ASSERT_TRUE(cluster_.run_until_victim_count(count, 20ms));
  }
  EXPECT_LT((cluster_.get_time() - start_time) / kCycleCount / 1us, 5000);
  cluster_.run_for(200ms);
  EXPECT_EQ(cluster_.get_detector(0).get_next_deadline(), kNever);
}

TEST_F(DeadlockDetectorTest, CancelsNothingIfAHoldIsReleasedAfterItsReport) {
  cluster_.add_scenario(make_ring(1, 2));
  ASSERT_TRUE(cluster_.run_until_delivery(HoldQuery::kType, 1));
  cluster_.run_for(FakeCluster::kLinkDelay);
  cluster_.release_lock(kFirstHold);
  EXPECT_TRUE(cluster_.run_until_delivery(ConfirmationQuery::kType, 1));
  expect_final_victims({});
}

TEST_F(DeadlockDetectorTest, ResolvesOtherCyclesWhenOneFailsConfirmation) {
  cluster_.add_scenario(make_disjoint_cycles(2));
  ASSERT_TRUE(cluster_.run_until_delivery(HoldQuery::kType, 1));
  ++cluster_.get_lock(kFirstWait).version;
  cluster_.run_for(2ms);
  EXPECT_THAT(cluster_.get_victims(), ElementsAre(7));
  expect_final_victims({kSecondWait, 7});
}

TEST_F(DeadlockDetectorTest, IgnoresDuplicateReports) {
  cluster_.get_source(1).lists_waits_twice = true;
  cluster_.add_scenario({make_hold(2, "t", Mode::PR), make_conversion(1, "t", Mode::PR, Mode::EX)});
  expect_final_victims({});
}

// The grant to transaction 2 is in flight. Its node still reports the request as queued.
TEST_F(DeadlockDetectorTest, IgnoresWaiterThatLeftTheQueueBeforeAConversionArrived) {
  cluster_.add_scenario({make_hold(3, "t", Mode::PR), make_hold(2, "a"), make_wait(3, "a"),
                         make_wait(2, "t", Mode::PR), make_conversion(1, "t", Mode::NL, Mode::EX)});
  cluster_.get_lock(4).first_waiter_sequence = 5;
  expect_final_victims({});
  cluster_.get_lock(4).first_waiter_sequence = 4;
  cluster_.change_epoch(kAllNodes);
  expect_final_victims({4});
}

TEST_F(DeadlockDetectorTest, ComparesFullNamesBeforeItCancels) {
  cluster_.add_scenario(make_ring(1, 2));
  ASSERT_TRUE(cluster_.run_until_delivery(HoldQuery::kType, 1));
  cluster_.get_lock(kFirstWait).spec.name = "a name that the report's hash did not distinguish";
  expect_final_victims({});
}

TEST_F(DeadlockDetectorTest, ResolvesConversionGroupBeforeTheWaitThreshold) {
  cluster_.add_scenario(make_converter_group(1, 8));
  alert_conversion_deadlock();
  EXPECT_TRUE(cluster_.run_until_victim_count(7, 2ms));
  expect_final_victims({1, 2, 3, 4, 5, 6, 7});
}

TEST_F(DeadlockDetectorTest, ResolvesConversionDeadlockDuringALargeRound) {
  cluster_.add_scenario(make_cycle_behind_waiters(20'000));
  ASSERT_TRUE(cluster_.run_until_delivery(WaitQuery::kType, 1));
  cluster_.add_scenario(make_converter_group(30'000, 8));
  alert_conversion_deadlock();
  EXPECT_TRUE(cluster_.run_until_victim_count(8, 400ms));
  cluster_.run_for(2s);
  EXPECT_EQ(cluster_.get_victims().size(), 8);
}

// Starts a round that lasts about a second, and returns once it has all its reports.
void start_long_round(FakeCluster& cluster) {
  Scenario scenario = make_disjoint_cycles(2000);
  for (LockSpec& lock : scenario) {
    lock.transaction += 1000;
    lock.name.insert(0, "large/");
  }
  cluster.job_duration = 15ms;
  cluster.add_scenario(scenario);
  ASSERT_TRUE(cluster.run_until_delivery(ConfirmationQuery::kType, 1));
}

// Returns the victims from `first_index` on, counted from there.
IndexSet list_later_victims(const FakeCluster& cluster, std::size_t first_index) {
  IndexSet victims;
  for (auto index = cluster.get_victims().lower_bound(first_index);
       index != cluster.get_victims().end(); ++index) {
    victims.insert(*index - first_index);
  }
  return victims;
}

TEST_F(DeadlockDetectorTest, CancelsTheFirstVictimsOfALargeRoundBeforeItAnalyzesTheRest) {
  start_long_round(cluster_);
  cluster_.run_for(100ms);
  EXPECT_THAT(cluster_.get_victims().size(),
              ::testing::AllOf(::testing::Gt(0), ::testing::Lt(1000)));
  cluster_.run_for(2s);
  EXPECT_EQ(cluster_.get_victims().size(), 2000);
}

// The members gain 15,000 waits that block others every 10 ms.
TEST_F(DeadlockDetectorTest, PostponesRoundsDuringABurst) {
  std::uint64_t transaction = 0;
  const auto run_burst = [&](int step_count) {
    for (; step_count != 0; --step_count) {
      for (int count = 0; count < 15; ++count) {
        for (int index = 0; index < 1000; ++index) {
          cluster_.add_lock(make_wait(transaction, std::to_string(index)));
        }
        ++transaction;
      }
      cluster_.run_for(10ms);
    }
  };
  run_burst(2);
  const std::size_t round_count = cluster_.get_delivery_count(WaitQuery::kType, 0);
  run_burst(10);
  EXPECT_EQ(cluster_.get_delivery_count(WaitQuery::kType, 0), round_count);
  EXPECT_TRUE(cluster_.run_until_delivery(WaitQuery::kType, 0));
}

TEST(BurstDetectorTest, LimitsAllBurstsBetweenTwoCompleteRounds) {
  BurstDetector bursts;
  const MonotonicTime start_time(1s);
  for (std::uint32_t step = 0; step < 100; ++step) {
    bursts.record_wait_count(start_time + step * 10ms, 0, (step + 1) * 20'000);
  }
  EXPECT_EQ(bursts.get_end_time(), start_time + 300ms);
  bursts.record_complete_round();
  bursts.record_wait_count(start_time + 2s, 1, 20'000);
  EXPECT_GT(bursts.get_end_time(), start_time + 2s);
}

TEST_F(DeadlockDetectorTest, ResolvesNewCycleBesideALargeRound) {
  start_long_round(cluster_);
  cluster_.run_for(100ms);
  const std::size_t first_index = cluster_.get_scenario().size();
  cluster_.add_scenario(make_ring(1, 2));
  cluster_.run_for(10ms);
  EXPECT_THAT(list_later_victims(cluster_, first_index), ElementsAre(kSecondWait));
}

// Transaction 1 is on the conversion deadlock, and on an older cycle through transaction 3.
Scenario make_older_waits() {
  return {make_hold(1, "a"), make_hold(3, "t", Mode::PR), make_wait(3, "a")};
}

// Returns the index of the first conversion in the scenario.
std::size_t add_conversion_cycle_in_long_round(FakeCluster& cluster) {
  start_long_round(cluster);
  cluster.run_for(100ms);
  const std::size_t first_index = cluster.get_scenario().size();
  cluster.add_blocking_notice(1);
  cluster.add_scenario(
      {make_conversion(1, "t", Mode::PR, Mode::EX), make_conversion(2, "t", Mode::PR, Mode::EX)});
  return first_index;
}

TEST_F(DeadlockDetectorTest, FocusedRoundFollowsOlderWaitsToTheCommonVictim) {
  cluster_.add_scenario(make_older_waits());
  const std::size_t first_index = add_conversion_cycle_in_long_round(cluster_);
  cluster_.run_for(10ms);
  EXPECT_THAT(list_later_victims(cluster_, first_index), ElementsAre(0));
}

TEST_F(DeadlockDetectorTest, FocusedRoundLeavesACycleThatItCannotSeeWhole) {
  Scenario older_waits = make_older_waits();
  older_waits[2].node = 0;  // A joined part waits, which the part that holds "t" does not show.
  cluster_.add_scenario(older_waits);
  const std::size_t first_index = add_conversion_cycle_in_long_round(cluster_);
  cluster_.run_for(100ms);
  EXPECT_THAT(list_later_victims(cluster_, first_index), IsEmpty());
  cluster_.run_for(3s);
  EXPECT_THAT(list_later_victims(cluster_, first_index), ElementsAre(0));
}

TEST_F(DeadlockDetectorTest, Resolves5000ConvertersInOneRound) {
  cluster_.add_scenario(make_converter_group(1, 5000));
  ASSERT_TRUE(cluster_.run_until_delivery(WaitQuery::kType, 1));
  ASSERT_TRUE(cluster_.run_until_delivery(WaitQuery::kType, 1));
  EXPECT_EQ(cluster_.get_victims().size(), 4999);
  EXPECT_FALSE(cluster_.get_victims().contains(0));
  EXPECT_EQ(cluster_.get_detector(0).get_recent_deadlocks().size(), kMaxRecentDeadlockCount);
}

// After a rebuild the resolver's node has both a backlog of waits and a slow event loop.
TEST_F(DeadlockDetectorTest, MeetsTheBoundOnAResolverThatRunsEvery10Milliseconds) {
  constexpr std::size_t kCycleCount = 5000;
  cluster_.add_scenario(make_disjoint_cycles(kCycleCount));
  Duration duration{};
  for (; cluster_.get_victims().size() < kCycleCount && duration < 60s; duration += 10ms) {
    cluster_.pause_node(0, 10ms);
    cluster_.run_for(10ms);
  }
  EXPECT_LT(duration / 1ms, 2000);
}

TEST_F(DeadlockDetectorTest, ProceedsWithoutAPausedMember) {
  cluster_.pause_node(3, 1s);
  cluster_.add_scenario(make_disjoint_cycles(2));
  cluster_.run_for(50ms);
  EXPECT_THAT(cluster_.get_victims(), ElementsAre(kSecondWait));
  expect_final_victims({kSecondWait, 7});
}

TEST_F(DeadlockDetectorTest, ResolvesCycleThroughAConstantlySlowMemberAndThenSleeps) {
  cluster_.set_node_delay(2, 100ms);
  cluster_.add_scenario(make_ring(1, 2));
  expect_final_victims({kSecondWait});
  cluster_.run_for(2s);
  EXPECT_EQ(cluster_.get_detector(0).get_next_deadline(), kNever);
}

TEST_F(DeadlockDetectorTest, AnalyzesTheLargeReportOfAResumedMemberOnce) {
  cluster_.pause_node(3, 900ms);
  for (std::size_t index = 0; index < 25'000; ++index) {
    cluster_.add_lock(make_wait(3, std::to_string(index)));
  }
  cluster_.add_scenario(make_ring(2, 2));
  for (std::uint64_t count = 1; count <= 9; ++count) {
    cluster_.add_lock(make_wait(kScenarioNodeCount * count, "other"));
    cluster_.run_for(100ms);
  }
  expect_final_victims({25'000 + kFirstWait});
  EXPECT_EQ(cluster_.get_delivery_count(ConfirmationQuery::kType, 3), 1);
}

// Runs `cluster` while a member that is on no cycle gains a wait every 5 ms.
void run_with_unrelated_waits(FakeCluster& cluster, Duration duration) {
  for (; duration > 0ms; duration -= 5ms) {
    cluster.add_lock(make_wait(kScenarioNodeCount * (1 + cluster.get_scenario().size()), "other"));
    cluster.run_for(5ms);
  }
}

// Each round stalls on one of the slow members, and the next one could start without it.
TEST(DeadlockSchedulingTest, ResolvesCycleThroughMembersThatAreLateInTurn) {
  for (Duration first_delay = 16ms; first_delay <= 60ms; first_delay += 11ms) {
    for (Duration second_delay = first_delay; second_delay <= 60ms; second_delay += 7ms) {
      FakeCluster cluster;
      cluster.set_node_delay(1, first_delay);
      cluster.set_node_delay(2, second_delay);
      run_with_unrelated_waits(cluster, 1s);
      cluster.add_scenario(make_ring(1, 2));
      run_with_unrelated_waits(cluster, 2s);
      EXPECT_EQ(cluster.get_victims().size(), 1)
          << "delays_ms=" << first_delay / 1ms << "," << second_delay / 1ms;
    }
  }
}

// Transaction 1 is on both cycles, and would be the victim of the second.
TEST_F(DeadlockDetectorTest, TakesNoVictimFromACycleWhoseCancelIsInFlight) {
  cluster_.add_scenario(make_ring(1, 2));
  ASSERT_TRUE(cluster_.run_until_delivery(ConfirmationQuery::kType, 2));
  cluster_.pause_node(2, 500ms);
  cluster_.run_for(1ms);
  LockSpec hold = make_hold(3, "row/2");
  LockSpec wait = make_wait(3, "row/1");
  hold.victim_cost = wait.victim_cost = 7;
  cluster_.add_blocking_notice(cluster_.add_lock(hold));
  cluster_.add_lock(wait);
  cluster_.run_for(400ms);
  EXPECT_THAT(cluster_.get_victims(), IsEmpty());
  expect_final_victims({kFirstWait, kSecondWait});
}

TEST_F(DeadlockDetectorTest, CompletesRoundsThatAreLongerThanAnEpoch) {
  cluster_.job_duration = 150ms;
  cluster_.add_scenario(make_ring(1, 16));
  for (int count = 0; count < 20; ++count) {
    cluster_.change_epoch(kAllNodes, get_node_bit(count % kScenarioNodeCount));
    cluster_.run_for(50ms);
  }
  EXPECT_THAT(cluster_.get_victims(), ElementsAre(31));
  expect_final_victims({31});
}

TEST_F(DeadlockDetectorTest, CompletesRoundWithoutTheCyclesOfADepartedMember) {
  cluster_.add_scenario(concatenate_scenarios(make_ring(1, 2), make_ring(7, 2)));
  ASSERT_TRUE(cluster_.run_until_delivery(ConfirmationQuery::kType, 0));
  cluster_.pause_node(1, 10ms);
  cluster_.run_for(5ms);
  cluster_.change_epoch(0b0111);
  EXPECT_TRUE(cluster_.run_until_victim_count(1, 7ms));
  expect_final_victims({kSecondWait});
}

// Each chunk of the member's report arrives before the round would count as stalled.
TEST_F(DeadlockDetectorTest, ProceedsWithoutAMemberThatReportsSlowlyButSteadily) {
  cluster_.set_time_per_sent_byte(3, 700ns);
  for (std::size_t index = 0; index < 50'000; ++index) {
    cluster_.add_lock(make_wait(3, std::to_string(index)));
  }
  cluster_.add_scenario(make_ring(1, 2));
  EXPECT_TRUE(cluster_.run_until_victim_count(1, 500ms));
}

// Their reports take 0.3, 0.6 and 0.9 s.
TEST_F(DeadlockDetectorTest, StartsNoSecondLargeRoundWhileTheMembersFinishInTurn) {
  for (NodeId node = 1; node < kScenarioNodeCount; ++node) {
    cluster_.set_time_per_sent_byte(node, node * 200ns);
    for (std::size_t index = 0; index < 20'000; ++index) {
      cluster_.add_lock(make_wait(node, std::to_string(index)));
    }
  }
  ASSERT_TRUE(cluster_.run_until_delivery(WaitQuery::kType, 0));
  const std::size_t round_count = cluster_.get_delivery_count(WaitQuery::kType, 0);
  cluster_.run_for(850ms);
  EXPECT_EQ(cluster_.get_delivery_count(WaitQuery::kType, 0), round_count);
}

// The cycle of transactions 1 and 3 exists only while transaction 1 waits for EX on "t". That
// request is the victim of the cycle with transaction 2, whose confirmation takes longer.
TEST_F(DeadlockDetectorTest, TakesNoVictimFromACycleThatNeedsAnotherVictimsMode) {
  Scenario scenario{make_wait(1, "t"),          make_hold(2, "t", Mode::PR), make_hold(1, "b"),
                    make_wait(2, "b"),          make_hold(3, "a"),           make_wait(1, "a"),
                    make_wait(3, "t", Mode::PR)};
  for (LockSpec& lock : scenario) {
    lock.victim_cost = lock.transaction;
  }
  cluster_.set_node_delay(2, 5ms);
  cluster_.add_scenario(scenario);
  expect_final_victims({0});
}

TEST(DeadlockFailoverTest, TakesOneVictimWheneverTheResolverStops) {
  for (Duration delay = 0us; delay < 8ms; delay += 50us) {
    FakeCluster cluster;
    cluster.add_scenario(make_ring(1, 2));
    cluster.run_for(delay);
    cluster.pause_node(0, 1h);
    cluster.run_for(1050ms);
    cluster.change_epoch(0b1110);
    cluster.run_for(20ms);
    ASSERT_THAT(cluster.get_victims(), ElementsAre(kSecondWait)) << "delay_ns=" << delay.count();
  }
}

TEST_F(DeadlockDetectorTest, RejectsMalformedMessages) {
  DeadlockDetector& detector = cluster_.get_detector(1);
  EXPECT_THROW(detector.receive_message(cluster_.get_time(), 0, 127, ""), ProtocolError);
  EXPECT_THROW(detector.receive_message(cluster_.get_time(), 0, WaitQuery::kType, "x"),
               ProtocolError);
  EXPECT_THROW(deliver_message(1, 2, CancelCommand{make_round_id(1)}), ProtocolError);
  EXPECT_THROW(
      deliver_message(
          1, 0, ConfirmationQuery{make_round_id(1), std::vector<LockCheck>(kMaxChunkSize + 1)}),
      ProtocolError);
}

TEST_F(DeadlockDetectorTest, IgnoresUnexpectedReports) {
  cluster_.add_scenario(make_ring(1, 2));
  ASSERT_TRUE(cluster_.run_until_delivery(ConfirmationQuery::kType, 2));
  for (std::uint32_t number = 0; number < 10; ++number) {
    deliver_message(0, 3, WaitReport{make_round_id(number), true});
    deliver_message(0, 3, HoldReport{make_round_id(number), true});
    deliver_message(
        0, 1,
        ConfirmationReport{make_round_id(number), std::vector(9, LockConfirmation{9, 9}), "name"});
    deliver_message(0, 2, CancelReport{make_round_id(number), {{make_lock_id(kSecondWait)}}});
  }
  expect_final_victims({kSecondWait});
}

}  // namespace
}  // namespace interlock::deadlock
