// The interlock-simulator program.
#include <fmt/core.h>

#include <CLI/CLI.hpp>
#include <thread>

#include "simulator/simulation.hpp"

int main(int argument_count, char** arguments) {
  using namespace interlock::simulator;
  BatchOptions options{.thread_count = std::max(1U, std::thread::hardware_concurrency())};
  CLI::App app("Runs Interlock's engines on a simulated cluster, and checks every promise.");
  app.option_defaults()->always_capture_default();
  app.add_option("--seed", options.first_seed, "The first seed")->check(CLI::NonNegativeNumber);
  CLI::Option* count_option =
      app.add_option("--count", options.seed_count, "The number of consecutive seeds")
          ->check(CLI::PositiveNumber);
  app.add_option("--threads", options.thread_count, "The number of seeds that run at once")
      ->check(CLI::Range(1, 1024));
  app.add_option("--max-failures", options.max_failure_count, "Stop after this many failed seeds")
      ->check(CLI::PositiveNumber);
  app.add_flag("--trace", options.is_traced, "Print each operation, event, message and fault")
      ->excludes(count_option);
  try {
    app.parse(argument_count, arguments);
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? 0 : 2;
  }

  const BatchResult result = run_batch(options);
  for (const auto& [key, count] : result.coverage) {
    fmt::print("{:>14} {}.{}\n", count, key.first, key.second);
  }
  for (const auto& [seed, failure] : result.failures) {
    fmt::print("{}", format_failure(seed, failure));
  }
  fmt::print("{} seeds, {} failed\n", result.seed_count, result.failures.size());
  return result.failures.empty() ? 0 : 1;
}
