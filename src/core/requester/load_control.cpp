#include "requester/load_control.hpp"

#include <algorithm>
#include <vector>

namespace interlock {
namespace {

// A backlog behind a slow holder is no overload.
constexpr Duration kMinStallTime = std::chrono::milliseconds(100);

}  // namespace

PoolIndex LoadControl::find_delayed_lock(LockId id) const {
  const PoolIndex lock = table_.find_lock(id);
  const bool is_delayed =
      lock != 0 && table_[lock].request != 0 &&
      (table_.has_request(lock, RequestState::throttled) || table_.get_request(lock).is_withheld);
  return is_delayed ? lock : 0;
}

bool LoadControl::needs_credit(PoolIndex lock) const {
  const TransactionLoad& load = get_transaction(lock).load;
  return load.state == AdmissionState::delayed && load.needs_credit;
}

Duration LoadControl::get_max_delay(const Backlog& backlog, PoolIndex lock) const {
  return backlog.has_row_conflict && table_.get_request(lock).request.mode >= Mode::PR
             ? kMaxThrottleTime
             : kMaxDelay;
}

AdmissionKind LoadControl::select_kind(PoolIndex lock, AdmissionKind default_kind) const {
  if (entry_count_ != 0) {
    const std::uint64_t name_hash = HashedName(table_[lock].name.get_view()).hash;
    for (std::size_t index = 0; index < backlogs_.size(); ++index) {
      if (backlogs_[index].throttled_counts.contains(name_hash)) {
        return static_cast<AdmissionKind>(index);
      }
    }
  }
  const bool is_unrelated = monitor_.has_frequent_class() &&
                            monitor_.is_unrelated(get_transaction(lock).load.transaction_class);
  return is_unrelated ? AdmissionKind::unrelated : default_kind;
}

void LoadControl::update_backlog(Backlog& backlog) {
  monitor_.update_state(entry_count_);
  backlog.credit.accrue_credit();
  backlog.has_row_conflict = backlog.has_row_conflict && !backlog.entries.empty();
  if (monitor_.get_stall_time() >= kMinStallTime || !context_.is_lease_valid() ||
      (backlog.entries.empty() && !backlog.overload.is_overloaded(context_.now))) {
    backlog.overload = OverloadDetector(context_.now);
  }
}

bool LoadControl::begin_admission(PoolIndex lock, bool can_refuse) {
  TransactionRecord& transaction = get_transaction(lock);
  TransactionLoad& load = transaction.load;
  const bool is_new = transaction.granted_locks.is_empty();
  end_admission(load);
  load = {.transaction_class = is_new ? ContentionMonitor::classify_transaction(
                                            table_[lock].name.get_view(), table_.get_request(lock))
                                      : load.transaction_class};
  load.kind = select_kind(lock, is_new ? AdmissionKind::starting : AdmissionKind::resumed);
  Backlog& backlog = get_backlog(load);
  update_backlog(backlog);
  // Load that only contends for rows queues, since its refusals would take the CPU of its commits.
  if (can_refuse && !backlog.entries.empty() && !monitor_.is_limited_by_lock_order() &&
      backlog.overload.try_refuse_transaction(context_.now, backlog.entries.front().time)) {
    return false;
  }
  load.state = AdmissionState::delayed;
  if (backlog.entries.empty() && backlog.credit.has_credit()) {
    admit_transaction(load);
  } else {
    monitor_.add_to_class_counts(load);
  }
  return true;
}

bool LoadControl::throttle_request(PoolIndex lock) {
  TransactionRecord& transaction = get_transaction(lock);
  if (transaction.load.state != AdmissionState::delayed && transaction.throttled_count == 0) {
    return false;
  }
  // A transaction starts as a whole. If its requests are interleaved with others, it could
  // otherwise hold locks while the rest of them waits for another transaction's credit.
  const bool is_adjacent = std::exchange(last_throttled_transaction_, table_[lock].transaction) ==
                           table_[lock].transaction;
  if (transaction.request_count > (is_adjacent ? context_.slice_size : 1) &&
      std::exchange(transaction.load.needs_credit, false) &&
      transaction.throttled_count + 1 < transaction.request_count) {
    urgent_locks_.push_back(table_.get_lock_id(lock));  // Some of its requests are withheld.
  }
  Backlog& backlog = get_backlog(transaction.load);
  backlog.entries.push_back(
      {context_.now, table_.get_lock_id(lock), HashedName(table_[lock].name.get_view()).hash});
  ++backlog.throttled_counts[backlog.entries.back().name_hash];
  ++entry_count_;
  return true;
}

void LoadControl::admit_transaction(TransactionLoad& load) {
  if (load.state == AdmissionState::delayed) {
    load.state = AdmissionState::admitted;
    get_backlog(load).credit.take_credit();
    monitor_.record_admission(load);
  }
}

void LoadControl::end_admission(TransactionLoad& load) {
  if (std::exchange(load.state, AdmissionState::created) == AdmissionState::admitted) {
    get_backlog(load).credit.return_credit(load.has_waited);
  }
  monitor_.record_end(load);
}

// DDL notifies all holders of a table at once, so only the notice of a row lock ends a delay.
void LoadControl::record_notice(PoolIndex lock) {
  if (table_[lock].transaction == 0) {
    return;
  }
  const TransactionLoad& load = get_transaction(lock).load;
  if (table_[lock].held_mode
          ? load.state == AdmissionState::delayed && load.blocking_lock != LockId::none
          : table_.get_request(lock).is_withheld) {
    urgent_locks_.push_back(table_.get_lock_id(lock));
  }
}

MonotonicTime LoadControl::get_next_deadline() const {
  MonotonicTime deadline = urgent_locks_.empty() ? kNever : context_.now;
  for (const Backlog& backlog : backlogs_) {
    if (backlog.entries.empty()) {
      continue;
    }
    const PoolIndex lock = find_delayed_lock(backlog.entries.front().lock);
    if (lock == 0 || !needs_credit(lock)) {
      return context_.now;
    }
    deadline = std::min({deadline, backlog.credit.get_credit_time(),
                         backlog.entries.front().time + get_max_delay(backlog, lock)});
    if (backlog.sent_count < backlog.entries.size()) {
      deadline = std::min(deadline, backlog.entries[backlog.sent_count].time + kMaxThrottleTime);
    }
  }
  return std::max(deadline, context_.now);
}

void LoadControl::resume_requests(const ActionHandler& handle_action) {
  for (Backlog& backlog : backlogs_) {
    update_backlog(backlog);
  }
  for (std::size_t count = 0; count < context_.slice_size && !urgent_locks_.empty();) {
    count += 1 + resume_urgent_transaction(handle_action);
  }
  for (Backlog& backlog : backlogs_) {
    std::uint32_t count = 0;
    while (count++ < context_.slice_size && (resume_oldest_request(backlog, handle_action) ||
                                             send_overdue_request(backlog, handle_action))) {
    }
  }
}

void LoadControl::resume_request(PoolIndex lock, const ActionHandler& handle_action) {
  admit_transaction(get_transaction(lock).load);
  const bool was_withheld = std::exchange(table_.get_request(lock).is_withheld, false);
  handle_action(lock, was_withheld ? FlowAction::report_answer : FlowAction::dispatch);
}

void LoadControl::mark_sent(Backlog& backlog) {
  const std::uint64_t name_hash = backlog.entries[backlog.sent_count++].name_hash;
  if (--backlog.throttled_counts[name_hash] == 0) {
    backlog.throttled_counts.erase(name_hash);
  }
}

bool LoadControl::resume_oldest_request(Backlog& backlog, const ActionHandler& handle_action) {
  if (backlog.entries.empty()) {
    return false;
  }
  const PoolIndex lock = find_delayed_lock(backlog.entries.front().lock);
  const bool must_wait = lock != 0 && needs_credit(lock) && !backlog.credit.has_credit();
  if (must_wait && context_.now - backlog.entries.front().time < get_max_delay(backlog, lock)) {
    return false;
  }
  if (backlog.sent_count == 0) {
    mark_sent(backlog);
  }
  backlog.entries.pop_front();
  --backlog.sent_count;
  --entry_count_;
  if (lock != 0) {
    must_wait ? handle_action(lock, FlowAction::refuse) : resume_request(lock, handle_action);
  }
  return true;
}

bool LoadControl::send_overdue_request(Backlog& backlog, const ActionHandler& handle_action) {
  if (backlog.sent_count == backlog.entries.size() ||
      context_.now - backlog.entries[backlog.sent_count].time < kMaxThrottleTime) {
    return false;
  }
  const PoolIndex lock = find_delayed_lock(backlog.entries[backlog.sent_count].lock);
  mark_sent(backlog);
  if (lock == 0) {
    return true;
  }
  if (!needs_credit(lock) || monitor_.is_unrelated(get_transaction(lock).load.transaction_class)) {
    resume_request(lock, handle_action);
  } else if (get_max_delay(backlog, lock) == kMaxThrottleTime) {
    handle_action(lock, FlowAction::refuse);
  } else {
    table_.get_request(lock).is_withheld = true;
    handle_action(lock, FlowAction::dispatch);
  }
  return true;
}

std::size_t LoadControl::resume_urgent_transaction(const ActionHandler& handle_action) {
  const PoolIndex urgent_lock = table_.find_lock(urgent_locks_.front());
  urgent_locks_.pop_front();
  if (urgent_lock == 0 || table_[urgent_lock].transaction == 0) {
    return 0;
  }
  const TransactionRecord& transaction = get_transaction(urgent_lock);
  Backlog& backlog = get_backlog(transaction.load);
  const bool is_refused = needs_credit(urgent_lock) && !table_[urgent_lock].held_mode &&
                          !backlog.credit.can_increase_deficit() && monitor_.can_thrash();
  if (is_refused && table_.get_request(urgent_lock).request.mode >= Mode::PR) {
    backlog.has_row_conflict = true;
  }
  std::vector<LockId> locks;
  for (const PoolIndex lock : table_.get_transactions().list_active_locks(
           table_[urgent_lock].transaction, context_.slice_size)) {
    locks.push_back(table_.get_lock_id(lock));
  }
  locks.push_back(table_.get_lock_id(urgent_lock));
  for (const LockId id : locks) {
    if (const PoolIndex lock = find_delayed_lock(id)) {
      is_refused ? handle_action(lock, FlowAction::refuse) : resume_request(lock, handle_action);
    }
  }
  return locks.size();
}

}  // namespace interlock
