#include "client/undelivered_grant.hpp"

#include "base/retry_cause.hpp"
#include "client/lock_calls.hpp"

namespace interlock::detail {

MonotonicTime UndeliveredGrant::get_deadline(Client& client) const {
  if (request_.limit.is_cancelled(client, request_.lock)) {
    return {};
  }
  // The expiry is zero while the node stops, which ends the wait by itself.
  const MonotonicTime expiry = client.get_page().lease_expiry;
  return std::min(
      request_.limit.deadline,
      expiry != MonotonicTime() ? client.convert_to_local_time(expiry) + kMaxRequestStall : kNever);
}

StatusCode UndeliveredGrant::end_request(ClientSession& session) const {
  const StatusCode failure = request_.limit.get_failure(session.get_client(), request_.lock);
  if (request_.is_new_lock()) {
    static_cast<void>(release_lock(session, request_.lock, {}));
  } else {
    withdraw_conversion(session, request_.lock, request_.number);
  }
  return request_.lowers_mode() ? StatusCode::ok : failure;
}

StatusCode UndeliveredGrant::abandon_request(ClientSession& session) const {
  const StatusCode outcome = end_request(session);
  return outcome == StatusCode::ok && request_.needs_acknowledgement ? StatusCode::unacknowledged
                                                                     : outcome;
}

Status UndeliveredGrant::wait_for_lease(ClientSession& session) const {
  Client& client = session.get_client();
  LeaseState lease = client.get_lease_state();
  for (; lease == LeaseState::lapsed && posix::read_boot_clock() < get_deadline(client);
       lease = client.get_lease_state()) {
    session.wait_for_renewal({get_deadline(client), request_.limit.cancel_count}, request_.lock);
    if (session.is_call_abandoned()) {
      break;
    }
  }
  if (lease != LeaseState::lapsed) [[likely]] {
    return lease == LeaseState::valid ? Status() : client.make_stopped_error();
  }
  const StatusCode outcome = end_request(session);
  if (outcome == StatusCode::ok) {
    return {};
  }
  return outcome == StatusCode::retryable
             ? make_retryable_error(RetryCause::disk_outage)
             : Status(outcome, "the node's lease lapsed before the grant could be handed over");
}

}  // namespace interlock::detail
