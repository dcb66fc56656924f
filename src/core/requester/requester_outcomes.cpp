// The ends of requests and locks: grants, failures, cancels and releases.
#include "requester/requester.hpp"

namespace interlock {
namespace {

void count_failure(Statistics& statistics, StatusCode status) {
  statistics.conflict_count += status == StatusCode::conflict ? 1 : 0;
  statistics.timeout_count += status == StatusCode::timeout ? 1 : 0;
  statistics.cancelled_count += status == StatusCode::cancelled ? 1 : 0;
  statistics.deadlock_count += status == StatusCode::deadlock ? 1 : 0;
  statistics.retryable_count += status == StatusCode::retryable ? 1 : 0;
}

}  // namespace

void Requester::report_local_grant(PoolIndex lock, Mode mode, EventTarget target) {
  ++context_.statistics.local_grant_count;
  monitor_.record_grant(Duration::zero());
  report_grant(lock, mode, target);
}

void Requester::report_grant(PoolIndex lock, Mode mode, EventTarget target) {
  ++context_.statistics.grant_count;
  context_.emit_event(target,
                      {.type = EventType::granted, .mode = mode, .lock = table_.get_lock_id(lock)});
}

void Requester::report_queued(PoolIndex lock) {
  RequestRecord& request = table_.get_request(lock);
  if (std::exchange(request.is_queued_event_pending, false)) {
    ++context_.statistics.queued_count;
    context_.emit_event(request.target, {.type = EventType::queued,
                                         .mode = request.request.mode,
                                         .lock = table_.get_lock_id(lock)});
  }
}

void Requester::report_failure(PoolIndex lock, StatusCode status) {
  if (status == StatusCode::deadlock) {
    report_queued(lock);  // A victim always gets `queued` first.
  }
  const RequestRecord& request = table_.get_request(lock);
  if (!request.request.has_flag(kDelegation)) {
    count_failure(context_.statistics, status);
  }
  context_.emit_event(request.target, {.type = EventType::failed,
                                       .status = status,
                                       .mode = request.request.mode,
                                       .lock = table_.get_lock_id(lock)});
  table_.end_request(lock);
}

bool Requester::awaits_acknowledgement(PoolIndex lock) const {
  return table_[lock].held_mode == table_.get_request(lock).request.mode;
}

void Requester::fail_request(PoolIndex lock, StatusCode status) {
  if (table_[lock].prefetch == Prefetch::reserved) {
    release_reservation(lock);
    return;
  }
  if (table_.get_request(lock).has_lowered_mode) {
    // A failure would promise the old mode, which is gone.
    if (table_.get_request(lock).needs_fresh_value && !table_[lock].has_latest_value) {
      table_.get_values().assign(table_[lock].value, std::nullopt);
    }
    deliver_grant(lock);
    return;
  }
  // The master repeats the notices that waited for a withheld grant only if the mode changes back.
  const ModeMask blocked_modes =
      awaits_acknowledgement(lock) ? table_.get_request(lock).blocked_modes & kAllModesMask : 0;
  report_failure(lock, status);
  if (table_[lock].held_mode) {
    link_.send_update(lock);
    visit_modes(blocked_modes, [&](Mode mode) { deliver_notice(lock, mode); });
  } else {
    release_record(lock, false, 0);
  }
}

Result<bool> Requester::cancel_request(LockId id) {
  const PoolIndex lock = table_.find_lock(id);
  if (lock == 0) {
    return make_unknown_lock_error(id);
  }
  if (table_[lock].request == 0 || awaits_acknowledgement(lock)) {
    return false;
  }
  fail_request(lock, StatusCode::cancelled);
  return true;
}

Status Requester::release_lock(LockId id, const ReleaseOptions& options, EventTarget target) {
  const PoolIndex lock = table_.find_lock(id);
  if (lock == 0) {
    return make_unknown_lock_error(id);
  }
  const PoolIndex acknowledgement = acknowledgements_.create_record(options, target, id);
  release_record(lock, options.invalidate_value, acknowledgement);
  acknowledgements_.finish_part(acknowledgement);
  return {};
}

void Requester::release_record(PoolIndex lock, bool invalidate_value, PoolIndex acknowledgement) {
  LockRecord& record = table_[lock];
  // Only a plain holder is sure to be told when somebody waits for it.
  record.is_awaited = record.is_awaited || record.has_blocked || record.request != 0 ||
                      record.is_delegation() || record.binding != Binding::bound ||
                      !record.held_mode;
  if (record.request != 0) {
    report_failure(lock, StatusCode::cancelled);
  }
  if (invalidate_value && can_write_value(record.held_mode.value_or(Mode::NL))) {
    table_.get_values().assign(record.staged_value, std::nullopt);
    record.has_staged_value = true;
  }
  commit_staged_value(lock);
  table_.mark_released(lock);
  if (record.binding == Binding::covered) {
    const PoolIndex delegation = delegations_.get_delegation(lock).lock;
    delegations_.uncover_lock(lock);
    table_.destroy_lock(lock);
    release_drained_delegation(delegation, acknowledgement);
    return;
  }
  if (record.is_delegation()) {
    delegations_.destroy_delegation(lock);
  }
  record.acknowledgement = acknowledgement;
  acknowledgements_.add_part(acknowledgement);
  link_.send_release(lock);
}

}  // namespace interlock
