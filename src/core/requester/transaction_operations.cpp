#include "requester/transaction_operations.hpp"

#include <algorithm>

#include "base/sparse_scan.hpp"
#include "base/status_macros.hpp"
#include "requester/errors.hpp"

namespace interlock {
namespace {

// A transaction with at most this many active locks has their events before its call returns.
constexpr std::size_t kActiveLockSliceSize = 1024;
constexpr std::uint32_t kReducedSliceSize = 64;

}  // namespace

Result<StartedTransaction> TransactionOperations::begin_transaction(
    const TransactionRequest& request) {
  if (Status status = validate_label(request.label); !status.is_ok()) {
    return status;
  }
  if (Status status = validate_joined_id(request.joined_id); !status.is_ok()) {
    return status;
  }
  if (!request.is_adoption) {
    INTERLOCK_RETURN_IF_ERROR(quotas_.check_new_transaction(request.lockspace));
  }
  const PoolIndex index = table_.create_transaction(request);
  return StartedTransaction{transactions_.get_handle(index), transactions_[index].id};
}

Status TransactionOperations::set_label(TransactionHandle handle, std::string_view label,
                                        EventTarget target) {
  const PoolIndex transaction = transactions_.find_transaction(handle);
  INTERLOCK_RETURN_IF_ERROR(transaction == 0 ? make_unknown_transaction_error()
                                             : validate_label(label));
  transactions_[transaction].label = label;
  const PoolIndex record =
      acknowledgements_.create_record({.acknowledge = true}, target, LockId::none);
  const auto handle_reply = [this, record](const KeeperReply& reply) {
    if (reply.outcome != KeeperOutcome::ok) {
      acknowledgements_.fail_record(record, get_status_code(reply.outcome),
                                    get_retry_cause(reply.outcome));
    }
    acknowledgements_.finish_part(record);
  };
  for (const std::uint64_t group_number :
       {transactions_[transaction].group_number, transactions_[transaction].pending_group_number}) {
    if (group_number != 0) {
      acknowledgements_.add_part(record);
      completer_.get_publisher().publish_label(transaction, group_number, handle_reply);
    }
  }
  acknowledgements_.finish_part(record);
  return {};
}

Status TransactionOperations::set_victim_cost(TransactionHandle handle, std::uint32_t cost) {
  const PoolIndex transaction = transactions_.find_transaction(handle);
  if (transaction == 0) {
    return make_unknown_transaction_error();
  }
  transactions_.set_victim_cost(transaction, cost);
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
  const std::vector<PoolIndex> locks =
      transactions_.list_active_locks(transaction, kActiveLockSliceSize);
  if (locks.size() == kActiveLockSliceSize) {
    preparing_transactions_.push_back(handle);
  }
  for (const PoolIndex lock : locks) {
    if (table_[lock].is_attached) {
      table_.set_attachment(lock, 0);
    } else if (table_[lock].held_mode) {
      completer_.cancel_request(lock);
    } else {
      // The master may have granted the lock, so an acknowledged end awaits this release too.
      PoolIndex& acknowledgement = transactions_[transaction].acknowledgement;
      if (acknowledgement == 0) {
        acknowledgement = acknowledgements_.create_record({.acknowledge = true}, {}, LockId::none);
      }
      completer_.release_lock(lock, {}, acknowledgement);
    }
  }
  return {};
}

Status TransactionOperations::end_transaction(TransactionHandle handle,
                                              const ReleaseOptions& options, EventTarget target) {
  const PoolIndex index = transactions_.find_transaction(handle);
  if (index == 0) {
    return make_unknown_transaction_error();
  }
  PoolIndex acknowledgement = transactions_[index].acknowledgement;
  if (acknowledgement == 0) [[likely]] {
    acknowledgement = acknowledgements_.create_record(options, target, LockId::none);
  } else if (options.acknowledge) {
    acknowledgements_.set_target(acknowledgement, target);
  }
  transactions_[index].is_ending = transactions_[index].is_ended = true;
  if (transactions_[index].global_id.empty() ||
      release_prepared_locks({index, acknowledgement, options})) [[likely]] {
    release_slice({index, acknowledgement, options});
  }
  return {};
}

void TransactionOperations::run_slice() {
  if (!cancellation_cursor_ && std::exchange(needs_cancellation_scan_, false)) {
    cancellation_cursor_ = 0;
  }
  cancellation_cursor_ = run_sparse_scan(
      table_.get_requests(), cancellation_cursor_, context_.slice_size, [this](PoolIndex request) {
        return completer_.finish_cancellation(table_.get_requests()[request].lock);
      });
  if (!preparing_transactions_.empty()) {
    static_cast<void>(prepare_end(preparing_transactions_.front()));  // It may have ended since.
    preparing_transactions_.pop_front();
  }
  if (!prepared_ends_.empty()) {
    continue_prepared_end();
  }
  if (completer_.get_publisher().has_background_work()) {
    completer_.get_publisher().run_slice();
  }
  if (can_resume_ends()) {
    std::ranges::copy(std::exchange(suspended_transactions_, {}),
                      std::back_inserter(ending_transactions_));
  }
  if (can_continue_ends()) {
    continue_end(ending_transactions_.front());
    ending_transactions_.pop_front();
  }
}

void TransactionOperations::continue_end(EndingTransaction ending) {
  if (const PoolIndex lock = get_next_lock(transactions_[ending.transaction]);
      has_keeper_backlog() && lock != 0 && table_[lock].is_persistent) {
    suspended_transactions_.push_back(ending);
  } else {
    release_slice(ending);
  }
}

// They end in one record of the log, whatever their number.
[[gnu::noinline]] bool TransactionOperations::release_prepared_locks(
    const EndingTransaction& ending) {
  const TransactionRecord& transaction = transactions_[ending.transaction];
  PersistentLockPublisher& publisher = completer_.get_publisher();
  std::vector<LockId> locks;
  const auto add_lock = [&](PoolIndex lock) {
    if (table_[lock].is_persistent && !table_[lock].is_attached) {
      locks.push_back(table_.get_lock_id(lock));
    }
  };
  transaction.active_locks.visit_all(table_.get_locks(), add_lock);
  transaction.granted_locks.visit_all(table_.get_locks(), add_lock);
  context_.observer->record_atomic_change(locks.size());
  if (locks.size() <= context_.slice_size) {
    publisher.publish_atomically([&] {
      for (const LockId id : locks) {
        completer_.release_lock(table_.find_record(id), ending.options, ending.acknowledgement);
      }
    });
    return true;
  }
  publisher.begin_sliced_end(ending.transaction);
  while (!transaction.active_locks.is_empty()) {
    release_next_lock(ending);
  }
  prepared_ends_.push_back({ending, std::move(locks)});
  return false;
}

void TransactionOperations::continue_prepared_end() {
  PreparedEnd& ending = prepared_ends_.front();
  const std::size_t end =
      std::min(ending.locks.size(), ending.released_count + context_.slice_size);
  for (; ending.released_count < end; ++ending.released_count) {
    if (const PoolIndex lock = table_.find_record(ending.locks[ending.released_count]);
        lock != 0 && table_[lock].transaction == ending.transaction) {
      completer_.release_lock(lock, ending.options, ending.acknowledgement);
    }
  }
  completer_.get_publisher().finish_end_slice(ending.transaction, end == ending.locks.size());
  if (end == ending.locks.size()) {
    release_slice(ending);
    prepared_ends_.pop_front();
  }
}

inline void TransactionOperations::release_next_lock(const EndingTransaction& ending) {
  const PoolIndex lock = get_next_lock(transactions_[ending.transaction]);
  if (table_[lock].is_attached) {
    table_.set_attachment(lock, 0);
  } else {
    completer_.release_lock(lock, ending.options, ending.acknowledgement);
  }
}

void TransactionOperations::release_slice(EndingTransaction ending) {
  const TransactionRecord& transaction = transactions_[ending.transaction];
  // A transaction that fits in one slice still ends before its client's next operation.
  const bool is_reduced = transaction.lock_count > context_.slice_size &&
                          (reduced_lockspaces_ & get_lockspace_bit(transaction.lockspace)) != 0;
  const std::uint32_t granted_slice_size =
      is_reduced ? std::min(context_.slice_size, kReducedSliceSize) : context_.slice_size;
  const auto get_slice_size = [&] {
    return transaction.active_locks.is_empty() ? granted_slice_size : kActiveLockSliceSize;
  };
  completer_.get_publisher().publish_atomically([&] {
    for (std::size_t count = 0; count < get_slice_size() && transaction.lock_count != 0; ++count) {
      release_next_lock(ending);
    }
  });
  if (transaction.lock_count == 0) {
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
  if (const PoolIndex owner = table_[lock].transaction;
      owner != 0 && !(table_[lock].is_attached && transactions_[owner].is_ending)) {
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
  const std::vector<PoolIndex> locks =
      transactions_.list_active_locks(transaction, kActiveLockSliceSize);
  table_.mark_requests_cancelled(transaction);
  const auto cancelled_count = std::ranges::count_if(
      locks, [this](PoolIndex lock) { return completer_.finish_cancellation(lock); });
  const bool has_more_requests =
      locks.size() == kActiveLockSliceSize && transactions_[transaction].request_count != 0;
  needs_cancellation_scan_ = needs_cancellation_scan_ || has_more_requests;
  return cancelled_count != 0 || has_more_requests;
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
