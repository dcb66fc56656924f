// The wait-for graph of resources with ranges: its edges, its victims and its size.
#include <gtest/gtest.h>

#include <algorithm>
#include <numeric>
#include <random>
#include <set>

#include "deadlock/victim_selector.hpp"

namespace interlock::deadlock {
namespace {

struct RangeLockSpec {
  std::uint64_t transaction = 0;
  EncodedRange range;
  std::optional<Mode> held_mode;
  std::optional<Mode> requested_mode;
  std::uint64_t conversion_sequence = UINT64_MAX;
  std::uint64_t name_hash = 0;
};

// The ID of a lock is its index plus 1, and so is the sequence of its request.
using RangeScenario = std::vector<RangeLockSpec>;
using LockIndexSet = std::set<std::size_t>;

EncodedRange make_integer_range(std::uint32_t begin, std::uint32_t end) {
  return *encode_range({fmt::format("{:08}", begin), fmt::format("{:08}", end)});
}

WaitTable make_range_table(const RangeScenario& scenario) {
  WaitTable table;
  for (const bool is_wait : {true, false}) {
    for (std::size_t index = 0; index < scenario.size(); ++index) {
      const RangeLockSpec& spec = scenario[index];
      const LockEntry entry{{static_cast<LockId>(index + 1)},
                            {{1, spec.transaction}},
                            spec.name_hash,
                            spec.held_mode,
                            {spec.range}};
      if (!is_wait) {
        table.add_hold(0, entry);
      } else if (spec.requested_mode) {
        table.add_wait(0, {entry, *spec.requested_mode, index + 1,
                           spec.held_mode ? 0 : spec.conversion_sequence});
      }
    }
  }
  return table;
}

std::size_t get_spec_index(const WaitForGraph& graph, Vertex request) {
  return static_cast<std::size_t>(graph.get_lock(request).lock.lock) - 1;
}

// With `has_one_request_each`, no two requests have the same transaction.
RangeScenario make_random_range_scenario(std::uint32_t seed, bool has_one_request_each) {
  std::mt19937 random(seed);
  const std::uint32_t key_count = 1 + random() % 40;
  RangeScenario scenario(2 + random() % 40);
  for (std::size_t index = 0; index < scenario.size(); ++index) {
    RangeLockSpec& lock = scenario[index];
    const std::uint32_t kind = random() % 5;
    lock.transaction = has_one_request_each && kind >= 2 ? index : random() % scenario.size();
    lock.name_hash = random() % 4 == 0 ? 1 : 0;
    if (kind <= 2) {
      lock.held_mode = kAllModes[random() % kModeCount];
    }
    if (kind >= 2) {
      lock.requested_mode = kAllModes[1 + random() % (kModeCount - 1)];
    }
    if (const std::uint32_t begin = random() % key_count; random() % 8 != 0) {
      lock.range = make_integer_range(begin, begin + 1 + random() % key_count);
      lock.conversion_sequence = random() % (scenario.size() + 2);
    }
  }
  return scenario;
}

// The definition of wait_for_graph.hpp, for each pair of locks.
LockIndexSet list_expected_successors(const RangeScenario& scenario, std::size_t index) {
  const RangeLockSpec& request = scenario[index];
  LockIndexSet successors;
  for (std::size_t other_index = 0; other_index < scenario.size(); ++other_index) {
    const RangeLockSpec& other = scenario[other_index];
    if (other_index == index || other.name_hash != request.name_hash ||
        !other.range.get_view().overlaps(request.range.get_view())) {
      continue;
    }
    const bool is_ahead = other.requested_mode &&
                          (other.held_mode.has_value() == request.held_mode.has_value()
                               ? other_index < index
                               : other.held_mode && other_index < request.conversion_sequence);
    if (is_ahead) {
      successors.insert(other_index);
    }
    const auto blocks_request = [&](std::optional<Mode> mode) {
      return !are_compatible(mode.value_or(Mode::NL), request.requested_mode.value_or(Mode::NL));
    };
    // DL-105: a conversion may be ahead of a new request that does not know it yet.
    const bool may_be_ahead = other.requested_mode && other.held_mode && !request.held_mode;
    if (is_ahead ? blocks_request(other.requested_mode)
                 : blocks_request(other.held_mode) &&
                       (!may_be_ahead || blocks_request(other.requested_mode))) {
      for (std::size_t awaited = 0; awaited < scenario.size(); ++awaited) {
        if (scenario[awaited].transaction == other.transaction &&
            scenario[awaited].requested_mode) {
          successors.insert(awaited);
        }
      }
    }
  }
  return successors;
}

void collect_graph_successors(const WaitForGraph& graph, Vertex vertex, LockIndexSet& successors) {
  for (const Vertex target : {graph[vertex].first_target, graph[vertex].second_target}) {
    if (graph.is_request(target)) {
      successors.insert(get_spec_index(graph, target));
    } else if (target != kNoIndex) {
      collect_graph_successors(graph, target, successors);
    }
  }
}

bool has_expected_cycle(const RangeScenario& scenario, const LockIndexSet& excluded_requests) {
  LockIndexSet requests;
  for (std::size_t index = 0; index < scenario.size(); ++index) {
    if (scenario[index].requested_mode && !excluded_requests.contains(index)) {
      requests.insert(index);
    }
  }
  const auto is_sink = [&](std::size_t index) {
    return std::ranges::none_of(
        list_expected_successors(scenario, index),
        [&](std::size_t successor) { return requests.contains(successor); });
  };
  while (std::erase_if(requests, is_sink) != 0) {
  }
  return !requests.empty();
}

TEST(RangeGraphTest, HasTheEdgesOfTheModel) {
  for (std::uint32_t seed = 0; seed < 2000; ++seed) {
    const RangeScenario scenario = make_random_range_scenario(seed, false);
    const WaitTable table = make_range_table(scenario);
    const WaitForGraph graph(table);
    for (Vertex request = 0; request < table.get_wait_count(); ++request) {
      LockIndexSet successors;
      collect_graph_successors(graph, request, successors);
      ASSERT_EQ(successors, list_expected_successors(scenario, get_spec_index(graph, request)))
          << "seed=" << seed;
    }
  }
}

TEST(RangeGraphTest, VictimsBreakEveryCycleAndEachIsNeeded) {
  for (std::uint32_t seed = 0; seed < 500; ++seed) {
    const RangeScenario scenario = make_random_range_scenario(seed, true);
    const WaitTable table = make_range_table(scenario);
    const WaitForGraph graph(table);
    CycleSearch search(graph);
    const Selection selection =
        VictimSelector(graph, search).select_victims(search.find_all_components());
    LockIndexSet victims;
    for (const Vertex victim : selection.victims) {
      victims.insert(get_spec_index(graph, victim));
    }
    ASSERT_FALSE(has_expected_cycle(scenario, victims)) << "seed=" << seed;
    for (const std::size_t victim : victims) {
      LockIndexSet other_victims = victims;
      other_victims.erase(victim);
      ASSERT_TRUE(has_expected_cycle(scenario, other_victims)) << "seed=" << seed;
    }
  }
}

// Without it, transaction 3 would be granted beside transaction 1.
TEST(RangeGraphTest, WaiterWithoutALockCanBeOnACycle) {
  const RangeScenario scenario{
      {.transaction = 1, .held_mode = Mode::PR},
      {.transaction = 2, .range = make_integer_range(0, 5), .requested_mode = Mode::PW},
      {.transaction = 3, .requested_mode = Mode::PR},
      {.transaction = 3, .held_mode = Mode::EX, .name_hash = 1},
      {.transaction = 1, .requested_mode = Mode::EX, .name_hash = 1}};
  const WaitTable table = make_range_table(scenario);
  const WaitForGraph graph(table);
  CycleSearch search(graph);
  const std::vector<VertexList> components = search.find_all_components();
  ASSERT_EQ(components.size(), 1);
  const Vertex waiter = table.find_wait({{static_cast<LockId>(2)}});
  search.set_removed(waiter, true);
  EXPECT_TRUE(search.find_first_cycle(components.front()).empty());
}

// Each range overlaps about three quarters of the others.
RangeScenario make_staggered_waiters(std::uint32_t count, std::optional<Mode> held_mode) {
  std::vector<std::uint32_t> first_keys(count);
  std::iota(first_keys.begin(), first_keys.end(), 0);
  std::ranges::shuffle(first_keys, std::mt19937(count));
  RangeScenario scenario;
  for (const std::uint32_t key : first_keys) {
    scenario.push_back(
        {scenario.size(), make_integer_range(key, key + count / 2), held_mode, Mode::EX});
  }
  return scenario;
}

TEST(RangeGraphTest, StaggeredWideRangesNeedALogarithmicNumberOfVerticesEach) {
  const RangeScenario scenario = make_staggered_waiters(4096, std::nullopt);
  const WaitTable table = make_range_table(scenario);
  EXPECT_LT(WaitForGraph(table).get_vertex_count() / scenario.size(), 50);
}

// Any two of these conversions that overlap form a cycle.
TEST(RangeGraphTest, SelectionAmongStaggeredConversionsVisitsFewVerticesPerLock) {
  const RangeScenario scenario = make_staggered_waiters(4096, Mode::PR);
  const WaitTable table = make_range_table(scenario);
  const WaitForGraph graph(table);
  CycleSearch search(graph);
  VictimSelector selector(graph, search);
  EXPECT_GE(selector.select_victims(search.find_all_components()).victims.size(),
            scenario.size() - 2);
  EXPECT_LT(selector.get_step_count() / scenario.size(), 1000);
}

// Two waiters hold locks that block the first ones, so nearly all requests are in one component.
TEST(RangeGraphTest, SelectionAmongStaggeredWaitersVisitsFewVerticesPerLock) {
  RangeScenario scenario = make_staggered_waiters(4096, std::nullopt);
  for (const std::uint64_t transaction : {4094, 4095}) {
    scenario.push_back({transaction, {}, Mode::PR});
  }
  const WaitTable table = make_range_table(scenario);
  const WaitForGraph graph(table);
  CycleSearch search(graph);
  VictimSelector selector(graph, search);
  EXPECT_EQ(selector.select_victims(search.find_all_components()).victims.size(), 2);
  EXPECT_LT(selector.get_step_count() / scenario.size(), 1000);
}

}  // namespace
}  // namespace interlock::deadlock
