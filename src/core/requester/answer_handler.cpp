#include "requester/answer_handler.hpp"

namespace interlock {
namespace {

GrantKind get_grant_kind(GrantFlags flags) {
  if ((flags & kProvisional) != 0) {
    return GrantKind::provisional_mode;
  }
  return (flags & kUpgradable) != 0 ? GrantKind::upgrade_right : GrantKind::none;
}

StatusCode get_refusal_status(const RequestRecord& request, const RefusedMessage& message) {
  return message.is_uncertain || request.has_wait_limit ? StatusCode::retryable
                                                        : request.conflict_status;
}

}  // namespace

LockIndex AnswerHandler::bind_lock(MemberId sender, MasterHandle handle, LockId id) {
  const LockIndex lock = table_.find_record(id);
  return lock != 0 && link_.bind_lock(lock, get_node(sender), handle) ? lock : LockIndex();
}

bool AnswerHandler::accept_answer(LockIndex lock, MemberId sender, std::uint32_t attempt) {
  // The answer to a reservation serves the request that has claimed it.
  if (!(table_.has_request(lock, RequestState::admitted) ||
        table_.has_request(lock, RequestState::queued)) ||
      table_.is_cancelled(lock) ||
      (table_.get_request(lock).request.attempt != attempt && !grants_[lock].is_acquired())) {
    return false;
  }
  if (sender != context_.self) {
    table_.get_transactions().record_remote_answer(lock);
  }
  return true;
}

void AnswerHandler::handle_granted(MemberId sender, const GrantedMessage& message) {
  const LockIndex lock = bind_lock(sender, message.handle, message.lock);
  if (lock == 0) {
    return;
  }
  const bool is_revocable =
      grants_[lock].is_acquired() && grants_[lock].state == GrantState::requested;
  const bool is_request = accept_answer(lock, sender, message.attempt);
  if (!is_revocable && !is_request) {
    return;
  }
  const Mode mode = is_request ? table_.get_request(lock).request.mode : grants_[lock].mode;
  table_.set_value(lock, message.value);
  if (is_request) {
    RequestRecord& request = table_.get_request(lock);
    request.blocked_modes = message.blocked_modes;
    request.fencing_token = message.fencing_token.value_or(0);
    request.awaits_restored_value = (message.flags & kValueUnrestored) != 0 && is_restoring_;
    if (request.awaits_restored_value) [[unlikely]] {
      value_waiters_.emplace(table_[lock].name.get_view(), message.lock);
    }
    accept_grant(lock, is_revocable ? GrantKind::release_right : get_grant_kind(message.flags));
  } else {
    table_.set_fencing_token(lock, message.fencing_token.value_or(0));
    grants_.open_grant(lock);
    if (grants_[lock].kind == GrantKind::delegation) {
      table_.set_held_mode(lock, mode);
    }
  }
  if ((message.flags & kDelegationOffered) != 0 && context_.is_lease_valid()) {
    const HashedName name(table_[lock].name.get_view());
    if (const PoolIndex delegation = grants_.create_lock(GrantKind::delegation, name, mode)) {
      link_.send_acquire(delegation, get_node(sender));
    }
  }
}

void AnswerHandler::accept_grant(LockIndex lock, GrantKind kind) {
  table_.get_request(lock).needs_fresh_value = false;
  if (kind != GrantKind::none) {
    // No recall can be answered before the delivery, so a delayed one returns the right at once.
    const bool can_keep_right = context_.is_lease_valid() && !context_.is_demoted() &&
                                !link_.get_publisher().is_request_persistent(lock);
    grants_.set_grant(lock, can_keep_right ? kind : GrantKind::provisional_mode);
  }
  completer_.grant_request(lock);
}

void AnswerHandler::handle_queued(MemberId sender, const QueuedMessage& message) {
  const LockIndex lock = bind_lock(sender, message.handle, message.lock);
  if (lock == 0 || grants_[lock].is_acquired() || !accept_answer(lock, sender, message.attempt)) {
    return;
  }
  if (message.sequence == 0) {
    throw ProtocolError("a queued request has sequence=0");
  }
  RequestRecord& request = table_.get_request(lock);
  if (request.has_resumed_successor) [[unlikely]] {
    return completer_.fail_request(lock, StatusCode::retryable);  // See RequestSequences.
  }
  request.is_queued_event_pending |= request.sequence == 0;
  if (!message.is_provisional || are_departures_expired_) {
    completer_.report_queued(lock);
  } else if (request.is_queued_event_pending) {
    provisional_locks_.push_back(message.lock);
  }
  request.sequence = message.sequence;
  request.first_waiter_sequence = message.first_waiter_sequence;
  request.has_several_blockers = message.has_several_blockers.value;
  // For a new range lock, that field is the position of a conversion, and usually 0.
  request.has_final_position = message.first_waiter_sequence != 0 || !message.is_provisional;
  highest_sequence_ = std::max(highest_sequence_, message.sequence);
  // Each conversion may repeat the answer for a range, which must not restart the age of its wait.
  if (request.get_state() == RequestState::queued && !table_.get_range(lock).is_whole()) {
    return table_.record_new_edge();
  }
  table_.set_request_state(lock, RequestState::queued);
}

void AnswerHandler::handle_expired_departures() {
  if (!std::exchange(are_departures_expired_, true)) {
    report_due_queued_events();
  }
}

void AnswerHandler::report_due_queued_events() {
  for (std::uint32_t count = 0; count < context_.slice_size && has_due_queued_events(); ++count) {
    const LockIndex lock = table_.find_record(provisional_locks_.front());
    provisional_locks_.pop_front();
    if (lock != 0 && table_.has_request(lock, RequestState::queued)) {
      completer_.report_queued(lock);
    }
  }
}

void AnswerHandler::handle_refused(MemberId /*sender*/, const RefusedMessage& message) {
  const LockIndex lock = table_.find_record(message.lock);
  if (lock == 0) {
    return;
  }
  const LockRecord& record = table_[lock];
  if (record.owner == LockOwner::none) {
    if (record.binding.get_state() == Binding::routed) {
      link_.clear_binding(lock);
    }
  } else if (grants_[lock].is_acquired()) {
    // The refusal may be older than a request that has claimed the lock, so that is sent by itself.
    link_.clear_binding(lock);
    link_.revoke_grant(lock);
  } else if (record.request == 0 || table_.get_request(lock).request.attempt != message.attempt) {
    return;
  } else if (message.is_retryable) {
    completer_.fail_request(lock, StatusCode::retryable);
  } else {
    handle_conflict(lock, message);
  }
}

void AnswerHandler::handle_conflict(LockIndex lock, const RefusedMessage& message) {
  const LockRecord& record = table_[lock];
  if (table_.get_request(lock).has_wait_limit) [[unlikely]] {
    admissions_[table_.get_lockspace(lock)].record_refusal(lock);
  }
  if (record.held_mode) {
    const bool needs_update =
        table_.get_request(lock).request.has_flag(kPersistent) && !record.is_persistent;
    const StatusCode status = get_refusal_status(table_.get_request(lock), message);
    needs_update ? completer_.fail_request(lock, status) : completer_.report_failure(lock, status);
  } else {
    link_.clear_binding(lock);
    if (!link_.get_publisher().handle_refusal(lock)) {
      completer_.fail_request(lock, get_refusal_status(table_.get_request(lock), message));
    }
  }
}

void AnswerHandler::handle_retained_conflict(MemberId /*sender*/,
                                             const RetainedLockConflict& message) {
  const LockIndex lock = table_.find_record(message.lock);
  if (lock != 0 && table_[lock].request != 0 &&
      table_.get_request(lock).request.attempt == message.attempt) {
    completer_.fail_request(lock, table_.get_request(lock).conflict_status);
  }
}

void AnswerHandler::handle_bound(MemberId sender, const BoundMessage& message) {
  if (const PoolIndex lock = bind_lock(sender, message.handle, message.lock)) {
    if (message.position && table_[lock].request != 0 &&
        table_.get_request(lock).request.attempt == message.position->attempt) {
      table_.get_request(lock).reserved_sequence = message.position->sequence;
      highest_sequence_ = std::max(highest_sequence_, message.position->sequence);
    }
    completer_.resume_delivery(lock);
    if (!value_waiters_.empty()) {
      share_restored_value(lock);
    }
  }
}

// The condition is that under which MasterLink::send_restore() includes the value.
void AnswerHandler::share_restored_value(PoolIndex lock) {
  const LockRecord& record = table_[lock];
  if (record.held_mode > Mode::CR && table_.get_value(lock)) {
    while (const auto waiter = value_waiters_.extract(std::string(record.name.get_view()))) {
      end_value_wait(waiter.mapped(), table_.get_value(lock));
    }
  }
}

void AnswerHandler::finish_restoration() {
  is_restoring_ = false;
  for (const auto& [name, id] : std::exchange(value_waiters_, {})) {
    end_value_wait(id, std::nullopt);
  }
}

void AnswerHandler::end_value_wait(LockId id, const ValueField& value) {
  const LockIndex lock = table_.find_record(id);
  if (lock != 0 && table_[lock].request != 0 &&
      std::exchange(table_.get_request(lock).awaits_restored_value, false) &&
      table_.has_final_grant(lock)) {
    table_.set_value(lock, value);
    completer_.resume_delivery(lock);
  }
}

void AnswerHandler::handle_released(MemberId sender, const ReleasedMessage& message) {
  if (message.lock == LockId::none) {
    return link_.get_release_window().record_answer(get_node(sender));
  }
  const LockIndex lock = table_.find_record(message.lock);
  if (lock != 0 && table_[lock].owner == LockOwner::none) {
    link_.clear_binding(lock);
  }
}

void AnswerHandler::handle_blocking(MemberId sender, const BlockingMessage& message) {
  for (const LockId id : message.locks) {
    const LockIndex lock = table_.find_record(id);
    if (lock == 0) {
      link_.get_release_delay().record_waiter(get_node(sender));
    } else if (grants_[lock].kind == GrantKind::delegation) {
      notifier_.notify_delegation(lock, message.blocked_mode);
    } else {
      link_.mark_awaited(lock);
      notifier_.notify_lock(lock, get_mode_bit(message.blocked_mode));
    }
  }
}

void AnswerHandler::handle_recall(MemberId sender, const RecallMessage& message) {
  // A lock that is released, or has no revocable grant, has already sent its answer.
  const LockIndex lock = table_.find_record(message.lock);
  if (lock == 0 || table_[lock].owner == LockOwner::none) {
    link_.get_release_delay().record_waiter(get_node(sender));
  } else if (grants_.try_defer_recall(lock)) {
    link_.mark_awaited(lock);
  } else {
    link_.revoke_grant(lock);
  }
}

void AnswerHandler::handle_release_prepared(MemberId /*sender*/,
                                            const ReleasePreparedMessage& message) {
  const LockIndex lock = table_.find_record(message.lock);
  if (lock != 0 && grants_[lock].is(GrantKind::release_right, GrantState::requested)) {
    grants_.open_grant(lock);
  }
}

}  // namespace interlock
