#include "disk/run_gate.hpp"

#include <algorithm>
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

void RunGate::record_renewal(MonotonicTime send_time, Duration suspicion_timeout) {
  const std::lock_guard lock(mutex_);
  max_contact_gap_ = suspicion_timeout;
  contact_deadline_ = std::max(contact_deadline_, send_time + suspicion_timeout);
}

void RunGate::record_contact(MonotonicTime now) {
  const std::lock_guard lock(mutex_);
  extend_contact(now);
}

void RunGate::record_run(MonotonicTime now, const ServiceIdentity& identity) {
  const std::lock_guard lock(mutex_);
  if (identity.position.run_id == continuity_.vouched_run_id) {
    if (admitted_run_id_ == 0) {  // Otherwise renewals maintain the contact.
      extend_contact(now);
    }
  } else if (identity.is_relocated) {
    continuity_ = {};
  } else if (continuity_.vouched_run_id != 0) {
    continuity_.vouched_run_id = extend_contact(now) ? identity.position.run_id : 0;
  }
}

bool RunGate::confirm_run(std::uint64_t run_id) {
  const std::lock_guard lock(mutex_);
  const bool is_requested = run_id != 0 && run_id == request_.identity.position.run_id;
  if (is_requested) {
    continuity_.vouched_run_id = run_id;
  }
  return is_requested;
}

AwaitedScope RunGate::get_awaited_scope() const {
  const std::lock_guard lock(mutex_);
  // Any node may have joined during a gap in the contact, so the last record bounds nothing.
  return continuity_.vouched_run_id == request_.identity.position.run_id
             ? AwaitedScope::no_node
             : AwaitedScope::configured_nodes;
}

Continuity RunGate::get_continuity() const {
  const std::lock_guard lock(mutex_);
  return continuity_;
}

void RunGate::set_continuity(const Continuity& continuity) {
  const std::lock_guard lock(mutex_);
  continuity_ = continuity;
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

bool RunGate::is_obsolete(const Request& request) const {
  const std::lock_guard lock(mutex_);
  return request.number != request_.number;
}

void RunGate::report_verdict(const Request& request, Status verdict) {
  const std::lock_guard lock(mutex_);
  if (request.number == request_.number) {
    admitted_run_id_ = verdict.is_ok() ? request.identity.position.run_id : 0;
    if (verdict.is_ok()) {
      continuity_ = {request.identity.position.run_id, true};
    } else if (verdict.get_code() == StatusCode::io_error) {
      continuity_ = {};  // A later check must not take the other node's silence for a crash.
    }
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

bool RunGate::extend_contact(MonotonicTime now) {
  if (now >= contact_deadline_) {
    return false;
  }
  contact_deadline_ = std::max(contact_deadline_, now + max_contact_gap_);
  return true;
}

}  // namespace interlock::disk
