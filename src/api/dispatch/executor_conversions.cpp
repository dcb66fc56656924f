// The operations of OperationExecutor that change the mode of an existing lock.
#include "base/status_macros.hpp"
#include "dispatch/operation_executor.hpp"
#include "lock/mode.hpp"
#include "protocol/validation.hpp"

namespace interlock::detail {

namespace {

// Whether `conversion` takes effect with its call.
bool is_local_conversion(const Conversion& conversion) {
  return is_at_least(conversion.prior_mode, conversion.mode) && !conversion.adds_persistence;
}

Status make_cancellation_error() { return {StatusCode::cancelled, "the request was cancelled"}; }

}  // namespace

// A client submits a conversion only if no earlier request of the lock can still raise its mode.
// So nothing here refuses a down-conversion, which the client may already have reported as granted.
Status OperationExecutor::convert_lock() {
  if (was_deferred_) {
    return resume_conversion();
  }
  HandleBinding* const binding = client_.find_binding(operation_.lock, BindingType::lock);
  if (binding == nullptr || binding->has_deferred_end) {
    return {StatusCode::cancelled, "the lock was released"};
  }
  const PoolIndex index = get_handle_index(operation_.lock);
  context_.upgrades.revoke_offer(BindingKey{client_.id, index}.encode());
  context_.grant_data.deliver_held_grant({client_.id, index});
  client_.conversions.pack_ended_conversions(engine_);
  if (operation_.has_flag(kPersistentFlag) &&
      engine_.has_provisional_persistence(binding->get_lock(engine_))) [[unlikely]] {
    return make_pending_request_error(LockId{operation_.lock});
  }
  Conversion& conversion = client_.conversions.find_or_add_conversion(index);
  confirm_conversion(index);  // The client has not withdrawn that grant, so it has received it.
  complete_conversion(*binding, conversion);
  const LockRecord& record = engine_.get_lock_record(binding->get_lock(engine_));
  if (record.request != 0) {
    return make_pending_request_error(LockId{operation_.lock});
  }
  if (client_.is_revoked && (!is_at_least(get_application_mode(index), operation_.mode) ||
                             (operation_.has_flag(kPersistentFlag) && !record.is_persistent)))
      [[unlikely]] {
    return check_user();
  }
  if (context_.is_refusing_locks() && !binding->has_transaction && operation_.mode != Mode::NL &&
      get_application_mode(index) == Mode::NL) [[unlikely]] {
    context_.active_sessions.count_not_member_refusal(client_);
    return {RetryCause::not_member, "the node is quiesced; use another node"};
  }
  conversion = {.number = operation_.notice_context,
                .mode = operation_.mode,
                .prior_mode = get_application_mode(index),
                .is_hold = operation_.has_flag(kHoldFlag),
                .adds_persistence = operation_.has_flag(kPersistentFlag) && !record.is_persistent,
                .port = operation_.port,
                .deferred_count = conversion.deferred_count};
  if (operation_.has_flag(kHoldFlag) && conversion.mode == conversion.prior_mode &&
      !conversion.adds_persistence && conversion.mode > Mode::CR) {
    context_.route_events();  // The lock's earlier events come first.
    context_.ports.push_event(
        get_target(), {.type = EventType::granted,
                       .mode = operation_.mode,
                       .fencing_token = engine_.get_stored_token(binding->get_lock(engine_))});
    return {};
  }
  if (operation_.has_flag(kInvalidateValueFlag)) {
    static_cast<void>(engine_.prepare_rollback(binding->get_lock(engine_), operation_.mode,
                                               /*invalidate_value=*/true));
  }
  // A try-lock takes no position, so it waits in the WriteBarrier.
  if (const RequestOptions options = operation_.get_request_options();
      binding->has_deferred_conversion && !is_at_least(conversion.prior_mode, conversion.mode) &&
      !options.no_wait && options.timeout != Duration::zero()) [[unlikely]] {
    client_.raise_max_mode(*binding, operation_.mode);
    return engine_.request_conversion_behind_writes(binding->get_lock(engine_), operation_.mode,
                                                    options, get_target());
  }
  return defer_conversion(*binding, conversion) ? Status() : start_conversion(*binding);
}

Status OperationExecutor::resume_conversion() {
  HandleBinding* const binding = client_.find_binding(operation_.lock, BindingType::lock);
  Conversion* const conversion =
      client_.conversions.find_conversion(get_handle_index(operation_.lock));
  if (binding == nullptr || conversion == nullptr || conversion->deferred_count == 0) {
    return {StatusCode::cancelled, "the lock was released"};
  }
  if (const Duration timeout(operation_.argument); timeout > Duration::zero()) {
    const Duration delay = context_.now - std::bit_cast<MonotonicTime>(operation_.size);
    operation_.argument = std::max(timeout - delay, Duration(1)).count();
  }
  end_deferral(*binding, *conversion);
  static_cast<void>(engine_.end_acknowledgement(binding->get_lock(engine_)));
  return start_conversion(*binding);
}

Status OperationExecutor::start_conversion(HandleBinding& binding) {
  client_.raise_max_mode(binding, operation_.mode);
  if (operation_.has_flag(kRevertFlag)) [[unlikely]] {
    return engine_.revert_conversion(binding.get_lock(engine_), operation_.mode,
                                     operation_.get_request_options(), get_target());
  }
  return engine_.request_conversion(binding.get_lock(engine_), operation_.mode,
                                    operation_.get_request_options(), get_target());
}

bool OperationExecutor::defer_conversion(HandleBinding& binding, Conversion& conversion) {
  conversion.deferred_operation =
      defer_behind_writes(binding, operation_.has_flag(kDurableFlag) ||
                                       (is_at_least(conversion.prior_mode, Mode::CW) &&
                                        !is_at_least(conversion.mode, conversion.prior_mode)));
  if (conversion.deferred_operation == nullptr) [[likely]] {
    return false;
  }
  ++conversion.deferred_count;
  binding.has_deferred_conversion = true;
  defer_transaction_end(binding);
  static_cast<void>(engine_.set_deferred_down_conversion(binding.get_lock(engine_), true));
  return true;
}

void OperationExecutor::defer_transaction_end(const HandleBinding& binding) {
  if (const PoolIndex transaction = client_.conversions.get_transaction(binding);
      client_.bindings.contains(transaction) &&
      client_.bindings[transaction].type == BindingType::transaction) {
    client_.bindings[transaction].has_deferred_conversion = true;
  }
}

void OperationExecutor::end_deferral(HandleBinding& binding, Conversion& conversion) {
  if (conversion.deferred_operation == &operation_) {
    conversion.deferred_operation = nullptr;
  }
  binding.has_deferred_conversion = --conversion.deferred_count != 0;
  static_cast<void>(engine_.set_deferred_down_conversion(
      binding.get_lock(engine_), binding.has_deferred_conversion || binding.has_deferred_end));
}

void OperationExecutor::complete_deferred_conversion(const Status& failure) {
  const PoolIndex index = get_handle_index(operation_.lock);
  Conversion* const conversion = client_.conversions.find_conversion(index);
  if (conversion == nullptr || conversion->deferred_operation != &operation_) {
    report_outcome(failure);  // The lock has ended, or this conversion has had its outcome.
  } else if (HandleBinding& binding = client_.bindings[index]; is_local_conversion(*conversion)) {
    context_.ports.push_event(
        get_target(), {.type = EventType::granted,
                       .status = operation_.has_flag(kAcknowledgeFlag) ? StatusCode::unacknowledged
                                                                       : StatusCode::ok,
                       .mode = operation_.mode,
                       .fencing_token = engine_.get_stored_token(binding.get_lock(engine_))});
  } else {
    report_outcome(failure);
    end_deferral(binding, *conversion);
    operation_.lock = 0;
  }
  operation_.port = 0;
  operation_.set_flag(kAcknowledgeFlag, false);
}

void OperationExecutor::complete_conversion(const HandleBinding& binding,
                                            const Conversion& conversion) {
  if (conversion.deferred_operation != nullptr) {
    OperationExecutor(context_, client_, *conversion.deferred_operation)
        .complete_deferred_conversion(make_cancellation_error());
  }
  if (engine_.has_request(binding.get_lock(engine_))) {
    static_cast<void>(engine_.end_acknowledgement(binding.get_lock(engine_)));
  }
}

bool OperationExecutor::cancel_deferred_conversions(const HandleBinding* binding) {
  if (binding == nullptr || !client_.write_barrier.has_writes(WriteBarrier::kAllQueues) ||
      (!binding->has_deferred_conversion && operation_.type != OperationType::cancel_requests))
      [[likely]] {
    return false;
  }
  bool had_conversion = false;
  const auto cancel_conversion = [&](Handle lock) {
    const Conversion* const conversion =
        client_.conversions.find_conversion(get_handle_index(lock));
    if (conversion != nullptr && conversion->deferred_operation != nullptr &&
        !is_at_least(conversion->prior_mode, conversion->mode)) {
      complete_conversion(client_.bindings[get_handle_index(lock)], *conversion);
      had_conversion = true;
    }
  };
  if (binding->type == BindingType::lock) {
    cancel_conversion(operation_.lock);
    return had_conversion;
  }
  // The end of a transaction leaves the requests of its attached locks.
  client_.write_barrier.visit_operations([&](const Operation& deferred) {
    const HandleBinding* const lock = client_.find_binding(deferred.lock, BindingType::lock);
    if (deferred.type != OperationType::convert || lock == nullptr) {
      return;
    }
    const LockRecord& record = engine_.get_lock_record(lock->get_lock(engine_));
    if (record.transaction == get_record_index(binding->get_transaction()) &&
        (!record.is_attached || operation_.type == OperationType::cancel_requests)) {
      cancel_conversion(deferred.lock);
    }
  });
  return had_conversion;
}

Mode OperationExecutor::get_application_mode(PoolIndex index) {
  const HandleBinding& binding = client_.bindings[index];
  if (!binding.has_deferred_conversion) [[likely]] {
    return engine_.get_held_mode(binding.get_lock(engine_)).value_or(Mode::NL);
  }
  const Conversion& conversion = *client_.conversions.find_conversion(index);
  return is_local_conversion(conversion) ? conversion.mode : conversion.prior_mode;
}

Result<LockStateReply> OperationExecutor::get_lock_state() {
  if (operation_.lock == 0 && operation_.transaction != 0) {
    const auto entry = client_.prepared_savepoints.find(get_handle_index(operation_.transaction));
    const bool has_savepoint =
        entry != client_.prepared_savepoints.end() && entry->second.first == operation_.transaction;
    return LockStateReply{.is_persistent =
                              engine_.is_prepared(get_transaction()) &&
                              operation_.argument <= (has_savepoint ? entry->second.second : 0)};
  }
  if (get_lock() == LockId::none) {
    return make_unknown_lock_error(LockId{operation_.lock});
  }
  const PoolIndex index = get_handle_index(operation_.lock);
  const Conversion* const conversion = client_.conversions.find_conversion(index);
  const bool is_deferred = conversion != nullptr && conversion->deferred_operation != nullptr &&
                           !is_local_conversion(*conversion);
  const LockRecord& record = engine_.get_lock_record(get_lock());
  return LockStateReply{engine_.get_stored_token(get_lock()), get_application_mode(index),
                        record.is_persistent && !engine_.has_provisional_persistence(get_lock()),
                        record.request != 0 || is_deferred};
}

// No write depends on a mode that the application has not received, so this needs no barrier.
void OperationExecutor::withdraw_conversion() {
  const HandleBinding* const binding = client_.find_binding(operation_.lock, BindingType::lock);
  Conversion* const conversion =
      client_.conversions.find_conversion(get_handle_index(operation_.lock));
  if (binding == nullptr || binding->has_deferred_end || conversion == nullptr) {
    return;
  }
  if (operation_.size != 0) {
    static_cast<void>(engine_.remove_persistence(binding->get_lock(engine_)));
    return;
  }
  if (conversion->number != operation_.argument) {
    return;
  }
  complete_conversion(*binding, *conversion);
  if (binding->has_deferred_conversion) {
    static_cast<void>(engine_.cancel_request(binding->get_lock(engine_)));
    return;  // The conversion cannot have been granted.
  }
  conversion->needs_confirmation = false;
  if (conversion->adds_persistence) {
    static_cast<void>(engine_.remove_persistence(binding->get_lock(engine_)));
  }
  if (!is_at_least(conversion->prior_mode, conversion->mode)) {
    static_cast<void>(engine_.restore_mode(binding->get_lock(engine_), conversion->prior_mode));
  }
}

// The application has held CW until now, so the writes since its request count too.
void OperationExecutor::confirm_conversion(PoolIndex index) {
  Conversion* const conversion = client_.conversions.find_conversion(index);
  if (conversion == nullptr || !std::exchange(conversion->needs_confirmation, false) ||
      client_.bindings[index].has_deferred_end) {
    return;
  }
  HandleBinding& binding = client_.bindings[index];
  Operation down_conversion{.type = OperationType::convert,
                            .mode = conversion->mode,
                            .flags = kSiblingWritesFlag,
                            .lock = make_handle(binding.generation, index)};
  if (!OperationExecutor(context_, client_, down_conversion)
           .defer_conversion(binding, *conversion)) {
    static_cast<void>(engine_.restore_mode(binding.get_lock(engine_), conversion->mode));
  }
  conversion->prior_mode = Mode::PW;
}

}  // namespace interlock::detail
