#include "runtime/disk_operations.hpp"

namespace interlock::detail {

void DiskOperations::open(const ClusterConfig& config,
                          const std::shared_ptr<disk::PositionTracker>& positions) {
  const std::lock_guard lock(client_mutex_);
  if (!host_.is_stopped()) {
    client_ = std::make_unique<DiskDataClient>(config, host_.get_self(), positions);
  }
}

void DiskOperations::close() {
  const std::lock_guard lock(client_mutex_);
  client_.reset();
}

Status DiskOperations::submit(const Operation& operation, EventTarget target, Status* result) {
  const auto complete = [this, target, result](const Status& status) {
    if (result != nullptr) {
      *result = status;
    }
    report_completion(target, status);
    remove_operation(target.queue);
  };
  const std::lock_guard lock(client_mutex_);
  if (host_.is_stopped()) {
    return host_.make_stopped_error();
  }
  Status status = add_operation(target.queue);
  if (status.is_ok()) {
    status = operation(*client_, complete);
    if (!status.is_ok()) {
      remove_operation(target.queue);
    }
  }
  return status;
}

bool DiskOperations::drain(MonotonicTime deadline) {
  std::unique_lock lock(count_mutex_);
  is_draining_ = true;
  return queue_drained_.wait_until(lock, deadline, [this] { return counts_by_queue_.empty(); });
}

void DiskOperations::wait_for_queue(std::uint32_t queue) {
  std::unique_lock lock(count_mutex_);
  queue_drained_.wait(lock, [&] { return !counts_by_queue_.contains(queue); });
}

void DiskOperations::report_completion(EventTarget target, const Status& status) {
  const EngineHost::Guard guard(host_);
  if (status.get_code() == StatusCode::fenced) {
    // No grant may follow an event from which the application learns of the fence.
    host_.revoke_lease();
  } else if (!status.is_ok()) {
    log_.log_disk_error(status, read_clock());
  }
  const Event event{
      .type = EventType::disk_completed, .status = status.get_code(), .context = target.context};
  host_.get_router().route_event({target.queue, event});
}

Status DiskOperations::add_operation(std::uint32_t queue) {
  const std::lock_guard lock(count_mutex_);
  if (is_draining_) {
    return {StatusCode::fenced, "the node is leaving the cluster"};
  }
  ++counts_by_queue_[queue];
  return {};
}

void DiskOperations::remove_operation(std::uint32_t queue) {
  const std::lock_guard lock(count_mutex_);
  if (--counts_by_queue_[queue] == 0) {
    counts_by_queue_.erase(queue);
    queue_drained_.notify_all();
  }
}

}  // namespace interlock::detail
