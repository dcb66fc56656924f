// Moves bytes between the engine and the network and the disk.
#pragma once

#include <memory>

#include "disk/position_tracker.hpp"
#include "dispatch/disk_operations.hpp"
#include "fencing/agent_runner.hpp"
#include "runtime/node_log.hpp"
#include "runtime/task_queue.hpp"
#include "shared_storage/storage_backend.hpp"
#include "transport/transport.hpp"

namespace interlock::backends {
class Stamper;
}  // namespace interlock::backends

namespace interlock::detail {

// What a node needs from its host before it can start.
struct NodeResources {
  const ClusterConfig& config;
  EngineConfig engine_config;
  std::vector<PresharedKey> keys;
  posix::FileDescriptor listening_socket;
  NodeLog& log;
  std::function<void(posix::FileDescriptor)> adopt_operator_connection;
  disk::ImagePosition previous_disk_position;  // Of the previous incarnation in this process.
};

// The storage back end and the fence agents have threads of their own, and pass their results
// through `tasks`. Everything else runs on the engine's thread, and never blocks.
class IoDriver final : public DataDevice, private transport::TransportListener {
 public:
  // Throws std::system_error.
  IoDriver(NodeResources& resources, Engine& engine, transport::Poller& poller,
           transport::SendQueue& send_queue, TaskQueue& tasks);
  IoDriver(const IoDriver&) = delete;
  IoDriver& operator=(const IoDriver&) = delete;

  // Sends the engine's messages, disk requests and probes.
  void send_output(MonotonicTime now);
  void run_timers(MonotonicTime now) {
    transport_->run_timers(now);
    if (data_device_) {
      engine_.set_disk_operation_age(data_device_->get_oldest_operation_age());
    }
  }
  MonotonicTime get_next_deadline() const { return transport_->get_next_deadline(); }
  bool is_network_slow() const { return transport_->is_network_slow(); }
  void set_blocked_nodes(NodeMask nodes) { transport_->set_blocked_nodes(nodes); }
  bool has_delayed_messages() const { return transport_->has_delayed_messages(); }
  void set_send_delay(Duration delay) { transport_->set_send_delay(delay); }

  // With voters, a member first proves that it uses the cluster's storage.
  bool is_admitted_to_storage() const;
  // Returns what that proof waits for, or "".
  std::string describe_storage_wait() const;
  // Bit i is set while the node gets no replies from voter i.
  std::uint8_t get_unreachable_voters() const;
  // Follows the join and that proof. Throws std::system_error.
  void open_data_device();
  Status submit_operation(const Operation& operation, std::span<std::byte> buffer,
                          Callback callback) override;
  // Thread-safe.
  std::uint64_t get_disk_run_id() const {
    return disk_positions_ ? disk_positions_->get_connected_run_id() : 0;
  }
  // Returns null with voters, since the node then uses no image file.
  disk::PositionTracker* get_disk_positions() const { return disk_positions_.get(); }
  std::uint64_t get_disk_size() const {
    return disk_positions_ ? disk_positions_->get_data_size() : config_.disk.size;
  }
  fencing::ProcessList* get_processes() { return agents_.get_processes(); }
  // These two follow TaskQueue::close(). After the first, no operation's buffer is in use.
  void close_data_device() {
    data_device_.reset();
    log_device_.reset();
  }
  void close_connections();

 private:
  Status receive_messages(MemberId sender, std::string_view bytes) override;
  void post_control_reply(ControlReply reply);
  bool is_device_stalled() const;
  void send_log_requests();
  void report_log_failure(const LogReply& reply);
  void open_log_device();
  void close_log_before_leave(const ControlRequest& request);
  void post_agent_result(AgentResult result);
  void handle_partial_input(MemberId sender) override;
  void handle_connection_refused(MemberId peer) override;
  void handle_probe_result(MemberId member, bool is_reachable) override;
  void adopt_operator_connection(posix::FileDescriptor socket) override {
    adopt_operator_connection_(std::move(socket));
  }

  const ClusterConfig& config_;
  NodeLog& log_;
  Engine& engine_;
  TaskQueue& tasks_;
  const std::function<void(posix::FileDescriptor)> adopt_operator_connection_;
  const std::shared_ptr<disk::PositionTracker> disk_positions_;
  std::uint32_t transport_epoch_ = 0;
  std::unique_ptr<transport::Transport> transport_;
  std::unique_ptr<shared_storage::StorageBackend> storage_;
  backends::Stamper* stamper_ = nullptr;  // A part of storage_, if the cluster has voters.
  std::uint64_t stamper_revision_ = 0;
  std::unique_ptr<shared_storage::DataDevice> log_device_;  // Exists while data_device_ does.
  bool is_log_closed_ = false;
  MonotonicTime next_log_failure_report_time_;
  std::unique_ptr<shared_storage::DataDevice> data_device_;
  fencing::AgentRunner agents_;
};

// Returns NodeState::member until the engine has stopped.
NodeState get_node_state(const Engine& engine);

}  // namespace interlock::detail
