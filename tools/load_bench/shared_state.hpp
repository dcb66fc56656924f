// What the controller of the load benchmark shares with its workers.
#pragma once

#include <atomic>
#include <filesystem>
#include <interlock/types.hpp>

#include "bench/clock.hpp"

namespace interlock::bench::load {

struct Options {
  std::uint32_t node_count = 8;
  std::uint64_t lock_count = 64'000'000;
  std::uint32_t locks_per_transaction = 0;
  std::uint32_t name_size = 16;

  std::uint64_t get_locks_per_node() const { return lock_count / node_count; }
};

enum class Phase : std::uint8_t { none, load, convert, verify, release };

// A worker is one node. It writes its results before it resets `phase`.
struct WorkerState {
  std::atomic<Phase> phase;
  std::atomic<std::uint32_t> member_count;  // 0 during a rebuild.
  std::atomic<Duration> max_step_time;
  std::atomic<Duration> max_probe_time;
  std::atomic<std::uint64_t> refusal_count;
  std::atomic<std::uint64_t> demotion_count;
  std::atomic<std::uint64_t> own_memory_size;  // The worker's array of lock IDs.
};

struct SharedState {
  Options options;
  std::array<WorkerState, kMaxNodeCount> workers;
};

// The first throws if the run fails, and the second then ends its process.
void run_controller(const Options& options);
[[noreturn]] void run_worker(const std::filesystem::path& config_file, NodeId id,
                             SharedState& state);

}  // namespace interlock::bench::load
