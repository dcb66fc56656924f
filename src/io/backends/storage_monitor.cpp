#include "backends/storage_monitor.hpp"

#include "protocol/codec.hpp"

namespace interlock::backends {
namespace {

constexpr Duration kMonitorStepInterval = std::chrono::seconds(1);
// A large cluster stamps less often, but several times within IsolationDetector::kGracePeriod.
constexpr Duration kProbeIntervalPerNode = std::chrono::milliseconds(45);

}  // namespace

StorageMonitor::StorageMonitor(const ClusterConfig& config, NodeId node, Stamper& stamper,
                               voter::QuorumArbiter& voters)
    : node_(node),
      probe_interval_(kProbeIntervalPerNode * std::ssize(config.nodes)),
      stamper_(stamper),
      voters_(voters),
      detector_(node),
      thread_(std::in_place, "interlock-probe",
              [this](const std::stop_token& /*stop_token*/) { return run_step(); }) {}

void StorageMonitor::stop_probes() {
  thread_.reset();
  stamper_.abandon_flushes(this);
}

bool StorageMonitor::is_isolated() const {
  const std::lock_guard lock(mutex_);
  return detector_.is_isolated(std::chrono::steady_clock::now());
}

MonotonicTime StorageMonitor::run_step() {
  const MonotonicTime now = std::chrono::steady_clock::now();
  std::unique_lock lock(mutex_);
  const bool is_failing =
      std::exchange(has_new_failure_, false) || (is_probe_pending_ && stamper_.is_transferring());
  const bool needs_probe =
      stamper_.is_admitted() && !is_probe_pending_ && (is_failing || now >= next_probe_time_);
  if (needs_probe) {
    is_probe_pending_ = is_success_awaited_ = true;
    next_probe_time_ = now + probe_interval_;
  }
  lock.unlock();
  if (is_failing) {
    voters_.exchange_stamps(make_member_id(node_, 0), {}, [this](const ControlReply& reply) {
      const std::lock_guard reply_lock(mutex_);
      if (reply.outcome == ControlOutcome::ok && is_success_awaited_) {
        detector_.record_voter_stamps(std::chrono::steady_clock::now(),
                                      decode<arbiter::Stamps>(reply.bytes));
      }
    });
  }
  if (needs_probe) {
    const auto finish = std::bind_front(&StorageMonitor::finish_probe, this);
    if (const Status status = stamper_.submit_flush(this, finish); !status.is_ok()) {
      finish(status);
    }
  }
  return now + kMonitorStepInterval;
}

void StorageMonitor::finish_probe(const Status& status) {
  const std::lock_guard lock(mutex_);
  is_probe_pending_ = false;
  has_new_failure_ = !status.is_ok();
  if (status.is_ok()) {
    is_success_awaited_ = false;
    detector_.record_success();
  }
}

}  // namespace interlock::backends
