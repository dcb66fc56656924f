// Prefetches: round trips made ahead of a request or release, which then completes locally. Each
// leaves a recallable lock at the master, so no other request can tell that it was made.
#include "requester/requester.hpp"

namespace interlock {

Status Requester::prefetch_lock(std::string_view name_bytes, Mode mode) {
  if (Status status = validate_request({.name = name_bytes, .mode = mode}); !status.is_ok()) {
    return status;
  }
  const HashedName name(name_bytes);
  const NodeId node = routes_.find_route(name);
  if (node == context_.get_local_node() || admission_.must_wait(node) ||
      find_delegation(name, mode) != 0) {
    return {};
  }
  if (const PoolIndex lock = prefetches_.create_reservation(name, mode)) {
    table_.begin_request(lock, {.mode = mode, .flags = kReservation}, {}, std::nullopt);
    link_.send_acquire(lock, node);
    piggyback_confirmations();
  }
  return {};
}

// Two for each new reservation, so that a busy pipeline leaves none to the timer.
void Requester::piggyback_confirmations() {
  for (int count = 0; count < 2; ++count) {
    if (const PoolIndex lock = prefetches_.take_early_confirmation()) {
      end_prefetch(lock);
    }
  }
}

void Requester::read_ahead(const HashedName& name, const LockRequest& request) {
  ScanDetector& detector =
      table_.get_transaction(table_.find_transaction(request.transaction)).scan_detector;
  // The only error is a predicted name that is too long.
  detector.record_request(name, [&](std::string_view next_name) {
    static_cast<void>(prefetch_lock(next_name, request.mode));
  });
}

PoolIndex Requester::claim_reservation(const HashedName& name, const LockRequest& request,
                                       RequestFlags flags) {
  const PoolIndex lock = prefetches_.find_reservation(name, request.mode);
  if (lock == 0) {
    return 0;
  }
  LockRecord& record = table_[lock];
  if (record.request == 0 &&
      !(context_.is_lease_valid() && context_.view.contains(record.master))) {
    release_reservation(lock);
    return 0;
  }
  prefetches_.remove_reservation(lock);
  record.notice_context = request.notice_target.context;
  record.notice_queue = request.notice_target.queue;
  table_.set_transaction(lock, table_.find_transaction(request.transaction), false);
  count_request(lock);
  if (record.request != 0) {
    table_.get_request(lock).request.flags |= flags;
    table_.start_request(lock, request.target, request.options.timeout);
    return lock;
  }
  record_admission(lock, record.master);
  table_.set_held_mode(lock, request.mode);
  delay_confirmation(lock);
  report_local_grant(lock, request.mode, request.target);
  return lock;
}

void Requester::release_reservation(PoolIndex lock) {
  prefetches_.remove_reservation(lock);
  if (table_[lock].request != 0) {
    table_.end_request(lock);
  }
  table_[lock].is_awaited = true;
  release_record(lock, false, 0);
}

void Requester::delay_confirmation(PoolIndex lock) {
  table_[lock].prefetch = Prefetch::recallable;
  prefetches_.schedule_confirmation(lock);
}

// The refusal may be older than the claim, so it says nothing about the request.
void Requester::resend_refused_claim(PoolIndex lock) {
  link_.forget_master(lock);
  table_.get_request(lock).request.flags &= ~kReservation;
  link_.send_held_back(table_.get_lock_id(lock));
}

Status Requester::prefetch_release(LockId id) {
  const PoolIndex lock = table_.find_lock(id);
  if (lock == 0) {
    return make_unknown_lock_error(id);
  }
  LockRecord& record = table_[lock];
  if (record.prefetch == Prefetch::none && record.binding == Binding::bound &&
      record.master != context_.self && record.request == 0 && !record.is_upgradable) {
    prefetches_.schedule_expiry(lock);
    record.prefetch = Prefetch::preparing;
    context_.send(record.master, PrepareReleaseMessage{record.handle, id});
  }
  return {};
}

void Requester::handle(MemberId /*sender*/, const ReleasePreparedMessage& message) {
  const PoolIndex lock = table_.find_record(message.lock);
  if (lock != 0 && table_[lock].prefetch == Prefetch::preparing) {
    table_[lock].prefetch = Prefetch::recallable;
  }
}

void Requester::end_prefetch(PoolIndex lock) {
  const LockRecord& record = table_[lock];
  if (record.prefetch == Prefetch::reserved) {
    release_reservation(lock);
  } else if (!record.is_released &&
             (record.prefetch == Prefetch::preparing || record.prefetch == Prefetch::recallable)) {
    link_.send_update(lock);
  }
}

void Requester::expire_prefetches() {
  for (std::uint32_t count = 0;
       count < context_.slice_size && prefetches_.get_next_deadline() <= context_.now; ++count) {
    if (const PoolIndex lock = prefetches_.take_expired()) {
      end_prefetch(lock);
    }
  }
}

}  // namespace interlock
