// What ends a lock request without an answer from the engine.
#pragma once

#include <interlock/interlock.hpp>

#include "base/time.hpp"

namespace interlock::detail {

class Client;
struct Operation;

// After this long without a lease or a heartbeat of the node, a request gets `retryable`.
inline constexpr Duration kMaxRequestStall = std::chrono::milliseconds(7500);

// A request's timeout, and the cancels after its start.
struct RequestLimit {
  // A release of `lock` and the end of its transaction also cancel the request.
  bool is_cancelled(Client& client, LockId lock) const;
  // When an attached process abandons the request, unless its node's heartbeat advances.
  MonotonicTime get_abandon_time(Client& client, LockId lock) const;
  bool is_abandoned(Client& client, LockId lock) const;
  // The outcome of a request that ends now.
  StatusCode get_failure(Client& client, LockId lock) const;
  // Gives `operation` the node's default timeout, if `deadline` comes from that.
  void add_default_timeout(const Client& client, Operation& operation) const;

  MonotonicTime deadline = kNever;
  std::uint64_t cancel_count = 0;  // Of the client's CancelLog.
};

// For a call that waits only while its node runs.
inline constexpr RequestLimit kExpiredLimit{MonotonicTime()};

// Whether a request that ends with `outcome` leaves its lock in the requested mode.
constexpr bool is_grant(StatusCode outcome) {
  return outcome == StatusCode::ok || outcome == StatusCode::unacknowledged;
}

// Returns `event` as the final one of a request that its client ends with `outcome`.
inline Event set_local_outcome(Event event, StatusCode outcome,
                               RetryCause cause = RetryCause::recovery) {
  event.type = is_grant(outcome) ? EventType::granted : EventType::failed;
  event.status = outcome;
  event.retry_cause = outcome == StatusCode::retryable ? cause : RetryCause::none;
  return event;
}

// Returns the limit of a request that starts now.
RequestLimit get_request_limit(Client& client, const RequestOptions& options);

}  // namespace interlock::detail
