#include "runtime/io_driver.hpp"

#include "backends/backends.hpp"
#include "backends/stamped_backend.hpp"
#include "posix/clock.hpp"

namespace interlock::detail {
namespace {

std::shared_ptr<disk::PositionTracker> make_position_tracker(const NodeResources& resources) {
  const ClusterConfig& config = resources.config;
  if (config.has_voters()) {
    return nullptr;
  }
  const NodeConfig& node = *config.find_node(resources.engine_config.membership.node);
  return std::make_shared<disk::PositionTracker>(
      disk::StateFile(disk::get_state_file(node.pid_file), config.cluster_id),
      [&log = resources.log](const Status& error) {
        log.get_logger().warn("a restart of this node will not notice an older disk image: {}",
                              error.get_message());
      },
      resources.previous_disk_position);
}

}  // namespace

NodeState get_node_state(const Engine& engine) {
  switch (engine.get_membership().get_state()) {
    case MemberState::left:
      return NodeState::left;
    case MemberState::fenced:
      return NodeState::fenced;
    case MemberState::failed:
      return NodeState::failed;
    default:
      return NodeState::member;
  }
}

IoDriver::IoDriver(NodeResources& resources, Engine& engine, transport::Poller& poller,
                   transport::SendQueue& send_queue, TaskQueue& tasks)
    : config_(resources.config),
      log_(resources.log),
      engine_(engine),
      tasks_(tasks),
      adopt_operator_connection_(resources.adopt_operator_connection),
      disk_positions_(make_position_tracker(resources)),
      agents_(config_, resources.engine_config.membership.node, log_.get_logger(),
              std::bind_front(&IoDriver::post_agent_result, this)) {
  transport::TransportListener& listener = *this;
  transport_ = std::make_unique<transport::Transport>(
      transport::TransportConfig{
          .cluster_id = config_.cluster_id,
          .key_file = config_.key_file,
          .keys = resources.keys,
          .timing = transport::make_transport_timing(config_.timing.suspicion_timeout),
          .max_packet_rate = config_.policy.max_packet_rate,
          .get_disk_run_id = [this] { return get_disk_run_id(); }},
      std::move(resources.listening_socket), poller, send_queue, listener, log_.get_logger());
  if (config_.has_voters()) {
    auto storage = std::make_unique<backends::StampedBackend>(
        config_, resources.engine_config.membership.node, [this] { tasks_.post_task([] {}); });
    stamper_ = &storage->get_stamper();
    storage_ = std::move(storage);
  } else {
    storage_ = backends::open_storage_backend(config_, disk_positions_);
  }
}

bool IoDriver::is_admitted_to_storage() const {
  return stamper_ == nullptr || stamper_->is_admitted();
}

std::string IoDriver::describe_storage_wait() const {
  return stamper_ == nullptr ? "" : stamper_->describe_wait();
}

std::uint8_t IoDriver::get_unreachable_voters() const {
  return stamper_ == nullptr ? 0 : stamper_->get_unreachable_voters();
}

void IoDriver::post_control_reply(ControlReply reply) {
  tasks_.post_task([this, reply = std::move(reply)] {
    // The node may have told another one since that it has no lease.
    const bool is_revoked = reply.outcome == ControlOutcome::ok && disk_positions_ &&
                            disk_positions_->get_run_gate()->get_admitted_run_id() == 0;
    if (get_node_state(engine_) == NodeState::member) {
      engine_.receive_control_reply(is_revoked ? ControlReply{reply.id, ControlOutcome::unavailable}
                                               : reply);
    }
  });
}

void IoDriver::send_output(MonotonicTime now) {
  const MembershipAgent& membership = engine_.get_membership();
  if (membership.get_self() == MemberId::none) [[unlikely]] {
    for (const ProbeRequest& request : engine_.take_probe_requests()) {
      transport_->start_probe(request.member, request.address);
    }
  } else if (const View& view = membership.get_view(); view.epoch != transport_epoch_)
      [[unlikely]] {
    transport_epoch_ = view.epoch;
    transport_->set_view(now, membership.get_self(), view);
  }
  if (stamper_ != nullptr && membership.get_record_revision() != stamper_revision_) [[unlikely]] {
    stamper_revision_ = membership.get_record_revision();
    stamper_->observe_record(membership.get_self(), stamper_revision_, membership.get_record());
  }
  Outbox& outbox = engine_.get_outbox();
  const auto send_messages = [&](NodeMask nodes, transport::SendPriority priority) {
    visit_nodes(nodes, [&](NodeId node) {
      transport_->send_messages(now, node, outbox.take_bytes(node), priority);
    });
  };
  send_messages(outbox.get_pending_nodes() & outbox.get_prioritized_nodes(),
                transport::SendPriority::high);
  send_messages(outbox.get_pending_nodes(), transport::SendPriority::normal);
  transport_->send_delayed_messages(posix::read_boot_clock());
  outbox.set_sent_packet_count(transport_->get_sent_packet_count());
  for (ControlRequest& request : engine_.get_control_requests()) {
    if (config_.disk.backend == DiskBackend::san) {
      close_log_before_leave(request);
    }
    // A lease states that the node can use the disk. Small heartbeats may pass where data does not.
    if (request.operation != ControlOperation::write_heartbeat || !is_device_stalled()) {
      shared_storage::submit_control_request(
          *storage_, std::move(request),
          [this](ControlReply reply) { post_control_reply(std::move(reply)); });
    }
  }
  engine_.get_control_requests().clear();
  if (!engine_.get_log_requests().empty() && !is_log_closed_ && is_admitted_to_storage())
      [[unlikely]] {
    send_log_requests();
  }
  for (const AgentRequest& request : engine_.take_agent_requests()) {
    agents_.start_agent(request);
  }
}

void IoDriver::send_log_requests() {
  const auto post_reply = [this](LogReply reply) {
    if (tasks_.is_closed()) {
      return;
    }
    tasks_.post_task([this, reply = std::move(reply)]() mutable {
      if (get_node_state(engine_) == NodeState::member && !is_log_closed_) {
        report_log_failure(reply);
        engine_.receive_log_reply(std::move(reply));
      }
    });
  };
  open_log_device();
  for (LogRequest& request : std::exchange(engine_.get_log_requests(), {})) {
    shared_storage::submit_log_request(*log_device_, std::move(request), post_reply);
  }
}

// The keeper repeats a failed request, and others may succeed meanwhile.
void IoDriver::report_log_failure(const LogReply& reply) {
  constexpr Duration kReportInterval = std::chrono::seconds(10);
  if (reply.outcome != LogOutcome::failed) {
    return;
  }
  if (const MonotonicTime now = posix::read_boot_clock(); now >= next_log_failure_report_time_) {
    next_log_failure_report_time_ = now + kReportInterval;
    log_.get_logger().warn(
        "an operation on the lock log has failed, so persistent locks may wait: {}", reply.bytes);
  }
}

// Only the keeper needs it.
void IoDriver::open_log_device() {
  if (!log_device_) {
    log_device_ =
        storage_->open_device(shared_storage::Area::log, engine_.get_membership().get_self());
  }
}

// No fence agent follows a leave, so nothing else would stop a keeper's last write to a SAN. This
// waits for that write. If it hangs, the node is evicted instead.
void IoDriver::close_log_before_leave(const ControlRequest& request) {
  const MemberId self = engine_.get_membership().get_self();
  if (request.operation == ControlOperation::swap_record && self != MemberId::none &&
      engine_.get_membership().get_state() == MemberState::leaving &&
      decode_record(request.bytes).find_member(get_node(self)) == nullptr) {
    is_log_closed_ = true;
    log_device_.reset();
  }
}

void IoDriver::post_agent_result(AgentResult result) {
  tasks_.post_task([this, result = std::move(result)] { engine_.record_agent_result(result); });
}

void IoDriver::open_data_device() {
  data_device_ =
      storage_->open_device(shared_storage::Area::data, engine_.get_membership().get_self());
}

bool IoDriver::is_device_stalled() const {
  return (data_device_ && data_device_->is_stalled()) || (log_device_ && log_device_->is_stalled());
}

Status IoDriver::submit_operation(const Operation& operation, std::span<std::byte> buffer,
                                  Callback callback) {
  const auto complete = [this, callback = std::move(callback)](const Status& status) {
    if (tasks_.is_closed()) {
      return;
    }
    tasks_.post_task([this, callback, status] {
      if (!status.is_ok() && status.get_code() != StatusCode::fenced) {
        log_.log_disk_error(status, posix::read_boot_clock());
      }
      callback(status);
    });
  };
  if (operation.type == OperationType::flush_disk) {
    return data_device_->flush(complete);
  }
  return operation.type == OperationType::read_disk
             ? data_device_->read(operation.argument, buffer, complete)
             : data_device_->write(operation.argument, buffer, operation.has_flag(kDurableFlag),
                                   complete);
}

void IoDriver::close_connections() {
  agents_.stop_agents();
  transport_.reset();
  stamper_ = nullptr;
  storage_.reset();
}

Status IoDriver::receive_messages(MemberId sender, std::string_view bytes) {
  return get_node_state(engine_) == NodeState::member ? engine_.receive_messages(sender, bytes)
                                                      : Status();
}

void IoDriver::handle_partial_input(MemberId sender) {
  static_cast<void>(receive_messages(sender, {}));
}

void IoDriver::handle_connection_refused(MemberId peer) {
  if (get_node_state(engine_) == NodeState::member) {
    engine_.record_connection_refused(peer);
  }
}

void IoDriver::handle_probe_result(MemberId member, bool is_reachable) {
  engine_.record_probe_result(member, is_reachable);
}

}  // namespace interlock::detail
