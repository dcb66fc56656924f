#include "requester/requester.hpp"

#include "base/status_macros.hpp"
#include "protocol/feature_gate.hpp"
#include "requester/errors.hpp"

namespace interlock {
namespace {

// The master must then confirm the request.
bool adds_persistence(const LockRecord& record, const RequestOptions& options) {
  return options.persistent && !record.is_persistent;
}

[[gnu::noinline]] Status validate_range(RangeView range, std::uint32_t protocol_version) {
  return range.is_valid()
             ? require_protocol_version(protocol_version, kRangeProtocolVersion, "range locks")
             : make_argument_error("the key range is malformed, empty or reversed");
}

Status make_range_value_error(LockId lock) {
  return make_lock_error(lock, "is a range lock, which has no value block");
}

}  // namespace

Status Requester::validate_request(const LockRequest& request) const {
  if (request.transaction != TransactionHandle::none &&
      table_.get_transactions().find_transaction(request.transaction) == 0) {
    return make_unknown_transaction_error();
  }
  if (Status status = validate_name(context_.view.lockspaces.remove_tag(request.name));
      !status.is_ok()) {
    return status;
  }
  if (!request.range.is_whole()) [[unlikely]] {
    if (Status status = validate_range(request.range, context_.view.protocol_version);
        !status.is_ok()) {
      return status;
    }
  }
  return validate_mode_and_options(request.mode, request.options);
}

Result<LockId> Requester::request_lock(const LockRequest& request) {
  if (Status status = validate_request(request); !status.is_ok()) {
    return status;
  }
  INTERLOCK_RETURN_IF_ERROR(
      quotas_.check_new_lock(context_.view.lockspaces.get_lockspace(request.name)));
  const HashedName name(request.name);
  const PoolIndex reservation = request.is_adoption || request.options.persistent ||
                                        !request.range.is_whole() ||
                                        unsent_requests_.may_conflict(name.hash, request.mode)
                                    ? 0
                                    : grants_.claim_reservation(name, request.mode);
  const LockIndex lock = reservation != 0 ? table_.get_locks().resolve_index(reservation)
                                          : table_.create_lock(request.name, request.range);
  table_.assign_lock(lock, request,
                     table_.get_transactions().find_transaction(request.transaction));
  if (request.is_adoption) {
    table_.get_request(lock).request.flags |= kAdoption | kNoWait;
  }
  const bool is_suspended = request.predecessor && try_suspend_request(lock, *request.predecessor);
  if (Status status = is_suspended ? Status() : dispatch_request(lock, name); !status.is_ok()) {
    table_.end_request(lock, false);
    link_.release_lock(lock, 0);
    return status;
  }
  if (grants_.get_reservation_count() != 0) [[unlikely]] {
    revoke_conflicting_reservations(name, request.mode);
  }
  completer_.count_request(lock);
  return table_.get_lock_id(lock);
}

PoolIndex Requester::create_unsent_adoption(LockRequest request) {
  request.options.no_wait = true;
  const PoolIndex lock = table_.create_lock(request.name, request.range);
  table_.assign_lock(lock, request,
                     table_.get_transactions().find_transaction(request.transaction));
  table_.get_request(lock).request.flags |= kAdoption;
  table_.set_request_state(lock, RequestState::admitted);
  return lock;
}

[[gnu::noinline]] void Requester::revoke_conflicting_reservations(const HashedName& name,
                                                                  Mode mode) {
  visit_modes(get_conflict_mask(mode), [&](Mode conflicting_mode) {
    if (const PoolIndex reservation = grants_.find_unclaimed_reservation(name, conflicting_mode)) {
      link_.revoke_grant(reservation);
    }
  });
}

Status Requester::dispatch_request(LockIndex lock, const HashedName& name) {
  RequestRecord& record = table_.get_request(lock);
  ModeRequest& request = record.request;
  if (grants_[lock].state == GrantState::open && !grants_.is_usable(lock, GrantKind::reservation)) {
    link_.revoke_grant(lock);
  }
  const bool is_reserved = grants_[lock].kind == GrantKind::reservation;
  const bool has_predecessor = unsent_requests_.may_conflict(name.hash, request.mode) &&
                               record.get_state() == RequestState::created &&
                               !request.has_flag(kAdoption);
  const PoolIndex delegation = is_reserved || has_predecessor ||
                                       request.has_flag(kAdoption | kPersistent) ||
                                       !table_.get_range(lock).is_whole()
                                   ? 0
                                   : grants_.find_usable_delegation(name, request.mode);
  if (!is_reserved && delegation == 0) {
    const NodeId node = routes_.find_route(name);
    const LockspaceId lockspace = table_.get_lockspace(lock);
    Admission& admission = admissions_[lockspace];
    if (record.get_state() == RequestState::created) {
      const RequestWindow& window = windows_[lockspace];
      if (window.get_unanswered_count(node) >= limits_.max_unanswered_request_count &&
          !record.was_suspended) {
        return quotas_.refuse_operation(lockspace, "max_unanswered_request_count",
                                        limits_.max_unanswered_request_count);
      }
      if (admission.get_period() && admission.try_refuse_retry(lock, name)) [[unlikely]] {
        table_.set_request_state(lock, RequestState::backlogged);
        return {};
      }
      if (window.must_wait(node) && !request.has_flag(kAdoption) && !continues_transaction(lock))
          [[unlikely]] {
        return add_to_backlog(lock, name, node);
      }
      if (has_predecessor && !try_dispatch_predecessors(lock, name)) [[unlikely]] {
        return {};
      }
    }
    table_.set_request_state(lock, RequestState::admitted);
    request.flags |= request.has_flag(kAdoption) ? 0 : predict_upgrade(request.mode);
    admission.limit_wait(lock);
    link_.send_acquire(lock, node);
    return {};
  }
  table_.set_request_state(lock, RequestState::admitted);
  if (delegation != 0) {
    link_.cover_lock(lock, delegation);
    context_.observer->handle_delegated_grant(table_.get_lock_id(delegation), name, request.mode);
  } else if (grants_[lock].state == GrantState::requested) {
    add_unsent_request(lock, name);
    return {};  // The answer to the reservation decides.
  } else {
    grants_.set_grant(lock, request.has_flag(kPersistent) ? GrantKind::provisional_mode
                                                          : GrantKind::release_right);
    table_.get_transactions().record_remote_answer(lock);
  }
  ++context_.statistics.local_grant_count;
  completer_.grant_request(lock);
  return {};
}

bool Requester::continues_transaction(PoolIndex lock) const {
  if (table_[lock].transaction == 0) {
    return false;
  }
  const TransactionRecord& transaction = table_.get_transactions()[table_[lock].transaction];
  return !transaction.granted_locks.is_empty() && transaction.has_remote_answer &&
         transaction.request_count == 1;
}

[[gnu::noinline]] Status Requester::add_to_backlog(PoolIndex lock, const HashedName& name,
                                                   NodeId node) {
  const LockspaceId lockspace = table_.get_lockspace(lock);
  RequestWindow& window = windows_[lockspace];
  if (window.is_overloaded(node) && !table_.get_request(lock).was_suspended) {
    quotas_.count_refusal(lockspace, RetryCause::master_overload);
    return make_retryable_error(RetryCause::master_overload);
  }
  window.add_to_backlog(node, name.hash, add_unsent_request(lock, name));
  table_.set_request_state(lock, RequestState::backlogged);
  return {};
}

[[gnu::noinline]] std::uint64_t Requester::add_unsent_request(PoolIndex lock,
                                                              const HashedName& name) {
  return unsent_requests_.append_request(name.hash, table_.get_lock_id(lock),
                                         table_.get_request(lock).request.mode);
}

[[gnu::noinline]] bool Requester::try_dispatch_predecessors(PoolIndex lock,
                                                            const HashedName& name) {
  unsent_requests_.mark_due(name.hash);
  dispatch_due_requests(name.hash);
  if (unsent_requests_.get_first_entry(name.hash).lock == LockId::none) {
    return true;
  }
  unsent_requests_.mark_due(name.hash, add_unsent_request(lock, name));
  table_.set_request_state(lock, RequestState::backlogged);
  return false;
}

[[gnu::noinline]] void Requester::dispatch_due_requests(std::uint64_t name_hash) {
  while (true) {
    const auto [id, is_due] = unsent_requests_.get_first_entry(name_hash);
    if (id == LockId::none) {
      return;
    }
    const PoolIndex lock = table_.find_lock(id);
    const bool is_backlogged = lock != 0 && table_.has_request(lock, RequestState::backlogged);
    const bool may_be_resent = lock != 0 && table_.has_request(lock, RequestState::admitted) &&
                               (grants_[lock].is_acquired() || link_.has_stale_binding(lock));
    if (may_be_resent || (is_backlogged && !is_due)) {
      return;
    }
    unsent_requests_.remove_first_entry(name_hash);
    if (is_backlogged && !completer_.finish_cancellation(lock)) {
      const Status status = dispatch_request(lock, HashedName(table_[lock].name.get_view()));
      INTERLOCK_CHECK(status.is_ok(), "an accepted request was refused: {}", status.get_message());
    }
  }
}

LockId Requester::add_delegated_lock(LockId delegation_id, TransactionHandle transaction,
                                     EventTarget notice_target) {
  const PoolIndex delegation = table_.find_record(delegation_id);
  INTERLOCK_CHECK(
      delegation != 0 && grants_[delegation].is(GrantKind::delegation, GrantState::open),
      "delegation={}", delegation);
  const PoolIndex lock = table_.create_lock(table_[delegation].name.get_view());
  table_.assign_lock(lock, {.mode = grants_[delegation].mode, .notice_target = notice_target},
                     table_.get_transactions().find_transaction(transaction));
  link_.cover_lock(lock, delegation);
  table_.end_request(lock, true);
  return table_.get_lock_id(lock);
}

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

void Requester::record_delegated_grants(std::string_view name, Mode mode, std::uint32_t count) {
  if (const PoolIndex delegation = grants_.find_usable_delegation(HashedName(name), mode)) {
    grants_.mark_used(delegation);
  }
  completer_.record_local_grants(name, count);
}

RequestFlags Requester::predict_upgrade(Mode mode) {
  const bool is_expected = policy_.is_local_upgrade_enabled && is_shared_mode(mode) &&
                           !context_.is_demoted() && upgrade_predictor_.take_credit(mode);
  return is_expected ? kUpgradeExpected : 0;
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
  if (table_[lock].has_deferred_down_conversion) {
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

Result<bool> Requester::cancel_request(LockId id) {
  const PoolIndex lock = table_.find_lock(id);
  return lock != 0 ? Result(completer_.cancel_request(lock)) : make_unknown_lock_error(id);
}

Status Requester::end_acknowledgement(LockId id) {
  const PoolIndex lock = table_.find_lock(id);
  if (lock == 0) {
    return make_unknown_lock_error(id);
  }
  if (table_[lock].request != 0 && completer_.awaits_acknowledgement(lock)) {
    const bool can_fail =
        table_.get_request(lock).request.has_flag(kPersistent) && !table_[lock].is_persistent;
    can_fail ? completer_.fail_request(lock, StatusCode::cancelled)
             : completer_.grant_held_mode(lock);
  }
  return {};
}

Status Requester::remove_persistence(LockId id) {
  const PoolIndex lock = table_.find_lock(id);
  if (lock == 0) {
    return make_unknown_lock_error(id);
  }
  if (!table_.is_prepared(lock)) {
    table_.set_persistence(lock, false);
    link_.get_publisher().update_mode(lock);
  }
  return {};
}

Status Requester::set_deferred_down_conversion(LockId id, bool has_deferred_down_conversion) {
  const PoolIndex lock = table_.find_lock(id);
  if (lock == 0) {
    return make_unknown_lock_error(id);
  }
  table_.set_deferred_down_conversion(lock, has_deferred_down_conversion);
  return {};
}

Status Requester::prepare_release(LockId id) {
  if (const PoolIndex lock = table_.find_lock(id)) {
    if (table_[lock].request != 0) {
      completer_.fail_request(lock, StatusCode::cancelled);  // Also ends an acknowledgement's wait.
    }
    if (table_.find_lock(id) != 0) {  // A lock that was never granted has ended with its request.
      table_.set_attachment(lock, 0);
    }
  }
  return set_deferred_down_conversion(id, true);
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

Status Requester::release_lock(LockId id, const ReleaseOptions& options, EventTarget target) {
  const LockIndex lock = table_.find_lock(id);
  if (lock == 0 || link_.get_publisher().is_orphan(lock)) {
    return make_unknown_lock_error(id);
  }
  const PoolIndex acknowledgement = acknowledgements_.create_record(options, target, id);
  completer_.release_lock(lock, options, acknowledgement);
  acknowledgements_.finish_part(acknowledgement);
  return {};
}

Result<ValueBlock> Requester::get_value(LockId id) const {
  const PoolIndex lock = table_.find_lock(id);
  if (lock == 0 || !table_[lock].held_mode) {
    return lock == 0 ? make_unknown_lock_error(id) : make_lock_error(id, "has not been granted");
  }
  if (!table_.get_range(lock).is_whole()) {
    return make_range_value_error(id);
  }
  return make_value_block(table_.get_latest_value(lock));
}

Status Requester::set_value(LockId id, std::string_view bytes) {
  const PoolIndex lock = table_.find_lock(id);
  if (lock == 0) {
    return make_unknown_lock_error(id);
  }
  if (!table_.get_range(lock).is_whole()) {
    return make_range_value_error(id);
  }
  if (!can_write_value(table_[lock].held_mode.value_or(Mode::NL))) {
    return make_lock_error(id, "must hold PW or EX to write the value block");
  }
  if (Status status = validate_value(bytes); !status.is_ok()) {
    return status;
  }
  if (const std::optional<PageStamp> stamp = find_page_stamp(table_.get_latest_value(lock))) {
    table_.stage_value(lock, make_stamped_value(*stamp, make_value_block(bytes)).get_field());
  } else {
    table_.stage_value(lock, bytes);
  }
  return {};
}

Result<FencingToken> Requester::get_fencing_token(LockId id) const {
  const PoolIndex lock = table_.find_lock(id);
  if (lock == 0) {
    return make_unknown_lock_error(id);
  }
  const FencingToken token = table_.get_fencing_token(lock);
  return token != 0 ? Result(token)
                    : make_lock_error(id, "must hold PW or EX to have a fencing token");
}

Status Requester::prefetch_lock(std::string_view name_bytes, Mode mode) {
  if (Status status = validate_request({.name = name_bytes, .mode = mode}); !status.is_ok()) {
    return status;
  }
  const HashedName name(name_bytes);
  const NodeId node = routes_.find_route(name);
  if (!routes_.needs_round_trip(name) ||
      windows_[context_.view.lockspaces.get_lockspace(name_bytes)].must_wait(node) ||
      unsent_requests_.may_conflict(name.hash, mode) ||
      grants_.find_usable_delegation(name, mode) != 0) {
    return {};
  }
  if (const PoolIndex lock = grants_.create_lock(GrantKind::reservation, name, mode)) {
    link_.send_acquire(lock, node);
    // Two for each new reservation, so that a busy pipeline leaves none to the timer.
    for (int count = 0; count < 2; ++count) {
      if (const PoolIndex claimed_lock = grants_.take_early_confirmation()) {
        link_.revoke_grant(claimed_lock);
      }
    }
  }
  return {};
}

Status Requester::prefetch_release(LockId id) {
  const PoolIndex lock = table_.find_lock(id);
  if (lock == 0) {
    return make_unknown_lock_error(id);
  }
  link_.request_release_right(lock);
  return {};
}

MonotonicTime Requester::get_next_deadline() const {
  if (transactions_.has_background_work() || notifier_.has_pending_notices() ||
      completer_.can_deliver_grants() || unsent_requests_.has_changed_names() ||
      has_due_sequence()) {
    return context_.now;
  }
  MonotonicTime deadline =
      std::min({table_.get_next_timeout(), grants_.get_next_deadline(), link_.get_next_deadline()});
  admissions_.visit_values([&](const Admission& admission) {
    deadline = std::min(deadline, admission.get_next_deadline());
  });
  windows_.visit_values([&](const RequestWindow& window) {
    deadline = window.can_admit() ? context_.now : deadline;
  });
  return deadline;
}

void Requester::run_timers() {
  constexpr std::uint32_t kMaxTimeoutCount = 1024;  // Per call, so that other work is not stalled.
  link_.get_release_delay().send_aged_messages();
  completer_.deliver_grants();
  notifier_.deliver_pending_notices();
  for (std::uint32_t count = 0;
       count < kMaxTimeoutCount && table_.get_next_timeout() <= context_.now; ++count) {
    completer_.fail_request(table_.get_next_timeout_lock(), StatusCode::timeout);
  }
  admissions_.visit_values([](Admission& admission) { admission.run_timers(); });
  for (const std::uint64_t name_hash : unsent_requests_.take_changed_names()) {
    dispatch_due_requests(name_hash);
  }
  windows_.visit_values([this](RequestWindow& window) {
    window.admit_backlogs([this](std::uint64_t name_hash, std::uint64_t number) {
      unsent_requests_.mark_due(name_hash, number);
      dispatch_due_requests(name_hash);
    });
  });
  if (transactions_.has_background_work()) {
    transactions_.run_slice();
  }
  for (std::uint32_t count = 0;
       count < context_.slice_size && grants_.get_next_deadline() <= context_.now; ++count) {
    if (const PoolIndex lock = grants_.take_expired()) {
      link_.revoke_grant(lock);
    }
  }
}

void Requester::begin_rebuild() {
  link_.install_view();
  answer_handler_.install_view();
  // The new master of a name may grant before it has the resent requests of its former master.
  const IndexList<RequestRecord>& requests = table_.get_unqueued_requests();
  std::vector<PoolIndex> locks;
  requests.visit_all(table_.get_requests(), [&](PoolIndex request) {
    const PoolIndex lock = table_.get_requests()[request].lock;
    if (const MemberId master = table_[lock].binding.get_master();
        master != MemberId::none && get_node(master) == context_.get_local_node() &&
        !context_.is_serving(master)) {
      locks.push_back(lock);
    }
  });
  for (auto lock = locks.rbegin(); lock != locks.rend(); ++lock) {
    unsent_requests_.prepend_request(HashedName(table_[*lock].name.get_view()).hash,
                                     table_.get_lock_id(*lock),
                                     table_.get_request(*lock).request.mode);
  }
}

void Requester::stop_requests() {
  context_.outbox.stop_holding(context_.view.nodes);
  table_.get_requests().visit_all([this](PoolIndex request) {
    completer_.report_failure(table_.get_requests()[request].lock, StatusCode::fenced);
  });
  acknowledgements_.fail_older(kNever, StatusCode::fenced);
}

bool Requester::holds_write_lock() const {
  return link_.get_publisher().has_logged_locks() || table_.has_owned_write_lock();
}

bool Requester::has_writing_client() const {
  if (!link_.get_publisher().has_logged_locks()) {  // Then no lock is an orphan.
    return table_.has_owned_write_lock();
  }
  bool has_writer = false;
  table_.get_locks().visit_all([&](PoolIndex lock) {
    has_writer = has_writer || (is_at_least(table_[lock].held_mode.value_or(Mode::NL), Mode::CW) &&
                                table_.is_owned(lock) && !link_.get_publisher().is_orphan(lock));
  });
  return has_writer;
}

void Requester::trim_memory(TrimBudget& budget) {
  table_.trim_memory(budget);
  acknowledgements_.trim_memory(budget);
  grants_.trim_memory(budget);
  unsent_requests_.trim_memory();
  link_.get_publisher().trim_memory();
}

}  // namespace interlock
