#include "client/blocking_requests.hpp"

#include <algorithm>
#include <numeric>
#include <random>
#include <thread>

#include "base/retry_cause.hpp"
#include "client/lock_calls.hpp"
#include "client/lock_data.hpp"
#include "client/request_submitter.hpp"
#include "client/thread_role.hpp"
#include "client/undelivered_grant.hpp"
#include "posix/cancellation_guard.hpp"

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
  bool is_granted = false;
  FencingToken fencing_token = 0;
};
using RequestBatch = boost::container::small_vector<BatchedRequest, 16>;

// Submits the requests, appends them to `batch`, and waits until the engine has granted all of them
// or one has failed. Also returns `ok` if no outcome follows a grant within `progress_timeout`.
// That grows by the time of the first grant, which shows the slowest member's round trip.
Status request_all_locks(ClientSession& session, const BlockingRequest& request,
                         const RequestLimit& limit,
                         std::span<const LockSpecification> specifications, RequestBatch& batch,
                         std::optional<Duration> progress_timeout = std::nullopt) {
  Operation operation = begin_call(session, request, specifications.size());
  operation.set_flag(kBatchFlag);
  const std::uint64_t base_context = operation.context - batch.size();
  std::size_t pending_count = 0;
  {
    RequestSubmitter submitter(session, request.transaction, operation, limit);
    INTERLOCK_RETURN_IF_ERROR(submitter.validate_requests(specifications, request.options));
    const std::size_t base_index = batch.size();
    batch.resize(base_index + specifications.size());
    for (const std::size_t index : submitter.choose_order(specifications, /*is_ordered=*/true)) {
      const SubmittedRequest submitted =
          *submitter.submit_request(specifications[index], base_context + base_index + index);
      batch[base_index + index] = {submitted.record, submitted.is_granted};
      pending_count += submitted.is_granted ? 0 : 1;
    }
  }
  // A cancel between two attempts of one call has found no request in the engine.
  if (progress_timeout && limit.is_cancelled(request.client, batch.front().record.lock)) {
    return make_request_error(StatusCode::cancelled);
  }
  const MonotonicTime start_time = progress_timeout ? posix::read_boot_clock() : kNever;
  for (MonotonicTime deadline = kNever; pending_count != 0; --pending_count) {
    const std::optional<Status> outcome =
        session.wait_for_outcome_until(deadline, limit, batch.front().record.lock);
    if (!outcome || !outcome->is_ok()) {
      return outcome.value_or(Status());
    }
    const Event& grant = session.get_event();
    BatchedRequest& granted_request = batch[encode_context(grant.context) - base_context];
    granted_request.is_granted = true;
    granted_request.fencing_token = grant.fencing_token;
    if (progress_timeout) [[unlikely]] {
      constexpr Duration kMaxExtension = std::chrono::milliseconds(1400);
      const MonotonicTime now = posix::read_boot_clock();
      *progress_timeout +=
          deadline == kNever ? std::min(now - start_time, kMaxExtension) : Duration();
      deadline = now + *progress_timeout;
    }
  }
  return {};
}

// Adopts several orphans. An adoption waits for another call's unconfirmed one, which no deadlock
// detector sees. So a call waits for an orphan only while it has none that sorts later or equal:
// after a progress timeout it returns those, and requests them again once it has the missing one.
class BatchAdoption {
 public:
  BatchAdoption(ClientSession& session, const BlockingRequest& request, const RequestLimit& limit,
                RequestBatch& batch)
      : session_(session), request_(request), limit_(limit), batch_(batch) {}

  // After success, the batch has the order of `specifications`.
  Status adopt_orphans(std::span<const LockSpecification> specifications) {
    std::vector<std::size_t> indexes(specifications.size());
    std::iota(indexes.begin(), indexes.end(), 0);
    std::ranges::stable_sort(
        indexes, {}, [&](std::size_t index) { return get_sort_key(specifications[index]); });
    std::vector<LockSpecification> sorted_specifications(indexes.size());
    std::ranges::transform(indexes, sorted_specifications.begin(),
                           [&](std::size_t index) { return specifications[index]; });
    INTERLOCK_RETURN_IF_ERROR(adopt_sorted_orphans(sorted_specifications));
    const RequestBatch sorted_batch = batch_;
    for (std::size_t position = 0; position < indexes.size(); ++position) {
      batch_[indexes[position]] = sorted_batch[position];
    }
    return {};
  }

 private:
  using Specifications = std::span<const LockSpecification>;

  static constexpr Duration kMinProgressTimeout = std::chrono::milliseconds(300);
  // Lets a waiting call claim the returned orphans first.
  static constexpr Duration kRetryDelay = std::chrono::milliseconds(10);
  // The engine's bound on the first attempt also applies to all attempts together.
  static constexpr Duration kMaxDuration = std::chrono::milliseconds(8500);

  static std::tuple<std::string_view, Mode, KeyRange> get_sort_key(
      const LockSpecification& specification) {
    return {specification.name, specification.mode,
            specification.range != nullptr ? *specification.range : KeyRange()};
  }

  Status adopt_sorted_orphans(Specifications specifications) {
    INTERLOCK_RETURN_IF_ERROR(request_all_locks(session_, request_, limit_, specifications, batch_,
                                                draw_progress_timeout()));
    while (true) {
      const auto granted_count = static_cast<std::size_t>(
          std::ranges::find(batch_, false, &BatchedRequest::is_granted) - batch_.begin());
      Specifications next = specifications.subspan(granted_count);
      if (next.empty()) {
        return {};
      }
      if (granted_count != batch_.size()) {
        // Clang 14 cannot compile the std::ranges::subrange of equal_range().
        const auto key = get_sort_key(next.front());
        next = {std::ranges::lower_bound(specifications, key, {}, get_sort_key),
                std::ranges::upper_bound(specifications, key, {}, get_sort_key)};
        for (; std::ssize(batch_) > next.data() - specifications.data(); batch_.pop_back()) {
          static_cast<void>(release_lock(session_, batch_.back().record.lock, {}));
        }
        const posix::CancellationGuard cancellation_guard;
        std::this_thread::sleep_for(kRetryDelay);
      }
      INTERLOCK_RETURN_IF_ERROR(repeat_requests(next));
    }
  }

  Status repeat_requests(Specifications specifications) {
    RequestOptions options = request_.options;
    options.timeout = std::min(limit_.deadline, stall_deadline_) - posix::read_boot_clock();
    Status status = *options.timeout > Duration::zero()
                        ? request_all_locks(session_,
                                            {request_.client, request_.transaction,
                                             request_.notice_target, options},
                                            limit_, specifications, batch_, draw_progress_timeout())
                        : make_request_error(StatusCode::timeout);
    if (status.get_code() == StatusCode::invalid_argument) {
      return make_request_error(StatusCode::cancelled);  // The transaction has ended meanwhile.
    }
    if (status.get_code() == StatusCode::timeout && stall_deadline_ < limit_.deadline) {
      const bool has_lease = request_.client.get_lease_state() == LeaseState::valid;
      return make_retryable_error(has_lease ? RetryCause::recovery : RetryCause::disk_outage);
    }
    return status;
  }

  // It is random, so that calls which compete for equal orphans do not return them simultaneously.
  Duration draw_progress_timeout() {
    return Duration(std::uniform_int_distribution(kMinProgressTimeout.count(),
                                                  2 * kMinProgressTimeout.count())(random_));
  }

  ClientSession& session_;
  const BlockingRequest& request_;
  const RequestLimit& limit_;
  RequestBatch& batch_;
  const MonotonicTime stall_deadline_ = posix::read_boot_clock() + kMaxDuration;
  std::minstd_rand random_{static_cast<std::uint32_t>(stall_deadline_.time_since_epoch().count())};
};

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
  submit_release_data(session, lock, options.release_data);
  if (request.number == 1 && !options.persistent && request.data_slot == 0 &&
      options.release_data == nullptr &&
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
  const RequestLimit limit = get_request_limit(request.client, request.options);
  Status status = request.options.adopt_orphan && specifications.size() > 1
                      ? BatchAdoption(session, request, limit, batch).adopt_orphans(specifications)
                      : request_all_locks(session, request, limit, specifications, batch);
  for (std::size_t index = 0; status.is_ok() && index < batch.size(); ++index) {
    status = UndeliveredGrant(batch[index].record).wait_for_lease(session);
  }
  for (std::size_t index = 0; index < batch.size(); ++index) {
    const auto& [record, is_granted, fencing_token] = batch[index];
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
