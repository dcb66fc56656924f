#include "checker/lock_tracker.hpp"

#include <fmt/core.h>
#include <xxhash.h>

#include <algorithm>

#include "base/text.hpp"
#include "checker/rules.hpp"

namespace interlock::checker {

using history::Record;
using history::RecordType;

LockTracker::LockTracker(std::uint32_t file_index, const Timeline& timeline,
                         const TransactionFilter& waiting_transactions, Findings& findings)
    : file_index_(file_index),
      timeline_(timeline),
      survey_(timeline.get_surveys()[file_index]),
      lifetime_(timeline.get_lifetime(file_index)),
      waiting_transactions_(waiting_transactions),
      findings_(findings),
      reader_(survey_.path),
      next_record_(reader_.read_record()) {}

MonotonicTime LockTracker::get_next_time() const {
  return std::min({next_record_ ? next_record_->time : kNever,
                   have_holds_ended_ ? kNever : lifetime_.certain_end,
                   retained_locks_.empty() ? kNever : lifetime_.retention_end});
}

void LockTracker::advance_to(MonotonicTime end_time) {
  name_storage_.release();
  deadlock_events_.clear();
  for (std::vector<LockEvent>& events : resource_events_) {
    events.clear();
  }
  while (get_next_time() < end_time) {
    if (!next_record_ || next_record_->time > get_next_time()) {
      end_holds();
      continue;
    }
    read_simultaneous_records();
    for (const Record& record : simultaneous_records_) {
      apply_record(record);
    }
    if (!next_record_) {
      end_file();
    }
  }
}

MonotonicTime LockTracker::get_progress_time(MonotonicTime now) const {
  return std::min(survey_.last_drained_time ? drained_time_ : now, lifetime_.certain_end);
}

void LockTracker::read_simultaneous_records() {
  simultaneous_records_.clear();
  const MonotonicTime time = next_record_->time;
  for (; next_record_ && next_record_->time == time; next_record_ = reader_.read_record()) {
    Record& record = simultaneous_records_.emplace_back(*next_record_);
    record.name = record.type == RecordType::request ? copy_name(record.name) : "";
  }
  return_time_ = next_record_ ? next_record_->time : std::max(time, lifetime_.possible_end);
}

void LockTracker::set_request_state(MonotonicTime time, TrackedLock& lock, RequestState state) {
  const RequestState previous_state = std::exchange(lock.request_state, state);
  if (!survey_.header.has_ordered_calls) {
    return;
  }
  OrderedCall& call = ordered_calls_[lock.transaction];
  call.queued_count += state == RequestState::queued ? 1 : 0;
  call.queued_count -= previous_state == RequestState::queued ? 1 : 0;
  call.pending_count += previous_state == RequestState::none ? 1 : 0;
  if (state == RequestState::none) {
    call.last_outcome_time = time;
    if (--call.pending_count == 0) {
      ordered_calls_.erase(lock.transaction);
    }
  }
}

void LockTracker::apply_record(const Record& record) {
  if (record.type == RecordType::request) {
    apply_request(record);
  } else if (record.type == RecordType::drained) {
    drained_time_ = record.poll_start_time;
  } else if (record.type <= RecordType::release) {
    apply_lock_record(record);
  }
}

void LockTracker::apply_request(const Record& record) {
  const auto [entry, is_new] = locks_.try_emplace(record.lock);
  if (!is_new) {
    return report_violation(Promise::lock_lifetime, record.time, record.lock, record.name,
                            "has the ID of a lock that still exists");
  }
  TrackedLock& lock = entry->second;
  lock.name = record.name;
  lock.resource = XXH3_64bits(record.name.data(), record.name.size());
  lock.keys = record.keys;
  lock.transaction = get_transaction_key(record, file_index_);
  lock.is_in_waiting_transaction = waiting_transactions_.contains(lock.transaction);
  begin_request(record, lock);
}

void LockTracker::apply_lock_record(const Record& record) {
  if (record.type == RecordType::release || record.type == RecordType::conversion) {
    end_retained_hold(record.lock, record.time);  // The call may have preceded the fence.
  }
  const auto entry = locks_.find(record.lock);
  const bool is_found = entry != locks_.end();
  const bool is_pending = is_found && entry->second.request_state != RequestState::none;
  if (record.type == RecordType::release) {
    if (is_found && !entry->second.is_released) {
      apply_release(record, entry->second);
    }
  } else if (record.type == RecordType::conversion) {
    if (!is_found || is_pending) {
      throw history::HistoryError(
          survey_.path, fmt::format("lock {} is converted while it is not held or has a request",
                                    static_cast<std::uint64_t>(record.lock)));
    }
    begin_request(record, entry->second);
  } else if (!is_pending) {
    report_violation(Promise::lock_lifetime, record.time, record.lock,
                     is_found ? entry->second.name : "", "got an event with no request pending");
  } else if (record.type == RecordType::queued) {
    apply_queued(record, entry->second);
  } else {
    apply_outcome(record, entry->second);
  }
  if (is_found && entry->second.request_state == RequestState::none &&
      (entry->second.is_released || !entry->second.was_granted)) {
    locks_.erase(entry);
  }
}

// From the call on, the node may give up the part of the old mode that the new one lacks.
void LockTracker::begin_request(const Record& record, TrackedLock& lock) {
  set_request_state(record.time, lock, RequestState::sent);
  lock.requested_mode = record.mode;
  lock.request_time = record.time;
  lock.request_return_time = return_time_;
  LockEvent event = make_event(LockEventType::requested, record.time, record.lock, lock);
  event.effective_time = return_time_;
  event.mode_after = lock.certain_mode = get_common_mode(lock.certain_mode, record.mode);
  emit_event(event, lock);
}

void LockTracker::apply_queued(const Record& record, TrackedLock& lock) {
  if (lock.request_state == RequestState::queued) {
    return report_violation(Promise::lock_lifetime, record.time, record.lock, lock.name,
                            "was reported queued twice");
  }
  check_answer_delay(record.time, record.lock, lock);
  set_request_state(record.time, lock, RequestState::queued);
  if (!lock.is_released) {
    emit_event(make_event(LockEventType::queued, record.time, record.lock, lock), lock);
  }
}

void LockTracker::apply_outcome(const Record& record, TrackedLock& lock) {
  const bool is_grant = record.type == RecordType::granted;
  if (is_grant && record.mode != lock.requested_mode) {
    report_violation(Promise::lock_lifetime, record.time, record.lock, lock.name,
                     fmt::format("requested {} and was granted {}",
                                 get_mode_name(lock.requested_mode), get_mode_name(record.mode)));
  }
  if (!is_grant && record.status == StatusCode::ok) {
    throw history::HistoryError(survey_.path, "a `failed` record has the status ok");
  }
  if (!is_grant && record.is_thrashing_refusal && lock.request_state == RequestState::queued) {
    report_violation(Promise::deadlock, record.time, record.lock, lock.name,
                     "was refused for thrashing although it was queued");
  }
  check_answer_delay(record.time, record.lock, lock);
  LockEvent event = make_event(LockEventType::request_ended, record.time, record.lock, lock);
  event.status = is_grant ? StatusCode::ok : record.status;
  if (is_grant) {
    lock.granted_mode = lock.certain_mode = record.mode;
    lock.was_granted = true;
  } else if (!event.is_immediate && record.status != StatusCode::fenced) {
    lock.certain_mode = lock.granted_mode;
  }
  event.mode_after = lock.certain_mode;
  set_request_state(record.time, lock, RequestState::none);
  if (!lock.is_released) {
    emit_event(event, lock);
  }
}

// Passes to `emit` the events that end `lock` and its request. `event` has type lock_ended.
template <typename Emit>
void LockTracker::make_end_events(LockEvent event, const TrackedLock& lock, Emit emit) {
  if (lock.is_released) {
    return;
  }
  if (lock.request_state != RequestState::none) {
    LockEvent request_event = event;
    request_event.type = LockEventType::request_ended;
    request_event.status = StatusCode::cancelled;
    emit(request_event);
  }
  event.mode_after = Mode::NL;
  emit(event);
}

void LockTracker::apply_release(const Record& record, TrackedLock& lock) {
  LockEvent event = make_event(LockEventType::lock_ended, record.time, record.lock, lock);
  event.effective_time = return_time_;
  make_end_events(event, lock, [&](const LockEvent& end_event) { emit_event(end_event, lock); });
  lock.is_released = true;
}

// Runs at Lifetime::certain_end, and again at retention_end if it has retained a hold.
void LockTracker::end_holds() {
  if (std::exchange(have_holds_ended_, true)) {
    while (!retained_locks_.empty()) {
      end_retained_hold(retained_locks_.begin()->first, lifetime_.retention_end);
    }
    return;
  }
  for (const auto& [id, lock] : locks_) {
    const bool is_retained = is_write_mode(lock.certain_mode) && !lock.is_released &&
                             lifetime_.retention_end > lifetime_.certain_end;
    if (is_retained) {
      retained_locks_.emplace(id, lock);
    }
    LockEvent event = make_event(LockEventType::lock_ended, lifetime_.certain_end, id, lock);
    event.is_end_of_client = true;
    make_end_events(event, lock, [&](const LockEvent& end_event) {
      if (!is_retained || end_event.type != LockEventType::lock_ended) {
        emit_resource_event(end_event);
      }
    });
  }
}

void LockTracker::end_retained_hold(LockId id, MonotonicTime time) {
  if (const auto entry = retained_locks_.extract(id)) {
    LockEvent event = make_event(LockEventType::lock_ended, time, id, entry.mapped());
    event.is_end_of_client = true;
    event.mode_after = Mode::NL;
    emit_resource_event(event);
  }
}

void LockTracker::end_file() {
  for (const auto& [id, lock] : locks_) {
    if (lock.request_state != RequestState::none) {
      check_answer_delay(survey_.last_time, id, lock);
      if (survey_.ending == history::Ending::outcomes_received) {
        report_violation(Promise::lock_lifetime, survey_.last_time, id, lock.name,
                         "has a request that never got an outcome");
      }
    }
    if (lock.is_in_waiting_transaction) {
      LockEvent event = make_event(LockEventType::lock_ended, survey_.last_time, id, lock);
      event.effective_time = return_time_;
      make_end_events(event, lock,
                      [&](const LockEvent& end_event) { emit_deadlock_event(end_event); });
    }
  }
}

// The name of the result refers to `lock`, so copy it before storing the event.
LockEvent LockTracker::make_event(LockEventType type, MonotonicTime time, LockId id,
                                  const TrackedLock& lock) {
  return {.type = type,
          .is_conversion = lock.was_granted,
          .is_immediate =
              get_common_mode(lock.granted_mode, lock.requested_mode) == lock.requested_mode,
          .was_queued = lock.request_state == RequestState::queued,
          .requested_mode = lock.requested_mode,
          .mode_before = lock.certain_mode,
          .mode_after = lock.certain_mode,
          .key = {file_index_, id},
          .resource = lock.resource,
          .keys = lock.keys,
          .transaction = lock.transaction,
          .time = time,
          .effective_time = time,
          .request_time = lock.request_time,
          .pending_until = get_progress_time(time),
          .name = lock.name};
}

void LockTracker::emit_event(const LockEvent& event, const TrackedLock& lock) {
  if (!have_holds_ended_) {
    emit_resource_event(event);
  }
  if (lock.is_in_waiting_transaction) {
    emit_deadlock_event(event);
  }
}

void LockTracker::emit_deadlock_event(const LockEvent& event) {
  deadlock_events_.emplace_back(event).name = copy_name(event.name);
}

void LockTracker::emit_resource_event(const LockEvent& event) {
  if (event.mode_before != event.mode_after || event.was_queued) {
    resource_events_[event.resource % kPartitionCount].emplace_back(event).name =
        copy_name(event.name);
  }
}

std::string_view LockTracker::copy_name(std::string_view name) {
  auto* const copy = static_cast<char*>(name_storage_.allocate(name.size() + 1, 1));
  std::copy(name.begin(), name.end(), copy);
  return {copy, name.size()};
}

MonotonicTime LockTracker::get_submission_time(const TrackedLock& lock) const {
  if (!survey_.header.has_ordered_calls) {
    return lock.request_return_time;
  }
  const OrderedCall& call = ordered_calls_.at(lock.transaction);
  const bool may_have_predecessor = call.queued_count != 0 || survey_.header.sampled_fraction < 1;
  return may_have_predecessor ? kNever : std::max(lock.request_return_time, call.last_outcome_time);
}

void LockTracker::check_answer_delay(MonotonicTime time, LockId id, const TrackedLock& lock) {
  const MonotonicTime pending_until = get_progress_time(time);
  if (lock.request_state == RequestState::sent && !lock.is_released &&
      !survey_.header.has_blocking_calls &&
      pending_until - kDelayLimit > get_submission_time(lock) &&
      !timeline_.has_disk_outage(lock.request_time, time)) {
    report_violation(Promise::rebuild, time, id, lock.name,
                     fmt::format("was neither queued nor answered from {} to {}",
                                 format_time(lock.request_time), format_time(pending_until)));
  }
}

void LockTracker::report_violation(Promise promise, MonotonicTime time, LockId id,
                                   std::string_view name, std::string_view problem) {
  const std::string resource = name.empty() ? "" : fmt::format(" on \"{}\"", escape_bytes(name));
  findings_.add_violation(
      promise, time,
      fmt::format("{}{} {}", timeline_.format_lock({file_index_, id}), resource, problem));
}

}  // namespace interlock::checker
