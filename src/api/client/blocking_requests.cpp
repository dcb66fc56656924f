#include "client/blocking_requests.hpp"

#include "client/lock_calls.hpp"
#include "client/request_submitter.hpp"
#include "client/thread_role.hpp"
#include "client/undelivered_grant.hpp"

namespace interlock::detail {
namespace {

Operation begin_call(ClientSession& session, const BlockingRequest& request,
                     std::size_t request_count) {
  Operation operation{.type = OperationType::request_lock,
                      .notice_port = request.notice_target.port,
                      .notice_context = encode_context(request.notice_target.context)};
  record_thread_role(ThreadRole::blocking_session);
  session.begin_call(operation, request_count);
  return operation;
}

// Returns the outcome that the application receives. `status` is that of the waits for `grant`.
Status receive_outcome(ClientSession& session, const LockRequestRecord& request, const Event& grant,
                       Status status) {
  if (!is_grant(status.get_code())) {
    receive_failure(session.get_client(), request);
  } else if (!receive_grant(session.get_client(), request, grant)) [[unlikely]] {
    return make_request_error(StatusCode::cancelled);
  }
  return status;
}

Status wait_for_grant(ClientSession& session, const LockRequestRecord& request) {
  Status status = session.wait_for_outcome(&request.limit, request.lock);
  Event grant = session.get_event();
  if (status.is_ok()) [[likely]] {
    status = UndeliveredGrant(request).wait_for_lease(session);
  } else if (session.is_call_abandoned()) {
    if (const StatusCode outcome = UndeliveredGrant(request).abandon_request(session);
        is_grant(outcome)) {
      grant = make_local_grant(request);
      status = outcome == StatusCode::ok ? Status() : make_request_error(outcome);
    }
  }
  return receive_outcome(session, request, grant, std::move(status));
}

struct BatchedRequest {
  LockRequestRecord record;
  FencingToken fencing_token = 0;
};
using RequestBatch = boost::container::small_vector<BatchedRequest, 16>;

// Submits the requests, and waits until the engine has granted all of them or one has failed.
Status request_all_locks(ClientSession& session, const BlockingRequest& request,
                         std::span<const LockSpecification> specifications, RequestBatch& batch) {
  const RequestLimit limit = get_request_limit(request.client, request.options);
  Operation operation = begin_call(session, request, specifications.size());
  operation.set_flag(kBatchFlag);
  std::size_t pending_count = 0;
  {
    RequestSubmitter submitter(session, request.transaction, operation, limit);
    INTERLOCK_RETURN_IF_ERROR(submitter.validate_requests(specifications, request.options));
    for (const LockSpecification& specification : specifications) {
      const SubmittedRequest submitted =
          *submitter.submit_request(specification, operation.context + batch.size());
      batch.push_back({submitted.record});
      pending_count += submitted.is_granted ? 0 : 1;
    }
  }
  for (; pending_count != 0; --pending_count) {
    INTERLOCK_RETURN_IF_ERROR(session.wait_for_outcome(&limit, batch.front().record.lock));
    const Event& grant = session.get_event();
    batch[encode_context(grant.context) - operation.context].fencing_token = grant.fencing_token;
  }
  return {};
}

}  // namespace

Result<HoldResult> acquire_lock(const BlockingRequest& request,
                                const LockSpecification& specification, bool reuses_lock) {
  INTERLOCK_RETURN_IF_ERROR(request.client.check_running());
  ClientSession& session = *request.client.get_session();
  const RequestLimit limit = get_request_limit(request.client, request.options);
  Operation operation = begin_call(session, request, 1);
  operation.set_flag(kHoldFlag, reuses_lock);
  const Result<SubmittedRequest> submitted = [&]() -> Result<SubmittedRequest> {
    RequestSubmitter submitter(session, request.transaction, operation, limit);
    INTERLOCK_RETURN_IF_ERROR(submitter.validate_requests({&specification, 1}, request.options));
    return submitter.submit_request(specification, operation.context);
  }();
  INTERLOCK_RETURN_IF_ERROR(submitted.get_status());
  const LockRequestRecord& record = submitted->record;
  if (submitted->is_granted) {
    // The fast path has checked the lease.
    INTERLOCK_RETURN_IF_ERROR(receive_outcome(
        session, record, make_local_grant(record),
        record.is_new_lock() ? Status() : UndeliveredGrant(record).wait_for_lease(session)));
  } else {
    INTERLOCK_RETURN_IF_ERROR(wait_for_grant(session, record));
  }
  return submitted->get_hold();
}

Status convert_lock(ClientSession& session, LockId lock, Mode mode, const RequestOptions& options) {
  LockRequestRecord request{.lock = lock,
                            .mode = mode,
                            .kind = RequestKind::conversion,
                            .limit = get_request_limit(session.get_client(), options)};
  INTERLOCK_RETURN_IF_ERROR(begin_conversion(session, request, options));
  if (request.number == 1 && !options.persistent &&
      session.try_upgrade_lock(static_cast<Handle>(lock), mode)) {
    return receive_outcome(session, request, make_local_grant(request), {});
  }
  Operation operation;
  operation.set_options(options);
  session.begin_call(operation);
  submit_conversion(session, request, operation);
  return wait_for_grant(session, request);
}

// The requests stay pending until all are granted, so no other call reuses a lock that a failure
// releases.
Status acquire_all_locks(const BlockingRequest& request,
                         std::span<const LockSpecification> specifications,
                         std::span<LockId> locks) {
  INTERLOCK_RETURN_IF_ERROR(prepare_lock_ids(specifications.size(), locks));
  ClientSession& session = *request.client.get_session();
  RequestBatch batch;
  batch.reserve(specifications.size());
  const Client::FailureGuard failure_guard(request.client);
  Status status = request_all_locks(session, request, specifications, batch);
  for (std::size_t index = 0; status.is_ok() && index < batch.size(); ++index) {
    status = UndeliveredGrant(batch[index].record).wait_for_lease(session);
  }
  for (std::size_t index = 0; index < batch.size(); ++index) {
    const auto& [record, fencing_token] = batch[index];
    if (status.is_ok()) {
      // This fails only if a concurrent call has ended the locks, as it may after the return.
      receive_grant(session.get_client(), record,
                    {.mode = record.mode, .fencing_token = fencing_token});
      locks[index] = record.lock;
    } else {
      static_cast<void>(release_lock(session, record.lock, {}));
    }
  }
  return status;
}

}  // namespace interlock::detail
