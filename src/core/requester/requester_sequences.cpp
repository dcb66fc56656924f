// The part of Requester that runs RequestSequences.
#include "requester/requester.hpp"

namespace interlock {

[[gnu::noinline]] bool Requester::try_suspend_request(LockIndex lock, LockId predecessor_id) {
  const PoolIndex predecessor = table_.find_lock(predecessor_id);
  if (predecessor != 0 && table_[predecessor].held_mode) {
    return false;
  }
  table_.suspend_request(lock);
  if (predecessor == 0) {
    sequences_.add_due_request({table_.get_lock_id(lock), false});
  } else {
    table_.get_request(predecessor).successor = table_.get_lock_id(lock);
    try_reserve_lock(lock);
    if (table_.has_request(predecessor, RequestState::undelivered) &&
        table_.get_request(predecessor).publication_number != 0) {
      sequences_.record_outcome(table_.get_request(predecessor), true);
    }
  }
  return true;
}

bool Requester::try_reserve_lock(PoolIndex lock) {
  RequestRecord& record = table_.get_request(lock);
  const HashedName name(table_[lock].name.get_view());
  const NodeId node = routes_.find_route(name);
  if (record.has_tried_reservation || windows_[table_.get_lockspace(lock)].must_wait(node)) {
    return false;
  }
  record.has_tried_reservation = true;
  const Mode mode = record.request.mode;
  const bool is_delegated = !record.request.has_flag(kPersistent) &&
                            table_.get_range(lock).is_whole() &&
                            grants_.find_usable_delegation(name, mode) != 0;
  if (grants_[lock].kind == GrantKind::none && !is_delegated && !context_.is_demoted() &&
      routes_.needs_round_trip(name) && !unsent_requests_.may_conflict(name.hash, mode) &&
      !has_other_route(name, node)) {
    grants_.add_claimed_reservation(lock, mode);
    link_.send_acquire(lock, node);
  }
  return true;
}

[[gnu::noinline]] void Requester::advance_sequences() {
  for (; can_advance_sequences(); ++advanced_request_count_) {
    const auto [id, is_predecessor_granted] = sequences_.take_due_request();
    const LockIndex lock = table_.find_record(id);
    if (lock == 0 || table_[lock].request == 0 || completer_.finish_cancellation(lock)) {
      continue;
    }
    if (is_predecessor_granted) {
      resume_request(lock);
    } else {
      completer_.fail_request(lock, StatusCode::cancelled);
    }
  }
}

void Requester::resume_request(LockIndex lock) {
  // A long sequence has more requests than a window, so it reserves them as it advances.
  if (!table_.get_request(lock).has_tried_reservation) {
    PoolIndex next = lock;
    do {
      next = table_.find_lock(table_.get_request(next).successor);
    } while (next != 0 && try_reserve_lock(next));
  }
  table_.resume_request(lock);
  const HashedName name(table_[lock].name.get_view());
  const Status status = dispatch_request(lock, name);
  INTERLOCK_CHECK(status.is_ok(), "an accepted request was refused: {}", status.get_message());
}

}  // namespace interlock
