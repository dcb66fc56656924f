// A run's parameters, with every default resolved and every input validated.
#pragma once

#include "bench/fault.hpp"
#include "bench/options.hpp"

namespace interlock::bench {

// Above this many requests per second, the history covers a sample of the names.
inline constexpr double kMaxFullyCheckedRate = 1e6;

inline constexpr std::size_t kMaxPhaseCount = 8;
inline constexpr std::size_t kMaxIntervalCount = 200;
inline constexpr std::uint32_t kMaxBlockingSessionsPerNode = 20'000;

// A part of an open loop's measured window, with a constant rate.
struct Phase {
  Duration start{};
  Duration end{};
  double request_rate = 0;
};

// Times are offsets from the start of the load.
struct Plan {
  Options options;
  std::filesystem::path work_directory;  // Temporary files of the run.
  std::filesystem::path config_file;
  std::filesystem::path history_directory;

  std::uint32_t node_count = 0;
  std::uint32_t session_count = 0;
  std::uint32_t worker_count = 1;  // Threads with a completion queue, per node.
  std::uint32_t resource_count = 0;
  NameEncoding name_encoding = NameEncoding::text;
  std::uint32_t deadlock_size = 0;  // 0 unless the workload has a large deadlock.
  double offered_rate = 0;  // Requests per second; 0 for a closed loop, or a trace with no window.
  Duration window_start{};
  Duration window_end{};
  // False for a trace with no window: statistics then cover the run, however long it takes.
  bool has_window_end = true;
  Duration load_end{};        // No transaction's intended start is later.
  Duration min_duration{};    // When the last think step ends if no request takes any time.
  std::vector<Fault> faults;  // Sorted by offset.
  std::vector<Phase> phases;  // They divide the window. Empty for a closed loop or a trace.
  std::uint64_t measured_trace_transaction_count = 0;

  bool is_trace() const { return options.workload == WorkloadKind::trace; }
  bool is_across_hosts() const { return !options.config_file.empty(); }
  bool has_blocking_sessions() const { return options.session_model >= SessionModel::threads; }
  // Whether each node is an `interlock node` process, and not embedded in its worker.
  bool has_session_processes() const { return options.session_model >= SessionModel::processes; }
  std::uint32_t get_sessions_per_node(std::uint32_t active_node_count) const {
    return (session_count - 1) / active_node_count + 1;
  }
  // The requests for resident locks that a node keeps in flight. Round trips between hosts are
  // longer, so there the count grows with the masters, and stays below each one's request window.
  std::uint32_t get_preload_window() const { return 256 * (is_across_hosts() ? node_count : 1); }
  Duration get_work_time() const { return std::chrono::microseconds(options.work_us); }
  Duration get_added_round_trip() const { return std::chrono::microseconds(options.round_trip_us); }
  // Whether a PageCache holds the resident locks. The other backends have no notices.
  bool has_page_cache() const {
    return options.workload == WorkloadKind::national && options.backend == BackendKind::interlock;
  }
  // How soon an idle thread notices a fault, or without faults, the end of the run.
  Duration get_poll_interval() const { return std::chrono::milliseconds(faults.empty() ? 10 : 1); }
  // The first phase also covers the warm-up, and the last one the time after the window.
  std::size_t get_phase_index(Duration offset) const {
    std::size_t index = 0;
    while (index + 1 < phases.size() && offset >= phases[index].end) {
      ++index;
    }
    return index;
  }
  double get_offered_rate(Duration offset) const {
    return phases.empty() ? offered_rate : phases[get_phase_index(offset)].request_rate;
  }
  double get_max_offered_rate() const;
  // At most kMaxIntervalCount of these cover the window.
  Duration get_timeline_interval() const;
  bool has_network_fault() const;
  Duration get_recovery_handler_time() const;
  std::filesystem::path get_spool_file(NodeId node) const;
  std::filesystem::path get_log_file(std::string_view process_name) const;
};

// Validates `options`, and spools a trace into `work_directory`. Throws Failure.
Plan make_plan(const Options& options, const std::filesystem::path& work_directory);

// Pass a plan to the worker processes through a file in the work directory. Both throw.
void save_plan(const Plan& plan);
Plan load_plan(const std::filesystem::path& work_directory);

// Returns the fraction of names to record in a run of `request_rate` requests per second.
double select_check_fraction(const Plan& plan, double request_rate);

}  // namespace interlock::bench
