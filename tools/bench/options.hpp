// The options of `interlock bench`.
#pragma once

#include <array>
#include <filesystem>
#include <interlock/types.hpp>
#include <string>
#include <vector>

namespace interlock::bench {

enum class WorkloadKind : std::uint8_t {
  ticketing,
  affinity,
  rows,
  hot_row,
  hot_table,
  deadlocks,
  long_cycle,
  many_cycles,
  long_queue,
  large_transaction,
  thrashing,
  flash_sale,
  tpcc,
  index_build,
  national,
  journeys,
  journey_legs,
  durable_booking,
  trace,
};
inline constexpr std::array<std::string_view, 19> kWorkloadNames{
    "ticketing",    "affinity",          "rows",       "hot-row",
    "hot-table",    "deadlocks",         "long-cycle", "many-cycles",
    "long-queue",   "large-transaction", "thrashing",  "flash-sale",
    "tpcc",         "index-build",       "national",   "journeys",
    "journey-legs", "durable-booking",   "trace"};

enum class BackendKind : std::uint8_t { interlock, valkey, none };
inline constexpr std::array<std::string_view, 3> kBackendNames{"interlock", "valkey", "none"};

enum class SessionModel : std::uint8_t { queue, workers, threads, processes, socket };
inline constexpr std::array<std::string_view, 5> kSessionModelNames{"queue", "workers", "threads",
                                                                    "processes", "socket"};

enum class NameEncoding : std::uint8_t { text, hashed };
inline constexpr std::array<std::string_view, 2> kNameEncodingNames{"text", "hashed"};

inline constexpr std::uint32_t kMaxWorkerCount = 8;
inline constexpr double kMaxRequestRate = 1e9;
inline constexpr double kMaxDurationSeconds = 3600;
inline constexpr double kMaxWarmupSeconds = 600;

// An empty optional selects a default that depends on the workload, trace or configuration file.
struct Options {
  WorkloadKind workload = WorkloadKind::trace;
  std::filesystem::path trace_file;
  BackendKind backend = BackendKind::interlock;
  std::vector<BackendKind> compared_backends;
  SessionModel session_model = SessionModel::queue;
  std::optional<std::uint32_t> worker_count;

  std::optional<std::uint32_t> node_count;
  std::uint32_t voter_count = 1;
  std::optional<double> request_rate;
  std::vector<std::string> rate_changes;  // RATE@SECONDS.
  std::optional<std::uint32_t> session_count;
  std::optional<std::uint32_t> resource_count;
  std::uint32_t region_count = 1;
  std::optional<NameEncoding> name_encoding;
  Mode resident_mode = Mode::NL;
  std::uint32_t holder_count = 5000;
  std::optional<std::uint32_t> deadlock_size;
  bool acquires_all = false;  // A transaction of `ticketing` requests its locks in one call.
  std::uint32_t work_us = 0;
  std::uint32_t round_trip_us = 0;  // Added to that of the network.
  double duration_seconds = 10;
  double warmup_seconds = 1;
  std::uint64_t seed = 1;
  std::vector<std::string> faults;  // ACTION:NODES@SECONDS[/PERIOD].
  std::optional<double> recovery_handler_ms;

  // For durable-booking.
  bool moves_pages_through_disk = false;
  // Each must make its audit fail.
  bool skips_row_locks = false;
  bool skips_recovery = false;

  std::filesystem::path history_directory;
  std::optional<double> check_fraction;
  std::vector<std::string> config_settings;  // TABLE.KEY=VALUE.

  // For a run across hosts: the cluster, and the node that this process runs.
  std::filesystem::path config_file;
  NodeId local_node = 0;

  std::filesystem::path valkey_program;  // Empty: valkey-server or redis-server on PATH.
  std::uint32_t valkey_expiry_ms = 86'400'000;
  // For `rows`: each node draws only the names of this many servers. 0 is all, as a real client
  // must. Fewer give larger batches and no imbalance: the peer's upper bound. See
  // journal/benchmark-method.md.
  std::uint32_t valkey_shard_count = 0;
};

}  // namespace interlock::bench
