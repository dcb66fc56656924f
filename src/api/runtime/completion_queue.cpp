// CompletionQueue: the asynchronous API.
#include <fcntl.h>
#include <fmt/core.h>

#include <functional>

#include "client/lock_calls.hpp"
#include "client/lock_data.hpp"
#include "client/lock_queries.hpp"
#include "client/request_submitter.hpp"
#include "posix/cancellation_guard.hpp"
#include "protocol/validation.hpp"
#include "runtime/handle_access.hpp"
#include "runtime/server_hooks.hpp"

namespace interlock {
namespace {

using detail::ClientSession;
using detail::EventQueue;
using detail::HandleAccess;
using detail::Operation;
using detail::OperationType;

// Submits each of `specifications` with `operation`, and passes its result to store(index, hold).
template <typename Store>
Status submit_requests(EventQueue& queue, const Transaction* transaction, Operation operation,
                       std::span<const LockSpecification> specifications, bool is_ordered,
                       const RequestOptions& options, void* context, Store&& store) {
  detail::Client& client = queue.get_client();
  const auto state = HandleAccess::get_transaction(client, transaction);
  INTERLOCK_RETURN_IF_ERROR(state.get_status());
  INTERLOCK_RETURN_IF_ERROR(client.check_running());
  EventQueue::Submission submission(queue);
  INTERLOCK_RETURN_IF_ERROR(submission.check_backlog());
  operation.port = operation.notice_port = queue.get_port();
  operation.notice_context = detail::encode_context(context);
  const detail::RequestLimit limit = detail::get_request_limit(client, options);
  detail::RequestSubmitter submitter(submission.get_session(), *state, operation, limit);
  INTERLOCK_RETURN_IF_ERROR(submitter.validate_requests(specifications, options));
  if (submitter.starts_transaction() && !operation.has_flag(detail::kAdoptionFlag)) {
    INTERLOCK_RETURN_IF_ERROR(submission.check_overload());
  }
  const detail::Client::FailureGuard failure_guard(client);
  detail::PendingOperations& pending = submission.get_pending();
  for (const std::size_t index : submitter.choose_order(specifications, is_ordered)) {
    const PoolIndex pending_index =
        submission.add_operation({OperationType::request_lock, context, {.limit = limit}});
    const auto request = submitter.submit_request(specifications[index], pending_index);
    if (!request.is_ok()) {
      pending.remove_operation(pending_index);
      return request.get_status();
    }
    pending[pending_index].request = request->record;
    if (request->is_granted) {
      submission.complete_operation(pending_index, EventType::granted);
    }
    store(index, request->get_hold());
  }
  return {};
}

Result<HoldResult> submit_request(EventQueue& queue, const Transaction* transaction,
                                  const Operation& operation, LockSpecification specification,
                                  const RequestOptions& options, void* context) {
  HoldResult result;
  INTERLOCK_RETURN_IF_ERROR(submit_requests(
      queue, transaction, operation, {&specification, 1}, /*is_ordered=*/false, options, context,
      [&](std::size_t, const HoldResult& hold) { result = hold; }));
  return result;
}

Status submit_lock_list(EventQueue& queue, const Transaction* transaction,
                        std::span<const LockSpecification> specifications, bool is_ordered,
                        std::span<LockId> locks, const RequestOptions& options, void* context) {
  const posix::CancellationGuard cancellation_guard;
  INTERLOCK_RETURN_IF_ERROR(detail::prepare_lock_ids(specifications.size(), locks));
  return submit_requests(
      queue, transaction, {.type = OperationType::request_lock}, specifications, is_ordered,
      options, context,
      [&](std::size_t index, const HoldResult& hold) { locks[index] = hold.lock; });
}

// `operation` has the options and the port.
void submit_queue_conversion(EventQueue::Submission& submission,
                             const detail::LockRequestRecord& request, Operation operation,
                             void* context) {
  const detail::Client::FailureGuard failure_guard(submission.get_session().get_client());
  operation.notice_port = operation.port;
  operation.context = submission.add_operation({OperationType::convert, context, request});
  detail::submit_conversion(submission.get_session(), request, operation);
}

Result<LockId> get_lock_id(const Result<HoldResult>& hold) {
  return hold.is_ok() ? Result(hold->lock) : hold.get_status();
}

// release(session, operation) returns whether it has submitted the operation.
template <typename Release>
Status submit_release(EventQueue& queue, LockId lock, const ReleaseOptions& options, void* context,
                      Release&& release) {
  detail::Client& client = queue.get_client();
  INTERLOCK_RETURN_IF_ERROR(client.check_running());
  Operation operation{.notice_port = queue.get_port()};
  operation.set_options(options);
  if (!options.acknowledge) {
    return release(*client.get_session(), operation).get_status();
  }
  EventQueue::Submission submission(queue);
  INTERLOCK_RETURN_IF_ERROR(client.check_running());
  const detail::Client::FailureGuard failure_guard(client);
  const PoolIndex index = submission.add_operation({OperationType::release, context, {lock}});
  operation.port = queue.get_port();
  operation.context = index;
  const Result<bool> is_submitted = release(submission.get_session(), operation);
  if (!is_submitted.is_ok()) {
    submission.get_pending().remove_operation(index);
  } else if (!*is_submitted) {
    submission.complete_operation(index, EventType::released);
  }
  return is_submitted.get_status();
}

Status submit_disk_call(EventQueue& queue, const detail::DiskCall& call, void* context) {
  INTERLOCK_RETURN_IF_ERROR(queue.get_client().check_running());
  INTERLOCK_RETURN_IF_ERROR(EventQueue::Submission(queue).check_backlog());
  // This blocks while a hung node receives no descriptors, so the queue's mutex is not held.
  Result<detail::DiskTransfer> transfer = detail::DiskTransfer::create(queue.get_client(), call);
  INTERLOCK_RETURN_IF_ERROR(transfer.get_status());
  EventQueue::Submission submission(queue);
  const detail::Client::FailureGuard failure_guard(queue.get_client());
  Operation operation = transfer->get_operation();
  operation.set_flag(detail::kUnorderedFlag, !queue.get_write_ordering());
  operation.port = queue.get_port();
  operation.context = submission.add_disk_operation(*std::move(transfer), context);
  submission.get_session().submit_operation(operation);
  return {};
}

// A forked child polls this event for ever, so that its event loop ends.
std::size_t report_fork(std::span<Event> events) {
  if (events.empty()) {
    return 0;
  }
  events[0] = {.type = EventType::fenced, .status = StatusCode::invalid_argument};
  return 1;
}

}  // namespace

CompletionQueue::CompletionQueue() = default;
CompletionQueue::CompletionQueue(CompletionQueue&&) noexcept = default;

CompletionQueue& CompletionQueue::operator=(CompletionQueue&& other) noexcept {
  CompletionQueue replaced(std::move(other));
  std::swap(queue_, replaced.queue_);
  return *this;
}

CompletionQueue::~CompletionQueue() {
  const posix::CancellationGuard cancellation_guard;
  if (queue_ && queue_->get_client().is_forked_child()) {
    static_cast<void>(queue_.release());  // Another thread may have been changing it.
  }
  queue_.reset();
}

Result<bool> CompletionQueue::request_admission(Transaction& transaction, void* context) {
  const posix::CancellationGuard cancellation_guard;
  detail::Client& client = queue_->get_client();
  const auto state = HandleAccess::get_transaction(client, &transaction);
  INTERLOCK_RETURN_IF_ERROR(state.get_status());
  INTERLOCK_RETURN_IF_ERROR(client.check_running());
  EventQueue::Submission submission(*queue_);
  bool must_wait = false;
  INTERLOCK_RETURN_IF_ERROR((*state)->start_once([&]() -> Status {
    const bool is_thrashing = client.get_page().is_thrashing.load(std::memory_order_relaxed);
    must_wait = is_thrashing || submission.is_behind();
    if (!must_wait) [[likely]] {
      return {};
    }
    INTERLOCK_RETURN_IF_ERROR(submission.check_backlog());
    INTERLOCK_RETURN_IF_ERROR(submission.check_overload());
    const detail::Client::FailureGuard failure_guard(client);
    const PoolIndex index =
        submission.add_operation({.type = OperationType::request_admission, .context = context});
    if (is_thrashing) {
      Operation operation = (*state)->make_admission_request(submission.get_session());
      operation.port = queue_->get_port();
      operation.context = index;
      submission.get_session().submit_operation(operation);
    } else {
      submission.complete_operation(index, EventType::admitted);
    }
    return {};
  }));
  return !must_wait;
}

Result<LockId> CompletionQueue::request_lock(Transaction* transaction, std::string_view name,
                                             Mode mode, const RequestOptions& options,
                                             void* context) {
  return request_range(transaction, name, {}, mode, options, context);
}

Result<LockId> CompletionQueue::request_range(Transaction* transaction, std::string_view name,
                                              const KeyRange& range, Mode mode,
                                              const RequestOptions& options, void* context) {
  const posix::CancellationGuard cancellation_guard;
  return get_lock_id(submit_request(*queue_, transaction, {.type = OperationType::request_lock},
                                    {name, mode, &range}, options, context));
}

Status CompletionQueue::request_locks(Transaction* transaction,
                                      std::span<const LockSpecification> specifications,
                                      std::span<LockId> locks, const RequestOptions& options,
                                      void* context) {
  return submit_lock_list(*queue_, transaction, specifications, /*is_ordered=*/false, locks,
                          options, context);
}

Status CompletionQueue::request_ordered_locks(Transaction* transaction,
                                              std::span<const LockSpecification> specifications,
                                              std::span<LockId> locks,
                                              const RequestOptions& options, void* context) {
  return submit_lock_list(*queue_, transaction, specifications, /*is_ordered=*/true, locks, options,
                          context);
}

Result<HoldResult> CompletionQueue::request_at_least(Transaction& transaction,
                                                     std::string_view name, Mode mode,
                                                     const RequestOptions& options, void* context) {
  return request_range_at_least(transaction, name, {}, mode, options, context);
}

Result<HoldResult> CompletionQueue::request_range_at_least(Transaction& transaction,
                                                           std::string_view name,
                                                           const KeyRange& range, Mode mode,
                                                           const RequestOptions& options,
                                                           void* context) {
  const posix::CancellationGuard cancellation_guard;
  return submit_request(*queue_, &transaction,
                        {.type = OperationType::request_lock, .flags = detail::kHoldFlag},
                        {name, mode, &range}, options, context);
}

Result<LockId> CompletionQueue::adopt_lock(Transaction* transaction, std::string_view name,
                                           Mode mode, void* context) {
  return adopt_range(transaction, name, {}, mode, context);
}

Result<LockId> CompletionQueue::adopt_range(Transaction* transaction, std::string_view name,
                                            const KeyRange& range, Mode mode, void* context) {
  const posix::CancellationGuard cancellation_guard;
  const Operation operation{.type = OperationType::request_lock, .flags = detail::kAdoptionFlag};
  return get_lock_id(submit_request(*queue_, transaction, operation, {name, mode, &range},
                                    {.no_wait = true, .notify_blockers = true}, context));
}

Status CompletionQueue::request_conversion(LockId lock, Mode mode, const RequestOptions& options,
                                           void* context) {
  const posix::CancellationGuard cancellation_guard;
  detail::Client& client = queue_->get_client();
  INTERLOCK_RETURN_IF_ERROR(client.check_running());
  INTERLOCK_RETURN_IF_ERROR(validate_mode_and_options(mode, options));
  EventQueue::Submission submission(*queue_);
  INTERLOCK_RETURN_IF_ERROR(submission.check_backlog());
  ClientSession& session = submission.get_session();
  INTERLOCK_RETURN_IF_ERROR(detail::prepare_lock_operation(session, lock));
  detail::LockRequestRecord request{.lock = lock,
                                    .mode = mode,
                                    .kind = detail::RequestKind::conversion,
                                    .limit = detail::get_request_limit(client, options)};
  INTERLOCK_RETURN_IF_ERROR(detail::begin_conversion(session, request, options));
  detail::submit_release_data(session, lock, options.release_data, queue_->get_port(), context);
  Operation operation{.port = queue_->get_port()};
  operation.set_options(options);
  submit_queue_conversion(submission, request, operation, context);
  return {};
}

Status CompletionQueue::release(LockId lock, const ReleaseOptions& options, void* context) {
  const posix::CancellationGuard cancellation_guard;
  return submit_release(*queue_, lock, options, context,
                        [&](ClientSession& session, const Operation& operation) -> Result<bool> {
                          INTERLOCK_RETURN_IF_ERROR(detail::pass_release_data(
                              session, lock, options, queue_->get_port(), context));
                          return detail::release_lock(session, lock, operation);
                        });
}

Status CompletionQueue::end_transaction(Transaction& transaction, const ReleaseOptions& options,
                                        void* context) {
  const posix::CancellationGuard cancellation_guard;
  const auto state = HandleAccess::get_transaction(queue_->get_client(), &transaction);
  INTERLOCK_RETURN_IF_ERROR(state.get_status());
  INTERLOCK_RETURN_IF_ERROR(detail::refuse_release_data(options));
  return submit_release(*queue_, LockId::none, options, context,
                        std::bind_front(&detail::ClientTransaction::end, *state));
}

Status submit_prepare(CompletionQueue& queue, Transaction& transaction, std::string_view global_id,
                      MonotonicTime call_time, void* context) {
  EventQueue& events = HandleAccess::get_queue(queue);
  const auto state = HandleAccess::get_transaction(events.get_client(), &transaction);
  INTERLOCK_RETURN_IF_ERROR(state.get_status());
  INTERLOCK_RETURN_IF_ERROR(events.get_client().check_running());
  EventQueue::Submission submission(events);
  INTERLOCK_RETURN_IF_ERROR(submission.check_backlog());
  const detail::Client::FailureGuard failure_guard(events.get_client());
  const PoolIndex index =
      submission.add_operation({.type = OperationType::prepare_transaction, .context = context});
  Status status =
      (*state)->submit_prepare(submission.get_session(),
                               {.port = events.get_port(), .context = index}, global_id, call_time);
  if (!status.is_ok()) {
    submission.get_pending().remove_operation(index);
  }
  return status;
}

Status CompletionQueue::prepare_transaction(Transaction& transaction, std::string_view global_id,
                                            void* context) {
  const posix::CancellationGuard cancellation_guard;
  return submit_prepare(*this, transaction, global_id, posix::read_boot_clock(), context);
}

Status CompletionQueue::locate(std::string_view name, void* context) {
  const posix::CancellationGuard cancellation_guard;
  INTERLOCK_RETURN_IF_ERROR(queue_->get_client().check_running());
  INTERLOCK_RETURN_IF_ERROR(validate_name(name));
  EventQueue::Submission submission(*queue_);
  INTERLOCK_RETURN_IF_ERROR(submission.check_backlog());
  const PoolIndex index =
      submission.add_operation({.type = OperationType::locate, .context = context});
  submission.get_session().submit_operation(
      {.type = OperationType::locate, .port = queue_->get_port(), .context = index}, name);
  return {};
}

Status CompletionQueue::read_disk(std::uint64_t offset, std::span<std::byte> buffer,
                                  void* context) {
  const posix::CancellationGuard cancellation_guard;
  return submit_disk_call(*queue_, {OperationType::read_disk, offset, buffer}, context);
}

Status CompletionQueue::write_disk(std::uint64_t offset, std::span<const std::byte> bytes,
                                   bool is_durable, void* context) {
  const posix::CancellationGuard cancellation_guard;
  return submit_disk_call(*queue_, detail::make_disk_write(offset, bytes, is_durable), context);
}

Status CompletionQueue::flush_disk(void* context) {
  const posix::CancellationGuard cancellation_guard;
  return submit_disk_call(*queue_, {OperationType::flush_disk}, context);
}

Status CompletionQueue::subscribe_membership(void* context) {
  const posix::CancellationGuard cancellation_guard;
  INTERLOCK_RETURN_IF_ERROR(queue_->get_client().check_running());
  return queue_->get_client().get_session()->call_engine(
      {.type = OperationType::subscribe,
       .notice_port = queue_->get_port(),
       .notice_context = detail::encode_context(context)});
}

std::size_t CompletionQueue::poll(std::span<Event> events, std::chrono::nanoseconds timeout) {
  const posix::CancellationGuard cancellation_guard;
  return queue_->get_client().is_forked_child() ? report_fork(events)
                                                : queue_->poll(events, timeout);
}

std::size_t CompletionQueue::take_events(std::span<Event> events) {
  const posix::CancellationGuard cancellation_guard;
  return queue_->get_client().is_forked_child() ? report_fork(events)
                                                : queue_->take_local_events(events);
}

void CompletionQueue::wake() {
  const posix::CancellationGuard cancellation_guard;
  if (!queue_->get_client().is_forked_child()) {
    queue_->interrupt();
  }
}

int CompletionQueue::get_file_descriptor() {
  const posix::CancellationGuard cancellation_guard;
  return queue_->get_client().is_forked_child() ? -1 : queue_->export_descriptor();
}

Status CompletionQueue::watch_descriptor(int descriptor) {
  const posix::CancellationGuard cancellation_guard;
  if (queue_->get_client().is_forked_child()) {
    return {StatusCode::invalid_argument, posix::kForkedChildMessage};
  }
  if (descriptor != -1 && fcntl(descriptor, F_GETFD) < 0) {
    return {StatusCode::invalid_argument, fmt::format("descriptor={} is not open", descriptor)};
  }
  queue_->set_watched_descriptor(descriptor);
  return queue_->get_client().check_running();
}

Status submit_lock_query(CompletionQueue& queue, const LockQuery& query, std::uint64_t key,
                         void* context) {
  INTERLOCK_RETURN_IF_ERROR(validate_query(query));
  return submit_release(HandleAccess::get_queue(queue), LockId::none, {.acknowledge = true},
                        context, [&](ClientSession& session, const Operation& release) {
                          Operation operation = detail::make_query_operation(query, key);
                          operation.port = release.port;
                          operation.context = release.context;
                          session.submit_operation(operation, query.filter.name);
                          return Result(true);
                        });
}

Result<bool> submit_label(CompletionQueue& queue, Transaction& transaction, std::string_view label,
                          void* context) {
  INTERLOCK_RETURN_IF_ERROR(validate_label(label));
  detail::ClientTransaction& state = HandleAccess::get_state(transaction);
  const bool has_event = state.may_have_persistent_lock();
  INTERLOCK_RETURN_IF_ERROR(
      submit_release(HandleAccess::get_queue(queue), LockId::none, {.acknowledge = has_event},
                     context, [&](ClientSession& /*session*/, Operation operation) -> Result<bool> {
                       operation.type = OperationType::set_label;
                       INTERLOCK_RETURN_IF_ERROR(state.submit_operation(operation, label));
                       return true;
                     }));
  return has_event;
}

void LockListReader::read_part() {
  EventQueue& events = HandleAccess::get_queue(queue_);
  is_complete_ =
      detail::take_query_part(*events.get_client().get_session(), events.get_port(), key_, bytes_);
}

bool LockListReader::try_read_short_list() {
  read_part();
  return !is_complete_.is_ok() || *is_complete_;
}

Result<std::vector<LockDetails>> LockListReader::read_list() {
  while (is_complete_.is_ok() && !*is_complete_) {
    read_part();
  }
  INTERLOCK_RETURN_IF_ERROR(is_complete_.get_status());
  return decode_query_result(EncodedList<LockDetails>(std::move(bytes_)));
}

void discard_lock_query_result(CompletionQueue& queue, std::uint64_t key) {
  EventQueue& events = HandleAccess::get_queue(queue);
  events.get_client().get_session()->submit_operation(
      {.type = OperationType::discard_query_result, .argument = events.get_port(), .size = key});
}

std::uint64_t get_next_ticket(CompletionQueue& queue) {
  return HandleAccess::get_queue(queue).get_client().get_header().next_ticket;
}

LockRollback roll_back_lock(CompletionQueue& queue, const HoldResult& hold,
                            std::uint64_t savepoint_ticket, const ReleaseOptions& options,
                            void* context, bool is_revert) {
  EventQueue& events = HandleAccess::get_queue(queue);
  EventQueue::Submission submission(events);
  const auto request =
      events.get_client().is_stopped()
          ? std::nullopt
          : detail::begin_rollback(submission.get_session(), hold, savepoint_ticket);
  if (!request) {
    return {};
  }
  if (request->lowers_mode()) {
    Operation operation{.flags = detail::kAcknowledgeFlag, .port = events.get_port()};
    operation.set_flag(detail::kInvalidateValueFlag, options.invalidate_value);
    operation.set_flag(detail::kRevertFlag, is_revert);
    submit_queue_conversion(submission, *request, operation, context);
  }
  return {request->mode, request->lowers_mode()};
}

LockSnapshot get_lock_snapshot(CompletionQueue& queue, LockId lock) {
  LockSnapshot snapshot;
  HandleAccess::get_queue(queue).get_client().get_lock_states().update_state(
      lock, [&](const detail::LockState& state) {
        snapshot = {state.explicit_ticket_end, state.explicit_mode, state.mode,
                    state.is_persistent};
      });
  return snapshot;
}

LockRollback restore_lock_snapshot(CompletionQueue& queue, LockId lock,
                                   const LockSnapshot& snapshot, void* context) {
  detail::Client& client = HandleAccess::get_queue(queue).get_client();
  bool was_persistent = false;
  std::optional<std::uint32_t> exchange_number;
  client.get_lock_states().update_state(lock, [&](detail::LockState& state) {
    if (!is_at_least(state.mode, snapshot.mode) && !is_at_least(snapshot.mode, state.mode)) {
      exchange_number = state.request_number;
      state.mode = Mode::PW;  // As in the engine, until the exchange is confirmed.
    }
    was_persistent = state.is_persistent;
    state.is_persistent = snapshot.is_persistent;
    state.explicit_mode = snapshot.explicit_mode;
    state.explicit_ticket_end = snapshot.explicit_ticket_end;
  });
  if (exchange_number && !client.is_stopped()) {
    detail::withdraw_conversion(*client.get_session(), lock, *exchange_number);
  } else if (was_persistent && !snapshot.is_persistent && !client.is_stopped()) {
    const detail::Client::FailureGuard failure_guard(client);
    client.get_session()->submit_operation({.type = OperationType::withdraw_conversion,
                                            .lock = static_cast<detail::Handle>(lock),
                                            .size = 1});
  }
  return roll_back_lock(queue, {lock, snapshot.mode}, /*savepoint_ticket=*/UINT64_MAX, {}, context,
                        /*is_revert=*/true);
}

void defer_exchange_confirmation(CompletionQueue& queue) {
  EventQueue::Submission(HandleAccess::get_queue(queue))
      .get_pending()
      .defer_exchange_confirmation();
}

void confirm_exchange(CompletionQueue& queue, LockId lock) {
  if (detail::Client& client = HandleAccess::get_queue(queue).get_client(); !client.is_stopped()) {
    detail::confirm_grant(client, lock);
  }
}

void disable_write_ordering(CompletionQueue& queue) {
  HandleAccess::get_queue(queue).get_write_ordering() = false;
}

}  // namespace interlock
