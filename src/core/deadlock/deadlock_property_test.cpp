// Random lock states, compared with the brute-force model of testing/scenario.hpp.
#include <gtest/gtest.h>
#include <rapidcheck.h>

#include <algorithm>
#include <bit>
#include <map>

#include "deadlock/bulk_selector.hpp"
#include "deadlock/survivor_table.hpp"
#include "deadlock/testing/fake_cluster.hpp"
#include "deadlock/victim_selector.hpp"

namespace interlock::deadlock {
namespace {

using namespace std::chrono_literals;

int generate_integer(int minimum, int maximum) {
  return *rc::gen::resize(rc::kNominalSize, rc::gen::inRange(minimum, maximum + 1));
}

// The held modes need not be compatible: reports are taken at different instants.
Scenario generate_scenario() {
  const int transaction_count = generate_integer(2, 10);
  const int resource_count = generate_integer(1, 6);
  Scenario scenario(generate_integer(2, 18));
  for (LockSpec& lock : scenario) {
    lock.transaction = generate_integer(1, transaction_count);
    lock.name = std::to_string(generate_integer(1, resource_count));
    lock.node = generate_integer(0, kScenarioNodeCount - 1);
    lock.victim_cost = lock.transaction % 3;
    const int kind = generate_integer(0, 4);
    if (kind <= 2) {
      lock.held_mode = kAllModes[generate_integer(0, kModeCount - 1)];
    }
    if (kind >= 2) {
      lock.requested_mode = kAllModes[generate_integer(1, kModeCount - 1)];
    }
  }
  RC_LOG() << testing::PrintToString(scenario);
  return scenario;
}

// Transactions with several requests on few resources, some of which are conversions or holds.
Scenario generate_dense_scenario() {
  const std::size_t request_count = generate_integer(2, 5);
  const std::array<std::vector<Mode>, 3> mode_lists{
      {{Mode::EX}, {Mode::PR, Mode::EX}, {kAllModes.begin() + 1, kAllModes.end()}}};
  Scenario scenario = make_dense_waits({.transaction_count = generate_integer(4, 12) * 1U,
                                        .request_count = request_count,
                                        .row_count = request_count * generate_integer(1, 3),
                                        .modes = mode_lists[generate_integer(0, 2)],
                                        .cost_count = generate_integer(1, 4) * 1U,
                                        .seed = generate_integer(0, 1'000'000) * 1U});
  for (int count = generate_integer(0, 1) * generate_integer(0, 8); count > 0; --count) {
    LockSpec& lock = scenario[generate_integer(0, scenario.size() - 1)];
    lock.held_mode = Mode::PR;
    lock.requested_mode = count % 2 == 0 ? std::optional(Mode::EX) : std::nullopt;
  }
  RC_LOG() << testing::PrintToString(scenario);
  return scenario;
}

WaitTable make_table(const Scenario& scenario) {
  WaitTable table;
  for (const bool is_wait : {true, false}) {
    for (std::size_t index = 0; index < scenario.size(); ++index) {
      const LockSpec& spec = scenario[index];
      const LockEntry entry{{make_lock_id(index)},
                            {{1, spec.transaction}, spec.victim_cost},
                            std::hash<std::string>()(spec.name),
                            spec.held_mode};
      if (!is_wait) {
        table.add_hold(spec.node, entry);
      } else if (spec.requested_mode) {
        table.add_wait(spec.node, {entry, *spec.requested_mode, index + 1});
      }
    }
  }
  return table;
}

// The graph and the victims of a scenario, in terms of its indexes.
class Analysis {
 public:
  explicit Analysis(const Scenario& scenario) : table_(make_table(scenario)) {}

  IndexSet list_successors(std::size_t index) const {
    IndexSet successors;
    for (Vertex vertex = 0; vertex < graph_.get_vertex_count(); ++vertex) {
      if (graph_.is_request(vertex) && get_index(vertex) == index) {
        collect_successors(vertex, successors);
      }
    }
    return successors;
  }

  // Returns the requests of each victim's cycle, the victim first.
  std::vector<std::vector<std::size_t>> select_cycles() {
    CycleSearch search(graph_);
    const auto [victims, cycles, survivors] =
        VictimSelector(graph_, search).select_victims(search.find_all_components());
    VertexList first_requests;
    std::vector<std::vector<std::size_t>> result;
    for (const VertexList& cycle : cycles) {
      verify_members_are_adjacent(cycle);
      first_requests.push_back(cycle.front());
      result.emplace_back();
      for (const Vertex vertex : cycle) {
        if (graph_.is_request(vertex)) {
          result.back().push_back(get_index(vertex));
        }
      }
    }
    RC_ASSERT(std::ranges::is_permutation(victims, first_requests));
    return result;
  }

  std::size_t get_vertex_count() const { return graph_.get_vertex_count(); }

 private:
  // A cycle lists every lock that one of its edges needs.
  void verify_members_are_adjacent(const VertexList& cycle) const {
    for (std::size_t index = 0; index < cycle.size(); ++index) {
      const ReportedLock& lock = graph_.get_lock(cycle[index]);
      const Vertex next = cycle[(index + 1) % cycle.size()];
      const ReportedLock& next_lock = graph_.get_lock(next);
      if (!graph_.is_request(cycle[index])) {
        RC_ASSERT(graph_.is_request(next) && lock.transaction_index == next_lock.transaction_index);
        continue;
      }
      RC_ASSERT(lock.resource_index == next_lock.resource_index);
      const bool is_next_ahead = std::pair(!next_lock.held_mode, next_lock.sequence) <
                                 std::pair(!lock.held_mode, lock.sequence);
      RC_ASSERT((graph_[next].kind != VertexKind::held_mode && is_next_ahead) ||
                !are_compatible(next_lock.held_mode.value_or(Mode::NL), lock.requested_mode));
    }
  }

  std::size_t get_index(Vertex vertex) const {
    return get_scenario_index(graph_.get_lock(vertex).lock.lock);
  }

  void collect_successors(Vertex vertex, IndexSet& successors) const {
    for (const Vertex target : {graph_[vertex].first_target, graph_[vertex].second_target}) {
      if (graph_.is_request(target)) {
        successors.insert(get_index(target));
      } else if (target != kNoIndex) {
        collect_successors(target, successors);
      }
    }
  }

  WaitTable table_;
  WaitForGraph graph_{table_};
};

// No cycle then depends on the requested mode of a victim.
void keep_one_request_per_transaction(Scenario& scenario) {
  std::set<std::uint64_t> waiting_transactions;
  for (LockSpec& lock : scenario) {
    if (lock.requested_mode && !waiting_transactions.insert(lock.transaction).second) {
      lock.held_mode = std::exchange(lock.requested_mode, std::nullopt);
    }
  }
}

Scenario cancel_victims(Scenario scenario, const std::vector<std::vector<std::size_t>>& cycles) {
  for (const auto& cycle : cycles) {
    scenario[cycle.front()].requested_mode.reset();
  }
  return scenario;
}

void check_property(const std::function<void(const Scenario&)>& property) {
  EXPECT_TRUE(rc::check([&property] {
    property(generate_integer(0, 9) == 0 ? generate_dense_scenario() : generate_scenario());
  }));
}

TEST(DeadlockPropertyTest, GraphHasTheEdgesOfTheModelAndLinearSize) {
  check_property([](const Scenario& scenario) {
    const Analysis analysis(scenario);
    const IndexSet requests_on_cycles = list_requests_on_cycles(scenario);
    for (std::size_t index = 0; index < scenario.size(); ++index) {
      const IndexSet successors = analysis.list_successors(index);
      if (!successors.empty() || requests_on_cycles.contains(index)) {
        RC_ASSERT(successors == list_awaited_requests(scenario, index));
      }
    }
    RC_ASSERT(analysis.get_vertex_count() <= 16 * scenario.size());
  });
}

// The victim is then on a chordless cycle too, since the other members have no cycle of their own.
TEST(DeadlockPropertyTest, EachVictimHasACycleWithNoOtherVictimAndNoCycleInsideIt) {
  check_property([](const Scenario& scenario) {
    const auto cycles = Analysis(scenario).select_cycles();
    const IndexSet requests_on_cycles = list_requests_on_cycles(scenario);
    // The cancels delete the edges of requested modes. A cancelled conversion that would have given
    // up its mode also adds edges, which are not part of this graph.
    Scenario remainder = cancel_victims(scenario, cycles);
    for (const std::vector<std::size_t>& cycle : cycles) {
      const LockSpec& victim = scenario[cycle.front()];
      if (!is_at_least(victim.requested_mode.value_or(Mode::NL),
                       victim.held_mode.value_or(Mode::NL))) {
        remainder[cycle.front()].held_mode = Mode::CR;
      }
    }
    RC_ASSERT(cycles.empty() == requests_on_cycles.empty());
    for (const std::vector<std::size_t>& cycle : cycles) {
      IndexSet excluded_requests = requests_on_cycles;
      for (std::size_t index = 0; index < cycle.size(); ++index) {
        const std::size_t next = cycle[(index + 1) % cycle.size()];
        RC_ASSERT(list_awaited_requests(scenario, cycle[index]).contains(next));
        excluded_requests.erase(cycle[index]);
      }
      RC_ASSERT(std::count_if(cycles.begin(), cycles.end(), [&](const auto& other) {
                  return !excluded_requests.contains(other.front());
                }) == 1);
      excluded_requests.insert(cycle.front());
      RC_ASSERT(list_requests_on_cycles(remainder, excluded_requests).empty());
    }
  });
}

TEST(DeadlockPropertyTest, EachVictimIsTheCheapestOnACycleThatTheOtherCancelsLeave) {
  check_property([](const Scenario& scenario) {
    const auto cycles = Analysis(scenario).select_cycles();
    for (const auto& cycle : cycles) {
      const std::size_t victim = cycle.front();
      Scenario remainder = cancel_victims(scenario, cycles);
      remainder[victim] = scenario[victim];
      RC_ASSERT(is_cheapest_on_a_cycle(remainder, victim));
    }
  });
}

// The invariant of the selector, over all the rounds that a deadlock needs.
TEST(DeadlockPropertyTest, EachVictimBreaksACycleThatHasNoVictimOfAnyRound) {
  check_property([](Scenario scenario) {
    // The cancel of a conversion that gives up its mode adds edges, and so can close new cycles.
    for (LockSpec& lock : scenario) {
      if (lock.held_mode && lock.requested_mode) {
        const Mode mode = combine_modes(*lock.held_mode, *lock.requested_mode);
        lock.requested_mode = mode != lock.held_mode ? std::optional(mode) : std::nullopt;
      }
    }
    std::map<std::size_t, Scenario> states;  // By victim: the locks at the start of its round.
    IndexSet victims;
    for (auto cycles = Analysis(scenario).select_cycles(); !cycles.empty();
         cycles = Analysis(scenario).select_cycles()) {
      for (const auto& cycle : cycles) {
        states[cycle.front()] = scenario;
        victims.insert(cycle.front());
      }
      scenario = cancel_victims(scenario, cycles);
    }
    RC_ASSERT(list_requests_on_cycles(scenario).empty());
    for (const auto& [victim, state] : states) {
      IndexSet other_victims = victims;
      other_victims.erase(victim);
      RC_ASSERT(list_requests_on_cycles(state, other_victims).contains(victim));
    }
  });
}

TEST(DeadlockPropertyTest, VictimsBreakEveryCycleIfEachTransactionHasOneRequest) {
  check_property([](Scenario scenario) {
    keep_one_request_per_transaction(scenario);
    IndexSet victims;
    for (const auto& cycle : Analysis(scenario).select_cycles()) {
      victims.insert(cycle.front());
    }
    RC_ASSERT(list_requests_on_cycles(scenario, victims).empty());
  });
}

// At equal costs and without conversions, the transactions are added in the order of their IDs.
TEST(DeadlockPropertyTest, BulkSelectionEqualsTheGreedyModel) {
  check_property([](Scenario scenario) {
    keep_one_request_per_transaction(scenario);
    std::map<std::uint64_t, std::size_t> requests;  // By transaction.
    IndexSet expected;
    for (std::size_t index = 0; index < scenario.size(); ++index) {
      scenario[index].victim_cost = 0;
      if (scenario[index].requested_mode) {
        scenario[index].held_mode.reset();
        requests.emplace(scenario[index].transaction, index);
        expected.insert(index);
      }
    }
    const WaitTable table = make_table(scenario);
    const WaitForGraph graph(table);
    CycleSearch search(graph);
    const std::vector<VertexList> components = search.find_all_components();
    VertexList order;
    for (const auto& [transaction, index] : requests) {
      expected.erase(index);
      if (!list_requests_on_cycles(scenario, expected).empty()) {
        expected.insert(index);
      }
      order.push_back(table.find_wait({{make_lock_id(index)}, scenario[index].node}));
    }
    std::erase_if(order, [&search](Vertex request) { return !search.is_on_cycle(request); });
    IndexSet victims;
    for (const Vertex victim : BulkSelector(graph, components, order, {}).select_victims()) {
      victims.insert(get_scenario_index(graph.get_lock(victim).lock.lock));
    }
    RC_ASSERT(victims == expected);
  });
}

// Each EX request waits for a reader that is queued behind the next EX request. Whichever one is
// cancelled, a cycle remains, and of two victims one is on no cycle without the other.
TEST(BulkSelectionTest, TakesOneVictimFromEachTransactionThatItDefers) {
  Scenario scenario;
  for (const std::uint64_t writer : {4, 8}) {
    for (std::uint64_t offset = 1; offset <= 3; ++offset) {
      scenario.push_back(make_hold(writer - offset, std::to_string(writer - offset), Mode::PR));
      scenario.push_back(make_wait(writer, std::to_string(writer - offset)));
    }
    for (std::uint64_t offset = 1; offset <= 3; ++offset) {
      scenario.push_back(
          make_wait(writer - offset, std::to_string(writer - 1 - offset % 3), Mode::PR));
    }
  }
  const WaitTable table = make_table(scenario);
  const WaitForGraph graph(table);
  CycleSearch search(graph);
  const VertexList victims =
      VictimSelector(graph, search).select_victims(search.find_all_components()).victims;
  ASSERT_EQ(victims.size(), 2);
  EXPECT_EQ(graph.get_transaction(victims[0]).id.sequence, 4);
  EXPECT_EQ(graph.get_transaction(victims[1]).id.sequence, 8);
}

TEST(BulkSelectionTest, VisitsABoundedNumberOfVerticesPerLock) {
  const std::vector<Mode> modes{Mode::PR, Mode::EX};
  for (const Scenario& scenario :
       {make_random_waits(40'000), make_torus(200), make_dense_waits({4000, 10, 10'000}),
        make_dense_waits({4000, 10, 300, modes, 10}), make_dense_waits({2, 20'000, 20'000})}) {
    const WaitTable table = make_table(scenario);
    const WaitForGraph graph(table);
    CycleSearch search(graph);
    VictimSelector selector(graph, search);
    EXPECT_GT(selector.select_victims(search.find_all_components()).victims.size(), 200);
    EXPECT_LT(selector.get_step_count() / scenario.size(), 100);
  }
}

// No request lies on all cycles.
TEST(VictimSelectorTest, LimitsTheSearchForACommonRequest) {
  const Scenario scenario = make_ring_of_groups(20'001, 2);
  const WaitTable table = make_table(scenario);
  const WaitForGraph graph(table);
  CycleSearch search(graph);
  VictimSelector selector(graph, search);
  EXPECT_EQ(selector.select_victims(search.find_all_components()).victims.size(), 2);
  EXPECT_LT(selector.get_step_count(), 100 * scenario.size());
}

// Transaction 1 is alone in its group, and is the least preferred victim.
TEST(VictimSelectorTest, FindsTheOnlyCommonRequestOfALargeComponent) {
  constexpr std::uint64_t kGroupCount = 2001;
  Scenario scenario = make_ring_of_groups(kGroupCount, 2);
  std::erase_if(scenario, [](const LockSpec& lock) { return lock.transaction == kGroupCount + 1; });
  const WaitTable table = make_table(scenario);
  const WaitForGraph graph(table);
  CycleSearch search(graph);
  const VertexList victims =
      VictimSelector(graph, search).select_victims(search.find_all_components()).victims;
  ASSERT_EQ(victims.size(), 1);
  EXPECT_EQ(graph.get_transaction(victims[0]).id.sequence, 1);
}

// Each of three requests waits for the other two, so any two of them form a cycle.
TEST(VictimSelectorTest, TakesTwoVictimsWhereNoSingleRequestBreaksEveryCycle) {
  const Scenario scenario = make_converter_group(1, 3);
  const IndexSet requests = list_requests_on_cycles(scenario);
  ASSERT_EQ(requests.size(), 3);
  for (const std::size_t request : requests) {
    EXPECT_EQ(list_requests_on_cycles(scenario, {request}).size(), 2);
  }
  const WaitTable table = make_table(scenario);
  const WaitForGraph graph(table);
  CycleSearch search(graph);
  EXPECT_EQ(
      VictimSelector(graph, search).select_victims(search.find_all_components()).victims.size(), 2);
}

TEST(DeadlockPropertyTest, CommonVerticesAreThoseWhoseRemovalLeavesNoCycle) {
  check_property([](const Scenario& scenario) {
    const WaitTable table = make_table(scenario);
    const WaitForGraph graph(table);
    CycleSearch search(graph);
    for (const VertexList& component : search.find_all_components()) {
      VertexList expected = component;
      std::erase_if(expected, [&](Vertex vertex) {
        search.set_removed(vertex, true);
        const bool has_cycle = !search.find_first_cycle(component).empty();
        search.set_removed(vertex, false);
        return has_cycle;
      });
      RC_ASSERT(search.find_common_vertices(component, search.find_first_cycle(component)) ==
                expected);
    }
  });
}

TEST(DeadlockPropertyTest, RequestOnAllCyclesIsTheOnlyVictimAtEqualCosts) {
  check_property([](Scenario scenario) {
    for (LockSpec& lock : scenario) {
      lock.victim_cost = 1;
    }
    IndexSet common_requests = list_requests_on_cycles(scenario);
    std::erase_if(common_requests, [&scenario](std::size_t index) {
      return !list_requests_on_cycles(scenario, {index}).empty();
    });
    if (!common_requests.empty()) {
      const auto cycles = Analysis(scenario).select_cycles();
      RC_ASSERT(cycles.size() == 1U);
      RC_ASSERT(common_requests.contains(cycles[0][0]));
    }
  });
}

// Each transaction requests a resource of its own, which random transactions hold.
TEST(DeadlockPropertyTest, EachChordlessCycleHasOneVictimIfAnySetOfVictimsPermitsThat) {
  EXPECT_TRUE(rc::check([] {
    constexpr unsigned kRequestCount = 6;
    constexpr unsigned kSetCount = 1U << kRequestCount;
    Scenario scenario;
    std::array<unsigned, kRequestCount> successors{};
    for (unsigned index = 0; index < kRequestCount; ++index) {
      scenario.push_back(make_wait(index + 1, std::to_string(index)));
    }
    for (unsigned count = 0; count < 2 * kRequestCount; ++count) {
      const unsigned waiter = count / 2;
      const unsigned holder = generate_integer(0, kRequestCount - 1);
      scenario.push_back(make_hold(holder + 1, std::to_string(waiter), Mode::PR));
      successors[waiter] |= 1U << holder;
    }
    // The minimal sets in which each request has a successor.
    std::vector<unsigned> cycles;
    for (unsigned set = 1; set < kSetCount; ++set) {
      bool is_cycle =
          std::ranges::none_of(cycles, [set](unsigned cycle) { return (cycle & ~set) == 0; });
      for (unsigned index = 0; index < kRequestCount; ++index) {
        is_cycle &= (set >> index & 1) == 0 || (successors[index] & set) != 0;
      }
      if (is_cycle) {
        cycles.push_back(set);
      }
    }
    const auto is_exact = [&cycles](unsigned set) {
      return std::ranges::all_of(
          cycles, [set](unsigned cycle) { return std::has_single_bit(cycle & set); });
    };
    unsigned victims = 0;
    for (const auto& cycle : Analysis(scenario).select_cycles()) {
      victims |= 1U << cycle.front();
    }
    for (unsigned set = 0; set < kSetCount; ++set) {
      RC_ASSERT(is_exact(victims) || !is_exact(set));
    }
  }));
}

// Compares each cancel with the brute-force model, at the instant at which it takes effect.
class CheckedCluster : public FakeCluster {
 public:
  CheckedCluster() : FakeCluster(kAllNodes, generate_integer(0, 1) * generate_integer(0, 4)) {
    set_protocol_version(spares_survivors_ ? kMaxProtocolVersion : kMinProtocolVersion);
    victim_observer = [this](std::size_t index) {
      if (!list_requests_on_cycles(get_scenario()).contains(index)) {
        false_victims_.insert(index);
      }
    };
  }

  void verify_outcome() {
    run_for(4s);
    RC_ASSERT(false_victims_.empty());
    RC_ASSERT(list_requests_on_cycles(get_scenario()).empty());
    run_for(spares_survivors_ ? 2 * kSurvivorLifetime : Duration::zero());
    for (NodeId node = 0; node < kScenarioNodeCount; ++node) {
      RC_ASSERT(get_detector(node).get_next_deadline() == kNever);
    }
  }

 private:
  const bool spares_survivors_ = generate_integer(0, 1) != 0;
  IndexSet false_victims_;
};

// Rounds overlap here: members are slow or paused, and conversion alerts request more.
TEST(DeadlockPropertyTest, ConcurrentRoundsCancelOnlyRequestsOnCyclesAndLeaveNoCycle) {
  check_property([](const Scenario& scenario) {
    CheckedCluster cluster;
    cluster.add_scenario(scenario);
    for (int step = 0; step < 8; ++step) {
      const NodeId node = generate_integer(0, kScenarioNodeCount - 1);
      cluster.get_detector(node).request_immediate_round(cluster.get_time());
      cluster.set_node_delay(node, generate_integer(0, 3) * generate_integer(0, 3) * 3ms);
      cluster.pause_node(node, generate_integer(0, 2) * 40ms);
      cluster.run_for(generate_integer(0, 100) * generate_integer(0, 5) * 100us);
    }
    cluster.verify_outcome();
  });
}

// A node is cut off while confirmations or cancels are in flight. Then the victim costs change, so
// that a later round or term prefers other members of the same cycles.
TEST(DeadlockPropertyTest, ConcurrentTermsCancelOnlyRequestsOnCyclesAndLeaveNoCycle) {
  check_property([](const Scenario& scenario) {
    CheckedCluster cluster;
    cluster.job_duration = generate_integer(0, 2) * 5ms;
    cluster.set_node_delay(generate_integer(0, kScenarioNodeCount - 1),
                           generate_integer(0, 3) == 0 ? 60ms : 0ms);
    cluster.add_scenario(scenario);
    for (int step = 0; step < 3; ++step) {
      const NodeId node = generate_integer(0, kScenarioNodeCount - 1);
      const NodeId resolver = cluster.get_resolver(node);
      cluster.run_until_delivery(ConfirmationQuery::kType, node);
      cluster.run_for(generate_integer(0, 3) * FakeCluster::kLinkDelay);
      cluster.disconnect_node(node, generate_integer(0, 9) * 100ms);
      for (std::size_t index = 0; index < scenario.size(); ++index) {
        cluster.get_lock(index).spec.victim_cost = (scenario[index].transaction + step + 1) % 3;
      }
      cluster.run_for(generate_integer(0, 2) * 10ms);
      cluster.pause_node(resolver, generate_integer(0, 1) * 600ms);
      cluster.change_epoch(FakeCluster::kAllNodes, get_node_bit(node));
      cluster.get_detector(node).request_immediate_round(cluster.get_time());
    }
    cluster.verify_outcome();
  });
}

}  // namespace
}  // namespace interlock::deadlock
