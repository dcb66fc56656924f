// The requester's timers, sliced work, and part of a rebuild.
#include "requester/requester.hpp"

namespace interlock {
namespace {

// Restores in flight, in slices. The bound keeps other requests from queueing behind them.
constexpr std::uint32_t kRestorationWindow = 2;
// The locks of a larger transaction are not restored early, since that would lengthen the slice.
constexpr std::uint32_t kMaxEarlyLockCount = 32;

}  // namespace

MonotonicTime Requester::get_next_deadline() const {
  if (!ending_transactions_.empty() || admission_.can_admit() || delegations_.may_owe_notices() ||
      (!withheld_grants_.empty() && context_.is_lease_valid())) {
    return context_.now;
  }
  return std::min({table_.get_next_timeout(), delegations_.get_next_deadline(),
                   prefetches_.get_next_deadline(), release_delay_.get_next_deadline(),
                   gate_.get_next_deadline()});
}

void Requester::advance() {
  release_delay_.advance();
  deliver_withheld_grants();
  continue_notices();
  while (table_.get_next_timeout() <= context_.now) {
    fail_request(table_.get_next_timeout_lock(), StatusCode::timeout);
  }
  gate_.admit_requests([this](LockId lock) { admit_request(lock); });
  admission_.admit_backlogs([this](LockId lock) { link_.send_held_back(lock); });
  if (!ending_transactions_.empty()) {
    const EndingTransaction ending = ending_transactions_.front();
    ending_transactions_.pop_front();
    if (!release_transaction_slice(ending)) {
      ending_transactions_.push_back(ending);
    }
  }
  for (std::uint32_t count = 0;
       count < context_.slice_size && delegations_.get_next_deadline() <= context_.now; ++count) {
    if (const PoolIndex delegation = delegations_.take_expired()) {
      close_delegation(delegation);
    }
  }
  expire_prefetches();
}

void Requester::install_view() {
  link_.install_view();
  request_cursor_.reset();
  lock_cursor_.reset();
  are_departures_expired_ = false;
}

void Requester::handle_expired_departures() {
  if (std::exchange(are_departures_expired_, true)) {
    return;
  }
  table_.get_requests().visit_all([this](PoolIndex index) {
    if (const RequestRecord& request = table_.get_requests()[index]; request.is_waiting) {
      report_queued(request.lock);
    }
  });
}

void Requester::begin_restoration() {
  request_cursor_ = 0;
  lock_cursor_ = 0;
  has_unbound_lock_ = false;
}

void Requester::restore_unbound_locks() {
  if (has_unbound_lock_) {
    begin_restoration();
  }
}

void Requester::handle(MemberId sender, const UnbindMessage& message) {
  const PoolIndex lock = table_.find_record(message.lock);
  if (lock == 0 || table_[lock].is_released) {
    return;  // Its release is in flight.
  }
  const LockRecord& record = table_[lock];
  if (record.binding != Binding::bound || record.master != sender || record.is_delegation()) {
    throw ProtocolError("a master unbinds a lock that is not bound to it");
  }
  link_.unbind_lock(lock, message);
  has_unbound_lock_ = true;
}

bool Requester::is_restoration_done() const {
  return !lock_cursor_ && link_.get_restoring_count() == 0;
}

bool Requester::can_restore_more() const {
  return lock_cursor_ && link_.get_restoring_count() < kRestorationWindow * context_.slice_size;
}

void Requester::run_restoration_slice() {
  if (!request_cursor_ && lock_cursor_) {
    lock_cursor_ = table_.get_locks().scan(*lock_cursor_, context_.slice_size,
                                           [this](PoolIndex lock) { resend_if_lost(lock); });
    return;
  }
  // One request can send several restores, so the window is checked after each.
  for (std::uint32_t count = 0;
       count < context_.slice_size && request_cursor_ && can_restore_more(); ++count) {
    request_cursor_ = table_.get_requests().scan(*request_cursor_, 1, [this](PoolIndex request) {
      resend_request_and_holds(table_.get_requests()[request].lock);
    });
  }
}

// A deadlock consists of pending requests and of the locks of their transactions. Once those are
// restored, the new master can report its edges, long before the other locks have been scanned.
void Requester::resend_request_and_holds(PoolIndex lock) {
  const PoolIndex transaction = table_[lock].transaction;
  if (transaction != 0 && table_.get_transaction(transaction).lock_count <= kMaxEarlyLockCount) {
    table_.get_transaction(transaction)
        .settled_locks.visit_all(table_.get_locks(),
                                 [this](PoolIndex held_lock) { resend_if_lost(held_lock); });
  }
  resend_if_lost(lock);
}

// A delegation ends with its master, and each lock that it covered is restored by itself.
void Requester::resend_if_lost(PoolIndex lock) {
  if (!link_.is_lost(lock)) {
    return;
  }
  if (table_[lock].is_delegation()) {
    link_.forget_master(lock);
    close_delegation(lock);
    return;
  }
  if (table_[lock].prefetch == Prefetch::reserved) {
    link_.forget_master(lock);
    release_reservation(lock);
    return;
  }
  if (table_[lock].binding == Binding::covered) {
    split_covered_lock(lock);
  }
  link_.resend_lock(lock);
}

void Requester::fail_stalled_requests(MonotonicTime start_time, NodeMask silent_nodes) {
  table_.get_requests().visit_all([&](PoolIndex index) {
    const RequestRecord& request = table_.get_requests()[index];
    const MemberId master = table_[request.lock].master;
    const bool has_reachable_master =
        context_.view.contains(master) && (silent_nodes & get_node_bit(get_node(master))) == 0;
    const bool is_served = request.is_waiting && request.first_waiter_sequence != 0;
    if (request.start_time <= start_time && !(is_served && has_reachable_master)) {
      fail_request(request.lock, StatusCode::retryable);
    }
  });
  acknowledgements_.fail_older(start_time, StatusCode::retryable);
}

void Requester::stop() {
  context_.outbox.stop_holding(context_.view.nodes);
  table_.get_requests().visit_all([this](PoolIndex request) {
    report_failure(table_.get_requests()[request].lock, StatusCode::fenced);
  });
  acknowledgements_.fail_older(kNever, StatusCode::fenced);
}

bool Requester::holds_write_lock() const {
  bool has_write_lock = false;
  table_.get_locks().visit_all([&](PoolIndex lock) {
    const Mode mode = table_[lock].held_mode.value_or(Mode::NL);
    has_write_lock = has_write_lock || (is_at_least(mode, Mode::CW) && table_.is_owned(lock));
  });
  return has_write_lock;
}

}  // namespace interlock
