// The client's part of Engine::query_locks().
#pragma once

#include "client/client.hpp"
#include "protocol/lock_query.hpp"

namespace interlock::detail {

// The payload is the name of the query's filter. The operation's port keeps the result under `key`.
Operation make_query_operation(const LockQuery& query, std::uint64_t key);
// Follows the event that ends the query, whatever its status. Appends the next part of the result
// to `bytes`, and returns whether it was the last, which frees the result.
Result<bool> take_query_part(ClientSession& session, PortId port, std::uint64_t key,
                             ByteQueue& bytes);
// The blocking form of both.
Result<std::vector<LockDetails>> run_lock_query(Client& client, const LockQuery& query);
// `operation` is an OperationType::list_retained_locks.
Result<std::vector<RetainedLock>> run_retained_lock_query(ClientSession& session,
                                                          const Operation& operation);

}  // namespace interlock::detail
