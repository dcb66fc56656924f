// The benchmark of prepared transactions. docs/benchmarks.md describes it.
#include <CLI/CLI.hpp>

#include "bench/shared_memory.hpp"
#include "prepared_bench/shared_state.hpp"

int main(int argument_count, char** arguments) try {
  using namespace interlock;
  using namespace interlock::bench::prepared;
  if (argument_count == 5 && arguments[1] == std::string_view("worker")) {
    const bench::SharedMemory<SharedState> state(std::stoi(arguments[4]));
    run_worker(arguments[2], std::stoi(arguments[3]), *state);
  }
  Options options;
  CLI::App command("Measures prepared transactions on a local cluster, and prints a JSON report");
  command.option_defaults()->always_capture_default();
  command.add_option("--nodes", options.node_count)->check(CLI::Range(3, 64));
  command.add_option("--locks", options.lock_count, "Resident persistent locks")
      ->check(CLI::Range(1'000, 100'000'000));
  command.add_option("--locks-per-transaction", options.locks_per_transaction)
      ->check(CLI::Range(1, 1000));
  command.add_option("--rate", options.prepares_per_s, "Prepares per second, of all nodes")
      ->check(CLI::Range(100, 1'000'000));
  command.add_option("--duration", options.duration_s, "Seconds at that rate")
      ->check(CLI::Range(0.1, 600.0));
  command.add_option("--settle", options.settling_time_s, "Seconds measured after each rebuild")
      ->check(CLI::Range(0, 600));
  command.add_flag("--orphans", options.leaves_orphans, "No session holds the resident locks");
  CLI11_PARSE(command, argument_count, arguments);
  run_controller(options);
} catch (const std::exception& error) {
  fmt::print(stderr, "prepared_benchmark: {}\n", error.what());
  return 1;
}
