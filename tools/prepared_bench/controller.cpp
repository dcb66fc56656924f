// Starts the cluster, and runs the phases of the benchmark in order.
#include <csignal>
#include <nlohmann/json.hpp>
#include <thread>

#include "bench/process_usage.hpp"
#include "bench/shared_memory.hpp"
#include "cluster/local_cluster.hpp"
#include "posix/temporary_directory.hpp"
#include "prepared_bench/shared_state.hpp"

namespace interlock::bench::prepared {
namespace {

using Report = nlohmann::ordered_json;

constexpr Duration kPhaseTimeout = 900s;

double get_milliseconds(Duration duration) { return std::round(get_seconds(duration) * 1e6) / 1e3; }

class Controller {
 public:
  explicit Controller(const Options& options)
      : options_(options),
        config_(require_value(prepare_local_cluster(directory_.get_path(), options.node_count))),
        workers_(options.node_count) {
    state_->options = options;
  }

  Report run_phases() {
    start_disk_service();
    // One at a time, so that node 0 is the oldest member, which writes the lock log.
    for (NodeId id = 0; id < options_.node_count; ++id) {
      start_worker(id);
      wait_for_rebuild();
    }
    std::this_thread::sleep_for(make_duration(options_.settling_time_s));
    const double empty_size = sum_resident_sizes();
    const std::uint64_t lock_count =
        options_.get_transactions_per_node() * options_.node_count * options_.locks_per_transaction;
    const auto get_bytes_per_lock = [&] {
      return std::lround((sum_resident_sizes() - empty_size) / static_cast<double>(lock_count));
    };
    Report report{{"node_count", options_.node_count}, {"lock_count", lock_count}};
    const MonotonicTime load_start_time = read_clock();
    run_command(Command::load);
    report["load_ms"] = get_milliseconds(read_clock() - load_start_time);
    report["idle"] = measure_probes([] {});
    report["bytes_per_lock"] = get_bytes_per_lock();
    report["durable_write"] = measure_latencies(Command::write_durably);
    report["prepare"] = measure_latencies(Command::prepare);
    for (const auto& [name, id] : {std::pair("youngest", options_.node_count - 1), {"oldest", 0}}) {
      report[fmt::format("crash_of_{}", name)] =
          measure_probes([this, id = id] { kill_worker(id); });
      report[fmt::format("rejoin_of_{}", name)] =
          measure_probes([this, id = id] { start_worker(id); });
    }
    report["cold_start"] = measure_cold_start();
    report["bytes_per_lock_after_cold_start"] = get_bytes_per_lock();
    run_command(Command::verify, 1);
    return report;
  }

 private:
  std::filesystem::path get_log_file(std::string_view name) const {
    return directory_.get_path() / fmt::format("{}.log", name);
  }

  void start_disk_service() {
    disk_ = require_value(start_disk(config_file_, get_log_file("disk")));
  }

  void start_worker(NodeId id) {
    WorkerState& state = state_->workers[id];
    state.first_grant_time = kNever;
    state.member_count = 0;
    workers_[id] = require_value(ChildProcess::spawn(
        {.arguments = {std::filesystem::read_symlink("/proc/self/exe"), "worker", config_file_,
                       std::to_string(id), std::to_string(state_.get_descriptor())},
         .log_file = get_log_file(std::to_string(id)),
         .inherited_descriptors = {state_.get_descriptor()}}));
  }

  void kill_worker(NodeId id) { workers_[id].reset(); }

  // Calls visit(state) for each running worker.
  void visit_workers(const std::function<void(WorkerState&)>& visit) {
    for (NodeId id = 0; id < options_.node_count; ++id) {
      if (!workers_[id]) {
        continue;
      }
      if (const std::optional<int> exit_status = workers_[id]->wait_for_exit({})) {
        throw std::runtime_error(describe_exit(fmt::format("node {}", id), *exit_status,
                                               get_log_file(std::to_string(id))));
      }
      visit(state_->workers[id]);
    }
  }

  void wait_for_workers(std::string_view description,
                        const std::function<bool(const WorkerState&)>& is_done) {
    for (const MonotonicTime deadline = read_clock() + kPhaseTimeout; read_clock() < deadline;
         std::this_thread::sleep_for(5ms)) {
      bool are_all_done = true;
      visit_workers([&](const WorkerState& state) { are_all_done &= is_done(state); });
      if (are_all_done) {
        return;
      }
    }
    throw std::runtime_error(fmt::format("the wait for {} has timed out", description));
  }

  void wait_for_rebuild() {
    std::uint32_t running_count = 0;
    visit_workers([&](const WorkerState&) { ++running_count; });
    wait_for_workers("a rebuild",
                     [&](const WorkerState& state) { return state.member_count == running_count; });
  }

  void run_command(Command command, std::uint32_t node_count = kMaxNodeCount) {
    for (NodeId id = 0; id < std::min(node_count, options_.node_count); ++id) {
      state_->workers[id].command = command;
    }
    wait_for_workers("a command",
                     [](const WorkerState& state) { return state.command == Command::none; });
  }

  double sum_resident_sizes() {
    std::uint64_t size = 0;
    for (const std::optional<ChildProcess>& worker : workers_) {
      size += read_resident_size(worker->get_pid());
    }
    return static_cast<double>(size);
  }

  Report measure_latencies(Command command) {
    const MonotonicTime start_time = read_clock();
    run_command(command);
    Histogram latencies;
    MonotonicTime end_time;
    visit_workers([&](const WorkerState& state) {
      latencies.merge_samples(state.latencies);
      end_time = std::max(end_time, state.end_time);
    });
    return {{"per_s", std::lround(static_cast<double>(latencies.get_sample_count()) /
                                  get_seconds(end_time - start_time))},
            {"p50_ms", get_milliseconds(latencies.get_quantile(0.5).value())},
            {"p99_ms", get_milliseconds(latencies.get_quantile(0.99).value())},
            {"max_ms", get_milliseconds(latencies.get_quantile(1).value())}};
  }

  // Covers the probes from `change` until settling_time_s after its rebuild.
  Report measure_probes(const std::function<void()>& change) {
    for (WorkerState& state : state_->workers) {
      state.max_probe_time = Duration();
      state.refusal_count = 0;
    }
    const MonotonicTime start_time = read_clock();
    change();
    wait_for_rebuild();
    const Duration rebuild_time = read_clock() - start_time;
    const MonotonicTime end_time = read_clock() + make_duration(options_.settling_time_s);
    wait_for_workers("a probe", [end_time](const WorkerState& state) {
      return state.last_probe_start_time.load() > end_time;
    });
    Duration max_probe_time{};
    std::uint64_t refusal_count = 0;
    visit_workers([&](const WorkerState& state) {
      max_probe_time = std::max(max_probe_time, state.max_probe_time.load());
      refusal_count += state.refusal_count;
    });
    return {{"rebuild_ms", get_milliseconds(rebuild_time)},
            {"max_conflict_free_wait_ms", get_milliseconds(max_probe_time)},
            {"refusal_count", refusal_count}};
  }

  // From the start of the disk service, after SIGKILL of every process.
  Report measure_cold_start() {
    for (std::optional<ChildProcess>& worker : workers_) {
      worker->send_signal(SIGKILL);
    }
    disk_.reset();
    std::ranges::fill(workers_, std::nullopt);
    const MonotonicTime start_time = read_clock();
    start_disk_service();
    Report report = measure_probes([this] {
      for (NodeId id = 0; id < options_.node_count; ++id) {
        start_worker(id);
      }
    });
    MonotonicTime grant_time;
    visit_workers([&](const WorkerState& state) {
      grant_time = std::max(grant_time, state.first_grant_time.load());
    });
    report["every_node_grants_ms"] = get_milliseconds(grant_time - start_time);
    return report;
  }

  const Options options_;
  posix::TemporaryDirectory directory_;
  std::filesystem::path config_file_ = get_config_file(directory_.get_path());
  ClusterConfig config_;  // Reserves the ports.
  SharedMemory<SharedState> state_;
  std::optional<ChildProcess> disk_;
  std::vector<std::optional<ChildProcess>> workers_;
};

}  // namespace

void run_controller(const Options& options) {
  fmt::print("{}\n", Controller(options).run_phases().dump(2));
}

}  // namespace interlock::bench::prepared
