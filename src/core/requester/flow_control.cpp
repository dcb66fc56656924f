#include "requester/flow_control.hpp"

#include "requester/errors.hpp"

namespace interlock {

FlowControl::Progress FlowControl::classify_request(PoolIndex lock) const {
  if (table_[lock].transaction == 0) {
    return Progress::unanswered;
  }
  const TransactionRecord& transaction = table_.get_transactions()[table_[lock].transaction];
  if (transaction.granted_locks.is_empty()) {
    return transaction.lock_count == 1 ? Progress::first_request : Progress::starting;
  }
  return transaction.has_remote_answer && transaction.request_count == 1 ? Progress::running
                                                                         : Progress::unanswered;
}

// A try-lock never waits, and a joined transaction may hold locks on another node.
bool FlowControl::can_throttle_request(PoolIndex lock) const {
  return limits_.is_load_control_enabled &&
         !table_.get_transactions()[table_[lock].transaction].is_joined &&
         !table_.get_request(lock).request.has_flag(kNoWait);
}

bool FlowControl::throttle_request(PoolIndex lock, Progress progress) {
  const PoolIndex index = table_[lock].transaction;
  TransactionRecord& transaction = table_.get_transactions()[index];
  if (!can_throttle_request(lock)) {
    return false;
  }
  if (transaction.load.is_throttled()) {
    // The pacing of a burst must not reorder requests, as admitting whole transactions would.
    if (progress != Progress::first_request &&
        (!load_control_.is_throttling() || transaction.request_count > context_.slice_size)) {
      load_control_.flush_backlog();
    }
    return true;
  }
  const bool is_only_active_lock = table_[lock].links.next == lock;
  if (progress == Progress::first_request ||
      (transaction.load.needs_readmission() && is_only_active_lock)) {
    load_control_.record_end(transaction.load);  // Of its previous admission, if any.
  } else if (progress != Progress::starting || !transaction.load.is_new() ||
             transaction.lock_count != transaction.request_count) {
    return false;
  }
  return !load_control_.try_admit_transaction(table_.get_transactions().get_handle(index),
                                              transaction.load, table_[lock].name.get_view(),
                                              table_.get_request(lock).target);
}

void FlowControl::resume_throttled_transactions(const LockVisitor& visit,
                                                const LockVisitor& refuse) {
  std::vector<PoolIndex> locks;
  for (std::size_t count = 0; count < context_.slice_size; count += 1 + locks.size()) {
    locks.clear();
    const TransactionHandle expired = load_control_.take_expired_transaction();
    const bool is_expired = expired != TransactionHandle::none;
    const TransactionHandle handle =
        is_expired ? expired : load_control_.take_admissible_transaction();
    if (handle == TransactionHandle::none) {
      return;
    }
    const PoolIndex index = table_.get_transactions().find_transaction(handle);
    if (index == 0) {
      continue;
    }
    TransactionRecord& transaction = table_.get_transactions()[index];
    is_expired ? load_control_.record_expiry(transaction.load)
               : load_control_.record_admission(transaction.load);
    transaction.active_locks.visit_all(table_.get_locks(), [&](PoolIndex lock) {
      if (table_.has_request(lock, RequestState::throttled)) {
        locks.push_back(lock);
      }
    });
    std::ranges::for_each(locks, std::cref(is_expired ? refuse : visit));
  }
}

Result<bool> FlowControl::admit_request(PoolIndex lock, std::optional<NodeId> node) {
  const RequestRecord& request = table_.get_request(lock);
  const std::uint32_t queue = request.target.queue;
  const bool is_new = request.get_state() == RequestState::created;
  const bool is_adoption = request.request.has_flag(kAdoption);
  const Progress progress = is_adoption ? Progress::running : classify_request(lock);
  const bool is_gated = is_new && gate_.must_wait(queue) && !is_adoption &&
                        table_[lock].transaction != 0 &&
                        (progress <= Progress::starting ||
                         table_.get_transactions()[table_[lock].transaction].is_stalled);

  // Any of the gated requests may be for `node`.
  if (is_new && node &&
      window_.get_unanswered_count(*node) + (is_gated ? gate_.get_request_count(queue) : 0) >=
          limits_.max_unanswered_request_count) {
    return make_limit_error(context_, "max_unanswered_request_count",
                            limits_.max_unanswered_request_count);
  }
  if (is_new && progress == Progress::first_request && load_control_.get_backlog_size() != 0 &&
      can_throttle_request(lock) && load_control_.try_refuse_transaction()) {
    return make_overload_error(
        context_, "the cluster is overloaded: transactions wait for each other's locks");
  }
  if (is_gated) [[unlikely]] {
    if (progress == Progress::first_request && gate_.try_refuse_transaction(queue)) {
      return make_overload_error(context_,
                                 "this node is overloaded: its completion queue does not drain");
    }
    if (progress <= Progress::starting) {
      gate_.add_request(queue, table_.get_lock_id(lock));
    } else {
      gate_.add_resumed_request(queue, table_.get_lock_id(lock));
    }
    table_.set_request_state(lock, RequestState::gated);
    return false;
  }
  const bool is_backlogged = node && request.get_state() != RequestState::backlogged &&
                             progress != Progress::running && window_.must_wait(*node);
  if (is_backlogged && is_new && window_.is_overloaded(*node)) {
    return make_overload_error(context_, "the cluster is overloaded");
  }
  if (request.get_state() <= RequestState::gated && table_[lock].transaction != 0 &&
      throttle_request(lock, progress)) {
    table_.set_request_state(lock, RequestState::throttled);
    return false;
  }
  if (is_backlogged) [[unlikely]] {
    window_.add_to_backlog(*node, table_.get_lock_id(lock));
    table_.set_request_state(lock, RequestState::backlogged);
    return false;
  }
  table_.set_request_state(lock, RequestState::admitted);
  return true;
}

}  // namespace interlock
