// Scripted lock states, and the victims that the detectors take from each.
#include <gmock/gmock.h>

#include "deadlock/testing/fake_cluster.hpp"

namespace interlock::deadlock {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;
using enum Mode;

// Returns the transactions of the victims, in the order of their requests.
std::vector<std::uint64_t> resolve_scenario(const Scenario& scenario) {
  FakeCluster cluster;
  cluster.add_scenario(scenario);
  cluster.run_for(std::chrono::seconds(2));
  std::vector<std::uint64_t> transactions;
  for (const std::size_t index : cluster.get_victims()) {
    transactions.push_back(scenario[index].transaction);
  }
  return transactions;
}

Scenario set_victim_cost(Scenario scenario, std::uint64_t transaction, std::uint32_t cost) {
  for (LockSpec& lock : scenario) {
    lock.victim_cost = lock.transaction == transaction ? cost : lock.victim_cost;
  }
  return scenario;
}

TEST(VictimRulesTest, CancelsNothingInAChain) {
  Scenario chain = make_ring(1, 16);
  chain.pop_back();
  EXPECT_THAT(resolve_scenario(chain), IsEmpty());
}

TEST(VictimRulesTest, PrefersLatestFirstRequest) {
  EXPECT_THAT(resolve_scenario(make_ring(1, 3)), ElementsAre(3));
}

TEST(VictimRulesTest, PrefersFewestLocksToLatestFirstRequest) {
  EXPECT_THAT(resolve_scenario(make_cycle_through_large_transaction(1)), ElementsAre(1));
}

TEST(VictimRulesTest, PrefersLowestCostToFewestLocks) {
  EXPECT_THAT(resolve_scenario(set_victim_cost(make_cycle_through_large_transaction(1), 1, 7)),
              ElementsAre(2));
}

// Transaction 1 holds a hot row, and closes a cycle with transaction 2 behind `waiter_count`
// others. If transaction 2 is the victim, the two queues drain one after the other.
Scenario make_cycle_between_queues(std::uint64_t waiter_count, int extra_lock_count = 0) {
  Scenario scenario{make_hold(1, "hot"), make_hold(2, "warm"), make_wait(2, "hot")};
  for (std::uint64_t index = 0; index < waiter_count; ++index) {
    for (const std::uint64_t transaction : {10 + 2 * index, 11 + 2 * index}) {
      scenario.push_back(make_wait(transaction, transaction % 2 == 0 ? "hot" : "warm"));
    }
  }
  for (int index = 0; index < extra_lock_count; ++index) {
    scenario.push_back(make_hold(1, std::to_string(index)));
  }
  // A round omits the end of a queue if it blocks nobody, so transaction 3 blocks another.
  return concatenate_scenarios(std::move(scenario), {make_hold(3, "cold"), make_wait(4, "cold"),
                                                     make_wait(3, "hot"), make_wait(1, "warm")});
}

TEST(VictimRulesTest, PrefersMuchShorterChainToFewestLocks) {
  EXPECT_THAT(resolve_scenario(make_cycle_between_queues(40, 10)), ElementsAre(1));
  EXPECT_THAT(resolve_scenario(make_cycle_between_queues(20, 10)), ElementsAre(2));
}

TEST(VictimRulesTest, PrefersLowestCostAndSmallTransactionToShorterChain) {
  EXPECT_THAT(resolve_scenario(set_victim_cost(make_cycle_between_queues(40), 1, 7)),
              ElementsAre(2));
  EXPECT_THAT(resolve_scenario(make_cycle_between_queues(40, 64)), ElementsAre(2));
}

TEST(VictimRulesTest, PrefersLowestCostToLaterConverter) {
  EXPECT_THAT(resolve_scenario(set_victim_cost(make_converter_group(1, 2), 2, 7)), ElementsAre(1));
}

TEST(VictimRulesTest, PrefersLaterConverterToFewestLocks) {
  EXPECT_THAT(
      resolve_scenario(concatenate_scenarios(make_converter_group(1, 2), {make_hold(2, "a")})),
      ElementsAre(2));
}

TEST(VictimRulesTest, PrefersCommonRequestToLaterConverter) {
  EXPECT_THAT(resolve_scenario({make_conversion(1, "t", CR, EX), make_conversion(2, "t", CR, PR),
                                make_conversion(3, "t", CR, PR)}),
              ElementsAre(1));
}

TEST(VictimRulesTest, PrefersCommonRequestOnlyAtTheLowestCost) {
  const Scenario scenario{make_hold(1, "a"), make_hold(2, "b", PR), make_hold(3, "b", PR),
                          make_wait(2, "a"), make_wait(3, "a"),     make_wait(1, "b")};
  EXPECT_THAT(resolve_scenario(scenario), ElementsAre(1));
  EXPECT_THAT(resolve_scenario(set_victim_cost(scenario, 1, 7)), ElementsAre(2, 3));
}

// Transactions 1 and 4 each wait for two readers of their own, and for a reader of the other's.
TEST(VictimRulesTest, AppliesTheOtherRulesIfNoRequestIsOnAllCycles) {
  const Scenario scenario{make_hold(1, "a"),     make_hold(2, "b", PR), make_hold(3, "b", PR),
                          make_hold(4, "c"),     make_hold(5, "d", PR), make_hold(6, "d", PR),
                          make_hold(2, "d", PR), make_hold(5, "b", PR), make_wait(2, "a"),
                          make_wait(3, "a"),     make_wait(5, "c"),     make_wait(6, "c"),
                          make_wait(1, "b"),     make_wait(4, "d")};
  // By the other rules, transactions 1 and 4 are the last choices.
  const Scenario other_locks{make_hold(1, "w"), make_hold(1, "x"), make_hold(4, "y"),
                             make_hold(4, "z")};
  EXPECT_THAT(resolve_scenario(concatenate_scenarios(scenario, other_locks)),
              ElementsAre(2, 3, 5, 6));
}

// Transactions 3, 4 and 5 form a ring. Two further cycles join 4 with 1, and 5 with 2.
TEST(VictimRulesTest, TakesExactlyOneVictimFromEachOverlappingCycle) {
  EXPECT_THAT(resolve_scenario({make_hold(4, "1"), make_hold(5, "2"), make_hold(4, "3"),
                                make_hold(5, "4", PR), make_hold(1, "4", PR), make_hold(3, "5", PR),
                                make_hold(2, "5", PR), make_hold(1, "a"), make_hold(2, "b"),
                                make_hold(3, "c"), make_wait(1, "1"), make_wait(2, "2"),
                                make_wait(3, "3"), make_wait(4, "4"), make_wait(5, "5")}),
              ElementsAre(1, 5));
}

TEST(VictimRulesTest, FindsDeadlockThatOnlyConversionOrderShows) {
  EXPECT_THAT(resolve_scenario({make_conversion(1, "t", NL, EX), make_conversion(2, "t", PR, EX)}),
              ElementsAre(2));
  EXPECT_THAT(resolve_scenario({make_conversion(2, "t", PR, EX), make_conversion(1, "t", NL, EX)}),
              IsEmpty());
}

TEST(VictimRulesTest, FindsDeadlockThroughCompatibleWaiterBehindDdl) {
  EXPECT_THAT(resolve_scenario({make_hold(1, "t", CW), make_hold(2, "a"), make_wait(3, "t"),
                                make_wait(2, "t", CW), make_wait(1, "a")}),
              ElementsAre(3));
}

TEST(VictimRulesTest, SparesTransactionsAttachedToACycle) {
  // Transaction 8 waits for a member, and a member waits for transaction 9.
  const Scenario scenario{make_hold(1, "a"), make_hold(2, "b", PR), make_hold(9, "b", PR),
                          make_hold(1, "c"), make_hold(7, "d"),     make_wait(8, "c"),
                          make_wait(9, "d"), make_wait(1, "b"),     make_wait(2, "a")};
  EXPECT_THAT(resolve_scenario(scenario), ElementsAre(2));
}

TEST(VictimRulesTest, SparesRequestQueuedBetweenTwoMembers) {
  EXPECT_THAT(resolve_scenario(make_cycle_behind_waiters(3)), ElementsAre(2));
}

TEST(VictimRulesTest, FindsTransactionThatWaitsForItsOwnOtherLock) {
  EXPECT_THAT(resolve_scenario({make_hold(1, "t", PR), make_wait(1, "t")}), ElementsAre(1));
  EXPECT_THAT(resolve_scenario({make_hold(2, "t", PR), make_conversion(1, "t", PR, EX)}),
              IsEmpty());
}

// Transaction 1 holds PR now, but it holds CW by the time that transaction 2 is first in the queue.
TEST(VictimRulesTest, UsesRequestedModeOfAConversionAhead) {
  Scenario scenario{make_hold(3, "t", PR), make_conversion(1, "t", PR, CW), make_hold(2, "a"),
                    make_wait(1, "a"), make_wait(2, "t", CW)};
  EXPECT_THAT(resolve_scenario(scenario), IsEmpty());
  scenario.back().requested_mode = PR;
  EXPECT_THAT(resolve_scenario(scenario), ElementsAre(2));
}

TEST(VictimRulesTest, JoinsThePartsOfATransactionOnSeveralNodes) {
  Scenario scenario = make_ring(1, 2);
  scenario[0].node = 3;
  scenario[2].node = 0;
  EXPECT_THAT(resolve_scenario(scenario), ElementsAre(2));
}

TEST(VictimRulesTest, KeepsOnlyTheEarliestOfAConverterGroup) {
  EXPECT_THAT(resolve_scenario(make_converter_group(1, 8)), ElementsAre(2, 3, 4, 5, 6, 7, 8));
}

TEST(VictimRulesTest, KeepsOnlyTheEarliestOfTheCostliestConverters) {
  for (const std::size_t count : {8, 5000}) {
    Scenario scenario = make_converter_group(1, count);
    for (LockSpec& lock : scenario) {
      lock.victim_cost = std::min(lock.transaction, count - 2);
    }
    const std::vector<std::uint64_t> victims = resolve_scenario(scenario);
    EXPECT_EQ(victims.size(), count - 1);
    EXPECT_THAT(victims, ::testing::Not(::testing::Contains(count - 2)));
  }
}

TEST(VictimRulesTest, ResolvesCycleOf1000Transactions) {
  EXPECT_THAT(resolve_scenario(make_ring(1, 1000)), ElementsAre(1000));
}

TEST(VictimRulesTest, Resolves5000CyclesThatCloseAtOnce) {
  const std::vector<std::uint64_t> victims = resolve_scenario(make_disjoint_cycles(5000));
  ASSERT_EQ(victims.size(), 5000);
  for (std::size_t index = 0; index < victims.size(); ++index) {
    ASSERT_EQ(victims[index], 2 * index + 2);
  }
}

TEST(VictimRulesTest, ResolvesCycleBehind20000Waiters) {
  EXPECT_THAT(resolve_scenario(make_cycle_behind_waiters(20'000)), ElementsAre(2));
}

TEST(VictimRulesTest, ResolvesCycleThroughTransactionWith500000Locks) {
  EXPECT_THAT(resolve_scenario(make_cycle_through_large_transaction(500'000)), ElementsAre(1));
}

TEST(VictimRulesTest, CancelsExactlyOneGroupOfARingOfGroups) {
  for (const std::size_t group_count : {2, 3}) {
    const auto victims = resolve_scenario(make_ring_of_groups(group_count, 2500));
    ASSERT_EQ(victims.size(), 2500);
    for (const std::uint64_t transaction : victims) {
      ASSERT_EQ(transaction % group_count, victims.front() % group_count);
    }
  }
}

TEST(VictimRulesTest, Resolves10000TransactionsThatBlockThemselves) {
  EXPECT_EQ(resolve_scenario(make_self_blocked_group(10'000)).size(), 10'000);
}

// A slice has a fixed number of steps, so the count is deterministic.
TEST(VictimRulesTest, Resolves40000RandomWaitsInBoundedSteps) {
  FakeCluster cluster;
  cluster.add_scenario(make_random_waits(40'000));
  cluster.run_for(std::chrono::seconds(2));
  EXPECT_EQ(cluster.get_detector(0).get_next_deadline(), kNever);
  EXPECT_GT(cluster.get_victims().size(), 5000);
  EXPECT_LT(cluster.get_slice_count(0), 10'000);
}

// DL-224. A search for each survivor would exceed the limit of steps.
TEST(VictimRulesTest, TakesCheapestSurvivorOfLongCycleThatClosesAgain) {
  constexpr std::uint64_t kRingSize = 1500;
  for (const std::uint64_t cheap_transaction : {kRingSize / 2 + 1, kRingSize - 1}) {
    Scenario scenario = make_ring(1, kRingSize);
    for (LockSpec& lock : scenario) {
      lock.victim_cost = lock.transaction == cheap_transaction ? 1 : 3;
    }
    scenario = set_victim_cost(std::move(scenario), 1, 0);
    FakeCluster cluster;
    cluster.set_protocol_version(9);
    cluster.add_scenario(scenario);
    cluster.run_for(std::chrono::seconds(1));
    ASSERT_EQ(cluster.get_victims().size(), 1);

    LockSpec retry = scenario[*cluster.get_victims().begin()];
    retry.victim_cost = 2;
    cluster.add_lock(retry);
    cluster.run_for(std::chrono::seconds(1));

    std::vector<std::uint32_t> costs;
    for (const std::size_t index : cluster.get_victims()) {
      costs.push_back(cluster.get_scenario()[index].victim_cost);
    }
    EXPECT_THAT(costs, testing::UnorderedElementsAre(0, 1));
  }
}

// The second round only finds that no cycle remains.
TEST(VictimRulesTest, ResolvesDenseWaitsInOneRound) {
  for (const DenseShape& shape : {DenseShape{4000, 4, 100}, DenseShape{8, 1500, 1500}}) {
    FakeCluster cluster;
    const std::size_t round_count = cluster.get_delivery_count(WaitQuery::kType, 0);
    cluster.add_scenario(make_dense_waits(shape));
    cluster.run_for(std::chrono::seconds(2));
    EXPECT_GT(cluster.get_victims().size(), cluster.get_scenario().size() / 3);
    EXPECT_EQ(cluster.get_delivery_count(WaitQuery::kType, 0) - round_count, 2);
  }
}

}  // namespace
}  // namespace interlock::deadlock
