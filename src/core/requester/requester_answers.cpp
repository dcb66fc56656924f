// The requester's handling of masters' answers, notices and recalls.
#include "requester/requester.hpp"

namespace interlock {

PoolIndex Requester::accept_answer(MemberId sender, MasterHandle handle, LockId id,
                                   std::uint32_t attempt) {
  const PoolIndex lock = table_.find_record(id);
  const bool is_current = lock != 0 && link_.bind_lock(lock, sender, handle) &&
                          table_[lock].request != 0 &&
                          table_.get_request(lock).request.attempt == attempt;
  if (!is_current) {
    return 0;
  }
  record_admission(lock, sender);
  return lock;
}

void Requester::record_admission(PoolIndex lock, MemberId master) {
  if (table_[lock].transaction != 0 && master != context_.self) {
    table_.get_transaction(table_[lock].transaction).is_admitted = true;
  }
}

void Requester::handle(MemberId sender, const GrantedMessage& message) {
  const PoolIndex lock = accept_answer(sender, message.handle, message.lock, message.attempt);
  if (lock == 0) {
    return;
  }
  LockRecord& record = table_[lock];
  const Mode mode = table_.get_request(lock).request.mode;
  table_.get_values().assign(record.value, message.value);
  if (record.is_delegation() || record.prefetch == Prefetch::reserved) {
    table_.end_request(lock);
    table_.set_held_mode(lock, mode);
  } else {
    accept_grant(lock, message);
  }
  if ((message.flags & kDelegationOffered) != 0 && context_.is_lease_valid()) {
    request_delegation(HashedName(record.name.get_view()), mode);
  }
}

void Requester::accept_grant(PoolIndex lock, const GrantedMessage& message) {
  RequestRecord& request = table_.get_request(lock);
  const bool is_claim = request.request.has_flag(kReservation);
  request.blocked_modes = message.blocked_modes;
  request.needs_fresh_value = false;
  if (!context_.is_lease_valid()) {
    table_.set_waiting(lock, false);
    request.is_withheld = true;
    // A recall could not be answered meanwhile, so an upgrade right is returned with the grant.
    request.needs_update_after_grant =
        is_claim || (message.flags & (kProvisional | kUpgradable)) != 0;
    withheld_grants_.push_back(message.lock);
    return;
  }
  request.needs_update_after_grant = (message.flags & kProvisional) != 0;
  table_[lock].is_upgradable = (message.flags & kUpgradable) != 0;
  if (is_claim) {
    delay_confirmation(lock);
  }
  deliver_grant(lock);
}

void Requester::deliver_grant(PoolIndex lock) {
  const RequestRecord request = table_.get_request(lock);
  table_.end_request(lock);
  table_.set_held_mode(lock, request.request.mode);
  monitor_.record_grant(context_.now - request.start_time);
  if (const PoolIndex transaction = table_[lock].transaction) {
    table_.get_transaction(transaction).is_stalled =
        gate_.is_stalled_by_rebuild(request.start_time);
  }
  report_grant(lock, request.request.mode, request.target);
  if (request.needs_update_after_grant) {
    link_.send_update(lock);
  }
  visit_modes(request.blocked_modes & kAllModesMask,
              [&](Mode mode) { deliver_notice(lock, mode); });
}

void Requester::deliver_withheld_grants() {
  for (std::uint32_t count = 0;
       count < context_.slice_size && !withheld_grants_.empty() && context_.is_lease_valid();
       ++count) {
    const PoolIndex lock = table_.find_record(withheld_grants_.front());
    withheld_grants_.pop_front();
    if (lock != 0 && table_[lock].request != 0 && table_.get_request(lock).is_withheld) {
      deliver_grant(lock);
    }
  }
}

void Requester::handle(MemberId sender, const QueuedMessage& message) {
  const PoolIndex lock = accept_answer(sender, message.handle, message.lock, message.attempt);
  if (lock == 0) {
    return;
  }
  RequestRecord& request = table_.get_request(lock);
  const bool is_new_wait = request.sequence == 0;
  request.is_queued_event_pending |= is_new_wait;
  const bool is_resource_frozen = message.first_waiter_sequence == 0;
  if (!is_resource_frozen || are_departures_expired_) {
    report_queued(lock);
  }
  request.sequence = message.sequence;
  highest_sequence_ = std::max(highest_sequence_, message.sequence);
  request.first_waiter_sequence = message.first_waiter_sequence;
  table_.set_waiting(lock, true);
  if (is_new_wait && !request.is_plain_wait && gate_.must_wait(request.target.queue)) [[unlikely]] {
    gate_.record_chained_wait(request.target.queue);
  }
}

void Requester::handle(MemberId /*sender*/, const RefusedMessage& message) {
  const PoolIndex lock = table_.find_record(message.lock);
  if (lock == 0) {
    return;
  }
  LockRecord& record = table_[lock];
  if (record.is_released) {
    if (record.binding == Binding::routed) {
      link_.finish_release(lock);
    }
    return;
  }
  if (record.request == 0 || table_.get_request(lock).request.attempt != message.attempt) {
    return;
  }
  if (message.is_retryable) {
    fail_request(lock, StatusCode::retryable);
    return;
  }
  if (record.held_mode) {
    report_failure(lock, StatusCode::conflict);
  } else if (table_.get_request(lock).request.has_flag(kReservation) &&
             record.prefetch != Prefetch::reserved) {
    resend_refused_claim(lock);
  } else {
    link_.forget_master(lock);
    fail_request(lock, StatusCode::conflict);
  }
}

void Requester::handle(MemberId sender, const BoundMessage& message) {
  if (const PoolIndex lock = table_.find_record(message.lock)) {
    link_.bind_lock(lock, sender, message.handle);
  }
}

void Requester::handle(MemberId /*sender*/, const ReleasedMessage& message) {
  const PoolIndex lock = table_.find_record(message.lock);
  if (lock != 0 && table_[lock].is_released) {
    link_.finish_release(lock);
  }
}

void Requester::handle(MemberId sender, const BlockingMessage& message) {
  for (const LockId id : message.locks) {
    const PoolIndex lock = table_.find_record(id);
    if (lock == 0) {
      release_delay_.record_waiter(get_node(sender));
      continue;
    }
    table_[lock].is_awaited = true;
    if (!table_[lock].is_delegation()) {
      deliver_notice(lock, message.blocked_mode);
      continue;
    }
    notify_covered_locks(lock, UINT32_MAX);  // Those that are owed a notice for a weaker mode.
    delegations_.begin_notices(lock, message.blocked_mode);
    notify_covered_locks(lock, context_.get_event_slice_size());
  }
}

void Requester::notify_covered_locks(PoolIndex delegation, std::uint32_t max_count) {
  const Mode blocked_mode = delegations_.get_delegation(delegation).blocked_mode;
  for (std::uint32_t count = 0; count < max_count; ++count) {
    const PoolIndex lock = delegations_.take_unnotified_lock(delegation);
    if (lock == 0) {
      return;
    }
    deliver_notice(lock, blocked_mode);
  }
}

void Requester::continue_notices() {
  const auto run_slice = [this] {
    if (const PoolIndex delegation = delegations_.find_notifying_delegation()) {
      notify_covered_locks(delegation, context_.get_event_slice_size());
    }
  };
  notice_pacer_.run_slices(context_.now, run_slice,
                           [this] { return delegations_.may_owe_notices(); });
}

void Requester::deliver_notice(PoolIndex lock, Mode blocked_mode) {
  const LockRecord& record = table_[lock];
  if (!table_.is_owned(lock)) {
    return;
  }
  if (record.request != 0 && table_.get_request(lock).is_withheld) {
    table_.get_request(lock).blocked_modes |= get_mode_bit(blocked_mode);
    return;
  }
  // A notice that crossed a down-conversion or a cancel may no longer apply.
  if (!are_compatible(record.held_mode.value_or(Mode::NL), blocked_mode)) {
    table_.mark_blocking(lock);
    context_.emit_event(
        {record.notice_context, record.notice_queue},
        {.type = EventType::blocking, .mode = blocked_mode, .lock = table_.get_lock_id(lock)});
  }
}

void Requester::handle(MemberId sender, const RecallMessage& message) {
  // A lock that is gone, or no longer recallable, has already sent its answer.
  const PoolIndex lock = table_.find_record(message.lock);
  if (lock == 0 || table_[lock].is_released) {
    release_delay_.record_waiter(get_node(sender));
    return;
  }
  if (table_[lock].is_upgradable) {
    link_.send_update(lock);
  } else if (table_[lock].is_delegation() && !delegations_.get_delegation(lock).is_closed) {
    close_delegation(lock);
  } else {
    end_prefetch(lock);
  }
}

void Requester::request_delegation(const HashedName& name, Mode mode) {
  if (const PoolIndex lock = delegations_.create_delegation(name, mode)) {
    table_.begin_request(lock, {.mode = mode, .flags = kDelegation}, {}, std::nullopt);
    link_.send_acquire(lock, routes_.find_route(name));
  }
}

void Requester::close_delegation(PoolIndex delegation) {
  delegations_.close_delegation(delegation);
  if (!delegations_.get_delegation(delegation).covered_locks.empty()) {
    link_.send_update(delegation);
  }
  release_drained_delegation(delegation, 0);
}

void Requester::release_drained_delegation(PoolIndex lock, PoolIndex acknowledgement) {
  const Delegation& delegation = delegations_.get_delegation(lock);
  if (delegation.is_closed && delegation.covered_locks.empty()) {
    release_record(lock, false, acknowledgement);
  }
}

void Requester::split_covered_lock(PoolIndex lock) {
  const Delegation& delegation = delegations_.get_delegation(lock);
  if (delegations_.is_owed_notice(lock)) {
    deliver_notice(lock, delegation.blocked_mode);
  }
  delegations_.uncover_lock(lock);
  link_.send_split(lock, delegation.lock, delegation.notified_modes);
  release_drained_delegation(delegation.lock, 0);
}

}  // namespace interlock
