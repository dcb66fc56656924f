// What the controller of the benchmark of prepared transactions shares with its workers.
#pragma once

#include <fmt/core.h>

#include <atomic>
#include <filesystem>
#include <interlock/types.hpp>

#include "bench/clock.hpp"
#include "history/histogram.hpp"

namespace interlock::bench::prepared {

struct Options {
  std::uint32_t node_count = 8;
  std::uint64_t lock_count = 2'000'000;
  std::uint32_t locks_per_transaction = 10;
  double prepares_per_s = 20'000;
  double duration_s = 10;
  double settling_time_s = 3;
  bool leaves_orphans = false;

  std::uint64_t get_transactions_per_node() const {
    return lock_count / locks_per_transaction / node_count;
  }
};

enum class Command : std::uint8_t {
  none,
  load,           // Prepares the node's share of the resident transactions.
  write_durably,  // These two run for duration_s, at the node's share of prepares_per_s.
  prepare,
  verify,  // Checks that exactly the resident transactions exist.
};

// A worker is one node. It writes its results before it resets `command`.
struct WorkerState {
  std::atomic<Command> command;
  Histogram latencies;
  MonotonicTime end_time;

  // A probe is an EX request for a new name, which is repeated until it is granted.
  std::atomic<MonotonicTime> first_grant_time;
  std::atomic<MonotonicTime> last_probe_start_time;  // Of the latest granted one.
  std::atomic<Duration> max_probe_time;
  std::atomic<std::uint64_t> refusal_count;
  std::atomic<std::uint32_t> member_count;  // 0 during a rebuild or a recovery.
};

struct SharedState {
  Options options;
  std::array<WorkerState, kMaxNodeCount> workers;
};

inline void require_ok(const Status& status) {
  if (!status.is_ok()) {
    throw std::runtime_error(status.get_message());
  }
}

template <typename Value>
Value require_value(Result<Value> result) {
  require_ok(result.get_status());
  return *std::move(result);
}

// Both throw if the run fails. The first prints the report, and the second never returns otherwise.
void run_controller(const Options& options);
void run_worker(const std::filesystem::path& config_file, NodeId id, SharedState& state);

}  // namespace interlock::bench::prepared
