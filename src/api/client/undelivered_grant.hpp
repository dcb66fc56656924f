// A grant that the engine has made or may still make, and that the application has not received.
#pragma once

#include "client/lock_requests.hpp"

namespace interlock::detail {

// If the lease lapses in between, the grant waits, but not beyond the request's limit or the
// bound on a node without a lease. A down-conversion is then handed over, since the old mode is
// gone. Any other grant is undone, and its request fails.
class UndeliveredGrant {
 public:
  explicit UndeliveredGrant(const LockRequestRecord& request) : request_(request) {}

  // When the wait for the lease ends.
  MonotonicTime get_deadline(Client& client) const;
  // Ends the request without the engine, and returns its outcome. An adopted orphan becomes an
  // orphan again.
  StatusCode end_request(ClientSession& session) const;
  // The same for a request that the engine has not answered.
  StatusCode abandon_request(ClientSession& session) const;
  // For a blocking call: waits for the lease, or calls end_request().
  Status wait_for_lease(ClientSession& session) const;

 private:
  const LockRequestRecord& request_;
};

// The event of a request that the client grants without an event of the engine.
inline Event make_local_grant(const LockRequestRecord& request) {
  return {.type = EventType::granted,
          .mode = request.mode,
          .lock = request.lock,
          .fencing_token = can_write_value(request.mode) ? request.prior_fencing_token : 0};
}

}  // namespace interlock::detail
