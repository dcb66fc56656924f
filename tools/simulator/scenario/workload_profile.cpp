#include "simulator/scenario/workload_profile.hpp"

#include <fmt/core.h>

namespace interlock::simulator {
namespace {

using namespace std::chrono_literals;

// By mode: NL, CR, CW, PR, PW, EX.
constexpr std::array<std::array<std::uint32_t, kModes.size()>, 9> kModeMixes{{
    {1, 1, 1, 1, 1, 1},
    {1, 1, 1, 1, 1, 1},
    {0, 0, 0, 0, 0, 1},    // A row that is only written.
    {1, 0, 0, 8, 0, 1},    // A row that is read, then upgraded.
    {0, 6, 40, 1, 0, 1},   // A table with occasional DDL.
    {1, 4, 0, 40, 1, 1},   // A read-mostly row.
    {2, 30, 1, 1, 3, 1},   // Readers beside a writer of the value block.
    {8, 1, 0, 1, 0, 1},    // Cached locks, which queue as conversions.
    {1, 2, 10, 10, 1, 0},  // The incomparable modes.
}};

NameProfile draw_name_profile(Random& random, std::uint32_t index, NodeId node_count) {
  std::string name = fmt::format("r{}", index);
  if (random.draw_chance(25)) {
    name = fmt::format("@{}/{}", random.draw_index(node_count + 1), name);
  }
  if (random.draw_chance(5)) {
    name.resize(random.draw_choice<std::size_t>({24, 60, kMaxNameSize}), '_');
  }
  return {name, random.draw_element(kModeMixes), random.draw_chance(60)};
}

// The keys differ within and after their first eight bytes, and only in length.
std::vector<KeyRange> draw_ranges(Random& random) {
  const std::array<std::string, 9> keys{"",
                                        std::string(1, '\0'),
                                        "a",
                                        "aaaaaaaa",
                                        "aaaaaaaab",
                                        std::string(kMaxKeySize, 'b'),
                                        make_integer_key(-1),
                                        make_integer_key(0),
                                        std::string(8, '\xff')};
  std::vector<KeyRange> ranges(random.draw_choice({2, 3, 5, 12}));
  const std::uint32_t plain_percent = random.draw_choice({0, 10, 50});
  for (KeyRange& range : ranges) {
    if (!random.draw_chance(plain_percent)) {
      const std::size_t first = random.draw_index(keys.size());
      const std::size_t last = first + random.draw_choice({1, 1, 2, 3, 5});
      range = {keys[first], last < keys.size() ? std::optional(keys[last]) : std::nullopt};
    }
  }
  return ranges;
}

}  // namespace

WorkloadProfile draw_workload_profile(Random& random, NodeId node_count, Duration network_delay,
                                      bool has_ranges) {
  WorkloadProfile profile{.session_count = random.draw_choice({2U, 3U, 5U, 8U, 12U, 20U}),
                          .affinity_percent = random.draw_choice({0U, 0U, 80U, 97U}),
                          .concurrency_percent = random.draw_choice({0U, 0U, 3U, 20U, 80U}),
                          .no_wait_percent = random.draw_choice({0U, 10U, 10U, 60U}),
                          .timeout_percent = random.draw_choice({0U, 0U, 10U, 50U}),
                          .acknowledge_percent = random.draw_choice({0U, 30U, 100U}),
                          .invalidate_percent = random.draw_choice({0U, 0U, 10U}),
                          .persistent_percent = random.draw_choice({2U, 8U, 8U, 50U}),
                          .orphan_percent = random.draw_choice({0U, 0U, 10U, 50U}),
                          .deferral_percent = random.draw_choice({0U, 0U, 10U, 50U}),
                          .prefetch_percent = random.draw_choice({0U, 0U, 20U, 80U}),
                          .burst_interval = network_delay / random.draw_choice({1, 2, 8}),
                          .idle_interval = random.draw_choice({2ms, 8ms, 20ms, 60ms})};
  const std::uint32_t name_count = has_ranges ? random.draw_choice({1, 1, 2, 3, 5})
                                              : random.draw_choice({1, 2, 3, 3, 5, 8, 16, 40});
  for (std::uint32_t index = 0; index < name_count; ++index) {
    profile.names.push_back(draw_name_profile(random, index, node_count));
    if (has_ranges && (index == 0 || random.draw_chance(70))) {
      profile.names.back().ranges = draw_ranges(random);
    }
  }
  for (std::uint32_t& weight : profile.operation_weights) {
    weight = random.draw_choice({0, 0, 0, 1, 3, 10, 30});
  }
  profile.operation_weights[static_cast<std::size_t>(Operation::request_lock)] = 30;
  profile.operation_weights[static_cast<std::size_t>(Operation::end_transaction)] =
      random.draw_choice({5, 15, 30});
  return profile;
}

void concentrate_workload(Random& random, WorkloadProfile& profile) {
  constexpr std::array<std::array<std::uint32_t, kModes.size()>, 4> kHotModeMixes{
      {{0, 0, 0, 0, 0, 1}, {1, 1, 1, 1, 1, 30}, {0, 0, 0, 1, 0, 3}, {5, 0, 0, 1, 0, 4}}};
  profile.names.resize(std::min<std::size_t>(profile.names.size(), random.draw_choice({1, 1, 2})));
  for (NameProfile& name : profile.names) {
    name.mode_weights = random.draw_element(kHotModeMixes);
  }
  profile.session_count = random.draw_choice({4U, 8U, 20U, 40U});
  profile.affinity_percent = 0;
  profile.concurrency_percent = random.draw_choice({0U, 0U, 1U, 5U});
  profile.no_wait_percent = random.draw_choice({0U, 0U, 10U});
  profile.timeout_percent = random.draw_choice({0U, 0U, 10U});
  profile.persistent_percent = random.draw_choice({0U, 0U, 2U});
  profile.burst_interval /= random.draw_choice({1, 4, 16});
  profile.idle_interval = random.draw_choice({200us, 1000us});
  profile.operation_weights[static_cast<std::size_t>(Operation::end_transaction)] =
      random.draw_choice({30, 300});
}

}  // namespace interlock::simulator
