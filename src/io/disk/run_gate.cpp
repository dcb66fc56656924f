#include "disk/run_gate.hpp"

#include <utility>

namespace interlock::disk {

Status RunGate::request_admission(const ServiceIdentity& identity) {
  const std::lock_guard lock(mutex_);
  if (identity.position.run_id != request_.identity.position.run_id) {
    discard_verdict();
  }
  request_.identity = identity;
  if (!verdict_.is_ok() && !std::exchange(is_request_pending_, true)) {
    request_arrived_.notify_one();
  }
  return verdict_;
}

ServiceIdentity RunGate::get_requested_identity() const {
  const std::lock_guard lock(mutex_);
  return request_.identity;
}

Status RunGate::get_verdict() const {
  const std::lock_guard lock(mutex_);
  return verdict_;
}

void RunGate::revoke_admission(std::uint64_t other_run_id) {
  const std::lock_guard lock(mutex_);
  if (other_run_id != request_.identity.position.run_id) {
    discard_verdict();
  }
}

std::optional<RunGate::Request> RunGate::wait_for_request(const std::stop_token& stop_token) {
  std::unique_lock lock(mutex_);
  request_arrived_.wait(lock, stop_token, [this] { return is_request_pending_; });
  return stop_token.stop_requested() ? std::nullopt : std::optional(request_);
}

void RunGate::report_verdict(const Request& request, Status verdict) {
  const std::lock_guard lock(mutex_);
  if (request.number == request_.number) {
    admitted_run_id_ = verdict.is_ok() ? request.identity.position.run_id : 0;
    verdict_ = std::move(verdict);
    is_request_pending_ = false;
  }
}

void RunGate::discard_verdict() {
  verdict_ = {StatusCode::retryable, "the other nodes are being asked which image they use"};
  admitted_run_id_ = 0;
  ++request_.number;
  is_request_pending_ = false;
}

}  // namespace interlock::disk
