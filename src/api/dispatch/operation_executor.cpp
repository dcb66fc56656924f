#include "dispatch/operation_executor.hpp"

#include "base/status_macros.hpp"
#include "lock/mode.hpp"
#include "posix/descriptor_limit.hpp"
#include "protocol/lockspace_access.hpp"
#include "protocol/validation.hpp"

namespace interlock::detail {
namespace {

// An operation that waits for earlier writes gets its outcome after this long.
constexpr Duration kMaxDeferral = std::chrono::milliseconds(7500);
// Exceeds the operations that a client can submit in one round, so its backlog shrinks.
constexpr std::size_t kDeferredSliceSize = 4096;

// An attached process knows the offset of the node's clock to within this.
constexpr Duration kMaxClockError = std::chrono::milliseconds(1);

// A timeout counts from its call, also if the node has hung since. Only a timeout of 0 is a
// try-lock, so no other becomes 0.
void subtract_age_from_timeout(Operation& request, MonotonicTime now) {
  const Duration timeout(request.argument);
  const auto call_time = std::bit_cast<MonotonicTime>(request.size);
  if (request.is_request() && timeout > Duration::zero() && call_time < now - kMaxClockError) {
    const Duration age = now - kMaxClockError - std::max(call_time, MonotonicTime());
    request.argument = std::max(timeout - age, Duration(1)).count();
  }
}

// Whether `operation` may reach its handler once the client's user has been removed.
bool may_run_without_permission(const Operation& operation) {
  switch (operation.type) {
    // These end what the client has.
    case OperationType::release:
    case OperationType::prefetch_release:
    case OperationType::cancel:
    case OperationType::cancel_requests:
    case OperationType::end_transaction:
    case OperationType::withdraw_conversion:
    case OperationType::confirm_grant:
    case OperationType::unsubscribe:
    // These are parts of a release or conversion, and cannot fail by themselves.
    case OperationType::attach_page:
    case OperationType::request_grant_data:
    // These only maintain the session, or report its state.
    case OperationType::find_lock:
    case OperationType::get_lock_state:
    case OperationType::stage_range:
    case OperationType::transfer_fast_lock:
    case OperationType::transfer_upgrade:
    case OperationType::open_queue:
    case OperationType::close_queue:
    case OperationType::refill_ring:
    case OperationType::await_lease:
    case OperationType::issue_indexes:
    case OperationType::issue_sequences:
    case OperationType::take_query_result:
    case OperationType::discard_query_result:
    case OperationType::take_retained_locks:
    case OperationType::get_membership:
    case OperationType::get_statistics:
    // The handlers of these call check_user(), once they have taken over the handle or the buffer.
    case OperationType::request_lock:
    case OperationType::request_next_lock:
    case OperationType::convert:
    case OperationType::begin_transaction:
    case OperationType::read_page:
    case OperationType::read_disk:
    case OperationType::write_disk:
    case OperationType::flush_disk:
      return true;
    case OperationType::set_value:
      return !operation.has_flag(kReplyFlag);  // It is then part of a release.
    default:
      return false;
  }
}

}  // namespace

template <typename Element>
QueryResultReply OperationExecutor::take_next_part(
    std::shared_ptr<EncodedList<Element>>& list) const {
  QueryResultReply reply;
  if (list) {
    if (const LockspaceTable& lockspaces = engine_.get_lockspaces(); !lockspaces.is_empty()) {
      list->filter_next_chunk([&](Element& element) {
        const bool is_visible = lockspaces.get_lockspace(element.name) == client_.lockspace;
        element.name.resize(lockspaces.remove_tag(element.name).size());
        return is_visible;
      });
    }
    reply.size = list->take_bytes(reply.bytes, operation_.has_flag(kRangeResultFlag));
    reply.is_last = list->is_empty();
  }
  if (reply.is_last) {
    list.reset();
  }
  return reply;
}

Status OperationExecutor::check_user() const {
  return client_.is_revoked
             ? make_user_error(engine_.get_lockspaces().get_definition(client_.lockspace),
                               client_.user_id)
             : Status();
}

void OperationExecutor::run_submitted(SessionState& session, std::string_view payload) {
  session_ = &session;
  payload_ = payload;
  if (operation_.mode > Mode::EX) {
    throw SessionError("an operation has an unknown mode");
  }
  context_.commit_numbers.collect_number(client_);
  const bool has_one_port = operation_.notice_port == operation_.port;
  operation_.port = resolve_port(operation_.port);
  operation_.notice_port = has_one_port ? operation_.port : resolve_port(operation_.notice_port);
  if (operation_.has_flag(kTimeoutFlag)) {
    context_.update_time();  // The round may have begun before the call.
    subtract_age_from_timeout(operation_, context_.now);
  }
  // These two are inlined into Dispatcher::run_client().
  if (operation_.type == OperationType::request_lock) {
    report_outcome(request_lock());
  } else if (operation_.type == OperationType::release) {
    report_outcome(release_lock());
  } else {
    report_outcome(run_operation());
  }
}

[[gnu::noinline]] Status OperationExecutor::run_operation() {
  if (client_.is_revoked && !may_run_without_permission(operation_)) [[unlikely]] {
    return check_user();
  }
  switch (operation_.type) {
    case OperationType::request_lock:
    case OperationType::request_next_lock:
      return request_lock();
    case OperationType::find_lock:
      return write_reply(Result(find_lock()));
    case OperationType::convert:
      return convert_lock();
    case OperationType::release:
      return release_lock();
    case OperationType::cancel:
    case OperationType::cancel_requests:
      return write_reply(cancel_requests());
    case OperationType::get_value:
      return read_value();
    case OperationType::set_value:
      return engine_.set_value(get_lock(), payload_);
    case OperationType::get_fencing_token:
      return write_reply(engine_.get_fencing_token(get_lock()));
    case OperationType::prefetch_lock:
      return engine_.prefetch_lock(get_name(), operation_.mode);
    case OperationType::prefetch_release:
      return engine_.prefetch_release(get_lock());
    case OperationType::locate:
      return engine_.locate(get_name(), get_target());
    case OperationType::begin_transaction:
      return begin_transaction();
    case OperationType::request_admission:
      if (operation_.transaction == 0 && operation_.port == 0) {
        context_.active_sessions.count_not_member_refusal(client_);
        return {};
      }
      return engine_.request_admission(get_transaction(), get_target());
    case OperationType::set_label:
      return set_label();
    case OperationType::set_victim_cost:
      return engine_.set_victim_cost(get_transaction(), operation_.size);
    case OperationType::attach_lock:
      return engine_.attach_lock(get_transaction(), get_lock());
    case OperationType::detach_lock:
      return engine_.detach_lock(get_transaction(), get_lock());
    case OperationType::prepare_transaction:
      return prepare_transaction();
    case OperationType::bind_global_id:
      return engine_.bind_global_id(get_transaction(), get_name());
    case OperationType::end_transaction:
      return end_transaction();
    case OperationType::read_disk:
    case OperationType::write_disk:
    case OperationType::flush_disk:
      return submit_disk_operation();
    case OperationType::transfer_fast_lock:
      return transfer_fast_lock();
    case OperationType::transfer_upgrade:
      context_.upgrades.revoke_offer(session_->port.upgrade_key);
      return {};
    case OperationType::sample_fast_grant:
      engine_.record_delegated_grants(get_name(), operation_.mode, kFastGrantSampleInterval);
      return {};
    case OperationType::open_queue:
      return open_queue();
    case OperationType::close_queue:
      return close_queue();
    case OperationType::subscribe:
      return context_.recovery_handlers.get_feed(client_).subscribe(
          {decode_context(operation_.notice_context), require_port(operation_.notice_port).id});
    case OperationType::unsubscribe:
      context_.recovery_handlers.get_feed(client_).unsubscribe(require_port(operation_.argument));
      return {};
    case OperationType::refill_ring:
      if (operation_.size != 0) {
        context_.processes.set_token(client_, operation_.size);
      }
      context_.ports.refill_ring(require_port(operation_.argument));
      return {};
    case OperationType::await_lease:
      context_.ports.add_lease_waiter(get_target(),
                                      std::bit_cast<MonotonicTime>(operation_.argument));
      return {};
    case OperationType::issue_indexes:
      client_.raise_index_level();
      return {};
    case OperationType::issue_sequences:
      return write_reply(Result(engine_.reserve_transaction_sequences(kSequenceRangeSize)));
    case OperationType::complete_recovery:
      return complete_recovery();
    case OperationType::list_retained_locks:
      session_->retained_locks = std::make_shared<EncodedList<RetainedLock>>();
      return engine_.list_retained_locks(static_cast<MemberId>(operation_.argument),
                                         session_->retained_locks, get_target(), client_.lockspace);
    case OperationType::take_retained_locks:
      return write_reply(Result(take_next_part(session_->retained_locks)));
    case OperationType::release_retained_lock:
      return engine_.release_retained_lock(static_cast<MemberId>(operation_.argument), get_name(),
                                           get_target());
    case OperationType::query_locks:
      return query_locks();
    case OperationType::take_query_result:
      return write_reply(Result(take_query_result()));
    case OperationType::discard_query_result:
      require_port(operation_.argument).get_query_results().erase(operation_.size);
      return {};
    case OperationType::get_lock_state:
      return write_reply(get_lock_state());
    case OperationType::withdraw_conversion:
      withdraw_conversion();
      return {};
    case OperationType::confirm_grant:
      if (get_lock() != LockId::none) {
        confirm_adoption();
        confirm_conversion(get_handle_index(operation_.lock));
      }
      return {};
    case OperationType::get_membership:
      return write_reply(Result(context_.get_membership()));
    case OperationType::get_statistics:
      return write_reply(
          Result(operation_.argument != 0
                     ? Statistics{.lock_count = engine_.get_lockspace_usage(client_.lockspace)
                                                    .get_quota_lock_count()}
                     : engine_.get_statistics()));
    case OperationType::request_grant_data:
    case OperationType::read_page:
      return request_grant_data();
    case OperationType::attach_page:
      return attach_page();
    case OperationType::confirm_page_written:
      return engine_.confirm_page_written(get_name(), operation_.argument);
    case OperationType::find_unwritten_page:
      return write_reply(Result(find_unwritten_page()));
    case OperationType::stage_range:
      stage_range();
      return {};
    case OperationType::padding:
      break;
  }
  throw SessionError("an operation has an unknown type");
}

void OperationExecutor::report_outcome(const Status& status) {
  if (!status.is_ok() || operation_.has_flag(kReplyFlag)) [[unlikely]] {
    push_outcome(status);
  }
}

[[gnu::noinline]] void OperationExecutor::push_outcome(const Status& status) {
  // A process of layout 5 does not know that code.
  if (status.get_code() == StatusCode::permission_denied && client_.is_attached() &&
      client_.channel->header.layout_version == 0) {
    return push_outcome({StatusCode::io_error, status.get_message()});
  }
  if (operation_.is_request()) {
    context_.grant_data.remove_request(operation_);
  }
  const Port* const port =
      operation_.has_flag(kReplyFlag) ? &session_->port : context_.ports.find_port(operation_.port);
  if (port != nullptr && port->is_session() && !operation_.has_flag(kBatchFlag)) {
    if (!status.is_ok()) {
      const std::span<char> buffer = port->reply_buffer;
      buffer[status.get_message().copy(buffer.data(), buffer.size() - 1)] = '\0';
    }
    context_.ports.push_completion(
        port->id, {{.status = status.get_code(), .retry_cause = status.get_retry_cause()},
                   CompletionKind::reply,
                   static_cast<std::uint32_t>(operation_.ticket)});
  } else if (const std::optional<EventType> type = get_failure_event_type(operation_.type)) {
    context_.ports.push_event(get_target(), {.type = *type,
                                             .status = status.get_code(),
                                             .mode = operation_.mode,
                                             .retry_cause = status.get_retry_cause()});
  }
}

template <typename Value>
Status OperationExecutor::write_reply(const Result<Value>& result) {
  static_assert(sizeof(Value) <= sizeof(SessionBlock::reply));
  if (result.is_ok()) {
    std::memcpy(session_->block.reply.data(), &*result, sizeof(Value));
  }
  return result.get_status();
}

PortId OperationExecutor::resolve_port(std::uint64_t id) const {
  if (id == kSessionPort) {
    return session_->port.id;
  }
  const Port* const port = id != 0 ? context_.ports.find_port(id) : nullptr;
  return port != nullptr && &port->owner == &client_ ? port->id : 0;
}

Port& OperationExecutor::require_port(std::uint64_t id) const {
  Port* const port = context_.ports.find_port(resolve_port(id));
  if (port == nullptr) {
    throw SessionError("an operation names no port of its client");
  }
  return *port;
}

LockId OperationExecutor::find_engine_lock(Handle handle) const {
  const HandleBinding* const binding = client_.find_binding(handle, BindingType::lock);
  return binding != nullptr ? binding->get_lock(engine_) : LockId::none;
}

TransactionHandle OperationExecutor::get_transaction() const {
  const HandleBinding* const binding =
      client_.find_binding(operation_.transaction, BindingType::transaction);
  return binding != nullptr ? binding->get_transaction() : TransactionHandle::none;
}

// A call on a queue waits for the writes of that queue, and any other call for those of all queues.
// An operation also follows the deferred conversions of its lock or transaction.
Operation* OperationExecutor::defer_behind_writes(const HandleBinding& binding,
                                                  bool ends_write_mode) {
  if (ends_write_mode && has_sibling_writes()) [[unlikely]] {
    context_.processes.await_siblings(client_);
  }
  return client_.write_barrier.has_writes(WriteBarrier::kAllQueues) && !was_deferred_ &&
                 (ends_write_mode || binding.has_deferred_conversion)
             ? defer_in_scope(binding)
             : nullptr;
}

bool OperationExecutor::defer_end(HandleBinding& binding) {
  if (defer_behind_writes(binding, is_at_least(binding.max_mode, Mode::CW)) == nullptr) [[likely]] {
    return false;
  }
  binding.has_deferred_end = true;
  cancel_deferred_conversions(&binding);
  return true;
}

[[gnu::noinline]] Operation* OperationExecutor::defer_in_scope(const HandleBinding& binding) {
  WriteBarrier& barrier = client_.write_barrier;
  PortId scope =
      binding.has_deferred_conversion ? WriteBarrier::kAllQueues : operation_.notice_port;
  if (const PortId page_scope = WriteBarrier::get_page_scope(operation_.lock);
      barrier.has_writes(page_scope)) {
    scope = barrier.has_writes(scope) ? WriteBarrier::kAllQueues : page_scope;
  }
  if (!barrier.has_writes(scope)) {
    return nullptr;
  }
  Operation deferred = operation_;
  deferred.set_flag(kReplyFlag, false);
  deferred.size = std::bit_cast<std::uint64_t>(context_.now);  // For the rest of its timeout.
  const Duration timeout = std::clamp(
      operation_.get_request_options().timeout.value_or(kMaxDeferral), Duration(), kMaxDeferral);
  MonotonicTime end_time = context_.now + timeout;
  // A conversion is a request, whose bound in a disk outage counts from the lapse of the lease.
  if (const MonotonicTime lease_expiry = engine_.get_membership().get_lease_expiry();
      operation_.type == OperationType::convert && lease_expiry < context_.now) {
    end_time = std::clamp(lease_expiry + kMaxDeferral, context_.now, end_time);
  }
  // Deadlines are rounded up, so that one scan serves many operations.
  const MonotonicTime deadline =
      operation_.port == 0
          ? kNever
          : MonotonicTime(
                std::chrono::ceil<std::chrono::duration<std::int64_t, std::centi>>(end_time));
  context_.deferral_deadline = std::min(context_.deferral_deadline, deadline);
  return &barrier.defer_operation(scope, deferred, deadline);
}

void OperationExecutor::expire_deferred() {
  if (operation_.type == OperationType::convert) {
    const Duration delay = context_.now - std::bit_cast<MonotonicTime>(operation_.size);
    return complete_deferred_conversion(
        {operation_.has_flag(kTimeoutFlag) && Duration(operation_.argument) <= delay
             ? StatusCode::timeout
             : StatusCode::retryable,
         "the conversion still waits for earlier disk writes", RetryCause::disk_outage});
  }
  report_outcome({RetryCause::disk_outage, "the release still waits for earlier disk writes"});
  operation_.port = 0;
  operation_.set_flag(kAcknowledgeFlag, false);
}

// Each session has at most one range that its next operation has yet to take.
void OperationExecutor::stage_range() {
  if (client_.staged_ranges.size() == kMaxBlockCount) {
    throw SessionError("a client has staged more ranges than it can have sessions");
  }
  client_.staged_ranges[get_range_handle()] = EncodedRange(RangeView(payload_));
}

EncodedRange OperationExecutor::take_staged_range() {
  if (!operation_.has_flag(kRangeFlag)) [[likely]] {
    return {};
  }
  const auto entry = client_.staged_ranges.find(get_range_handle());
  if (entry == client_.staged_ranges.end()) {
    throw SessionError("an operation has kRangeFlag, but no staged range");
  }
  EncodedRange range = std::move(entry->second);
  client_.staged_ranges.erase(entry);
  return range;
}

Status OperationExecutor::request_lock() {
  const EncodedRange range = take_staged_range();
  const Handle handle = operation_.lock;
  // The operations of one call share a port, but not always a session.
  Port* const port = context_.ports.find_port(operation_.port);
  const Handle previous_handle =
      port != nullptr ? std::exchange(port->last_requested_lock, handle) : 0;
  const bool has_predecessor = operation_.type == OperationType::request_next_lock;
  LockId predecessor = LockId::none;
  if (has_predecessor) [[unlikely]] {
    if (operation_.is_adoption()) {
      throw SessionError("an adoption has a predecessor");
    }
    predecessor = find_engine_lock(previous_handle);
  }
  client_.bind_lock(handle, operation_.transaction, operation_.mode, operation_.notice_context);
  LockRequest request{.transaction = get_transaction(),
                      .name = get_name(),
                      .mode = operation_.mode,
                      .options = operation_.get_request_options(),
                      .target = get_target(),
                      .notice_target = client_.make_notice_target(handle, operation_.notice_port),
                      .is_adoption = operation_.has_flag(kAdoptionFlag),
                      .range = range.get_view()};
  if (has_predecessor) [[unlikely]] {
    request.predecessor = predecessor;
  }
  if (request.is_adoption) [[unlikely]] {
    context_.adopted_locks.record_adoption(client_, handle, operation_.transaction);
  }
  // A lock that has failed at once has freed its binding.
  const auto complete_binding = [&](LockId new_lock) {
    HandleBinding* const binding = client_.find_binding(handle, BindingType::lock);
    if (binding != nullptr && new_lock != LockId::none) [[likely]] {
      binding->set_lock(new_lock);
    } else if (binding != nullptr) {
      client_.bindings.free(get_handle_index(handle));
      client_.unconfirmed_adoptions.erase(get_handle_index(handle));
    }
  };
  if (client_.is_revoked) [[unlikely]] {
    complete_binding(LockId::none);
    return check_user();
  }
  if (operation_.transaction != 0 && request.transaction == TransactionHandle::none) [[unlikely]] {
    complete_binding(LockId::none);
    return engine_.is_active()
               ? Status(RetryCause::limit,
                        "this node had reached max_transaction_count when the transaction began")
               : Status(StatusCode::fenced, "the node is leaving the cluster");
  }
  if (operation_.transaction == 0 && context_.is_refusing_locks()) [[unlikely]] {
    complete_binding(LockId::none);
    context_.active_sessions.count_not_member_refusal(client_);
    return {RetryCause::not_member, "the node is quiesced; use another node"};
  }
  if (operation_.is_adoption()) [[unlikely]] {
    client_.unconfirmed_adoptions[get_handle_index(handle)] = true;
  }
  const Result<LockId> lock = engine_.request_lock(request);
  complete_binding(lock.is_ok() ? *lock : LockId::none);
  return lock.is_ok() ? Status() : lock.get_status();
}

Status OperationExecutor::prepare_transaction() {
  const Duration clock_error = client_.is_attached() ? kMaxClockError : Duration();
  const auto call_time =
      std::min(std::bit_cast<MonotonicTime>(operation_.size), kNever - clock_error);
  if (operation_.size != 0 &&
      context_.recent_ends.may_have_ended(call_time + clock_error, get_name())) {
    return {StatusCode::cancelled, "an end of its global ID has overtaken the prepare"};
  }
  INTERLOCK_RETURN_IF_ERROR(
      engine_.prepare_transaction(get_transaction(), get_name(), get_target()));
  if (const Handle handle = operation_.transaction; operation_.argument != 0) {
    client_.prepared_savepoints[get_handle_index(handle)] = {handle, operation_.argument};
  }
  return {};
}

// The keeper stops waiting for a discarded adoption too, but any end of that lock leaves an orphan.
void OperationExecutor::confirm_adoption() {
  const auto entry = client_.unconfirmed_adoptions.find(get_handle_index(operation_.lock));
  if (entry == client_.unconfirmed_adoptions.end()) {
    return;
  }
  if (const bool is_discarded = operation_.argument != 0; is_discarded) {
    entry->second = false;
  } else {
    client_.unconfirmed_adoptions.erase(entry);
  }
  std::ignore = engine_.confirm_adoption(get_lock());  // It fails only on a stopped node.
}

Handle OperationExecutor::find_lock() {
  const Result<LockId> lock =
      engine_.find_strongest_lock(get_transaction(), get_name(), take_staged_range().get_view());
  if (!lock.is_ok() || *lock == LockId::none) {
    return 0;
  }
  const PoolIndex index = BindingKey::decode(engine_.get_notice_context(*lock)).index;
  return make_handle(client_.bindings[index].generation, index);
}

Result<bool> OperationExecutor::cancel_requests() {
  if (operation_.type == OperationType::cancel) {
    return cancel_deferred_conversions(client_.find_binding(operation_.lock, BindingType::lock))
               ? true
               : engine_.cancel_request(get_lock());
  }
  const HandleBinding* const binding =
      client_.find_binding(operation_.transaction, BindingType::transaction);
  const bool had_conversion = cancel_deferred_conversions(binding);
  const Result<bool> had_request =
      binding != nullptr ? engine_.cancel_requests(binding->get_transaction()) : false;
  return had_conversion ? true : had_request;
}

Status OperationExecutor::release_lock() {
  HandleBinding* const binding = client_.find_binding(operation_.lock, BindingType::lock);
  if (binding == nullptr) {
    return acknowledge_release();
  }
  // A lock that was never granted covers no write.
  if ((client_.write_barrier.has_writes(WriteBarrier::kAllQueues) || has_sibling_writes()) &&
      engine_.get_held_mode(binding->get_lock(engine_)) && defer_end(*binding)) {
    static_cast<void>(engine_.prepare_release(binding->get_lock(engine_)));
    return {};
  }
  return engine_.release_lock(binding->get_lock(engine_), operation_.get_release_options(),
                              get_target());
}

Status OperationExecutor::read_value() {
  const Result<ValueBlock> value = engine_.get_value(get_lock());
  INTERLOCK_RETURN_IF_ERROR(value.get_status());
  const HandleBinding& binding = *client_.find_binding(operation_.lock, BindingType::lock);
  return write_reply(Result(ValueReply{
      *value, binding.has_deferred_conversion || engine_.has_request(binding.get_lock(engine_))}));
}

Status OperationExecutor::acknowledge_release() {
  if (operation_.has_flag(kAcknowledgeFlag)) {
    context_.ports.push_event(get_target(), {.type = EventType::released});
  }
  return {};
}

[[gnu::flatten]] Status OperationExecutor::begin_transaction() {
  const Handle handle = operation_.transaction;
  const EventTarget notice_target = client_.make_notice_target(handle, operation_.notice_port);
  // The transfer of a fast lock may have begun the transaction.
  if (HandleBinding* const binding = client_.find_binding(handle, BindingType::transaction)) {
    context_.active_sessions.remove_transferred_transaction(client_, handle);
    binding->notice_context = operation_.notice_context;
    INTERLOCK_RETURN_IF_ERROR(engine_.set_notice_target(binding->get_transaction(), notice_target));
    INTERLOCK_RETURN_IF_ERROR(engine_.set_victim_cost(binding->get_transaction(), operation_.size));
    return engine_.set_label(binding->get_transaction(), payload_);
  }
  HandleBinding& binding = client_.bind_handle(handle, BindingType::refused_transaction);
  INTERLOCK_RETURN_IF_ERROR(check_user());
  const TransactionId id{operation_.lock, operation_.argument};
  const Result<StartedTransaction> started =
      engine_.begin_transaction({.joined_id = id.origin != 0 ? std::optional(id) : std::nullopt,
                                 .label = payload_,
                                 .victim_cost = static_cast<std::uint32_t>(operation_.size),
                                 .notice_target = notice_target,
                                 .sequence = id.sequence,
                                 .lockspace = client_.lockspace,
                                 .is_adoption = operation_.has_flag(kAdoptionFlag)});
  if (started.is_ok()) {
    binding.type = BindingType::transaction;
    binding.set_transaction(started->handle);
    binding.notice_context = operation_.notice_context;
  }
  return started.get_status();
}

[[gnu::flatten]] Status OperationExecutor::end_transaction() {
  const Handle handle = operation_.transaction;
  HandleBinding* const binding = client_.find_binding(handle, BindingType::transaction);
  if (binding == nullptr) {
    if (!was_deferred_ &&
        (client_.find_binding(handle, BindingType::issued) != nullptr ||
         client_.find_binding(handle, BindingType::refused_transaction) != nullptr)) {
      client_.bindings.free(get_handle_index(handle));
    }
    return acknowledge_release();
  }
  context_.active_sessions.remove_transferred_transaction(client_, handle);
  const TransactionHandle transaction = binding->get_transaction();
  if (defer_end(*binding)) {
    static_cast<void>(engine_.prepare_end(transaction));
    return {};
  }
  client_.bindings.free(get_handle_index(handle));
  return engine_.end_transaction(transaction, operation_.get_release_options(), get_target());
}

Status OperationExecutor::submit_disk_operation() {
  const PortId port = operation_.port;
  const bool is_ordered = operation_.type == OperationType::write_disk &&
                          !require_port(port).is_session() && !operation_.has_flag(kUnorderedFlag);
  const std::uint64_t write_number = is_ordered ? client_.write_barrier.get_next_write_number() : 0;
  // The socket server orders the writes of its clients by itself.
  const std::uint64_t process_write_number =
      operation_.type == OperationType::write_disk && !operation_.has_flag(kUnorderedFlag)
          ? context_.processes.get_next_write_number()
          : 0;
  Operation completed = operation_;
  completed.set_flag(kReplyFlag, false);
  const auto complete = [&context = context_, &client = client_, completed, write_number,
                         process_write_number](const Status& status) mutable {
    if (process_write_number != 0) {
      context.processes.end_write(client, process_write_number);
    }
    OperationExecutor executor(context, client, completed);
    if (status.is_ok()) {
      context.ports.push_event(executor.get_target(), {.type = EventType::disk_completed});
    }
    executor.report_outcome(status);
    if (write_number != 0) {
      ++client.disk_operation_count;
      context.completed_writes.push_back({&client, completed.port, write_number});
      if (context.completed_writes.size() == 1) {
        run_deferred_operations(context);
      }
    }
  };
  Status permission = check_user();
  if (permission.is_ok()) {
    permission =
        check_disk_access(engine_.get_lockspaces().get_definition(client_.lockspace),
                          operation_.type == OperationType::read_disk ? DiskAccess::read_only
                                                                      : DiskAccess::read_write);
  }
  Status status =
      context_.disk.submit_operation(client_, operation_, std::move(permission), complete);
  if (status.is_ok() && is_ordered) {
    client_.write_barrier.begin_write(port);
  }
  if (status.is_ok() && process_write_number != 0) {
    context_.processes.begin_write(client_);
  }
  return status;
}

void OperationExecutor::run_deferred_operations(DispatchContext& context) {
  std::size_t remaining_count = kDeferredSliceSize;
  for (; !context.completed_writes.empty(); context.completed_writes.pop_front()) {
    const CompletedWrite write = context.completed_writes.front();
    const auto run_deferred = [&](Operation& deferred) {
      OperationExecutor executor(context, *write.client, deferred);
      executor.was_deferred_ = true;
      remaining_count -=
          std::min(remaining_count, context.measure_extra_work([&] { executor.run_internal(); }));
    };
    if (!write.client->write_barrier.end_write(write.queue, write.number, remaining_count,
                                               run_deferred)) {
      return;
    }
    --write.client->disk_operation_count;
  }
}

Status OperationExecutor::transfer_fast_lock() {
  const auto& sessions = client_.reader.get_sessions();
  if (operation_.argument >= sessions.size() || !sessions[operation_.argument] ||
      operation_.size >= SessionBlock::kFastSlotCount) {
    throw SessionError("a transfer names no fast slot");
  }
  context_.publisher.transfer_lock(client_, *sessions[operation_.argument], operation_.size);
  return {};
}

Status OperationExecutor::open_queue() {
  if (operation_.argument == 0 || operation_.argument >= kMaxBlockCount) {
    throw SessionError("a queue names no block");
  }
  posix::FileDescriptor descriptor = client_.take_descriptor(operation_.lock);
  if (!descriptor.is_open()) {
    return {StatusCode::io_error, "the node's process has no free file descriptor"};
  }
  if (client_.is_attached() && !posix::is_client_descriptor(descriptor.get())) {
    return {RetryCause::limit, fmt::format("the node is near its limit of {} open files",
                                           posix::get_descriptor_limit())};
  }
  Port& port =
      context_.ports.add_port(client_, client_.channel->map_block<QueueBlock>(operation_.argument));
  port.descriptor = std::move(descriptor);
  client_.queue_ports.insert(port.id);
  return write_reply(Result(port.id));
}

Status OperationExecutor::close_queue() {
  const Port& port = require_port(operation_.argument);
  if (client_.queue_ports.erase(port.id) == 0) {
    throw SessionError("close_queue names a session");
  }
  for (const PoolIndex index : client_.conversions.list_unconfirmed_locks(port.id)) {
    confirm_conversion(index);
  }
  context_.remove_port(port);
  return {};
}

Status OperationExecutor::set_label() {
  return engine_.set_label(get_transaction(), payload_,
                           operation_.has_flag(kAcknowledgeFlag) ? get_target() : EventTarget{});
}

Status OperationExecutor::query_locks() {
  if (operation_.argument > static_cast<std::uint64_t>(LockQueryType::end_prepared)) {
    throw SessionError("a lock query has an unknown type");
  }
  LockQuery query{static_cast<LockQueryType>(operation_.argument), {get_name()}};
  query.filter.is_prefix = operation_.notice_context != 0;
  if (operation_.has_flag(kTransactionFilterFlag)) {
    query.filter.transaction = {operation_.lock, operation_.transaction};
  }
  const QueryResult& result = require_port(operation_.port).get_query_results()[operation_.size] =
      std::make_shared<EncodedList<LockDetails>>();
  return engine_.query_locks(query, result, get_target());
}

QueryResultReply OperationExecutor::take_query_result() {
  auto& results = require_port(operation_.argument).get_query_results();
  const QueryResultReply reply = take_next_part(results[operation_.size]);
  if (reply.is_last) {
    results.erase(operation_.size);
  }
  return reply;
}

Status OperationExecutor::complete_recovery() {
  const auto member = static_cast<MemberId>(operation_.argument);
  INTERLOCK_RETURN_IF_ERROR(context_.recovery_handlers.complete_recovery(client_, member));
  context_.adopted_locks.record_completion(engine_, client_.lockspace);
  return {};
}

}  // namespace interlock::detail
