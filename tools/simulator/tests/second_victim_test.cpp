// A cycle that a round finds late takes no second request from a cycle that is already broken.
#include <gmock/gmock.h>

#include "simulator/scenario/scripted_cluster.hpp"
#include "simulator/tests/known_issues.hpp"

namespace interlock::simulator {
namespace {

using ::testing::ElementsAre;

class SecondVictimTest : public testing::TestWithParam<Duration> {
 protected:
  static constexpr NodeId kResolverNode = 0;
  static constexpr NodeId kMasterNode = 1;
  static constexpr NodeId kPromptNode = 2;
  static constexpr NodeId kLateNode = 3;

  // The parameter is the offset of the wall clocks of each two consecutive nodes.
  static ClusterOptions make_options() {
    ClusterOptions options{.node_count = 4, .customize_engine = [](EngineConfig& config) {
                             config.membership.wall_clock_offset +=
                                 config.membership.node * GetParam();
                           }};
    options.engine.policy.placement = Placement::directory_node;
    return options;
  }

  ClientTransaction& begin_transaction(NodeId node, std::uint32_t victim_cost,
                                       const ClientTransaction* joined = nullptr) {
    ClientTransaction& transaction = *client_.begin_transaction(node, joined);
    client_.describe_transaction(transaction, victim_cost);
    return transaction;
  }
  void request_lock(const std::string& label, ClientTransaction& transaction,
                    std::string_view name) {
    requests_[label] = &cluster_.request_lock(transaction, name, Mode::EX);
    cluster_.run_for(1ms);
  }
  std::vector<std::string> list_victims() const {
    std::vector<std::string> labels;
    for (const auto& [label, lock] : requests_) {
      if (lock->outcome == StatusCode::deadlock) {
        labels.push_back(label);
      }
    }
    return labels;
  }
  void hold_late_link() {
    cluster_.get_history().get_faults().begin_fault({FaultSeverity::benign});
    cluster_.get_network().hold_link(kMasterNode, kLateNode);
  }
  void release_late_link() {
    cluster_.get_network().release_link(kMasterNode, kLateNode);
    cluster_.get_history().get_faults().end_fault();
  }
  void wait_for_victims(std::size_t victim_count) {
    cluster_.wait_until([&] { return list_victims().size() == victim_count; });
  }

  // Each session holds the table in CW, and waits for a catalog row of the DDL transaction. Its
  // request for the table closes both cycles, and the notice of the second session is held back.
  void break_first_table_cycle() {
    ClientTransaction& ddl = begin_transaction(kMasterNode, 1);
    for (const auto& [label, node, cost] :
         {std::tuple("first", kPromptNode, 0U), std::tuple("second", kLateNode, 2U)}) {
      ClientTransaction& session = begin_transaction(node, cost);
      const std::string row = fmt::format("@1/catalog/{}", label);
      cluster_.acquire_lock(ddl, row, Mode::EX);
      cluster_.acquire_lock(session, "@1/table", Mode::CW);
      request_lock(label, session, row);
    }
    cluster_.run_for(50ms);
    hold_late_link();
    request_lock("ddl", ddl, "@1/table");
    wait_for_victims(1);
    cluster_.run_for(5ms);
  }

  // Returns the cheaper transaction, whose request "cheap" is on a cycle with "costly".
  ClientTransaction& prepare_row_cycle() {
    ClientTransaction& cheap = begin_transaction(kPromptNode, 0);
    cluster_.acquire_lock(cheap, "@1/a", Mode::EX);
    cluster_.acquire_lock(costly_, "@1/b", Mode::EX);
    return cheap;
  }
  void close_row_cycle(ClientTransaction& cheap) {
    request_lock("costly", costly_, "@1/a");
    request_lock("cheap", cheap, "@1/b");
    wait_for_victims(1);
  }

  ScriptedCluster cluster_{make_options()};
  Client& client_ = cluster_.get_client();
  ClientTransaction& costly_ = begin_transaction(kMasterNode, 1);
  std::map<std::string, const ClientLock*> requests_;
};

// DL-107.
TEST_P(SecondVictimTest, LateNoticeSparesTheSurvivor) {
  break_first_table_cycle();
  release_late_link();
  cluster_.run_for(1s);
  EXPECT_THAT(list_victims(), ElementsAre("first", "second"));
}

// DL-100. The survivor has one blocker. The silent node has a part of that with a higher cost.
TEST_P(SecondVictimTest, SilentNodeSparesTheSurvivor) {
  ClientTransaction& cheap = prepare_row_cycle();
  request_lock("hidden", begin_transaction(kLateNode, 2, &cheap), "@1/b");
  cluster_.run_for(50ms);
  cluster_.get_injector().pause_node(kLateNode, 200ms);
  close_row_cycle(cheap);
  cluster_.run_for(1s);
  EXPECT_THAT(list_victims(), ElementsAre("cheap", "hidden"));
}

// DL-100. The master has queued "hidden", but its node learns that only after the first cancel.
TEST_P(SecondVictimTest, LatePositionSparesTheSurvivor) {
  ClientTransaction& cheap = prepare_row_cycle();
  hold_late_link();
  request_lock("hidden", begin_transaction(kLateNode, 2, &cheap), "@1/b");
  close_row_cycle(cheap);
  release_late_link();
  cluster_.run_for(1s);
  EXPECT_THAT(list_victims(), ElementsAre("cheap", "hidden"));
}

TEST_P(SecondVictimTest, CycleThatClosesAfterTheCancelTakesTheCheapestRequest) {
  ClientTransaction& cheap = prepare_row_cycle();
  close_row_cycle(cheap);
  cluster_.run_for(GetParam() == 0s ? 1us : 5ms);
  client_.describe_transaction(cheap, 2);
  request_lock("retry", cheap, "@1/b");
  cluster_.run_for(1s);
  EXPECT_THAT(list_victims(), ElementsAre("cheap", "costly"));
}

// No request of the first cycle is on the paused node.
TEST_P(SecondVictimTest, NewCycleTakesTheCheapestRequestWhileFormerResolverIsPaused) {
  ClientTransaction& cheap = prepare_row_cycle();
  close_row_cycle(cheap);
  cluster_.get_injector().pause_node(kResolverNode, 900ms);
  cluster_.run_for(500ms);
  client_.describe_transaction(cheap, 2);
  request_lock("retry", cheap, "@1/b");
  cluster_.run_for(1s);
  expect_bug_only_if_listed("DL-225", list_victims() != std::vector<std::string>{"cheap", "costly"},
                            testing::PrintToString(list_victims()));
}

TEST_P(SecondVictimTest, NextResolverSparesTheSurvivor) {
  break_first_table_cycle();
  cluster_.get_injector().crash_node(kResolverNode, /*refuses_connections=*/true);
  release_late_link();
  cluster_.run_for(2s);
  EXPECT_THAT(list_victims(), ElementsAre("first", "second"));
}

// Each DDL request closes a cycle with a cheaper session. Only two late notices show that the DDL
// requests also wait for each other.
TEST_P(SecondVictimTest, LateCycleOfTwoSurvivorsTakesNoThirdVictim) {
  const std::array ddl_transactions{&costly_, &begin_transaction(kMasterNode, 1)};
  for (const int index : {0, 1}) {
    const std::string table = fmt::format("@1/table/{}", index);
    const std::string row = fmt::format("@1/catalog/{}", index);
    ClientTransaction& session = begin_transaction(kPromptNode, 0);
    cluster_.acquire_lock(session, table, Mode::CW);
    cluster_.acquire_lock(begin_transaction(kLateNode, 1, ddl_transactions[1 - index]), table,
                          Mode::CW);
    cluster_.acquire_lock(*ddl_transactions[index], row, Mode::EX);
    request_lock(fmt::format("session/{}", index), session, row);
  }
  cluster_.run_for(50ms);
  hold_late_link();
  for (const int index : {0, 1}) {
    requests_[fmt::format("ddl/{}", index)] = &cluster_.request_lock(
        *ddl_transactions[index], fmt::format("@1/table/{}", index), Mode::EX);
  }
  cluster_.run_for(30ms);
  release_late_link();
  cluster_.run_for(1s);
  expect_bug_only_if_listed("DL-140", list_victims().size() != 2,
                            testing::PrintToString(list_victims()));
}

// The deadlock check examines each victim. Each transaction requests a table of its own, which its
// successors in a random graph hold. No transaction ends, so only cancels break cycles.
TEST(RandomSecondVictimTest, SparesSurvivorsWithUnequalCostsAndLinkDelays) {
  constexpr NodeId kNodeCount = 4;
  constexpr std::uint64_t kSeedCount = 400;
  std::uint64_t victim_count = 0;
  for (std::uint64_t seed = 0; seed < kSeedCount; ++seed) {
    SCOPED_TRACE(fmt::format("seed={}", seed));
    Random random(seed);
    ScriptedCluster cluster(
        {.node_count = kNodeCount, .engine = {.policy = {.placement = Placement::directory_node}}});
    std::array<ClientTransaction*, 5> transactions{};
    for (std::size_t index = 0; index < transactions.size(); ++index) {
      ClientTransaction& transaction = cluster.begin_transaction(random.draw_index(kNodeCount));
      transactions[index] = &transaction;
      cluster.get_client().describe_transaction(transaction, random.draw_index(3));
      for (std::size_t table = 0; table < transactions.size(); ++table) {
        if (table != index && random.draw_chance(40)) {
          cluster.acquire_lock(transaction, fmt::format("@1/table/{}", table), Mode::CW);
        }
      }
    }
    cluster.get_history().get_faults().begin_fault({FaultSeverity::benign});
    cluster.get_network().add_link_delay(1, 3, random.draw_duration(0ms, 40ms));
    for (std::size_t index = 0; index < transactions.size(); ++index) {
      cluster.request_lock(*transactions[index], fmt::format("@1/table/{}", index), Mode::EX);
      cluster.run_for(random.draw_duration(0ms, 40ms));
    }
    cluster.run_for(200ms);
    for (NodeId node = 0; node < kNodeCount; ++node) {
      victim_count += cluster.get_engine(node).get_statistics().deadlock_count;
    }
  }
  EXPECT_GT(victim_count, kSeedCount);
}

INSTANTIATE_TEST_SUITE_P(ClockOffsets, SecondVictimTest, testing::Values<Duration>(0s, 5s, -5s));

}  // namespace
}  // namespace interlock::simulator
