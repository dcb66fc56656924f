#include "bench/workloads/national.hpp"

#include <gmock/gmock.h>

#include <map>
#include <set>

#include "bench/clock.hpp"

namespace interlock::bench {
namespace {

constexpr MonotonicTime kNationalOrigin{1h};

Plan make_national_plan() {
  return {.options = {.workload = WorkloadKind::national},
          .node_count = 8,
          .session_count = 80'000,
          .resource_count = 64'000'000,
          .offered_rate = 1'500'000,
          .window_end = 4s,
          .load_end = 4s};
}

// Visits the transactions of the whole cluster.
void visit_national_scripts(const Plan& plan, const auto& visit) {
  const MonotonicTime end_time = kNationalOrigin + plan.load_end;
  const auto source =
      make_national_source({plan, 0, 0, kNationalOrigin, kNationalOrigin, end_time});
  source->update_cluster_state({.active_nodes = 1}, kNationalOrigin);
  for (Script script; source->get_next_start() < end_time; script.clear_steps()) {
    if (source->fill_script(script, source->get_next_start())) {
      source->end_script(script, true);
      visit(script);
    }
  }
}

TEST(NationalTest, CachesCompatibleModesInStatedMix) {
  const Plan plan = make_national_plan();
  std::map<Mode, int> mode_counts;
  std::map<std::uint32_t, std::set<NodeId>> page_nodes;
  for (std::uint32_t number = 0; number < kCachedLocksPerTrain; ++number) {
    const CachedPage page = get_cached_page(plan, 7 * kCachedLocksPerTrain + number);
    ASSERT_EQ(page.train, 7U);
    ++mode_counts[page.mode];
    ASSERT_TRUE(page_nodes[page.page].empty() || page.mode == Mode::PR);
    ASSERT_TRUE(page_nodes[page.page].insert(page.node).second);
  }
  EXPECT_EQ(mode_counts, (std::map<Mode, int>{{Mode::NL, 300}, {Mode::PR, 500}, {Mode::EX, 200}}));
  EXPECT_EQ(page_nodes[0].size(), 4U);
}

TEST(NationalTest, OffersRateAndMovesHottestTrain) {
  const Plan plan = make_national_plan();
  std::size_t request_count = 0;
  std::set<std::size_t> request_counts;
  std::array<std::map<std::string, Duration>, 2> hold_times;  // By period of 2 s.
  visit_national_scripts(plan, [&](const Script& script) {
    request_count += script.steps.size() - 1;
    request_counts.insert(script.steps.size() - 1);
    if (const Step& last = script.steps[script.steps.size() - 2]; last.mode == Mode::EX) {
      hold_times.at((script.start_time - kNationalOrigin) /
                    2s)[std::string(script.get_name(last))] +=
          Duration(script.steps.back().argument);
    }
  });
  EXPECT_THAT(request_counts, testing::ElementsAre(12, 60));
  EXPECT_NEAR(static_cast<double>(request_count) / 4 / plan.offered_rate, 1, 0.01);
  std::set<std::string> hottest_names;
  for (const std::map<std::string, Duration>& times : hold_times) {
    const auto& [name, time] =
        *std::ranges::max_element(times, {}, [](const auto& each) { return each.second; });
    EXPECT_NEAR(get_seconds(time) / 2, 0.4, 0.07) << name;
    hottest_names.insert(name);
  }
  EXPECT_EQ(hottest_names.size(), 2U);
}

TEST(NationalTest, RegionsDivideLoadOfHottestTrain) {
  Plan plan = make_national_plan();
  plan.options.region_count = 4;
  plan.window_end = plan.load_end = 2s;
  std::map<std::string, int> booking_counts;
  visit_national_scripts(plan, [&](const Script& script) {
    if (const Step& last = script.steps[script.steps.size() - 2]; last.mode == Mode::EX) {
      ++booking_counts[std::string(script.get_name(last))];
    }
  });
  // One region would give its hottest train about 400 bookings. Each of 4 gives it about 115.
  EXPECT_EQ(std::ranges::count_if(booking_counts, [](auto& each) { return each.second > 85; }), 4);
  EXPECT_TRUE(std::ranges::all_of(booking_counts, [](auto& each) { return each.second < 160; }));
}

TEST(NationalTest, ConflictFreeStepsConflictWithNoLock) {
  Plan plan = make_national_plan();
  plan.resource_count = kCachedLocksPerTrain;
  plan.offered_rate = 30'000;
  std::map<std::string, int> exclusive_counts;
  for (std::uint32_t number = 0; number < kCachedLocksPerTrain; ++number) {
    const CachedPage page = get_cached_page(plan, number);
    exclusive_counts[fmt::format("{}0/{}", kPagePrefix, page.page)] +=
        page.mode == Mode::EX ? 1 : 0;
  }
  std::map<std::string, Mode> conflict_free_modes;
  visit_national_scripts(plan, [&](const Script& script) {
    for (std::size_t index = 0; index + 1 < script.steps.size(); ++index) {
      const Step& step = script.steps[index];
      const std::string name(script.get_name(step));
      exclusive_counts[name] += step.mode == Mode::EX ? 1 : 0;
      if (index < script.conflict_free_step_count) {
        conflict_free_modes[name] = step.mode;
      }
    }
  });
  EXPECT_TRUE(conflict_free_modes.contains("page/0/8"));
  for (const auto& [name, mode] : conflict_free_modes) {
    ASSERT_EQ(exclusive_counts[name], mode == Mode::EX ? 1 : 0) << name;
  }
}

}  // namespace
}  // namespace interlock::bench
