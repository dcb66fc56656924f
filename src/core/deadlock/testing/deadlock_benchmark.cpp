// The CPU time that four detectors need for one large lock state, and the length of their slices.
#include <benchmark/benchmark.h>

#include <algorithm>

#include "deadlock/testing/fake_cluster.hpp"

namespace interlock::deadlock {
namespace {

using Microseconds = std::chrono::duration<double, std::micro>;

// The time of an iteration ends with the last victim. It is summed over the nodes.
void resolve_scenario(benchmark::State& state, const std::function<Scenario()>& make_scenario) {
  const Scenario scenario = make_scenario();
  std::vector<Duration> call_durations;
  for ([[maybe_unused]] const auto iteration : state) {
    FakeCluster cluster;
    cluster.add_scenario(scenario);
    const std::size_t round_count = cluster.get_delivery_count(WaitQuery::kType, 0);
    const auto start_time = std::chrono::steady_clock::now();
    auto end_time = start_time;
    Duration job_time{};
    cluster.victim_observer = [&](std::size_t) {
      end_time = std::chrono::steady_clock::now();
      job_time = cluster.get_total_job_time();
    };
    cluster.run_for(std::chrono::minutes(10));
    state.SetIterationTime(std::chrono::duration<double>(end_time - start_time).count());
    state.counters["job_ms"] = Microseconds(job_time).count() / 1000;
    state.counters["victims"] = cluster.get_victims().size();
    state.counters["rounds"] = cluster.get_delivery_count(WaitQuery::kType, 0) - round_count;
    state.counters["resolver_slices"] = cluster.get_slice_count(0);
    const std::vector<Duration>& durations = cluster.get_call_durations();
    call_durations.insert(call_durations.end(), durations.begin(), durations.end());
  }
  std::sort(call_durations.begin(), call_durations.end());
  state.counters["call_p99_us"] =
      Microseconds(call_durations[call_durations.size() * 99 / 100]).count();
  state.counters["call_max_us"] = Microseconds(call_durations.back()).count();
}

void register_scenario(const char* name, const std::function<Scenario()>& make_scenario,
                       int iteration_count = 3) {
  benchmark::RegisterBenchmark(name, resolve_scenario, make_scenario)
      ->UseManualTime()
      ->Iterations(iteration_count)
      ->Unit(benchmark::kMillisecond);
}

}  // namespace
}  // namespace interlock::deadlock

int main(int argument_count, char** arguments) {
  using namespace interlock::deadlock;
  register_scenario("cycle_of_1000", [] { return make_ring(1, 1000); });
  register_scenario("5000_cycles", [] { return make_disjoint_cycles(5000); });
  register_scenario(
      "200000_cycles", [] { return make_disjoint_cycles(200'000); }, 1);
  register_scenario("behind_20000_waiters", [] { return make_cycle_behind_waiters(20'000); });
  register_scenario("through_500000_locks",
                    [] { return make_cycle_through_large_transaction(500'000); });
  register_scenario("5000_converters", [] { return make_converter_group(1, 5000); });
  register_scenario("2_groups_of_10000", [] { return make_ring_of_groups(2, 10'000); });
  register_scenario("5_groups_of_4000", [] { return make_ring_of_groups(5, 4000); });
  register_scenario("20000_self_blocked", [] { return make_self_blocked_group(20'000); });
  register_scenario("20000_random_waits", [] { return make_random_waits(20'000); });
  register_scenario("40000_random_waits", [] { return make_random_waits(40'000); });
  register_scenario("100000_random_waits", [] { return make_random_waits(100'000); });
  register_scenario(
      "400000_random_waits", [] { return make_random_waits(400'000); }, 1);
  register_scenario(
      "torus_of_400000", [] { return make_torus(632); }, 1);
  register_scenario(
      "400_groups_of_1000", [] { return make_ring_of_groups(400, 1000); }, 1);
  using interlock::Mode;
  const std::vector<Mode> two_modes{Mode::PR, Mode::EX};
  const std::vector<Mode> five_modes{Mode::CR, Mode::CW, Mode::PR, Mode::PW, Mode::EX};
  for (const auto& [name, shape] : std::vector<std::pair<const char*, DenseShape>>{
           {"dense_2_of_300", {40'000, 2, 300}},
           {"dense_4_of_300", {40'000, 4, 300}},
           {"dense_10_of_300", {40'000, 10, 300}},
           {"dense_10_of_10000", {40'000, 10, 10'000}},
           {"dense_10_of_100000", {40'000, 10, 100'000}},
           {"dense_2_of_50000", {200'000, 2, 50'000}},
           {"dense_1000_of_10000", {400, 1000, 10'000}},
           {"dense_100000_of_100000", {4, 100'000, 100'000}},
           {"dense_mixed_10_of_300", {40'000, 10, 300, two_modes, 10}},
           {"dense_mixed_10_of_10000", {40'000, 10, 10'000, two_modes, 10}},
           {"dense_mixed_1000_of_10000", {400, 1000, 10'000, two_modes, 10}},
           {"dense_5_modes_10_of_300", {40'000, 10, 300, five_modes, 10}},
           {"dense_5_modes_10_of_10000", {40'000, 10, 10'000, five_modes, 10}}}) {
    register_scenario(name, std::bind_front(make_dense_waits, shape), 1);
  }
  benchmark::Initialize(&argument_count, arguments);
  benchmark::RunSpecifiedBenchmarks();
}
