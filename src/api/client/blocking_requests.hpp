// The blocking calls that take and release locks.
#pragma once

#include "client/client_transaction.hpp"

namespace interlock::detail {

struct BlockingRequest {
  Client& client;
  ClientTransaction* transaction = nullptr;
  NoticeTarget notice_target;
  const RequestOptions& options;
};

// With `reuses_lock`, implements Transaction::hold_at_least().
Result<HoldResult> acquire_lock(const BlockingRequest& request,
                                const LockSpecification& specification, bool reuses_lock = false);
// Implements Node::convert(), after prepare_lock_operation().
Status convert_lock(ClientSession& session, LockId lock, Mode mode, const RequestOptions& options);
// Implements Transaction::acquire_all().
Status acquire_all_locks(const BlockingRequest& request,
                         std::span<const LockSpecification> specifications,
                         std::span<LockId> locks);

// Calls release(session, operation), which returns whether it has submitted the operation. Blocks
// only with options.acknowledge.
template <typename Release>
Status run_release(Client& client, const ReleaseOptions& options, Release&& release) {
  INTERLOCK_RETURN_IF_ERROR(client.check_running());
  ClientSession& session = *client.get_session();
  Operation operation;
  operation.set_options(options);
  if (options.acknowledge) {
    session.begin_call(operation);
  }
  const Result<bool> is_submitted = release(session, operation);
  INTERLOCK_RETURN_IF_ERROR(is_submitted.get_status());
  return options.acknowledge && *is_submitted ? session.wait_for_outcome() : Status();
}

}  // namespace interlock::detail
