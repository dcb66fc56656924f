// A grant that the engine has made, and that the application has not received yet.
#pragma once

#include "client/client.hpp"

namespace interlock::detail {

// What ends a request early: its timeout, or a cancel after its start.
struct RequestLimit {
  MonotonicTime deadline = kNever;
  std::uint64_t cancel_count = 0;  // Of the client's CancelLog.
};

// Returns the limit of a request that starts now.
inline RequestLimit get_request_limit(Client& client, const RequestOptions& options) {
  return {options.timeout ? posix::add_timeout(posix::read_boot_clock(), *options.timeout) : kNever,
          client.get_cancels().get_cancel_count()};
}

// If the lease lapses in between, the grant waits, but not beyond the request's limit or the
// bound on a node without a lease. A down-conversion is then handed over, since the old mode is
// gone. Any other grant is undone, and its request fails.
class UndeliveredGrant {
 public:
  // Records `mode` as the held mode of `lock`.
  UndeliveredGrant(Client& client, LockId lock, Mode mode, bool is_new_lock, RequestLimit limit,
                   bool adopts_orphan = false);

  // When the wait for the lease ends.
  MonotonicTime get_deadline(Client& client) const;
  // The request's outcome at that time.
  StatusCode get_outcome(Client& client) const;
  bool is_new_lock() const { return !prior_mode_; }
  // Needs a new lock that fails. An adopted orphan becomes an orphan again.
  void undo_new_lock(ClientSession& session) const;
  // Needs a conversion that fails. The operation has no port yet, and ends within milliseconds.
  Operation make_reverse_conversion(Client& client) const;

  // For a blocking call: waits for the lease, or undoes the grant.
  Status wait_for_lease(ClientSession& session) const;

 private:
  bool is_cancelled(Client& client) const;

  LockId lock_;
  RequestLimit limit_;
  Mode mode_;
  std::optional<Mode> prior_mode_;
  bool adopts_orphan_;
};

}  // namespace interlock::detail
