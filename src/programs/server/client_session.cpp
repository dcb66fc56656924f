#include "server/client_session.hpp"

#include <fmt/core.h>

#include "posix/clock.hpp"
#include "runtime/server_hooks.hpp"
#include "server/limits.hpp"

namespace interlock::server {
namespace {

// A lock whose request has just failed is already gone, and counts as released.
void count_release(const Status& status, PendingReply& reply) {
  if (status.is_ok()) {
    ++reply.awaited_event_count;
  } else if (status.get_code() != StatusCode::invalid_argument) {
    reply.status = status.get_code();
    reply.retry_cause = status.get_retry_cause();
  }
}

}  // namespace

ClientSession::ClientSession(ConnectionId id, std::uint32_t process_id, std::uint32_t user_id,
                             ServerState& server)
    : id_(id), server_(server), process_id_(process_id), lockspace_(server, user_id), locks_(id) {
  publish_label();
}

ClientSession::~ClientSession() { server_.registry->erase_entry(id_); }

MonotonicTime ClientSession::get_process_start_time() {
  if (process_start_time_ == MonotonicTime()) [[unlikely]] {
    process_start_time_ = read_process_start_time(process_id_);
  }
  return process_start_time_;
}

bool ClientSession::may_block_rejoin() {
  return server_.has_fence_agent && !server_.service &&
         get_process_start_time() <= server_.fence_time;
}

void ClientSession::record_lock_loss() {
  if (has_used_locks_) {
    server_.lock_losses.record_loss(process_id_, id_, posix::read_boot_clock());
  }
}

void ClientSession::publish_label() {
  default_label_ = client_name_.empty() ? fmt::format("pid {}", process_id_) : client_name_;
  server_.registry->set_entry(id_, {process_id_, default_label_});
}

Status ClientSession::set_client_name(std::string_view name) {
  if (name.size() > kMaxLabelSize) {
    return {StatusCode::invalid_argument,
            fmt::format("the name has {} bytes; the limit is {}", name.size(), kMaxLabelSize)};
  }
  client_name_ = name;
  publish_label();
  return {};
}

Progress ClientSession::set_transaction_label(std::string_view label) {
  const Result<Transaction*> transaction = get_transaction();
  const Result<bool> has_event =
      transaction.is_ok() ? submit_label(get_service().queue, **transaction, label, get_context())
                          : transaction.get_status();
  if (!has_event.is_ok()) {
    return reply_with_status(has_event.get_status());
  }
  transaction_label_ = label;
  return *has_event ? await_event({}, {}) : reply_with_status({});
}

std::optional<TransactionId> ClientSession::get_transaction_id() const {
  return transaction_ && !is_fenced_ ? std::optional(transaction_->get_id()) : std::nullopt;
}

std::size_t ClientSession::get_pending_request_count() {
  const auto& requests = locks_.get_async_requests();
  const bool has_blocking_request =
      reply_ && reply_->lock != LockId::none && !requests.contains(reply_->lock);
  return requests.size() + (has_blocking_request ? 1 : 0);
}

bool ClientSession::is_idle_in_transaction() const {
  return locks_.get_transaction_lock_count() != 0 && !is_busy() && !locks_.has_async_requests();
}

Duration ClientSession::observe_idle_time() {
  if (idle_observation_time_ == kNever) {
    idle_observation_time_ = std::chrono::steady_clock::now();
  }
  return server_.now - idle_observation_time_;
}

Progress ClientSession::await_event(const Status& status, PendingReply reply) {
  if (!status.is_ok()) {
    return reply_with_status(status);
  }
  reply_ = std::move(reply);
  return Progress::done;
}

Progress ClientSession::await_request(PendingReply reply, bool is_async) {
  reply.request_time = server_.now;
  if (const ClientLock* const record = locks_.find_lock(reply.lock);
      record != nullptr && !record->is_transactional) {
    server_.notxn_requests.push_back({server_.now, id_, reply.lock});
  }
  if (is_async) {
    locks_.add_async_request(reply.lock, server_.now);
    write_reply(reply, writer_);
  } else {
    reply_ = std::move(reply);
  }
  return Progress::done;
}

Progress ClientSession::reply_with_status(const Status& status) {
  if (status.is_ok()) {
    writer_.write_ok();
  } else {
    writer_.write_error(status);
  }
  return Progress::done;
}

Progress ClientSession::reply_with_error(std::string message) {
  return reply_with_status({StatusCode::invalid_argument, std::move(message)});
}

TransactionOptions ClientSession::make_transaction_options() {
  return {.label = default_label_,
          .notice_queue = &get_service().queue,
          .notice_context = make_event_context(id_, transaction_count_ + 1)};
}

Result<Transaction*> ClientSession::get_transaction() {
  Result<Transaction*> transaction = get_implicit_transaction();
  is_transaction_explicit_ = transaction.is_ok();
  return transaction;
}

Result<Transaction*> ClientSession::get_implicit_transaction() {
  if (!transaction_) {
    Result<Transaction> transaction =
        get_service().node.begin_transaction(make_transaction_options());
    if (!transaction.is_ok()) {
      return transaction.get_status();
    }
    transaction_ = std::move(*transaction);
    ++transaction_count_;
  }
  return &*transaction_;
}

Status ClientSession::join_transaction(TransactionId id, std::optional<std::string_view> label,
                                       bool is_adoption) {
  if (locks_.get_transaction_lock_count() != 0) {
    return {StatusCode::invalid_argument,
            "the connection's transaction already has locks; send TXN.JOIN before LOCK"};
  }
  TransactionOptions options = make_transaction_options();
  options.label = label.value_or(options.label);
  Result<Transaction> transaction = is_adoption ? begin_adoption(get_service().node, id, options)
                                                : get_service().node.join_transaction(id, options);
  if (transaction.is_ok()) {
    reset_transaction();
    transaction_label_ = label;
    transaction_ = std::move(*transaction);
    ++transaction_count_;
    is_transaction_explicit_ = true;
  }
  return transaction.get_status();
}

void ClientSession::reset_transaction() {
  transaction_.reset();
  transaction_label_.reset();
  savepoints_ = {};
  is_transaction_explicit_ = false;
  locks_.get_owners().record_transaction_end();
}

void ClientSession::begin_release(ClientLock& record, bool is_ended_with_transaction,
                                  PendingReply& reply) {
  const LockId lock = record.lock;
  reply.integer += record.held_mode ? 1 : 0;
  ReleaseOptions options = release_options_;
  // The engine may have granted an adoption that the client will see as cancelled.
  options.orphan |= record.is_adoption && !record.held_mode;
  // A prepared transaction ends in one record. But an orphan must not get a cancelled mode.
  const bool ends_request_with_transaction = record.held_mode && !options.orphan;
  locks_.remove_lock(record);
  // The library's own event will find no record.
  const bool has_async_request = locks_.end_async_request(lock);
  if (has_async_request) {
    push_lock_event("failed", lock, get_error_code(StatusCode::cancelled));
  }
  if ((has_async_request && !ends_request_with_transaction) || !is_ended_with_transaction) {
    count_release(get_service().queue.release(lock, options, get_context()), reply);
  }
}

// The reply's initial event count of 1 stands for the submission of the releases.
void ClientSession::release_lock(ClientLock& record, ReleaseOptions options) {
  release_options_ = options;
  begin_release(record, /*is_ended_with_transaction=*/false, reply_.emplace());
  count_awaited_event(StatusCode::ok);
}

void ClientSession::end_transaction(bool includes_notxn_locks, ReleaseOptions options) {
  release_options_ = options;
  reply_ = {.type = ReplyType::integer};
  task_ = includes_notxn_locks ? Task::release_all : Task::end_transaction;
  run_release_slice();
}

Status ClientSession::roll_back_to(Savepoint savepoint, ReleaseOptions options) {
  if (savepoints_.precedes_prepare(savepoint) && transaction_) {
    const Result<bool> is_prepared = query_prepared_state(*transaction_);
    if (!is_prepared.is_ok() || *is_prepared) {
      return is_prepared.is_ok() ? SavepointLog::make_prepared_error(savepoint)
                                 : is_prepared.get_status();
    }
  }
  Status status = savepoints_.begin_rollback(savepoint);
  if (status.is_ok()) {
    release_options_ = options;
    reply_ = {.type = ReplyType::rollback};
    task_ = Task::roll_back;
    run_rollback_slice();
  }
  return status;
}

void ClientSession::confirm_exchanges(std::string_view name) {
  for (auto* const exchanges : {&unsent_exchanges_, &sent_exchanges_}) {
    for (auto [entry, end] = exchanges->equal_range(name); entry != end;
         entry = exchanges->erase(entry)) {
      confirm_exchange(get_service().queue, entry->second);
    }
  }
}

void ClientSession::confirm_sent_exchanges() {
  for (const auto& [name, lock] : std::exchange(sent_exchanges_, {})) {
    confirm_exchange(get_service().queue, lock);
  }
}

void ClientSession::close() {
  if (server_.service) {
    forward_commit_numbers(server_.service->node, process_id_);
  }
  record_lock_loss();
  is_closed_ = true;
  unsent_exchanges_.clear();
  sent_exchanges_.clear();
  if (reply_ && std::exchange(reply_->awaits_query, false)) {
    discard_lock_query_result(get_service().queue, id_);
  }
  if (reply_ && reply_->type == ReplyType::adoption) {
    reply_->type = ReplyType::ok;
  }
  if (!is_fenced_ && task_ != Task::release_all) {
    release_options_ = {.acknowledge = true, .invalidate_value = true, .orphan = true};
    task_ = Task::release_all;
  }
  run_task_slice();
}

void ClientSession::fence(bool has_unstarted_command) {
  if (is_fenced_) {
    return;
  }
  // Unguarded writes may rely on the locks of another connection.
  is_fenced_ = is_closed_ || allows_unguarded_writes_ ||
               locks_.has_held_lock(reply_ ? reply_->lock : LockId::none);
  has_unreported_fence_ |= (has_unstarted_command || is_transaction_explicit_) && !reply_;
  if (reply_) {
    writer_.write_error(StatusCode::fenced);
    get_service().abandoned_buffers.push_back(std::move(reply_->bytes));
    reply_.reset();
  }
  locks_.clear();
  if (!is_fenced_) {
    reset_transaction();
  }
  unsent_exchanges_.clear();
  sent_exchanges_.clear();
  task_ = Task::report_fence;
  run_fence_report_slice();
}

// Unacknowledged releases are bounded, so that they fill neither the links nor the event queue.
bool ClientSession::has_runnable_lock_task() const {
  if (task_ == Task::none || server_.now < task_start_time_) [[likely]] {
    return false;
  }
  if (has_disk_operation()) {
    return locks_.has_async_requests();
  }
  return !reply_ || reply_->awaited_event_count < kMaxUnacknowledgedReleaseCount;
}

void ClientSession::run_owner_slice() {
  locks_.get_owners().run_slice(get_service().node, [this](std::uint64_t number) {
    return TransactionOptions{.label = default_label_,
                              .notice_queue = &get_service().queue,
                              .notice_context = make_owner_context(id_, number)};
  });
}

void ClientSession::run_task_slice() {
  if (locks_.has_owner_work()) [[unlikely]] {
    run_owner_slice();
  }
  if (!has_runnable_lock_task()) {
    return;
  }
  if (task_ == Task::report_fence) {
    run_fence_report_slice();
  } else if (has_disk_operation()) {
    run_cancellation_slice();
  } else if (task_ == Task::roll_back) {
    run_rollback_slice();
  } else {
    run_release_slice();
  }
}

// A closed session adds its releases to any reply that was pending, which nobody will read.
void ClientSession::run_release_slice() {
  PendingReply& reply = reply_ ? *reply_ : reply_.emplace();
  for (std::size_t count = 0; count < kMaxLocksPerSlice; ++count) {
    if (ClientLock* record = locks_.find_any_lock(/*is_transactional=*/true)) {
      begin_release(*record, /*is_ended_with_transaction=*/true, reply);
    } else if (transaction_) {
      count_release(
          get_service().queue.end_transaction(*transaction_, release_options_, get_context()),
          reply);
      reset_transaction();
    } else if (task_ == Task::release_all && locks_.get_size() != 0) {
      begin_release(*locks_.find_any_lock(/*is_transactional=*/false),
                    /*is_ended_with_transaction=*/false, reply);
    } else {
      end_transaction_scope();
      task_ = Task::none;
      count_awaited_event(StatusCode::ok);
      return;
    }
  }
}

void ClientSession::run_rollback_slice() {
  for (std::size_t count = 0; count < kMaxLocksPerSlice && reply_; ++count) {
    if (savepoints_.is_rollback_complete()) {
      task_ = Task::none;
      return count_awaited_event(StatusCode::ok);
    }
    if (const std::optional<HoldResult> hold = savepoints_.take_undo()) {
      undo_request(*hold, *reply_);
    }
  }
}

void ClientSession::undo_request(const HoldResult& hold, PendingReply& reply) {
  ClientLock* const record = locks_.find_lock(hold.lock);
  if (record == nullptr) {
    return;
  }
  if (!hold.prior_mode) {
    reply.changed_locks.emplace_back(hold.lock, std::nullopt);
    return begin_release(*record, /*is_ended_with_transaction=*/false, reply);
  }
  const auto [mode, is_converting] =
      roll_back_lock(get_service().queue, hold, savepoints_.get_rollback_ticket(), release_options_,
                     get_context());
  if (!mode || (!is_converting && !locks_.get_async_requests().contains(hold.lock))) {
    return;
  }
  // The reply awaits the push that ends an ASYNC request, and then the conversion.
  reply.converting_locks.insert(hold.lock);
  reply.awaited_event_count += locks_.get_async_requests().count(hold.lock);
  if (is_converting) {
    locks_.begin_conversion(*record, *mode);
    ++reply.awaited_event_count;
    reply.changed_locks.emplace_back(hold.lock, mode);
  }
}

void ClientSession::finish_lock_query(PendingReply& reply, StatusCode status) {
  reply.awaits_query = false;
  if (reply.type == ReplyType::adoption) {
    Result<std::vector<LockDetails>> locks = LockListReader(get_service().queue, id_).read_list();
    const Status outcome =
        locks.is_ok() ? Status(status, {}, reply.retry_cause) : locks.get_status();
    return outcome.is_ok() ? handle_adoption_listing(*std::move(locks)) : fail_adoption(outcome);
  }
  if (status != StatusCode::ok) {
    discard_lock_query_result(get_service().queue, id_);
    return count_awaited_event(status);
  }
  if (auto locks = get_service().lists.take_short_list(id_, reply, writer_.is_resp3())) {
    if (locks->is_ok()) {
      reply.locks = std::move(**locks);
    }
    count_awaited_event(locks->get_status().get_code());
  }
}

void ClientSession::write_list_reply(ByteQueue bytes) {
  if (is_closed_) {
    return count_awaited_event(StatusCode::ok);  // The releases share the reply.
  }
  record_activity();
  writer_.get_buffer().append_queue(std::move(bytes));
  reply_.reset();
}

void ClientSession::run_cancellation_slice() {
  const auto& requests = locks_.get_async_requests();
  for (std::size_t count = 0; count < kMaxLocksPerSlice && !requests.empty(); ++count) {
    static_cast<void>(get_service().node.cancel(locks_.take_async_request()));
  }
}

void ClientSession::run_fence_report_slice() {
  const auto& requests = locks_.get_async_requests();
  for (std::size_t count = 0; count < kMaxLocksPerSlice && !requests.empty(); ++count) {
    push_lock_event("failed", locks_.take_async_request(), get_error_code(StatusCode::fenced));
  }
  if (requests.empty()) {
    task_ = Task::none;
    begin_push("fenced", 0);
  }
}

void ClientSession::handle_event(const Event& event) {
  if (reply_ && reply_->status != StatusCode::retryable) {
    reply_->retry_cause = event.retry_cause;  // It counts only if `event` then fails the reply.
  }
  switch (event.type) {
    case EventType::queued:
      handle_queued_event(event);
      break;
    case EventType::granted:
    case EventType::failed:
      handle_request_outcome(event);
      break;
    case EventType::blocking:
      if (ClientLock* const record = locks_.find_lock(event.lock)) {
        locks_.get_owners().record_blocking_event(*record);
        push_lock_event("blocking", event.lock, get_mode_name(event.mode));
      }
      break;
    case EventType::abort_requested:
      handle_abort_request(event);
      break;
    case EventType::located:
      if (reply_) {
        reply_->location = event.location;
      }
      [[fallthrough]];
    case EventType::admitted:
    case EventType::prepared:
    case EventType::disk_completed:
    case EventType::page_read:
    case EventType::released:
      if (reply_ && reply_->awaits_query) [[unlikely]] {
        return finish_lock_query(*reply_, event.status);
      }
      count_awaited_event(event.status);
      break;
    default:
      break;
  }
}

void ClientSession::handle_abort_request(const Event& event) {
  const std::optional<TransactionId> id =
      event.context == make_event_context(id_, transaction_count_)
          ? get_transaction_id()
          : locks_.get_owners().find_transaction_id([&](std::uint64_t number) {
              return event.context == make_owner_context(id_, number);
            });
  if (RespWriter* const writer = id ? begin_push("abort", 1) : nullptr) {
    writer->write_string(format_transaction_id(*id));
  }
}

void ClientSession::handle_queued_event(const Event& event) {
  if (ClientLock* const record = locks_.find_lock(event.lock)) {
    locks_.get_owners().record_queued_event(*record);
  }
  if (locks_.get_async_requests().contains(event.lock)) {
    push_lock_event("queued", event.lock, get_mode_name(event.mode));
  } else if (reply_ && reply_->lock == event.lock) {
    reply_->is_queued = true;
  }
}

void ClientSession::record_overdue_request(LockId lock, MonotonicTime request_time) {
  const auto async_request = locks_.get_async_requests().find(lock);
  const bool is_pending =
      async_request != locks_.get_async_requests().end()
          ? async_request->second.time == request_time
          : reply_ && reply_->lock == lock && reply_->request_time == request_time;
  if (ClientLock* const record = is_pending ? locks_.find_lock(lock) : nullptr) {
    locks_.get_owners().record_queued_event(*record);
  }
}

void ClientSession::handle_request_outcome(Event event) {
  ClientLock* record = locks_.find_lock(event.lock);
  if (record == nullptr) {
    return;
  }
  record_activity();
  if (const RetryCause cause = locks_.get_owners().record_request_end(*record);
      cause != RetryCause::none && event.status == StatusCode::cancelled) [[unlikely]] {
    event.status = StatusCode::retryable;
    event.retry_cause = cause;
    if (reply_ && reply_->lock == event.lock) {
      reply_->retry_cause = cause;
    }
  }
  const bool is_granted = event.type == EventType::granted;
  const bool has_exchanged =
      is_granted && record->held_mode && is_exchange(*record->held_mode, event.mode);
  if (const std::optional<Mode> mode = is_granted ? event.mode : record->held_mode) {
    locks_.set_held_mode(*record, *mode);
  } else {
    locks_.remove_lock(*record);
  }
  const bool is_async = locks_.end_async_request(event.lock);
  if (has_exchanged && !is_closed_ && !locks_.keeps_prior_mode(event.lock)) {
    if (is_async) {
      unsent_exchanges_.emplace(record->name.get_view(), event.lock);
    } else {
      confirm_exchange(get_service().queue, event.lock);
    }
  }
  if (is_async) {
    const bool is_ok = event.status == StatusCode::ok;
    push_lock_event(is_ok ? "granted" : "failed", event.lock,
                    is_ok ? get_mode_name(event.mode) : get_error_code(event.status),
                    event.retry_cause);
  }
  if (reply_ && reply_->type == ReplyType::adoption && !is_async) [[unlikely]] {
    return handle_adoption_outcome(event);
  }
  // Only CANCEL and TXN.ROLLBACK await an ASYNC request, and they have succeeded.
  if (reply_ && (reply_->lock == event.lock || reply_->converting_locks.contains(event.lock))) {
    count_awaited_event(is_async ? StatusCode::ok : event.status);
  }
}

void ClientSession::count_awaited_event(StatusCode status) {
  if (!reply_) {
    return;
  }
  if (status == StatusCode::unacknowledged && reply_->type == ReplyType::rollback) {
    status = StatusCode::retryable;  // As for its releases.
  }
  if (status != StatusCode::ok) {
    reply_->status = status;
  }
  if (--reply_->awaited_event_count == 0) {
    record_activity();
    if (reply_->status != StatusCode::ok) {
      push_changed_locks(*reply_);
    }
    write_reply(*reply_, writer_);
    reply_.reset();
  }
}

void ClientSession::push_changed_locks(const PendingReply& reply) {
  for (const auto& [lock, mode] : reply.changed_locks) {
    if (RespWriter* const writer = begin_push("rolled_back", 2)) {
      writer->write_lock_id(lock);
      write_mode(mode, *writer);
    }
  }
}

RespWriter* ClientSession::begin_push(std::string_view name, std::int64_t argument_count) {
  if (!writer_.is_resp3() || is_closed_) {
    return nullptr;
  }
  RespWriter& writer = block_.is_executing() ? block_.get_push_writer() : writer_;
  writer.set_resp3(true);
  writer.begin_push(name, argument_count);
  has_new_push_ = true;
  return &writer;
}

void ClientSession::push_lock_event(std::string_view name, LockId lock, std::string_view argument,
                                    RetryCause cause) {
  const bool has_cause = pushes_causes_ && cause != RetryCause::none;
  if (RespWriter* const writer = begin_push(name, has_cause ? 3 : 2)) {
    writer->write_lock_id(lock);
    writer->write_string(argument);
    if (has_cause) {
      writer->write_string(get_retry_cause_name(cause));
    }
  }
}

}  // namespace interlock::server
