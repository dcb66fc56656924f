// `interlock bench`, and the unlisted commands that it starts for each node.
#include <fmt/format.h>

#include "bench/benchmark.hpp"
#include "bench/booking/booking_run.hpp"
#include "bench/fault.hpp"
#include "cli/command.hpp"

namespace interlock::cli {
namespace {

constexpr std::array<std::string_view, 6> kModeNames{"NL", "CR", "CW", "PR", "PW", "EX"};

// Maps each of `names` to its index, which is the value of an enumerator.
CLI::Validator make_name_validator(std::span<const std::string_view> names) {
  return {[names](std::string& text) {
            const auto name = std::find(names.begin(), names.end(), text);
            if (name == names.end()) {
              return fmt::format("{} is not one of {}", text, fmt::join(names, ", "));
            }
            text = std::to_string(name - names.begin());
            return std::string();
          },
          ""};
}

// Unlike CLI::Range, it refuses NaN.
CLI::Validator make_range_validator(double minimum, double maximum) {
  return {[=](const std::string& text) {
            const double value = std::strtod(text.c_str(), nullptr);
            return value >= minimum && value <= maximum
                       ? std::string()
                       : fmt::format("{} is not a number from {} to {}", text, minimum, maximum);
          },
          ""};
}

template <typename Number>
CLI::Option* add_number(CLI::App& command, const char* name, Number& value, double minimum,
                        double maximum, const char* description) {
  return command.add_option(name, value, description)
      ->type_name("N")
      ->check(make_range_validator(minimum, maximum));
}

void add_load_options(CLI::App& command, bench::Options& options) {
  const auto names = std::span(bench::kWorkloadNames).first(bench::kWorkloadNames.size() - 1);
  command.add_option("--workload", options.workload, fmt::format("{}", fmt::join(names, ", ")))
      ->type_name("NAME")
      ->transform(make_name_validator(names));
  command.add_option("--trace", options.trace_file, "Replay a trace file instead of a workload")
      ->type_name("FILE")
      ->excludes("--workload");
  add_number(command, "--nodes", options.node_count, 1, kMaxNodeCount, "Node processes (8)");
  add_number(command, "--rate", options.request_rate, 1, bench::kMaxRequestRate,
             "Requests per second of an open loop (300000; national: 1500000), or "
             "bookings per second of durable-booking (a closed loop)");
  command
      .add_option("--rate-change", options.rate_changes,
                  "Start a phase with this rate, SECONDS after the start of the measured window")
      ->type_name("RATE@SECONDS");
  add_number(command, "--sessions", options.session_count, 1, 4e6,
             "Sessions in the cluster (40000; national: 80000; rows: 128 per node; hot-row: 64; "
             "journeys: 1024 per node; durable-booking: 640)");
  command
      .add_option("--session-model", options.session_model,
                  fmt::format("How each node runs its sessions: {} (queue)",
                              fmt::join(bench::kSessionModelNames, ", ")))
      ->type_name("NAME")
      ->transform(make_name_validator(bench::kSessionModelNames));
  add_number(command, "--workers", options.worker_count, 1, bench::kMaxWorkerCount,
             "Threads per node of the session model workers (4)");
  add_number(command, "--resources", options.resource_count, 1, 1e9,
             "Seats, rows, warehouses, trains or cached locks (2000000; national: 64000000; "
             "thrashing: 30000; tpcc: 400; durable-booking: 8192)");
  add_number(command, "--regions", options.region_count, 1, 1e6,
             "Equal groups of trains, each with its own hot trains and fare updates (1)");
  command
      .add_option("--names", options.name_encoding,
                  "text, or hashed: each name becomes a 16-byte hash after any @N/ (text; "
                  "national: hashed)")
      ->type_name("FORM")
      ->transform(make_name_validator(bench::kNameEncodingNames));
  command
      .add_option("--resident-mode", options.resident_mode,
                  "The mode of the locks that are taken before the run (NL)")
      ->type_name("MODE")
      ->transform(make_name_validator(kModeNames));
  command.add_flag("--acquire-all", options.acquires_all,
                   "Each transaction of ticketing requests its locks in one call");
  add_number(command, "--work-us", options.work_us, 0, 1e6,
             "CPU microseconds that each transaction uses after its last grant");
  add_number(command, "--round-trip-us", options.round_trip_us, 0, 1e4,
             "Microseconds to add to each round trip between nodes, on every backend (0)");
  add_number(command, "--holders", options.holder_count, 1, 4e6,
             "Holders of hot-table, or buyers of flash-sale (5000)");
  add_number(command, "--deadlock-size", options.deadlock_size, 2, 4e6,
             "Transactions of long-cycle (1000), cycles of many-cycles (5000), waiters of "
             "long-queue (20000), or locks of large-transaction (500000)");
  add_number(command, "--duration", options.duration_seconds, 0.01, bench::kMaxDurationSeconds,
             "Seconds to measure (10)");
  add_number(command, "--warmup", options.warmup_seconds, 0, bench::kMaxWarmupSeconds,
             "Seconds of load before the measured window (1)");
  add_number(command, "--seed", options.seed, 0, 1e19, "Decides the names and arrivals (1)");
}

void add_fault_options(CLI::App& command, bench::Options& options) {
  command
      .add_option("--voters", options.voter_count, "1 for the disk service, or 3 for voters (1)")
      ->type_name("COUNT")
      ->check(CLI::IsMember({1, 3}));
  command
      .add_option(
          "--fault", options.faults,
          fmt::format(
              "ACTION is one of {}; NODES is a list of node or voter IDs, or `master` for that of "
              "the hot table; SECONDS count from the start of the measured window; "
              "the fault repeats every PERIOD seconds",
              fmt::join(bench::kFaultActionNames, ", ")))
      ->type_name("ACTION:NODES@SECONDS[/PERIOD]");
  add_number(command, "--recovery-handler-ms", options.recovery_handler_ms, 0, 6e5,
             "Give every node a recovery handler that takes this long, and adopts nothing");
}

void add_backend_options(CLI::App& command, bench::Options& options) {
  command
      .add_option("--backend", options.backend,
                  "interlock (the default), valkey, or none for the limit with no lock work")
      ->type_name("NAME")
      ->transform(make_name_validator(bench::kBackendNames));
  command
      .add_option("--compare", options.compared_backends,
                  "Afterwards, run the same load on this backend too")
      ->type_name("NAME")
      ->transform(make_name_validator(bench::kBackendNames));
  command
      .add_option("--set", options.config_settings,
                  "Set a key of the local cluster's configuration, such as "
                  "policy.placement=directory_node")
      ->type_name("TABLE.KEY=VALUE");
  command
      .add_option("--valkey-program", options.valkey_program,
                  "The server (valkey-server or redis-server on PATH)")
      ->type_name("FILE");
  add_number(command, "--valkey-expiry-ms", options.valkey_expiry_ms, 1, 1e9,
             "The PX argument of SET (one day)");
  add_number(command, "--valkey-shards", options.valkey_shard_count, 1, kMaxNodeCount,
             "For rows on valkey: each node draws only the names of this many servers (all)");
}

void add_run_options(CLI::App& command, bench::Options& options) {
  command
      .add_option("--history", options.history_directory,
                  "Keep the client histories in this new or empty directory")
      ->type_name("DIR");
  add_number(command, "--check-fraction", options.check_fraction, 0.05, 1,
             "Fraction of the names to record and check (1, up to 1000000 requests per second)");
  CLI::Option* config =
      command
          .add_option("--config", options.config_file,
                      "Run one node of a benchmark across the hosts of this configuration")
          ->type_name("FILE")
          ->excludes("--set");
  add_number(command, "--id", options.local_node, 0, kMaxNodeCount - 1, "This host's node")
      ->needs(config);
  config->needs("--id");
}

constexpr const char* kBookingGroup = "Options of durable-booking";
constexpr std::array<std::string_view, 13> kSharedBookingOptions{
    "--workload",      "--nodes",    "--rate",   "--sessions", "--resources",
    "--round-trip-us", "--duration", "--warmup", "--seed",     "--voters",
    "--fault",         "--set",      "--json"};

void add_booking_options(CLI::App& command, bench::Options& options) {
  command
      .add_flag("--pages-through-disk", options.moves_pages_through_disk,
                "The baseline: move pages through the disk, and not with grants")
      ->group(kBookingGroup);
  command
      .add_flag("--skip-row-locks", options.skips_row_locks,
                "Take no seat locks, so the audit fails")
      ->group(kBookingGroup);
  command.add_flag("--skip-recovery", options.skips_recovery, "Replay no log, so the audit fails")
      ->group(kBookingGroup);
}

Status validate_booking_options(const CLI::App& command, const bench::Options& options) {
  const bool is_booking = options.workload == bench::WorkloadKind::durable_booking;
  for (const CLI::Option* option : command.parse_order()) {
    if (is_booking != (option->get_group() == kBookingGroup) &&
        std::ranges::count(kSharedBookingOptions, option->get_name()) == 0) {
      return {StatusCode::invalid_argument,
              fmt::format("{} {} --workload durable-booking", option->get_name(),
                          is_booking ? "does not apply to" : "needs")};
    }
  }
  return {};
}

int run_bench(const CLI::App& command, const bench::Options& options, bool is_json) {
  if (const Status status = validate_booking_options(command, options); !status.is_ok()) {
    return report_status(status);
  }
  if (options.workload == bench::WorkloadKind::trace && options.trace_file.empty()) {
    return report_status({StatusCode::invalid_argument, "--workload or --trace is required"});
  }
  const Result<nlohmann::json> report = bench::run_benchmark(options);
  if (!report.is_ok()) {
    return report_status(report.get_status());
  }
  if (is_json) {
    print_json(*report);
  } else {
    fmt::print("{}", bench::format_report(*report));
  }
  return bench::is_report_clean(*report) ? kExitSuccess : kExitFailure;
}

CommandRunner define_bench_command(CLI::App& command) {
  auto options = std::make_shared<bench::Options>();
  auto is_json = std::make_shared<bool>();
  add_load_options(command, *options);
  add_fault_options(command, *options);
  add_backend_options(command, *options);
  add_run_options(command, *options);
  add_json_flag(command, *is_json);
  add_booking_options(command, *options);
  return [&command, options, is_json] { return run_bench(command, *options, *is_json); };
}

using ProcessBody = std::function<Status(const std::filesystem::path&, NodeId, int)>;

CommandRunner define_process_command(CLI::App& command, const ProcessBody& run_process) {
  struct Arguments {
    std::filesystem::path path;
    NodeId node = 0;
    int state_descriptor = -1;
  };
  auto arguments = std::make_shared<Arguments>();
  command.group("");
  command.add_option("path", arguments->path)->required();
  command.add_option("node", arguments->node)->required();
  command.add_option("descriptor", arguments->state_descriptor)->required();
  return [arguments, run_process] {
    return report_status(
        run_process(arguments->path, arguments->node, arguments->state_descriptor));
  };
}

template <auto RunProcess>
CommandRunner define_process_command(CLI::App& command) {
  return define_process_command(command, RunProcess);
}

CommandRunner define_booking_server_command(CLI::App& command) {
  auto socket = std::make_shared<int>();
  command.add_option("--socket", *socket)->required();
  return define_process_command(command, [socket](const auto& path, NodeId node, int descriptor) {
    return bench::run_booking_server(path, node, descriptor, *socket);
  });
}

CommandRunner define_sessions_command(CLI::App& command) {
  auto options = std::make_shared<bench::SessionProcessOptions>();
  command.group("");
  command.add_option("model", options->model)->required();
  command.add_option("socket", options->socket_file)->required();
  command.add_option("descriptor", options->memory_descriptor)->required();
  return [options] { return report_status(bench::run_session_processes(*options)); };
}

const CommandRegistration kRegistration("bench", kBenchDescription, define_bench_command);
const CommandRegistration kWorkerRegistration("bench-worker", "Run one node of `interlock bench`",
                                              define_process_command<bench::run_worker_process>);
const CommandRegistration kNodeRegistration("bench-node", "Run a node with network faults",
                                            define_process_command<bench::run_node_process>);
const CommandRegistration kBookingServerRegistration(bench::kBookingServerCommand,
                                                     "Run one server of durable-booking",
                                                     define_booking_server_command);
const CommandRegistration kSessionsRegistration("bench-sessions",
                                                "Run the session processes of one node",
                                                define_sessions_command);

}  // namespace
}  // namespace interlock::cli
