// The failures of calls on prepared transactions. The engine's events have only a code.
#pragma once

#include <algorithm>
#include <interlock/types.hpp>
#include <vector>

#include "protocol/validation.hpp"

namespace interlock {

// Returns `status`, with the message that its code has for a prepare.
inline Status describe_prepare_outcome(Status status) {
  if (status.get_code() == StatusCode::conflict) {
    return {StatusCode::conflict, "another prepared transaction has this global ID"};
  }
  if (status.get_code() == StatusCode::invalid_argument && status.get_message().empty()) {
    return make_argument_error(
        "a prepare needs 1 to {} locks above NL, no pending request, and a transaction that is not "
        "prepared yet",
        kMaxPreparedLockCount);
  }
  if (status.get_code() == StatusCode::io_error) {
    return {StatusCode::io_error, "the lock log cannot be written; see the disk service's log"};
  }
  if (status.get_retry_cause() == RetryCause::limit) {
    return {RetryCause::limit, "the lock log is full; end some prepared transactions or orphans"};
  }
  return status;
}

// The same for an adoption or an end by global ID.
inline Status describe_takeover_outcome(Status status) {
  if (status.get_code() == StatusCode::conflict) {
    return {StatusCode::conflict, "a session holds the prepared transaction, or has just ended it"};
  }
  if (status.get_retry_cause() == RetryCause::recovery) {
    return {RetryCause::recovery,
            "a recovery is not complete, or its handler still holds a lock on a name of the "
            "prepared transaction; retry later"};
  }
  return status;
}

// `locks` is the result of LockQueryType::list_prepared_locks.
inline Status check_adoptable(const std::vector<LockDetails>& locks) {
  if (locks.empty()) {
    return {StatusCode::conflict, "no prepared transaction has this global ID"};
  }
  if (std::ranges::any_of(locks, &LockDetails::is_retained)) {
    return {RetryCause::recovery, "the node of the prepared transaction awaits its recovery"};
  }
  return std::ranges::all_of(locks, &LockDetails::is_orphan)
             ? Status()
             : describe_takeover_outcome({StatusCode::conflict, {}});
}

// `before` and `after` list the locks around their adoption. Another session may have adopted the
// transaction, added locks and given it up again before this one claimed its first lock.
inline Status check_adopted_whole(const std::vector<LockDetails>& before,
                                  const std::vector<LockDetails>& after) {
  return before.size() == after.size()
             ? Status()
             : Status(StatusCode::conflict, "the prepared transaction changed during its adoption");
}

}  // namespace interlock
