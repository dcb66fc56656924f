// The client's part of the calls that name an existing lock. Thread-safe.
#pragma once

#include "client/client.hpp"

namespace interlock::detail {

// Returns a handle with the index of the transaction of `lock`, 0 if the client knows of none, or
// nothing if the lock has ended.
std::optional<Handle> find_lock_transaction(Client& client, LockId lock);
// Precedes an operation of `session` on `lock`: fails if there is no such lock, and otherwise makes
// sure that the engine will know it.
Status prepare_lock_operation(ClientSession& session, LockId lock);

// Releases `lock` with `operation`, which has the options and the port. Returns whether the
// operation was submitted; otherwise the release is complete.
Result<bool> release_lock(ClientSession& session, LockId lock, Operation operation);

// Runs a `cancel` or a `cancel_requests`. Returns false if the node is silent; the requests still
// end with `cancelled`.
Result<bool> run_cancel(ClientSession& session, const Operation& operation);

// Implements Node::get_value(), after prepare_lock_operation().
Result<ValueBlock> read_value(ClientSession& session, LockId lock);
// Follows the submission of an operation that may change the value block of `lock`, before the
// application can learn its outcome.
void invalidate_cached_value(Client& client, LockId lock);

// Records that `lock` has ended, or that the request which would have created it has failed.
void forget_lock(Client& client, LockId lock);

}  // namespace interlock::detail
