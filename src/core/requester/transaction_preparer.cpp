#include "requester/transaction_preparer.hpp"

#include "base/status_macros.hpp"
#include "requester/errors.hpp"

namespace interlock {

Result<PoolIndex> TransactionPreparer::find_unprepared_transaction(
    TransactionHandle handle, std::string_view global_id) const {
  const PoolIndex transaction = transactions_.find_transaction(handle);
  if (transaction == 0 || transactions_[transaction].is_ending) {
    return make_unknown_transaction_error();
  }
  INTERLOCK_RETURN_IF_ERROR(validate_global_id(context_.view.lockspaces.remove_tag(global_id)));
  if (!transactions_[transaction].global_id.empty()) {
    return make_argument_error("the transaction is already prepared");
  }
  return transaction;
}

Status TransactionPreparer::bind_global_id(TransactionHandle handle, std::string_view global_id) {
  if (const PoolIndex bound = transactions_.find_transaction(handle);
      bound != 0 && context_.view.lockspaces.remove_tag(global_id).empty() &&
      std::exchange(transactions_[bound].is_adopting, false)) {
    return {};
  }
  const Result<PoolIndex> transaction = find_unprepared_transaction(handle, global_id);
  if (transaction.is_ok()) {
    transactions_[*transaction].global_id = global_id;
    transactions_[*transaction].is_adopting = true;
  }
  return transaction.get_status();
}

Result<std::vector<LockId>> TransactionPreparer::list_held_locks(PoolIndex transaction) {
  const TransactionRecord& record = transactions_[transaction];
  if (record.request_count != 0) {
    return make_argument_error("the transaction has a pending request");
  }
  std::vector<PoolIndex> granted_locks;
  for (PoolIndex lock = record.granted_locks.get_front(); lock != 0;
       lock = record.granted_locks.get_next(table_.get_locks(), lock)) {
    if (table_[lock].held_mode == Mode::NL) {
      continue;
    }
    if (granted_locks.size() == kMaxPreparedLockCount) {
      return make_argument_error("a prepared transaction has at most {} locks above NL",
                                 kMaxPreparedLockCount);
    }
    granted_locks.push_back(lock);
  }
  std::vector<LockId> locks;
  for (const PoolIndex lock : granted_locks) {
    requester_.get_grants().collect_upgrade(lock);
    const std::optional<Mode> mode = table_.find_application_mode(lock);
    if (mode && table_[lock].has_deferred_down_conversion) {
      return make_pending_request_error(table_.get_lock_id(lock));
    }
    if (mode > Mode::NL) {
      locks.push_back(table_.get_lock_id(lock));
    }
  }
  if (locks.empty()) {
    return make_argument_error("the transaction holds no lock above NL");
  }
  return locks;
}

Status TransactionPreparer::prepare_transaction(TransactionHandle handle,
                                                std::string_view global_id, EventTarget target) {
  const Result<PoolIndex> transaction = find_unprepared_transaction(handle, global_id);
  INTERLOCK_RETURN_IF_ERROR(transaction.get_status());
  Result<std::vector<LockId>> locks = list_held_locks(*transaction);
  INTERLOCK_RETURN_IF_ERROR(locks.get_status());
  transactions_[*transaction].global_id = global_id;
  Preparation& preparation = preparations_[handle];
  preparation.global_id = global_id;
  preparation.locks = std::move(*locks);
  preparation.acknowledgement =
      requester_.get_acknowledgements().create_record({.acknowledge = true}, target, LockId::none);
  for (const LockId id : preparation.locks) {
    const LockIndex lock = table_.find_lock(id);
    if (table_[lock].is_persistent) {
      continue;
    }
    const Status status = requester_.request_conversion(
        id, table_[lock].held_mode.value_or(Mode::NL), {.persistent = true}, {});
    INTERLOCK_CHECK(status.is_ok(), "a held lock refused its own mode: {}", status.get_message());
    table_.get_request(lock).purpose = RequestPurpose::preparation;
    publisher_.set_provisional(id, true);
    preparation.converted_locks.push_back(id);
  }
  context_.observer->record_atomic_change(preparation.locks.size());
  preparation.pending_conversion_count = preparation.converted_locks.size();
  if (preparation.pending_conversion_count == 0) {
    publish_locks(handle);
  }
  return {};
}

void TransactionPreparer::handle_finished_conversions() {
  for (const auto& [handle, status] : std::exchange(finished_conversions_, {})) {
    Preparation& preparation = preparations_.at(handle);
    preparation.status = status != StatusCode::ok ? status : preparation.status;
    if (--preparation.pending_conversion_count == 0) {
      publish_locks(handle);
    }
  }
}

void TransactionPreparer::publish_locks(TransactionHandle handle) {
  const Preparation& preparation = preparations_.at(handle);
  if (preparation.status != StatusCode::ok) {
    return finish_preparation(handle, preparation.status);
  }
  const PoolIndex transaction = transactions_.find_transaction(handle);
  std::vector<PoolIndex> locks;
  for (const LockId id : preparation.locks) {
    const PoolIndex lock = table_.find_lock(id);
    if (lock == 0 || transaction == 0 || table_[lock].transaction != transaction ||
        !table_[lock].is_persistent || table_[lock].held_mode == Mode::NL) {
      return finish_preparation(handle, StatusCode::cancelled);
    }
    locks.push_back(lock);
  }
  publisher_.publish_prepare(transaction, locks, [this, handle](const KeeperReply& reply) {
    finish_preparation(handle, get_status_code(reply.outcome), get_retry_cause(reply.outcome));
  });
}

void TransactionPreparer::finish_preparation(TransactionHandle handle, StatusCode status,
                                             RetryCause cause) {
  const Preparation preparation = std::move(preparations_.extract(handle).mapped());
  Acknowledgements& acknowledgements = requester_.get_acknowledgements();
  if (const PoolIndex transaction = transactions_.find_transaction(handle)) {
    TransactionRecord& record = transactions_[transaction];
    const std::uint64_t group_number = std::exchange(record.pending_group_number, 0);
    if (status == StatusCode::ok) {
      record.group_number = group_number;
    } else {
      record.global_id.clear();
    }
  }
  for (const LockId id : preparation.converted_locks) {
    publisher_.set_provisional(id, false);
  }
  if (status != StatusCode::ok) {
    for (const LockId id : preparation.converted_locks) {
      static_cast<void>(requester_.remove_persistence(id));  // The lock may have ended.
    }
    acknowledgements.fail_record(preparation.acknowledgement, status, cause);
  }
  acknowledgements.finish_part(preparation.acknowledgement);
  for (const std::shared_ptr<Flush>& flush : preparation.flushes) {
    finish_flush_part(*flush);
  }
}

void TransactionPreparer::handle_message(MemberId sender, const PrepareFlushRequest& request) {
  context_.observer->record_end_by_id(request.global_id);
  const auto flush = std::make_shared<Flush>(Flush{sender, request.number, 1});
  for (auto& [handle, preparation] : preparations_) {
    if (preparation.global_id == request.global_id) {
      ++flush->preparation_count;
      preparation.flushes.push_back(flush);
    }
  }
  finish_flush_part(*flush);
}

void TransactionPreparer::finish_flush_part(Flush& flush) {
  if (--flush.preparation_count == 0 && context_.view.contains(flush.keeper)) {
    context_.send(flush.keeper, PrepareFlushReply{flush.number});
  }
}

}  // namespace interlock
