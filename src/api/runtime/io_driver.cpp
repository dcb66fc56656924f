#include "runtime/io_driver.hpp"

namespace interlock::detail {
namespace {

// How often one call sends on behalf of other threads before it leaves the rest to the event loop.
constexpr int kMaxSendRoundCount = 4;

}  // namespace

IoDriver::IoDriver(const ClusterConfig& config, std::vector<PresharedKey> keys,
                   posix::FileDescriptor listening_socket, EngineHost& host, spdlog::logger& logger,
                   const std::shared_ptr<disk::PositionTracker>& positions)
    : host_(host),
      send_thread_(send_queue_, config.policy.send_thread_threshold_percent),
      transport_(std::make_unique<transport::Transport>(
          transport::TransportConfig{
              .cluster_id = config.cluster_id,
              .key_file = config.key_file,
              .keys = std::move(keys),
              .timing = transport::make_transport_timing(config.timing.suspicion_timeout),
              .get_disk_run_id = [positions] { return positions->get_connected_run_id(); }},
          std::move(listening_socket), poller_, send_queue_, *this, logger)),
      control_client_(std::make_unique<DiskControlClient>(
          config, [this](const ControlReply& reply) { receive_control_reply(reply); }, positions)) {
  poller_.add(timer_.get_descriptor(), EPOLLIN, *this);
  timer_.set_deadline(read_clock());
}

bool IoDriver::run_iteration() {
  bool was_ready = false;
  {
    const std::lock_guard lock(mutex_);
    iteration_time_ = read_clock();
    was_ready = poller_.dispatch(iteration_time_);
    if (was_ready || iteration_time_ >= timer_.get_deadline()) {
      send_output(iteration_time_, true);
    }
  }
  flush();
  if (!was_ready) {  // An idle loop shortens the send thread's queue.
    send_queue_.send_next();
  }
  return was_ready;
}

void IoDriver::set_blocked_nodes(NodeMask nodes) {
  {
    const std::lock_guard lock(mutex_);
    if (transport_) {
      transport_->set_blocked_nodes(nodes);
      timer_.set_deadline(read_clock());  // The transport's deadline has moved to now.
    }
  }
  run_iteration();
}

void IoDriver::close() {
  // Destroyed after the mutex is unlocked, because its destructor waits for a running callback.
  std::unique_ptr<DiskControlClient> control_client;
  const std::lock_guard lock(mutex_);
  send_thread_.stop();
  if (host_.get_self() != MemberId::none) {
    send_output(read_clock(), false);
  }
  transport_.reset();
  control_client.swap(control_client_);
  timer_.set_deadline(kNever);
}

Status IoDriver::receive_messages(MemberId sender, std::string_view bytes) {
  const EngineHost::Guard guard(host_);
  if (host_.is_stopped()) [[unlikely]] {
    return {};
  }
  host_.set_time(iteration_time_);
  Status status = host_.get_engine().receive_messages(sender, bytes);
  host_.refresh_membership();
  return status;
}

void IoDriver::handle_connection_refused(MemberId peer) {
  const EngineHost::Guard guard(host_);
  if (!host_.is_stopped()) {
    host_.set_time(iteration_time_);
    host_.get_engine().record_connection_refused(peer);
    host_.refresh_membership();
  }
}

void IoDriver::handle_probe_result(MemberId member, bool is_reachable) {
  const EngineHost::Guard guard(host_);
  host_.get_engine().record_probe_result(member, is_reachable);
}

void IoDriver::receive_control_reply(const ControlReply& reply) {
  if (const EngineHost::Guard guard(host_); !host_.is_stopped()) {
    host_.set_time(read_clock());
    host_.get_engine().receive_control_reply(reply);
    host_.refresh_membership();
  }
  flush();
}

// Every holder of the mutex checks has_output() after it unlocks, so a failed try_lock() loses
// nothing.
void IoDriver::send_pending_output() {
  for (int round_count = 1; host_.has_output(); ++round_count) {
    const std::unique_lock lock(mutex_, std::try_to_lock);
    if (!lock.owns_lock() || !transport_) {
      return;
    }
    const MonotonicTime now = read_clock();
    if (round_count > kMaxSendRoundCount) {
      timer_.set_deadline(now);
      return;
    }
    send_output(now, false);
  }
}

void IoDriver::send_messages(MonotonicTime now) {
  const MonotonicTime start_time = read_clock();
  std::string_view bytes = output_.bytes.get_bytes();
  for (const EngineOutput::Slice& slice : output_.slices) {
    transport_->send_messages(now, slice.node, bytes.substr(0, slice.size));
    bytes.remove_prefix(slice.size);
  }
  send_time_.store(now, std::memory_order_relaxed);
  send_thread_.record_direct_sends(start_time, read_clock());
}

void IoDriver::send_output(MonotonicTime now, bool runs_timers) {
  if (!transport_) [[unlikely]] {
    return;
  }
  {
    const EngineHost::Guard guard(host_);
    host_.take_output(now, runs_timers, output_);
  }
  if (output_.new_view) [[unlikely]] {
    transport_->set_view(now, host_.get_self(), *output_.new_view);
  }
  if (!output_.slices.empty()) {
    send_messages(now);
  }
  for (ControlRequest& request : output_.control_requests) {
    control_client_->submit(std::move(request));
  }
  for (const ProbeRequest& request : output_.probe_requests) {
    transport_->start_probe(request.member, request.address);
  }
  if (runs_timers) {
    transport_->advance_time(now);
  }
  // A deadline that has moved later leaves the timer alone: one early wake-up is cheaper than a
  // system call per change.
  const MonotonicTime deadline = std::min(output_.deadline, transport_->get_next_deadline());
  if (deadline < timer_.get_deadline() || (runs_timers && timer_.get_deadline() <= now)) {
    timer_.set_deadline(deadline);
  }
}

}  // namespace interlock::detail
