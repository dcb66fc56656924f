#include "bench/workloads/workloads.hpp"

#include <gmock/gmock.h>

#include <map>
#include <set>
#include <span>

#include "bench/clock.hpp"
#include "bench/testing/script_text.hpp"
#include "bench/workloads/name_encoding.hpp"

namespace interlock::bench {
namespace {

constexpr MonotonicTime kOrigin{1h};
constexpr NodeMask kFourNodes = 0b1111;

Plan make_test_plan(WorkloadKind workload) {
  return {.options = {.workload = workload},
          .node_count = 4,
          .session_count = 100,
          .resource_count = 20'000,
          .offered_rate = 60'000,
          .window_end = 2s,
          .load_end = 2s};
}

SourceContext make_context(const Plan& plan, NodeId node) {
  return {plan, node, 0, kOrigin, kOrigin, kOrigin + 1min};
}

// Returns the scripts that `source` starts before `end_time`, if each ends at once.
std::vector<Script> collect_scripts(Source& source, NodeMask active_nodes,
                                    MonotonicTime end_time = kOrigin + 2s) {
  std::vector<Script> scripts;
  source.update_cluster_state({.active_nodes = active_nodes}, kOrigin);
  while (source.get_next_start() < end_time) {
    if (Script script; source.fill_script(script, source.get_next_start())) {
      source.end_script(script, true);
      scripts.push_back(std::move(script));
    }
  }
  return scripts;
}

std::vector<Script> collect_main_scripts(const Plan& plan, NodeId node, NodeMask active_nodes) {
  return collect_scripts(*make_load_sources(make_context(plan, node)).front(), active_nodes);
}

double count_requests(const std::vector<Script>& scripts) {
  double count = 0;
  for (const Script& script : scripts) {
    count += static_cast<double>(script.steps.size() - 1);
  }
  return count;
}

TEST(NameEncodingTest, KeepsOnlyHomePrefix) {
  EXPECT_EQ(encode_name(NameEncoding::text, "seat/1/2"), "seat/1/2");
  EXPECT_EQ(encode_name(NameEncoding::hashed, "seat/1/2").size(), 16U);
  EXPECT_EQ(encode_name(NameEncoding::hashed, "@user/2").size(), 16U);
  EXPECT_THAT(encode_name(NameEncoding::hashed, "@63/tx/2"),
              testing::AllOf(testing::StartsWith("@63/"), testing::SizeIs(20)));
}

TEST(NameEncodingTest, HashesNameOfEveryStep) {
  Plan plan = make_test_plan(WorkloadKind::ticketing);
  const std::vector<Script> text_scripts = collect_main_scripts(plan, 0, kFourNodes);
  plan.name_encoding = NameEncoding::hashed;
  const std::vector<Script> hashed_scripts = collect_main_scripts(plan, 0, kFourNodes);
  for (std::size_t script_index = 0; script_index < 100; ++script_index) {
    const Script& text = text_scripts.at(script_index);
    const Script& hashed = hashed_scripts.at(script_index);
    for (std::size_t index = 0; !text.steps.at(index).is_think(); ++index) {
      ASSERT_EQ(hashed.get_name(hashed.steps.at(index)),
                encode_name(NameEncoding::hashed, text.get_name(text.steps[index])));
    }
    ASSERT_EQ(hashed.steps.back().argument, text.steps.back().argument);
  }
}

TEST(RegionsTest, KeepLoadOfEachTrain) {
  Plan plan = make_test_plan(WorkloadKind::ticketing);
  const auto count_fare_requests = [&](std::string_view name) {
    const std::vector<Script> scripts = collect_main_scripts(plan, 0, 1);
    return static_cast<double>(std::ranges::count_if(scripts, [&](const Script& script) {
      return std::ranges::any_of(script.steps, [&](const Step& step) {
        return step.is_new_lock() && script.get_name(step) == name;
      });
    }));
  };
  const double expected_count = count_fare_requests("fare/0");
  plan.options.region_count = 3;
  plan.resource_count *= 3;
  plan.offered_rate *= 3;
  for (const char* name : {"fare/0", "fare/20", "fare/40"}) {
    EXPECT_NEAR(count_fare_requests(name) / expected_count, 1, 0.1) << name;
  }
}

TEST(ContentionTest, OffersConfiguredRequestRate) {
  for (const WorkloadKind workload : {WorkloadKind::flash_sale, WorkloadKind::tpcc}) {
    const Plan plan = make_test_plan(workload);
    EXPECT_NEAR(count_requests(collect_main_scripts(plan, 0, 1)) / 2 / plan.offered_rate, 1, 0.05);
  }
}

TEST(ContentionTest, StartsEachBuyerOnceAndSharesNoUnrelatedRow) {
  const Plan plan = make_test_plan(WorkloadKind::flash_sale);
  std::map<Category, std::size_t> counts;
  std::set<std::string> unrelated_names;
  for (NodeId node = 0; node < plan.node_count; ++node) {
    for (const auto& source : make_load_sources(make_context(plan, node))) {
      for (const Script& script : collect_scripts(*source, kFourNodes)) {
        ++counts[script.category];
        for (const Step& step : script.steps) {
          if (script.category == Category::unrelated && step.mode == Mode::EX) {
            unrelated_names.emplace(script.get_name(step));
          }
        }
      }
    }
  }
  EXPECT_EQ(counts[Category::buyer], plan.options.holder_count);
  EXPECT_NEAR(counts[Category::unrelated], 2000, 200);
  EXPECT_EQ(unrelated_names.size(), 3 * counts[Category::unrelated]);
}

TEST(ThrashingTest, LocksDistinctRowsInEveryOrder) {
  Plan plan = make_test_plan(WorkloadKind::thrashing);
  plan.resource_count = kThrashingRowCount;
  std::set<std::string> texts;
  for (const Script& script : collect_main_scripts(plan, 0, kFourNodes)) {
    texts.insert(format_steps(script));
  }
  EXPECT_EQ(texts.size(), 6);
  EXPECT_THAT(texts, testing::Contains("L:EX:row/2 L:EX:row/0 L:EX:row/1 W:1000"));
}

TEST(TicketingTest, GeneratesTheSpecifiedMix) {
  const std::vector<std::string> patterns{
      "L:EX:tx/[0-9]+ L:CW:table/seat L:CW:table/ticket L:PR:fare/[0-9]+"
      "( L:PR:seat/[0-9]+/[0-9]+ C:EX:seat/[0-9]+/[0-9]+){1,3} W:2000",
      "L:CR:table/seat L:PR:fare/[0-9]+( L:PR:seat/[0-9]+/[0-9]+){2} W:500",
      "L:EX:fare/[0-9]+ W:1000"};
  std::vector<std::string> texts;
  for (const Script& script : collect_main_scripts(make_test_plan(WorkloadKind::ticketing), 0, 1)) {
    texts.push_back(format_steps(script));
  }
  std::vector<double> counts(patterns.size());
  std::transform(patterns.begin(), patterns.end(), counts.begin(), [&](const std::string& pattern) {
    return std::count_if(texts.begin(), texts.end(),
                         testing::Matches(testing::MatchesRegex(pattern)));
  });
  EXPECT_NEAR(counts[0], 10'000, 400);
  EXPECT_NEAR(counts[1], 10'000, 400);
  EXPECT_NEAR(counts[2], 20, 15);
  EXPECT_EQ(counts[0] + counts[1] + counts[2], texts.size());
}

TEST(TicketingTest, MovesTheLoadOfInactiveNodesToTheOthers) {
  const Plan plan = make_test_plan(WorkloadKind::ticketing);
  EXPECT_NEAR(count_requests(collect_main_scripts(plan, 1, kFourNodes)), 30'000, 1500);
  EXPECT_NEAR(count_requests(collect_main_scripts(plan, 1, 0b0111)), 40'000, 2000);
  EXPECT_EQ(count_requests(collect_main_scripts(plan, 3, 0b0111)), 0);
}

TEST(TicketingTest, DerivesNamesFromTheSeedAlone) {
  Plan plan = make_test_plan(WorkloadKind::ticketing);
  const auto describe_script = [&] {
    return format_steps(collect_main_scripts(plan, 2, kFourNodes).at(1000));
  };
  const std::string first = describe_script();
  EXPECT_EQ(describe_script(), first);
  plan.options.seed = 2;
  EXPECT_NE(describe_script(), first);
}

TEST(OpenLoopTest, KeepsTheIntendedStartWhileNoSessionIsFree) {
  const Plan plan = make_test_plan(WorkloadKind::ticketing);
  const auto source = make_open_loop(
      make_context(plan, 0), [](double) { return 1000.0; }, 1, [](Script&, Random&) {});
  source->update_cluster_state({.active_nodes = 1}, kOrigin);
  Script script;
  ASSERT_TRUE(source->fill_script(script, kOrigin));
  EXPECT_EQ(source->get_next_start(), kNever);
  source->end_script(script, true);
  ASSERT_TRUE(source->fill_script(script, kOrigin + 30s));
  EXPECT_LT(script.start_time, kOrigin + 1s);
}

TEST(OpenLoopTest, LeavingNodeStartsTransactionsThatHaveArrived) {
  const Plan plan = make_test_plan(WorkloadKind::ticketing);
  const SourceList sources = make_load_sources(make_context(plan, 0));
  sources.front()->update_cluster_state({.active_nodes = kFourNodes}, kOrigin);
  sources.front()->update_cluster_state({.active_nodes = 0b1110}, kOrigin + 2s);
  std::size_t started_count = 0;
  for (Script script; sources.front()->get_next_start() != kNever; script.clear_steps()) {
    ASSERT_TRUE(sources.front()->fill_script(script, kOrigin + 2s));
    sources.front()->end_script(script, true);
    ++started_count;
  }
  EXPECT_EQ(started_count, collect_main_scripts(plan, 0, kFourNodes).size());
}

TEST(OpenLoopTest, FollowsTheRateOfEachPhase) {
  Plan plan = make_test_plan(WorkloadKind::ticketing);
  plan.phases = {{0s, 500ms, plan.offered_rate}, {500ms, 1s, 1}, {1s, 2s, 600'000}};
  std::array<std::vector<Script>, 3> scripts;
  for (Script& script : collect_main_scripts(plan, 0, 1)) {
    scripts.at(plan.get_phase_index(script.start_time - kOrigin)).push_back(std::move(script));
  }
  EXPECT_NEAR(count_requests(scripts[0]), 30'000, 1500);
  EXPECT_LE(scripts[1].size(), 2U);
  EXPECT_NEAR(count_requests(scripts[2]), 600'000, 6000);
  const auto is_fare_update = [](const Script& script) { return script.steps.size() == 2; };
  EXPECT_LT(std::count_if(scripts[2].begin(), scripts[2].end(), is_fare_update), 25);
}

TEST(ResidentLocksTest, CoversEverySeatOnceBeforeAndAfterAFailure) {
  const Plan plan = make_test_plan(WorkloadKind::ticketing);
  std::multiset<std::string> all_locks;
  std::multiset<std::string> surviving_locks;
  for (NodeId node = 0; node < plan.node_count; ++node) {
    const SourceContext context = make_context(plan, node);
    for (const Script& script :
         collect_scripts(*make_resident_source(context, ResidentRole::preload), kFourNodes)) {
      all_locks.insert(format_steps(script));
      if (node != 3) {
        surviving_locks.insert(format_steps(script));
      }
    }
    const auto takeover = make_resident_source(context, ResidentRole::takeover);
    EXPECT_TRUE(collect_scripts(*takeover, kFourNodes, kNever).empty());
    for (const Script& script : collect_scripts(*takeover, 0b0111, kNever)) {
      surviving_locks.insert(format_steps(script));
    }
  }
  EXPECT_EQ(all_locks.size(), 20'000);
  EXPECT_EQ(std::set(all_locks.begin(), all_locks.end()).size(), 20'000);
  EXPECT_TRUE(surviving_locks == all_locks);
}

TEST(AffinityTest, PrefersOneWorkingSetAndRotatesHalfway) {
  std::array<std::array<double, 4>, 2> request_counts{};
  for (const Script& script : collect_main_scripts(make_test_plan(WorkloadKind::affinity), 3, 8)) {
    int previous_row = -1;
    for (const Step& step : std::span(script.steps).first(4)) {
      const int row = std::stoi(std::string(script.get_name(step).substr(4)));
      EXPECT_GT(row, std::exchange(previous_row, row));
      ++request_counts.at(script.start_time >= kOrigin + 1s ? 1 : 0).at(row / 5000);
    }
  }
  EXPECT_NEAR(request_counts[0][3], 54'000, 2000);
  EXPECT_NEAR(request_counts[0][0], 2000, 300);
  EXPECT_NEAR(request_counts[1][0], 54'000, 2000);
  EXPECT_NEAR(request_counts[1][3], 2000, 300);
}

TEST(DeadlocksTest, SpreadsEachGroupOverTheNodes) {
  const Plan plan = make_test_plan(WorkloadKind::deadlocks);
  std::map<std::uint64_t, std::multiset<NodeId>> nodes_by_group;
  for (NodeId node = 0; node < plan.node_count; ++node) {
    const auto source = make_group_source(make_context(plan, node),
                                          make_wait_group_schedule(plan, Category::cycle));
    for (const Script& script : collect_scripts(*source, kFourNodes)) {
      nodes_by_group[script.tag].insert(node);
    }
  }
  EXPECT_EQ(nodes_by_group.size(), 400);
  std::set<std::size_t> sizes;
  for (const auto& [group, nodes] : nodes_by_group) {
    sizes.insert(nodes.size());
    EXPECT_NE(*nodes.begin(), *nodes.rbegin()) << "group=" << group;
  }
  EXPECT_THAT(sizes, testing::ElementsAre(2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16));
}

}  // namespace
}  // namespace interlock::bench
