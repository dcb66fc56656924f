// What the operator and metrics endpoints may do to their node.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <mutex>

#include "admin/client/record_client.hpp"
#include "admin/connection_registry.hpp"
#include "admin/messages.hpp"
#include "config/cluster_config.hpp"
#include "disk/position_tracker.hpp"
#include "engine/engine.hpp"

namespace interlock::admin {

// Calls its argument on the engine's thread, with the engine's time set. All locking on the node
// waits meanwhile. Thread-safe.
using EngineRunner = std::function<void(const std::function<void(Engine&)>&)>;

// Passes the split check's wait to the status reports. Thread-safe.
class ImageWaitSlot {
 public:
  std::optional<ImageWait> get_wait() const {
    const std::lock_guard lock(mutex_);
    return wait_;
  }
  // Returns when a wait last had awaited nodes.
  MonotonicTime get_last_await_time() const {
    const std::lock_guard lock(mutex_);
    return last_await_time_;
  }
  void set_wait(std::optional<ImageWait> wait) {
    const std::lock_guard lock(mutex_);
    if (wait && wait->awaited_nodes != 0) {
      last_await_time_ = std::chrono::steady_clock::now();
    }
    wait_ = std::move(wait);
  }

 private:
  mutable std::mutex mutex_;
  std::optional<ImageWait> wait_;
  MonotonicTime last_await_time_;
};

// Thread-safe. `config` and `disk_positions` outlive it.
struct NodeInspector {
  const ClusterConfig& config;
  NodeId node = 0;
  EngineRunner run_on_engine;
  // These three are called within run_on_engine. The last ignores an embedded session.
  std::function<bool()> has_membership_subscriber;
  OwnerDescriber describe_owner;
  std::function<void(LockId lock)> terminate_owner;
  disk::PositionTracker* disk_positions = nullptr;  // Has a RunGate. Null with voters.
  // False for an embedded node that could not create its socket, and runs without one.
  std::function<bool()> needs_socket_file;
  // Logs an operator's action. It is called within run_on_engine.
  std::function<void(std::string_view text)> log_action;
  CpuProtection cpu_protection = CpuProtection::none;
  // Of the previous incarnation in this process. It is reported until the node has read a record.
  StoredRecord previous_record;
  JoinDelay join_delay;
  // These two are called within run_on_engine. The first sets the fields about the sessions.
  std::function<void(const StatusQuery&, NodeReport&)> report_sessions;
  std::function<QuiesceReport(bool is_quiescing)> set_quiescing;
  std::shared_ptr<ImageWaitSlot> image_wait = std::make_shared<ImageWaitSlot>();

  // Occupies that thread for a time that depends only on the number of members.
  NodeReport make_report(const StatusQuery& query) const;
  std::map<NodeId, Address> list_member_addresses() const;
  // Reads config.source_file again. Fails for a pipe, which could block.
  Result<ClusterConfig> load_current_config() const;
  LockspaceTable get_lockspaces() const;
  LockEntry make_entry(const LockDescription& lock) const;
};

}  // namespace interlock::admin
