// Notices that a node alone has lost a SAN, on which only the keeper would otherwise do I/O.
#pragma once

#include "backends/isolation_detector.hpp"
#include "backends/stamper.hpp"
#include "posix/periodic_thread.hpp"

namespace interlock::backends {

// Requests a stamp periodically. While that fails or waits for the storage, it passes the voters'
// stamps to an IsolationDetector. Thread-safe.
class StorageMonitor {
 public:
  // `stamper` and `voters` outlive stop_probes(), and `voters` runs no callback after the
  // destructor. Throws std::system_error.
  StorageMonitor(const ClusterConfig& config, NodeId node, Stamper& stamper,
                 voter::QuorumArbiter& voters);
  void stop_probes();

  bool is_isolated() const;

 private:
  MonotonicTime run_step();
  void finish_probe(const Status& status);

  const NodeId node_;
  const Duration probe_interval_;
  Stamper& stamper_;
  voter::QuorumArbiter& voters_;
  mutable std::mutex mutex_;
  IsolationDetector detector_;
  MonotonicTime next_probe_time_;
  bool is_probe_pending_ = false;
  bool is_success_awaited_ = false;
  bool has_new_failure_ = false;  // Since the previous step.
  std::optional<posix::PeriodicThread> thread_;
};

}  // namespace interlock::backends
