// Writes a node's wait history, and logs its long waits and deadlocks. See journal/wait-history.md.
#pragma once

#include <random>
#include <stop_token>

#include "admin/history/blockage_log.hpp"
#include "admin/history/deadlock_log.hpp"
#include "admin/history/history_files.hpp"
#include "posix/periodic_thread.hpp"

namespace interlock::admin {

// Runs on a thread of its own, so neither a slow file system nor a silent member delays the engine.
// No failure of the recorder stops the node.
class WaitRecorder {
 public:
  // `inspector` and `logger` outlive it. Throws std::system_error.
  WaitRecorder(const NodeInspector& inspector, spdlog::logger& logger);

 private:
  MonotonicTime run_step(const std::stop_token& stop_token);
  void record_sample(Duration period, const std::stop_token& stop_token);
  void store_samples(MonotonicTime now, const std::vector<WaitSummary>& samples);

  const NodeInspector& inspector_;
  spdlog::logger& logger_;
  HistoryWriter writer_;
  BlockageLog blockage_log_;
  DeadlockLog deadlock_log_;
  MonotonicTime next_error_log_time_;
  std::minstd_rand random_;
  MonotonicTime sample_time_ = std::chrono::steady_clock::now();
  posix::PeriodicThread thread_;
};

}  // namespace interlock::admin
