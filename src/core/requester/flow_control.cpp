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
  return limits_.is_load_control_enabled && table_[lock].transaction != 0 &&
         !table_.get_transactions()[table_[lock].transaction].is_joined &&
         !table_.get_request(lock).request.has_flag(kNoWait);
}

bool FlowControl::needs_credit(PoolIndex lock, Progress progress) const {
  const TransactionRecord& transaction = table_.get_transactions()[table_[lock].transaction];
  const TransactionLoad& load = transaction.load;
  // The gate has held several requests of the transaction.
  const bool is_first_of_several = load.state == AdmissionState::created && load.wait_count == 0 &&
                                   progress == Progress::starting &&
                                   transaction.lock_count == transaction.request_count;
  // Waiters in a shared mode are granted all at once, so their next requests are a burst too.
  const bool is_resumed =
      load.has_shared_wait && load.blocking_lock == LockId::none && table_[lock].links.next == lock;
  return progress == Progress::first_request || is_first_of_several || is_resumed;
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

  const bool can_throttle =
      request.get_state() <= RequestState::gated && can_throttle_request(lock);

  // Any of the gated and throttled requests may be for `node`.
  const std::size_t delayed_count =
      (is_gated ? gate_.get_request_count(queue) : 0) +
      (can_throttle && progress != Progress::running ? table_.get_throttled_count() : 0);
  if (is_new && node &&
      window_.get_unanswered_count(*node) + delayed_count >= limits_.max_unanswered_request_count) {
    return make_limit_error(context_, "max_unanswered_request_count",
                            limits_.max_unanswered_request_count);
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
  if (can_throttle && needs_credit(lock, progress) &&
      !load_control_.begin_admission(lock, is_new && progress == Progress::first_request)) {
    return make_overload_error(
        context_, "the cluster is overloaded: transactions wait for each other's locks");
  }
  if (can_throttle && load_control_.throttle_request(lock)) {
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
