// The interlock-limits-bench program.
#include <fmt/core.h>

#include <CLI/CLI.hpp>

#include "simulator/limits/shapes.hpp"

namespace interlock::simulator {
namespace {

using Fault = TimedCluster::Fault;

constexpr std::array<std::pair<std::string_view, Fault>, 5> kFaults{{{"none", Fault::none},
                                                                     {"crash", Fault::crash},
                                                                     {"pause", Fault::pause},
                                                                     {"drain", Fault::drain},
                                                                     {"leave", Fault::leave}}};
constexpr std::size_t kGrowthFactor = 10;

struct CaseResult {
  TimedCluster::Measurements measurements;
  std::string error;
};

CaseResult run_case(const Shape& shape, std::size_t size, Fault fault) {
  TimedCluster cluster;
  std::string error;
  try {
    cluster.begin_stage("requests");
    shape.run(cluster, size, fault);
  } catch (const Violation& violation) {
    error = violation.what();
  }
  return {cluster.get_measurements(), error};
}

void print_case(const Shape& shape, std::size_t size, std::string_view fault_name, Fault fault) {
  const Duration smaller_time =
      run_case(shape, size / kGrowthFactor, fault).measurements.total_time;
  const auto [measurements, error] = run_case(shape, size, fault);
  fmt::print("{}\t{}\t{}\t{}\t{}\t{}\t{}\t{:.1f}\t{}\t{:.2f}\t{:.1f}\t{}\n", shape.name, size,
             fault_name, measurements.demotion_count, measurements.demotion_location,
             measurements.eviction_count, measurements.failure_count,
             1000 * get_seconds(measurements.max_step_time), measurements.max_step_location,
             get_seconds(measurements.total_time),
             get_seconds(measurements.total_time) / get_seconds(smaller_time), error);
  std::fflush(stdout);
}

// Returns the check of an option whose values are the names of `items`.
CLI::Validator make_name_check(const auto& items, const auto& get_name) {
  std::vector<std::string> names;
  names.reserve(items.size());
  for (const auto& item : items) {
    names.emplace_back(std::invoke(get_name, item));
  }
  return CLI::IsMember(names);
}

bool is_selected(const std::vector<std::string>& names, std::string_view name) {
  return names.empty() || std::ranges::count(names, name) != 0;
}

}  // namespace
}  // namespace interlock::simulator

int main(int argument_count, char** arguments) {
  using namespace interlock::simulator;
  std::vector<std::string> shape_names;
  std::vector<std::string> fault_names;
  std::size_t size = 0;
  CLI::App app("Measures the engine's longest step with very large queues and transactions.");
  app.add_option("--shape", shape_names, "The workloads; all by default")
      ->check(make_name_check(get_shapes(), &Shape::name));
  app.add_option("--fault", fault_names, "What happens to one node; all by default")
      ->check(make_name_check(kFaults, &decltype(kFaults)::value_type::first));
  app.add_option("--size", size, "The number of locks; each shape has its default")
      ->check(CLI::Range(kGrowthFactor, std::size_t{16'000'000}));
  try {
    app.parse(argument_count, arguments);
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? 0 : 2;
  }

  fmt::print(
      "shape\tsize\tfault\tdemotions\tfirst_demotion\tevictions\tfailures\tmax_step_ms\tmax_"
      "step\ttotal_s\tgrowth\t"
      "error\n");
  for (const Shape& shape : get_shapes()) {
    for (const auto& [fault_name, fault] : kFaults) {
      if (is_selected(shape_names, shape.name) && is_selected(fault_names, fault_name)) {
        print_case(shape, size != 0 ? size : shape.max_size, fault_name, fault);
      }
    }
  }
}
