// The part of Requester that changes the mode of a held lock.
#include "base/status_macros.hpp"
#include "requester/errors.hpp"
#include "requester/requester.hpp"

namespace interlock {
namespace {

// The master must then confirm the request.
bool adds_persistence(const LockRecord& record, const RequestOptions& options) {
  return options.persistent && !record.is_persistent;
}

}  // namespace

bool Requester::try_share_upgrade_right(LockId id) {
  const PoolIndex lock = table_.find_lock(id);
  return lock != 0 && table_[lock].request == 0 &&
         is_shared_mode(table_[lock].held_mode.value_or(Mode::NL)) &&
         grants_.try_share_upgrade_right(lock);
}

Mode Requester::add_upgrade(LockId id, Mode mode) {
  const PoolIndex lock = table_.find_record(id);
  INTERLOCK_CHECK(grants_[lock].is(GrantKind::upgrade_right, GrantState::open), "lock={}", lock);
  const Mode prior_mode = table_[lock].held_mode.value_or(Mode::NL);
  completer_.count_request(lock);
  upgrade_predictor_.record_upgrade(prior_mode);
  table_.set_held_mode(lock, mode);
  completer_.report_local_conversion(lock, {});
  return prior_mode;
}

Result<LockId> Requester::find_strongest_lock(TransactionHandle handle, std::string_view name,
                                              RangeView range) {
  const PoolIndex transaction = table_.get_transactions().find_transaction(handle);
  if (transaction == 0) {
    return make_unknown_transaction_error();
  }
  PoolIndex lock = 0;
  do {
    lock = table_.get_transactions().find_strongest_lock(transaction, name, range);
  } while (lock != 0 && completer_.finish_cancellation(lock));
  return lock != 0 ? table_.get_lock_id(lock) : LockId::none;
}

Result<HoldResult> Requester::request_at_least(const LockRequest& request) {
  if (Status status = validate_request(request); !status.is_ok()) {
    return status;
  }
  if (request.options.adopt_orphan) {
    return make_adoption_error();
  }
  const Result<LockId> strongest =
      find_strongest_lock(request.transaction, request.name, request.range);
  if (!strongest.is_ok()) {
    return strongest.get_status();
  }
  const PoolIndex lock = table_.find_lock(*strongest);
  if (lock == 0) {
    const Result<LockId> id = request_lock(request);
    return id.is_ok() ? Result(HoldResult{.lock = *id}) : id.get_status();
  }
  grants_.collect_upgrade(lock);
  const HoldResult result{table_.get_lock_id(lock), table_[lock].held_mode};
  if (table_[lock].has_deferred_down_conversion ||
      (request.options.persistent && link_.get_publisher().is_provisional(result.lock))) {
    return make_pending_request_error(result.lock);
  }
  const Mode mode = combine_modes(result.prior_mode.value_or(Mode::NL), request.mode);
  if (mode == result.prior_mode && table_[lock].request == 0 && context_.is_lease_valid() &&
      !adds_persistence(table_[lock], request.options)) {
    context_.emit_event(request.target, {.type = EventType::granted,
                                         .mode = mode,
                                         .lock = result.lock,
                                         .fencing_token = table_.get_fencing_token(lock)});
    return result;
  }
  Status status = request_conversion(result.lock, mode, request.options, request.target);
  return status.is_ok() ? Result(result) : std::move(status);
}

[[gnu::flatten, gnu::noinline]] Status Requester::request_conversion(LockId id, Mode mode,
                                                                     const RequestOptions& options,
                                                                     EventTarget target) {
  const LockIndex lock = table_.find_lock(id);
  if (lock == 0 || link_.get_publisher().is_orphan(lock)) {
    return make_unknown_lock_error(id);
  }
  if (Status status = validate_mode_and_options(mode, options); !status.is_ok()) {
    return status;
  }
  if (options.adopt_orphan) {
    return make_adoption_error();
  }
  if (options.persistent && link_.get_publisher().is_provisional(id)) [[unlikely]] {
    return make_pending_request_error(id);
  }
  grants_.collect_upgrade(lock);
  if (table_[lock].request != 0 &&
      !(table_[lock].held_mode && completer_.finish_cancellation(lock))) {
    if (!table_.get_request(lock).request.has_flag(kBehindWrites) ||
        !is_at_least(table_[lock].held_mode.value_or(Mode::NL), mode)) {
      return make_pending_request_error(id);
    }
    convert_down_before_request(lock, mode);
    return {};
  }
  if (const Mode held_mode = table_[lock].held_mode.value_or(Mode::NL);
      adds_persistence(table_[lock], options) && mode != held_mode &&
      is_at_least(held_mode, mode)) {
    return make_persistence_error(id);
  }
  if (is_at_least(table_[lock].held_mode.value_or(Mode::NL), mode)) {
    begin_conversion(lock);
    convert_down(lock, mode, options, target);
  } else {
    INTERLOCK_RETURN_IF_ERROR(quotas_.check_new_request(table_.get_lockspace(lock)));
    begin_conversion(lock);
    convert_up(lock, mode, options, target);
  }
  return {};
}

void Requester::begin_conversion(PoolIndex lock) {
  completer_.count_request(lock);
  if (table_[lock].binding.get_state() == Binding::covered) {
    notifier_.notify_covered_lock(lock);
    link_.split_lock(lock);
  }
}

Status Requester::request_conversion_behind_writes(LockId id, Mode mode,
                                                   const RequestOptions& options,
                                                   EventTarget target) {
  const PoolIndex lock = table_.find_lock(id);
  if (lock == 0 || !table_[lock].has_deferred_down_conversion) {
    return make_unknown_lock_error(id);
  }
  if (Status status = validate_mode_and_options(mode, options); !status.is_ok()) {
    return status;
  }
  if (options.adopt_orphan || table_[lock].request != 0) {
    return options.adopt_orphan ? make_adoption_error() : make_pending_request_error(id);
  }
  INTERLOCK_RETURN_IF_ERROR(quotas_.check_new_request(table_.get_lockspace(lock)));
  grants_.collect_upgrade(lock);
  begin_conversion(lock);
  table_.begin_request(lock, mode, options, target).request.flags |= kBehindWrites;
  table_.set_request_state(lock, RequestState::admitted);
  link_.send_update(lock);
  return {};
}

[[gnu::noinline]] void Requester::convert_down_before_request(PoolIndex lock, Mode mode) {
  completer_.count_request(lock);
  if (table_[lock].held_mode != mode) {
    table_.commit_staged_value(lock);
    table_.set_held_mode(lock, mode);
  }
  completer_.report_local_conversion(lock, {});
  if (!table_[lock].has_deferred_down_conversion) {
    table_.get_request(lock).request.flags &= ~kBehindWrites;
  }
  link_.send_update(lock);
}

Status Requester::revert_conversion(LockId id, Mode mode, const RequestOptions& options,
                                    EventTarget target) {
  const PoolIndex lock = table_.find_lock(id);
  if (lock == 0 || !table_.get_extension(lock).has_staged_value || !can_write_value(mode)) {
    return request_conversion(id, mode, options, target);
  }
  table_.set_staged_flag(lock, false);
  Status status = request_conversion(id, mode, options, target);
  table_.set_staged_flag(lock, true);
  return status;
}

void Requester::convert_up(PoolIndex lock, Mode mode, const RequestOptions& options,
                           EventTarget target) {
  upgrade_predictor_.record_upgrade(table_[lock].held_mode.value_or(Mode::NL));
  if (grants_.is_usable(lock, GrantKind::upgrade_right) &&
      !adds_persistence(table_[lock], options)) {
    if (table_[lock].held_mode == Mode::PW) {
      table_.set_fencing_token(lock, table_.get_stored_token(lock) + 1);  // The master reserved it.
    }
    table_.set_held_mode(lock, completer_.choose_granted_mode(lock, mode));
    completer_.report_local_conversion(lock, target);
    return;
  }
  table_.begin_request(lock, mode, options, target).request.flags |= predict_upgrade(mode);
  table_.set_request_state(lock, RequestState::admitted);
  admissions_[table_.get_lockspace(lock)].limit_wait(lock);
  link_.send_update(lock);
}

// The new mode takes effect at once. The grant waits for the master only if the caller asked for
// that, if it must read the value block, or if the lease has lapsed.
void Requester::convert_down(PoolIndex lock, Mode mode, const RequestOptions& options,
                             EventTarget target) {
  const bool needs_fresh_value = table_[lock].held_mode <= Mode::CR;
  const bool has_lowered_mode = table_[lock].held_mode != mode;
  if (has_lowered_mode) {
    table_.commit_staged_value(lock);
    table_.set_held_mode(lock, mode);
  }
  const bool awaits_lease = target.queue != 0 && !context_.is_lease_valid();
  if (options.acknowledge || needs_fresh_value || awaits_lease ||
      adds_persistence(table_[lock], options)) {
    RequestRecord& request = table_.begin_request(lock, mode, options, target);
    request.needs_fresh_value = needs_fresh_value;
    request.has_lowered_mode = has_lowered_mode;
    request.needs_acknowledgement = options.acknowledge;
    table_.set_request_state(lock, RequestState::admitted);
  } else {
    completer_.report_local_conversion(lock, target);
  }
  link_.send_update(lock);
}

Result<bool> Requester::prepare_rollback(LockId id, Mode mode, bool invalidate_value) {
  static_cast<void>(cancel_request(id));
  const PoolIndex lock = table_.find_lock(id);
  const Mode held_mode = lock != 0 ? table_[lock].held_mode.value_or(mode) : mode;
  if (held_mode == mode || !is_at_least(held_mode, mode)) {
    return false;
  }
  if (table_[lock].request != 0) {
    completer_.fail_request(lock, StatusCode::cancelled);  // It only awaits an acknowledgement.
  }
  if (invalidate_value && can_write_value(held_mode)) {
    table_.stage_value(lock, std::nullopt);
  }
  return true;
}

Status Requester::restore_mode(LockId id, Mode mode) {
  if (*prepare_rollback(id, mode, /*invalidate_value=*/false)) {
    const PoolIndex lock = table_.find_lock(id);
    if (!can_write_value(mode)) {
      table_.commit_staged_value(lock);
    }
    table_.set_held_mode(lock, mode);
    link_.send_update(lock);
  }
  return set_deferred_down_conversion(id, false);
}

}  // namespace interlock
