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
  if (!transactions_[transaction].global_id.empty() || preparations_.contains(handle)) {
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
    if (!table_[get_record_index(id)].is_persistent) {
      publisher_.set_provisional(id, true);
      preparation.converted_locks.push_back(id);
    }
  }
  context_.observer->record_atomic_change(preparation.locks.size());
  preparation.unsent_conversion_count = preparation.pending_conversion_count =
      preparation.converted_locks.size();
  if (preparation.unsent_conversion_count > context_.slice_size) {
    converting_transactions_.push_back(handle);
  } else {
    convert_locks(handle);
  }
  return {};
}

PoolIndex TransactionPreparer::find_prepared_lock(TransactionHandle handle, LockId id) const {
  const PoolIndex transaction = transactions_.find_transaction(handle);
  const PoolIndex lock = table_.find_lock(id);
  return lock != 0 && transaction != 0 && table_[lock].transaction == transaction &&
                 table_[lock].held_mode != Mode::NL
             ? lock
             : 0;
}

bool TransactionPreparer::convert_locks(TransactionHandle handle) {
  Preparation& preparation = preparations_.at(handle);
  std::size_t& unsent_count = preparation.unsent_conversion_count;
  for (std::uint32_t count = 0;
       count < context_.slice_size && unsent_count != 0 && preparation.status == StatusCode::ok;
       ++count) {
    const LockId id = preparation.converted_locks.end()[-static_cast<std::ptrdiff_t>(unsent_count)];
    const PoolIndex lock = find_prepared_lock(handle, id);
    // The application may have changed the lock or ended the transaction since an earlier slice.
    if (lock == 0 || table_[lock].request != 0 ||
        transactions_[table_[lock].transaction].is_ending) {
      preparation.status = StatusCode::cancelled;
      break;
    }
    requester_.get_grants().collect_upgrade(lock);
    publisher_.set_provisional(id, false);
    const Status status = requester_.request_conversion(
        id, table_[lock].held_mode.value_or(Mode::NL), {.persistent = true}, {});
    INTERLOCK_CHECK(status.is_ok(), "a held lock refused its own mode: {}", status.get_message());
    table_.get_request(lock).purpose = RequestPurpose::preparation;
    publisher_.set_provisional(id, true);
    --unsent_count;
    ++sent_conversion_count_;
  }
  if (preparation.status != StatusCode::ok) {
    preparation.pending_conversion_count -= std::exchange(unsent_count, 0);
  }
  const bool is_last = unsent_count == 0;
  if (preparation.pending_conversion_count == 0) {
    begin_publication(handle);
  }
  return is_last;
}

void TransactionPreparer::run_slice() {
  for (const auto& [handle, status] : std::exchange(finished_conversions_, {})) {
    Preparation& preparation = preparations_.at(handle);
    preparation.status = status != StatusCode::ok ? status : preparation.status;
    --sent_conversion_count_;
    if (--preparation.pending_conversion_count == 0) {
      begin_publication(handle);
    }
  }
  if (!settling_transactions_.empty() && settle_persistence(settling_transactions_.front())) {
    settling_transactions_.pop_front();
  }
  if (!publishing_transactions_.empty()) {
    if (publish_locks(publishing_transactions_.front())) {
      publishing_transactions_.pop_front();
    }
  } else if (can_continue_conversions() && convert_locks(converting_transactions_.front())) {
    converting_transactions_.pop_front();
  }
}

void TransactionPreparer::begin_publication(TransactionHandle handle) {
  Preparation& preparation = preparations_.at(handle);
  const PoolIndex transaction = transactions_.find_transaction(handle);
  if (preparation.status != StatusCode::ok || transaction == 0) {
    return finish_preparation(
        handle, preparation.status != StatusCode::ok ? preparation.status : StatusCode::cancelled);
  }
  preparation.group = publisher_.create_prepared_group(transaction);
  preparation.request_number = publisher_.get_keeper_link().begin_request();
  if (!publish_locks(handle)) {
    publishing_transactions_.push_back(handle);
  }
}

// After a failure, the locks of the earlier slices are as after a prepare that the keeper refuses.
bool TransactionPreparer::publish_locks(TransactionHandle handle) {
  Preparation& preparation = preparations_.at(handle);
  KeeperLink& link = publisher_.get_keeper_link();
  std::vector<PoolIndex> locks;
  for (;
       locks.size() < context_.slice_size && preparation.published_count < preparation.locks.size();
       ++preparation.published_count) {
    const PoolIndex lock =
        find_prepared_lock(handle, preparation.locks[preparation.published_count]);
    if (lock == 0 || !table_[lock].is_persistent) {
      link.discard_request(preparation.request_number);
      finish_preparation(handle, StatusCode::cancelled);
      return true;
    }
    locks.push_back(lock);
  }
  const bool is_last = preparation.published_count == preparation.locks.size();
  publisher_.publish_prepared_locks(preparation.request_number, preparation.group, locks, !is_last);
  if (is_last) {
    link.finish_request(preparation.request_number, [this, handle](const KeeperReply& reply) {
      finish_preparation(handle, get_status_code(reply.outcome), get_retry_cause(reply.outcome));
    });
  }
  return is_last;
}

void TransactionPreparer::finish_preparation(TransactionHandle handle, StatusCode status,
                                             RetryCause cause) {
  Preparation& preparation = preparations_.at(handle);
  preparation.status = status;
  preparation.retry_cause = cause;
  if (const PoolIndex transaction = transactions_.find_transaction(handle)) {
    TransactionRecord& record = transactions_[transaction];
    const std::uint64_t group_number = std::exchange(record.pending_group_number, 0);
    if (status == StatusCode::ok) {
      record.group_number = group_number;
    } else {
      record.global_id.clear();
    }
  }
  if (!settle_persistence(handle)) {
    settling_transactions_.push_back(handle);
  }
}

bool TransactionPreparer::settle_persistence(TransactionHandle handle) {
  const bool has_failed = preparations_.at(handle).status != StatusCode::ok;
  std::vector<LockId>& locks = preparations_.at(handle).converted_locks;
  publisher_.publish_atomically([&] {
    for (std::uint32_t count = 0; count < context_.slice_size && !locks.empty(); locks.pop_back()) {
      publisher_.set_provisional(locks.back(), false);
      if (has_failed) {
        static_cast<void>(requester_.remove_persistence(locks.back()));  // It may have ended.
        ++count;
      }
    }
  });
  if (!locks.empty()) {
    return false;
  }
  const Preparation preparation = std::move(preparations_.extract(handle).mapped());
  Acknowledgements& acknowledgements = requester_.get_acknowledgements();
  if (has_failed) {
    acknowledgements.fail_record(preparation.acknowledgement, preparation.status,
                                 preparation.retry_cause);
  }
  acknowledgements.finish_part(preparation.acknowledgement);
  for (const std::shared_ptr<Flush>& flush : preparation.flushes) {
    finish_flush_part(*flush);
  }
  return true;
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
