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
  if (node && request.get_state() != RequestState::backlogged && progress != Progress::running &&
      window_.must_wait(*node)) [[unlikely]] {
    if (is_new && window_.is_overloaded(*node)) {
      return make_overload_error(context_, "the cluster is overloaded");
    }
    window_.add_to_backlog(*node, table_.get_lock_id(lock));
    table_.set_request_state(lock, RequestState::backlogged);
    return false;
  }
  table_.set_request_state(lock, RequestState::admitted);
  return true;
}

}  // namespace interlock
