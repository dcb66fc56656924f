// The benchmark that takes, converts and releases millions of locks. See docs/benchmarks.md.
#include <fmt/core.h>

#include <CLI/CLI.hpp>

#include "bench/shared_memory.hpp"
#include "load_bench/shared_state.hpp"

int main(int argument_count, char** arguments) try {
  using namespace interlock;
  using namespace interlock::bench::load;
  if (argument_count == 5 && arguments[1] == std::string_view("worker")) {
    const bench::SharedMemory<SharedState> state(std::stoi(arguments[4]));
    run_worker(arguments[2], std::stoi(arguments[3]), *state);
  }
  Options options;
  CLI::App command("Takes, converts and releases EX locks at full speed, and prints a JSON report");
  command.option_defaults()->always_capture_default();
  command.add_option("--nodes", options.node_count)->check(CLI::Range(2, 64));
  command.add_option("--locks", options.lock_count)->check(CLI::Range(1'000, 1'000'000'000));
  command.add_option("--locks-per-transaction", options.locks_per_transaction,
                     "0 takes the locks outside transactions");
  command.add_option("--name-size", options.name_size)->check(CLI::Range(13, 200));
  CLI11_PARSE(command, argument_count, arguments);
  run_controller(options);
} catch (const std::exception& error) {
  fmt::print(stderr, "load_benchmark: {}\n", error.what());
  return 1;
}
