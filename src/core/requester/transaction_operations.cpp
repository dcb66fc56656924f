#include "requester/transaction_operations.hpp"

#include "requester/errors.hpp"

namespace interlock {

Result<StartedTransaction> TransactionOperations::begin_transaction(
    const TransactionRequest& request) {
  if (Status status = validate_label(request.label); !status.is_ok()) {
    return status;
  }
  if (Status status = validate_joined_id(request.joined_id); !status.is_ok()) {
    return status;
  }
  if (transactions_.get_records().get_size() >= limits_.max_transaction_count) {
    return make_limit_error(context_, "max_transaction_count", limits_.max_transaction_count);
  }
  const PoolIndex index = transactions_.create_transaction(request);
  return StartedTransaction{transactions_.get_handle(index), transactions_[index].id};
}

Status TransactionOperations::set_label(TransactionHandle handle, std::string_view label) {
  const PoolIndex transaction = transactions_.find_transaction(handle);
  Status status = transaction == 0 ? make_unknown_transaction_error() : validate_label(label);
  if (status.is_ok()) {
    transactions_[transaction].label = label;
  }
  return status;
}

Status TransactionOperations::set_victim_cost(TransactionHandle handle, std::uint32_t cost) {
  const PoolIndex transaction = transactions_.find_transaction(handle);
  if (transaction == 0) {
    return make_unknown_transaction_error();
  }
  transactions_[transaction].victim_cost = cost;
  return {};
}

Status TransactionOperations::set_notice_target(TransactionHandle handle, EventTarget target) {
  const PoolIndex transaction = transactions_.find_transaction(handle);
  if (transaction == 0) {
    return make_unknown_transaction_error();
  }
  transactions_[transaction].notice_target = target;
  return {};
}

Status TransactionOperations::prepare_end(TransactionHandle handle) {
  const PoolIndex transaction = transactions_.find_transaction(handle);
  if (transaction == 0) {
    return make_unknown_transaction_error();
  }
  transactions_[transaction].is_ending = true;
  for (const PoolIndex lock : list_active_locks(transaction)) {
    if (table_[lock].is_attached) {
      table_.set_attachment(lock, 0);
    } else {
      completer_.cancel_request(lock);
    }
  }
  return {};
}

std::vector<PoolIndex> TransactionOperations::list_active_locks(PoolIndex transaction) const {
  std::vector<PoolIndex> active_locks;
  transactions_[transaction].active_locks.visit_all(
      table_.get_locks(), [&](PoolIndex lock) { active_locks.push_back(lock); });
  return active_locks;
}

Status TransactionOperations::end_transaction(TransactionHandle handle,
                                              const ReleaseOptions& options, EventTarget target) {
  const PoolIndex index = transactions_.find_transaction(handle);
  if (index == 0) {
    return make_unknown_transaction_error();
  }
  const PoolIndex acknowledgement = acknowledgements_.create_record(options, target, LockId::none);
  transactions_[index].is_ended = true;
  while (const PoolIndex lock = transactions_[index].active_locks.get_front()) {
    if (table_[lock].is_attached) {
      table_.set_attachment(lock, 0);
    } else {
      completer_.release_lock(lock, options.invalidate_value, acknowledgement);
    }
  }
  release_slice({index, acknowledgement, options.invalidate_value});
  return {};
}

void TransactionOperations::continue_ending() {
  if (has_ending_transaction()) {
    release_slice(ending_transactions_.front());
    ending_transactions_.pop_front();
  }
}

void TransactionOperations::release_slice(EndingTransaction ending) {
  const IndexList<LockRecord>& locks = transactions_[ending.transaction].granted_locks;
  for (std::uint32_t count = 0; count < context_.slice_size && !locks.is_empty(); ++count) {
    completer_.release_lock(locks.get_front(), ending.invalidate_value, ending.acknowledgement);
  }
  if (locks.is_empty()) {
    load_control_.end_admission(transactions_[ending.transaction].load);
    table_.destroy_transaction(ending.transaction);
    acknowledgements_.finish_part(ending.acknowledgement);
  } else {
    ending_transactions_.push_back(ending);
  }
}

Status TransactionOperations::attach_lock(TransactionHandle handle, LockId id) {
  const PoolIndex transaction = transactions_.find_transaction(handle);
  const PoolIndex lock = table_.find_lock(id);
  if (transaction == 0 || lock == 0) {
    return transaction == 0 ? make_unknown_transaction_error() : make_unknown_lock_error(id);
  }
  if (table_[lock].transaction != 0) {
    return make_lock_error(id, "already belongs to a transaction");
  }
  table_.set_attachment(lock, transaction);
  return {};
}

Status TransactionOperations::detach_lock(TransactionHandle handle, LockId id) {
  const PoolIndex transaction = transactions_.find_transaction(handle);
  const PoolIndex lock = table_.find_lock(id);
  if (transaction == 0 || lock == 0) {
    return transaction == 0 ? make_unknown_transaction_error() : make_unknown_lock_error(id);
  }
  if (table_[lock].transaction != transaction || !table_[lock].is_attached) {
    return make_lock_error(id, "is not attached to this transaction");
  }
  table_.set_attachment(lock, 0);
  return {};
}

Result<bool> TransactionOperations::cancel_requests(TransactionHandle handle) {
  const PoolIndex transaction = transactions_.find_transaction(handle);
  if (transaction == 0) {
    return make_unknown_transaction_error();
  }
  const std::vector<PoolIndex> locks = list_active_locks(transaction);
  return std::count_if(locks.begin(), locks.end(),
                       [this](PoolIndex lock) { return completer_.cancel_request(lock); }) != 0;
}

std::size_t TransactionOperations::abort_transaction(TransactionId id) {
  std::size_t part_count = 0;
  transactions_.get_records().visit_all([&](PoolIndex index) {
    if (transactions_[index].id == id && !transactions_[index].is_ended) {
      ++part_count;
      context_.emit_event(transactions_[index].notice_target, {.type = EventType::abort_requested});
      static_cast<void>(cancel_requests(transactions_.get_handle(index)));
    }
  });
  if (const PoolIndex lock = table_.find_lock(static_cast<LockId>(id.sequence));
      lock != 0 && transactions_.get_transaction_id(lock) == id) {
    completer_.cancel_request(lock);  // A lock outside any transaction.
  }
  return part_count;
}

}  // namespace interlock
