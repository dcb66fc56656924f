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
  if (!options.acknowledge || !*is_submitted) {
    return {};
  }
  Status status = session.wait_for_outcome();
  // With release_data, `retryable` tells the caller that it still holds the lock.
  if (options.release_data != nullptr && status.get_code() == StatusCode::retryable) [[unlikely]] {
    return {StatusCode::unacknowledged,
            "the lock is released, but that may not be visible yet: " + status.get_message()};
  }
  return status;
}

}  // namespace interlock::detail
