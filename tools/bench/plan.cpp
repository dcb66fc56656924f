#include "bench/plan.hpp"

#include <fstream>

#include "bench/backends/valkey_server.hpp"
#include "bench/clock.hpp"
#include "bench/failure.hpp"
#include "bench/interruption.hpp"
#include "bench/parsing.hpp"
#include "bench/results.hpp"
#include "bench/trace/spool.hpp"
#include "bench/trace/trace_parser.hpp"
#include "bench/workloads/contention.hpp"
#include "bench/workloads/large_deadlocks.hpp"
#include "bench/workloads/national.hpp"
#include "bench/workloads/workloads.hpp"
#include "config/cluster_config.hpp"
#include "posix/files.hpp"
#include "ticketing/storage.hpp"

namespace interlock::bench {
namespace {

constexpr std::uint32_t kDefaultNodeCount = 8;
constexpr std::uint32_t kDefaultOpenLoopSessionCount = 40'000;
constexpr double kDefaultRequestRate = 300'000;
constexpr double kNationalRequestRate = 1'500'000;
constexpr std::uint32_t kNationalSessionCount = 80'000;
constexpr std::uint32_t kNationalResourceCount = 64'000'000;
constexpr std::uint32_t kDefaultRowsSessionsPerNode = 128;
constexpr std::uint32_t kDefaultJourneySessionsPerNode = 1024;
constexpr std::uint32_t kDefaultHotRowSessionCount = 64;
constexpr std::uint32_t kDefaultBlockingSessionsPerNode = 5000;
constexpr std::uint32_t kDefaultWorkerCount = 4;
constexpr std::uint32_t kDefaultResourceCount = 2'000'000;
constexpr std::uint32_t kDefaultThrashingResourceCount = 30'000;
constexpr std::uint32_t kBookingSessionCount = 640;
constexpr std::uint32_t kBookingTrainCount = 8192;
constexpr std::uint32_t kMaxBookingTrainCount = 500'000;
constexpr double kMaxBookingSeconds = 120;  // The audit keeps every confirmation in memory.
constexpr std::size_t kMaxFaultCount = 20'000;
constexpr Duration kMinTimelineInterval = 100ms;
constexpr double kMinCheckFraction = 0.05;
constexpr double kSampledRequestRate = 300'000;
constexpr double kSampledCachedLockCount = 4'000'000;

template <typename... Arguments>
void require_usage(bool condition, fmt::format_string<Arguments...> format,
                   Arguments&&... arguments) {
  if (!condition) {
    require_ok(make_usage_error(format, std::forward<Arguments>(arguments)...));
  }
}

// Prefixes the message of a failed `result` with `context`.
template <typename Value>
Value take_input(Result<Value> result, const std::string& context) {
  require_usage(result.is_ok(), "{}: {}", context, result.get_status().get_message());
  return *std::move(result);
}

void plan_large_deadlock(Plan& plan) {
  const Options& options = plan.options;
  plan.deadlock_size = options.deadlock_size.value_or(get_default_deadlock_size(options.workload));
  const LargeDeadlock deadlock(plan);
  const std::uint64_t cycle_count = deadlock.count_groups(plan) * deadlock.cycle_count;
  require_usage(cycle_count > 0, "--duration {} is shorter than the {} s that one deadlock takes",
                options.duration_seconds, get_seconds(deadlock.get_commit_offset()));
  require_usage(cycle_count <= kMaxGroupCount,
                "--deadlock-size and --duration give {} cycles, and the limit is {}", cycle_count,
                kMaxGroupCount);
}

void plan_workload(Plan& plan, std::uint32_t default_node_count) {
  const Options& options = plan.options;
  plan.node_count = options.node_count.value_or(default_node_count);
  const bool is_national = options.workload == WorkloadKind::national;
  if (is_national) {
    plan.session_count = options.session_count.value_or(kNationalSessionCount);
    plan.offered_rate = options.request_rate.value_or(kNationalRequestRate);
  } else if (options.workload == WorkloadKind::rows) {
    plan.session_count =
        options.session_count.value_or(kDefaultRowsSessionsPerNode * plan.node_count);
  } else if (options.workload == WorkloadKind::journeys ||
             options.workload == WorkloadKind::journey_legs) {
    plan.session_count =
        options.session_count.value_or(kDefaultJourneySessionsPerNode * plan.node_count);
    require_usage(
        options.workload != WorkloadKind::journeys ||
            (options.backend == BackendKind::interlock && options.compared_backends.empty() &&
             options.session_model <= SessionModel::workers),
        "journeys needs the backend interlock, and the session model queue or workers");
  } else if (options.workload == WorkloadKind::hot_row) {
    plan.session_count = options.session_count.value_or(kDefaultHotRowSessionCount);
  } else {
    plan.session_count = options.session_count.value_or(kDefaultOpenLoopSessionCount);
    plan.offered_rate = options.request_rate.value_or(kDefaultRequestRate);
  }
  const bool is_thrashing = options.workload == WorkloadKind::thrashing;
  plan.resource_count = options.resource_count.value_or(
      is_thrashing                             ? kDefaultThrashingResourceCount
      : is_national                            ? kNationalResourceCount
      : options.workload == WorkloadKind::tpcc ? kDefaultWarehouseCount
                                               : kDefaultResourceCount);
  require_usage(!is_thrashing || plan.resource_count >= kThrashingRowCount,
                "--resources {} is below the {} rows of one transaction", plan.resource_count,
                kThrashingRowCount);
  require_usage(!is_national || plan.resource_count >= kCachedLocksPerTrain,
                "--resources {} is below the {} resident locks of one train", plan.resource_count,
                kCachedLocksPerTrain);
  require_usage(!is_national || options.resident_mode == Mode::NL,
                "--resident-mode does not apply to national, which has a mix of modes");
  require_usage(options.region_count <= SeatLayout(plan.resource_count).train_count,
                "--regions {} exceeds the {} trains of --resources {}", options.region_count,
                SeatLayout(plan.resource_count).train_count, plan.resource_count);
  plan.window_start = make_duration(options.warmup_seconds);
  plan.window_end = plan.window_start + make_duration(options.duration_seconds);
  plan.load_end = plan.window_end;
  if (is_large_deadlock(options.workload)) {
    plan_large_deadlock(plan);
  }
}

void plan_durable_booking(Plan& plan) {
  const Options& options = plan.options;
  plan.session_count = options.session_count.value_or(kBookingSessionCount);
  plan.resource_count = options.resource_count.value_or(kBookingTrainCount);
  plan.offered_rate = options.request_rate.value_or(0);
  require_usage(plan.node_count <= ticketing::kMaxServerCount &&
                    plan.resource_count <= kMaxBookingTrainCount &&
                    get_seconds(plan.load_end) <= kMaxBookingSeconds,
                "durable-booking has at most {} nodes, {} trains, and {} s with the warm-up",
                ticketing::kMaxServerCount, kMaxBookingTrainCount, kMaxBookingSeconds);
}

TraceSummary spool_trace(const Plan& plan) {
  const std::filesystem::path& trace_file = plan.options.trace_file;
  std::ifstream input(trace_file, std::ios::binary);
  if (!input) {
    throw Failure(posix::make_file_error("open", trace_file).get_message(),
                  StatusCode::invalid_argument);
  }
  std::array<std::optional<SpoolWriter>, kMaxNodeCount> writers;
  const auto spool_transaction = [&](NodeId node, const Script& script) {
    require_no_interruption();
    std::optional<SpoolWriter>& writer = writers.at(node);
    (writer ? *writer : writer.emplace(plan.get_spool_file(node))).append_script(script);
  };
  TraceSummary summary =
      take_input(parse_trace(input, spool_transaction), escape_bytes(trace_file.native()));
  for (NodeId node = 0; node < summary.node_count; ++node) {
    std::optional<SpoolWriter>& writer = writers.at(node);
    (writer ? *writer : writer.emplace(plan.get_spool_file(node))).flush_file();
  }
  return summary;
}

// The window's line may follow transactions, so these totals take a second pass.
void count_measured_transactions(Plan& plan) {
  std::uint64_t request_count = 0;
  for (NodeId node = 0; node < plan.node_count; ++node) {
    SpoolReader reader(plan.get_spool_file(node));
    for (; !reader.is_at_end(); reader.skip_record()) {
      const SpoolHeader& header = reader.get_header();
      if (header.is_unrelated == 0 && header.start_offset >= plan.window_start &&
          header.start_offset < plan.window_end) {
        ++plan.measured_trace_transaction_count;
        request_count += header.request_count;
      }
    }
  }
  if (plan.has_window_end) {
    plan.offered_rate =
        static_cast<double>(request_count) / get_seconds(plan.window_end - plan.window_start);
  }
}

void plan_trace(Plan& plan) {
  const TraceSummary summary = spool_trace(plan);
  plan.node_count = summary.node_count;
  require_usage(plan.options.node_count.value_or(plan.node_count) == plan.node_count,
                "--nodes {} differs from the trace's `nodes {}`",
                plan.options.node_count.value_or(0), plan.node_count);
  const TraceWindow window = summary.window.value_or(TraceWindow{{}, summary.min_duration + 1us});
  plan.window_start = window.start;
  plan.window_end = window.end;
  plan.has_window_end = summary.window.has_value();
  plan.load_end = summary.last_start + 1us;
  plan.min_duration = summary.min_duration;
  plan.faults = summary.faults;
  count_measured_transactions(plan);
}

void plan_phases(Plan& plan) {
  const std::vector<std::string>& changes = plan.options.rate_changes;
  if (plan.is_trace() || plan.offered_rate == 0) {
    return require_usage(changes.empty(), "--rate-change needs an open-loop workload");
  }
  require_usage(changes.size() < kMaxPhaseCount, "--rate-change may be given at most {} times",
                kMaxPhaseCount - 1);
  plan.phases = {{plan.window_start, plan.window_end, plan.offered_rate}};
  for (const std::string& change : changes) {
    std::string_view text = change;
    const std::optional<double> rate = parse_number(take_prefix(text, '@'), kMaxRequestRate);
    const std::optional<double> seconds = parse_number(text, kMaxDurationSeconds);
    require_usage(rate >= 1 && seconds,
                  "--rate-change {}: expected RATE@SECONDS with a RATE from 1 to {}",
                  quote_text(change), kMaxRequestRate);
    const Duration start = plan.window_start + make_duration(*seconds);
    require_usage(start > plan.phases.back().start && start < plan.window_end,
                  "--rate-change {}: SECONDS must be above {} and below {}", quote_text(change),
                  get_seconds(plan.phases.back().start - plan.window_start),
                  plan.options.duration_seconds);
    plan.phases.back().end = start;
    plan.phases.push_back({start, plan.window_end, *rate});
  }
}

bool is_undone_by(const Fault& fault, const Fault& next) {
  return (fault.action == FaultAction::leave && next.action == FaultAction::restart) ||
         (fault.action == FaultAction::pause && next.action == FaultAction::resume &&
          next.offset > fault.offset);
}

// Across hosts there is no coordinator, so only the faults that a host can apply to itself exist.
void validate_host_faults(const Plan& plan) {
  constexpr std::string_view kRule =
      "with --config, a node's faults are a leave and then a restart, a pause and then a later "
      "resume, or a final kill";
  for (NodeId node = 0; node < plan.node_count; ++node) {
    const Fault* open_fault = nullptr;  // The node's previous fault, unless that undid another.
    for (const Fault& fault : plan.faults) {
      require_usage(!fault.is_on_master, "{}, and name it by its ID", kRule);
      if ((fault.nodes & get_node_bit(node)) == 0) {
        continue;
      }
      const bool is_signal =
          fault.action == FaultAction::kill || fault.action == FaultAction::pause;
      require_usage(!is_signal || !plan.has_session_processes(),
                    "with --config, a kill or pause needs a session model with an embedded node");
      require_usage(open_fault == nullptr ? is_signal || fault.action == FaultAction::leave
                                          : is_undone_by(*open_fault, fault),
                    "{}", kRule);
      open_fault = open_fault == nullptr ? &fault : nullptr;
    }
    require_usage(open_fault == nullptr || open_fault->action == FaultAction::kill, "{}", kRule);
  }
}

void plan_faults(Plan& plan) {
  for (const std::string& text : plan.options.faults) {
    const std::string context = "--fault " + quote_text(text);
    auto [fault, period] = take_input(parse_fault_option(text, plan.node_count), context);
    fault.offset += plan.window_start;
    require_usage(fault.offset <= plan.window_end, "{}: the measured window ends after {} s",
                  context, get_seconds(plan.window_end - plan.window_start));
    require_usage(!fault.is_on_master || !get_hot_name(plan.options.workload).empty(),
                  "{}: `master` needs a workload with a hot table or row", context);
    do {
      require_usage(plan.faults.size() < kMaxFaultCount, "{}: a run has at most {} faults", context,
                    kMaxFaultCount);
      plan.faults.push_back(fault);
      fault.offset += period;
    } while (period > Duration() && fault.offset < plan.window_end);
  }
  std::stable_sort(
      plan.faults.begin(), plan.faults.end(),
      [](const Fault& left, const Fault& right) { return left.offset < right.offset; });
  require_usage(!plan.options.recovery_handler_ms || !plan.is_across_hosts(),
                "--recovery-handler-ms needs a local cluster, without --config");
  const bool has_voters = plan.options.voter_count != 1;
  require_usage(!has_voters || !plan.is_across_hosts(),
                "--voters needs a local cluster, without --config");
  require_usage(has_voters || std::ranges::none_of(plan.faults, &Fault::voters),
                "a fault of a voter needs --voters 3");
  if (!plan.faults.empty()) {
    require_usage(
        plan.options.backend == BackendKind::interlock && plan.options.compared_backends.empty(),
        "faults need the interlock backend, without --compare");
    if (plan.is_across_hosts()) {
      validate_host_faults(plan);
    }
  }
}

// Each blocking session takes a process ID, and the host's other programs need some too.
void plan_blocking_sessions(Plan& plan) {
  std::uint32_t id_count = 0;
  std::ifstream("/proc/sys/kernel/pid_max") >> id_count;
  const std::uint32_t host_count = plan.is_across_hosts() ? plan.node_count : 1;
  const std::uint32_t max_count =
      std::min(id_count / 4 * 3 * host_count, kMaxBlockingSessionsPerNode * plan.node_count);
  const std::uint32_t default_count =
      plan.is_trace() ? kDefaultOpenLoopSessionCount : plan.session_count;
  plan.session_count = plan.options.session_count.value_or(
      std::min({default_count, id_count / 2 * host_count,
                kDefaultBlockingSessionsPerNode * plan.node_count}));
  require_usage(plan.session_count <= max_count,
                "--sessions {} exceeds {}: blocking sessions are limited to {} per node, and to "
                "three quarters of kernel.pid_max={}",
                plan.session_count, max_count, kMaxBlockingSessionsPerNode, id_count);
}

void plan_session_model(Plan& plan) {
  const Options& options = plan.options;
  const bool has_workers = options.session_model == SessionModel::workers;
  require_usage(has_workers || !options.worker_count, "--workers needs --session-model workers");
  require_usage(
      options.session_model == SessionModel::queue ||
          (options.backend == BackendKind::interlock && options.compared_backends.empty()),
      "another backend than interlock, or --compare, needs --session-model queue");
  plan.worker_count = has_workers ? options.worker_count.value_or(kDefaultWorkerCount) : 1;
  if (plan.has_blocking_sessions()) {
    plan_blocking_sessions(plan);
  }
}

void validate_hosts(const Plan& plan, const ClusterConfig& config) {
  for (NodeId node = 0; node < plan.node_count; ++node) {
    require_usage(config.find_node(node) != nullptr, "{} has no node {}, which a run on {} needs",
                  escape_bytes(plan.config_file.native()), node, plan.node_count);
  }
  require_usage(plan.options.local_node < plan.node_count, "--id {} must be from 0 to {}",
                plan.options.local_node, plan.node_count - 1);
}

}  // namespace

double Plan::get_max_offered_rate() const {
  double rate = offered_rate;
  for (const Phase& phase : phases) {
    rate = std::max(rate, phase.request_rate);
  }
  return rate;
}

Duration Plan::get_timeline_interval() const {
  constexpr Duration kMaxLength = kMinTimelineInterval * Duration::rep{kMaxIntervalCount};
  return kMinTimelineInterval * ((window_end - window_start - 1ns) / kMaxLength + 1);
}

bool Plan::has_network_fault() const {
  return std::ranges::any_of(faults, [](const Fault& fault) {
    return fault.action == FaultAction::isolate || fault.action == FaultAction::drop;
  });
}

Duration Plan::get_recovery_handler_time() const {
  return make_duration(options.recovery_handler_ms.value_or(0) / 1000);
}

std::filesystem::path Plan::get_spool_file(NodeId node) const {
  return work_directory / fmt::format("trace-{}.spool", node);
}

std::filesystem::path Plan::get_log_file(std::string_view process_name) const {
  return work_directory / fmt::format("{}.log", process_name);
}

Plan make_plan(const Options& options, const std::filesystem::path& work_directory) {
  Plan plan{options, work_directory, work_directory / "cluster.toml", options.history_directory};
  if (options.history_directory.empty()) {
    plan.history_directory = work_directory / "history";
  }
  require_usage(!exists(plan.history_directory) ||
                    (is_directory(plan.history_directory) && is_empty(plan.history_directory)),
                "--history {} exists, and is not an empty directory",
                escape_bytes(plan.history_directory.native()));
  if (options.backend == BackendKind::valkey ||
      std::count(options.compared_backends.begin(), options.compared_backends.end(),
                 BackendKind::valkey) > 0) {
    plan.options.valkey_program = find_valkey_program(options.valkey_program);
  }
  std::optional<ClusterConfig> config;
  if (plan.is_across_hosts()) {
    plan.config_file = options.config_file;
    config = take_value(load_config(plan.config_file));
  }
  require_usage(!options.acquires_all || (options.workload == WorkloadKind::ticketing &&
                                          options.session_model == SessionModel::queue),
                "--acquire-all needs ticketing and the session model queue");
  require_usage(options.region_count == 1 || has_seats(options.workload) ||
                    options.workload == WorkloadKind::national,
                "--regions needs ticketing, a workload that extends it, or national");
  plan.name_encoding = options.name_encoding.value_or(
      options.workload == WorkloadKind::national ? NameEncoding::hashed : NameEncoding::text);
  if (plan.is_trace()) {
    plan_trace(plan);
  } else {
    plan_workload(plan, config ? config->nodes.size() : kDefaultNodeCount);
  }
  if (options.workload == WorkloadKind::durable_booking) {
    plan_durable_booking(plan);
  }
  plan_phases(plan);
  plan_faults(plan);
  plan_session_model(plan);
  if (config) {
    validate_hosts(plan, *config);
  }
  return plan;
}

double select_check_fraction(const Plan& plan, double request_rate) {
  // A trace's size bounds its history, and a burst in it says nothing of the achieved rate.
  double fraction = plan.is_trace() || request_rate <= kMaxFullyCheckedRate
                        ? 1
                        : kSampledRequestRate / request_rate;
  if (plan.has_page_cache()) {
    fraction = std::min(fraction, kSampledCachedLockCount / plan.resource_count);
  }
  return plan.options.check_fraction.value_or(std::max(kMinCheckFraction, fraction));
}

}  // namespace interlock::bench
