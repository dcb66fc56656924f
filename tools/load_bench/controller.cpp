// Starts the cluster, and runs the phases of the benchmark in order.
#include <fmt/core.h>

#include <algorithm>
#include <nlohmann/json.hpp>
#include <thread>

#include "bench/failure.hpp"
#include "bench/process_usage.hpp"
#include "bench/shared_memory.hpp"
#include "cluster/local_cluster.hpp"
#include "load_bench/shared_state.hpp"
#include "posix/temporary_directory.hpp"

namespace interlock::bench::load {
namespace {

using Report = nlohmann::ordered_json;

constexpr Duration kPhaseTimeout = 900s;

class Controller {
 public:
  explicit Controller(const Options& options)
      : config_(take_value(prepare_local_cluster(directory_.get_path(), options.node_count))),
        disk_(take_value(start_disk(config_file_, directory_.get_path() / "disk.log"))) {
    state_->options = options;
    for (NodeId id = 0; id < options.node_count; ++id) {
      workers_.push_back(take_value(ChildProcess::spawn(
          {.arguments = {std::filesystem::read_symlink("/proc/self/exe"), "worker", config_file_,
                         std::to_string(id), std::to_string(state_.get_descriptor())},
           .log_file = get_log_file(id),
           .inherited_descriptors = {state_.get_descriptor()}})));
    }
  }

  Report run_phases() {
    wait_for_workers(
        [this](const WorkerState& state) { return state.member_count == workers_.size(); });
    return {{"node_count", workers_.size()},      {"lock_count", get_lock_count()},
            {"load", run_phase(Phase::load)},     {"convert", run_phase(Phase::convert)},
            {"verify", run_phase(Phase::verify)}, {"release", run_phase(Phase::release)}};
  }

 private:
  std::uint64_t get_lock_count() const {
    return state_->options.get_locks_per_node() * workers_.size();
  }
  std::filesystem::path get_log_file(NodeId id) const {
    return directory_.get_path() / fmt::format("{}.log", id);
  }
  std::span<WorkerState> get_states() { return std::span(state_->workers).first(workers_.size()); }

  void wait_for_workers(const std::function<bool(const WorkerState&)>& is_done) {
    for (const MonotonicTime deadline = read_clock() + kPhaseTimeout;
         !std::ranges::all_of(get_states(), is_done); std::this_thread::sleep_for(5ms)) {
      for (NodeId id = 0; id < workers_.size(); ++id) {
        if (const std::optional<int> exit_status = workers_[id].wait_for_exit({})) {
          throw Failure(describe_exit(fmt::format("node {}", id), *exit_status, get_log_file(id)));
        }
      }
      if (read_clock() > deadline) {
        throw Failure("a phase has timed out");
      }
    }
  }

  Report run_phase(Phase phase) {
    const std::uint64_t prior_demotion_count = get_states().front().demotion_count;
    const MonotonicTime start_time = read_clock();
    for (WorkerState& state : get_states()) {
      state.max_step_time = state.max_probe_time = Duration();
      state.refusal_count = 0;
      state.phase = phase;
    }
    wait_for_workers([](const WorkerState& state) { return state.phase == Phase::none; });
    const Duration duration = read_clock() - start_time;
    Duration max_step_time{};
    Duration max_probe_time{};
    std::uint64_t refusal_count = 0;
    std::uint64_t resident_size = 0;
    for (NodeId id = 0; id < workers_.size(); ++id) {
      const WorkerState& state = state_->workers[id];
      max_step_time = std::max(max_step_time, state.max_step_time.load());
      max_probe_time = std::max(max_probe_time, state.max_probe_time.load());
      refusal_count += state.refusal_count;
      resident_size += read_resident_size(workers_[id].get_pid()) - state.own_memory_size;
    }
    return {{"duration_ms", duration / 1ms},
            {"bytes_per_lock", resident_size / get_lock_count()},
            {"max_step_us", max_step_time / 1us},
            {"max_probe_us", max_probe_time / 1us},
            {"refusal_count", refusal_count},
            {"demotion_count", get_states().front().demotion_count - prior_demotion_count}};
  }

  posix::TemporaryDirectory directory_;
  std::filesystem::path config_file_ = get_config_file(directory_.get_path());
  ClusterConfig config_;  // Reserves the ports.
  ChildProcess disk_;
  SharedMemory<SharedState> state_;
  std::vector<ChildProcess> workers_;
};

}  // namespace

void run_controller(const Options& options) {
  fmt::print("{}\n", Controller(options).run_phases().dump());
}

}  // namespace interlock::bench::load
