#include "client/client_transaction.hpp"

#include <fmt/core.h>

#include "client/fast_path.hpp"
#include "client/lock_calls.hpp"
#include "client/thread_role.hpp"
#include "protocol/validation.hpp"

namespace interlock::detail {

Status make_handle_error(std::string_view handle_name, const Client* owner) {
  if (owner != nullptr && owner->is_stopped()) {
    return owner->make_stopped_error();
  }
  return {StatusCode::invalid_argument,
          fmt::format("the {} {}", handle_name,
                      owner == nullptr ? "handle is empty" : "belongs to another node")};
}

ClientTransaction::ClientTransaction(std::shared_ptr<ClientSession> session,
                                     std::uint32_t victim_cost, NoticeTarget notice_target)
    : home_session_(std::move(session)), notice_target_(notice_target), victim_cost_(victim_cost) {}

Result<std::unique_ptr<ClientTransaction>> ClientTransaction::begin(
    Client& client, std::optional<TransactionId> joined_id, const TransactionOptions& options,
    NoticeTarget notice_target, bool is_adoption) {
  INTERLOCK_RETURN_IF_ERROR(client.check_running());
  INTERLOCK_RETURN_IF_ERROR(validate_label(options.label));
  INTERLOCK_RETURN_IF_ERROR(validate_joined_id(joined_id));
  // With `fenced`, the application would give up its running transactions too.
  if (!joined_id && client.get_page().is_leaving) [[unlikely]] {
    client.get_session()->submit_operation({.type = OperationType::request_admission});
    return Status(RetryCause::not_member, "the node is leaving the cluster; use another node");
  }
  const std::shared_ptr<ClientSession>& session = client.share_session();
  if (!is_adoption) [[likely]] {
    INTERLOCK_RETURN_IF_ERROR(session->check_capacity(client.get_page().transaction_capacity, 1,
                                                      "max_transaction_count"));
  }
  std::unique_ptr<ClientTransaction> transaction(
      new ClientTransaction(session, options.victim_cost, notice_target));
  transaction->id_ = joined_id.value_or(
      TransactionId{client.get_page().transaction_origin, session->take_transaction_sequence()});
  INTERLOCK_RETURN_IF_ERROR(client.check_running());  // After a stop, the sequence may repeat.
  transaction->handle_ = session->take_handle();
  client.get_handles().store_record(transaction->handle_, HandleState::transaction);
  transaction->is_joined_ = joined_id.has_value();
  transaction->is_adoption_ = is_adoption;
  session->add_local_transactions(1);
  if (joined_id || !options.label.empty() || options.victim_cost != 0 || notice_target.port != 0 ||
      client.get_page().transaction_capacity.is_low()) {
    transaction->announce(*session, options.label);
  }
  if (client.get_page().is_thrashing.load(std::memory_order_relaxed) && !joined_id &&
      thread_role == ThreadRole::blocking_session) [[unlikely]] {
    INTERLOCK_RETURN_IF_ERROR(transaction->start_once([&] {
      Operation operation = transaction->make_admission_request(*session);
      session->begin_call(operation);
      session->submit_operation(operation, {}, &kExpiredLimit);
      const Status status = session->wait_for_outcome(&kExpiredLimit);
      return session->is_call_abandoned() ? Status() : status;  // Its requests have their limits.
    }));
  }
  return transaction;
}

Status ClientTransaction::check_running() const {
  return is_ended_ ? make_handle_error("transaction", nullptr) : get_client().check_running();
}

void ClientTransaction::announce(ClientSession& session, std::string_view label) {
  if (std::exchange(is_announced_, true)) {
    return;
  }
  session.add_local_transactions(-1);
  session.submit_operation({.type = OperationType::begin_transaction,
                            .flags = static_cast<std::uint16_t>(is_adoption_ ? kAdoptionFlag : 0),
                            .notice_port = notice_target_.port,
                            .notice_context = encode_context(notice_target_.context),
                            .lock = is_joined_ ? id_.origin : 0,
                            .transaction = handle_,
                            .argument = id_.sequence,
                            .size = victim_cost_},
                           label);
}

Status ClientTransaction::submit_operation(Operation operation, std::string_view payload) {
  INTERLOCK_RETURN_IF_ERROR(check_running());
  ClientSession& session = *get_client().get_session();
  const std::lock_guard lock(mutex_);
  INTERLOCK_RETURN_IF_ERROR(check_running());
  announce(session);
  is_admitted_ |= operation.type == OperationType::attach_lock;
  operation.transaction = handle_;
  if (operation.has_flag(kReplyFlag)) {
    return session.call_engine(operation, payload);
  }
  session.submit_operation(operation, payload);
  return {};
}

Status ClientTransaction::change_attachment(OperationType type, LockId lock) {
  INTERLOCK_RETURN_IF_ERROR(prepare_lock_operation(*get_client().get_session(), lock));
  INTERLOCK_RETURN_IF_ERROR(
      submit_operation({.type = type, .flags = kReplyFlag, .lock = static_cast<Handle>(lock)}));
  const Client::FailureGuard failure_guard(get_client());
  const std::lock_guard attachment_lock(attachment_mutex_);
  if (type == OperationType::attach_lock) {
    attached_locks_.insert(lock);
  } else {
    attached_locks_.erase(lock);
  }
  return {};
}

Result<bool> ClientTransaction::cancel_requests() {
  INTERLOCK_RETURN_IF_ERROR(check_running());
  {
    const std::lock_guard lock(attachment_mutex_);
    for (const LockId attached_lock : attached_locks_) {
      if (find_lock_transaction(get_client(), attached_lock)) {
        get_client().get_cancels().record_cancel(static_cast<Handle>(attached_lock));
      }
    }
  }
  return run_cancel(*get_client().get_session(),
                    {.type = OperationType::cancel_requests, .transaction = handle_});
}

Savepoint ClientTransaction::create_savepoint() {
  const std::lock_guard lock(mutex_);
  if (!savepoints_) {
    savepoints_ = std::make_unique<SavepointLog>();
  }
  return savepoints_->create_savepoint(get_client().get_header().next_ticket);
}

Status ClientTransaction::roll_back_to(Savepoint savepoint, const UndoFunction& undo) {
  const std::lock_guard lock(mutex_);
  if (!savepoints_) {
    return SavepointLog().begin_rollback(savepoint);
  }
  if (savepoints_->precedes_prepare(savepoint)) [[unlikely]] {
    const Result<bool> is_prepared = query_prepared_state(savepoint);
    INTERLOCK_RETURN_IF_ERROR(is_prepared.get_status());
    if (*is_prepared) {
      return SavepointLog::make_prepared_error(savepoint);
    }
  }
  INTERLOCK_RETURN_IF_ERROR(savepoints_->begin_rollback(savepoint));
  const Client::FailureGuard failure_guard(get_client());
  undo(*savepoints_);
  return {};
}

ClientSession& ClientTransaction::select_slot_session() {
  if (!has_used_fast_slot_) {
    slot_session_ = &home_session_->get_slot_sessions().select_session();
    initial_transfer_count_ = slot_session_->get_block().transfer_count;
  }
  return *slot_session_;
}

template <typename Visitor>
void ClientTransaction::visit_fast_locks(Visitor&& visit) {
  for (std::size_t word = 0; word < fast_slot_masks_.size(); ++word) {
    for (std::uint64_t mask = fast_slot_masks_[word]; mask != 0; mask &= mask - 1) {
      const FastSlotReference reference(*slot_session_, word * 64 + std::countr_zero(mask));
      const auto [lock, state] = reference.get_slot().load_state();
      if (state != FastState::free && reference.get_slot().get_transaction() == handle_) {
        visit(reference, lock);
      }
    }
  }
}

Handle ClientTransaction::find_fast_lock(const HashedName& name, Mode mode) {
  const DelegationTable& delegations = get_client().get_page().delegations;
  const DelegationToken token = delegations.find_token(name, mode);
  Handle found_lock = 0;
  visit_fast_locks([&](const FastSlotReference& reference, Handle lock) {
    const FastSlot& slot = reference.get_slot();
    // The slot's session may reuse it meanwhile, so the lock is compared after the token's load.
    const bool has_token = slot.get_token() == token;
    const FastSlot::Snapshot snapshot = slot.load_state();
    if (has_token && snapshot.lock == lock && snapshot.state == FastState::held &&
        delegations.get_token_word(token) == token) {
      found_lock = lock;
    }
  });
  return found_lock != 0 && get_client().get_lease_state() == LeaseState::valid ? found_lock : 0;
}

void ClientTransaction::transfer_fast_locks(ClientSession& session) {
  visit_fast_locks([&](const FastSlotReference& reference, Handle lock) {
    reference.transfer_lock(session, lock);
  });
}

Status ClientTransaction::submit_prepare(ClientSession& session, Operation operation,
                                         std::string_view global_id, MonotonicTime call_time) {
  const std::lock_guard lock(mutex_);
  INTERLOCK_RETURN_IF_ERROR(check_running());
  INTERLOCK_RETURN_IF_ERROR(validate_global_id(global_id));
  announce(session);
  transfer_fast_locks(session);
  may_be_prepared_ = true;
  // Only the node knows which of several calls prepares the transaction.
  if (savepoints_) {
    operation.argument = static_cast<std::uint64_t>(savepoints_->record_prepare());
  }
  operation.type = OperationType::prepare_transaction;
  operation.size = std::bit_cast<std::uint64_t>(get_client().convert_to_node_time(call_time));
  operation.transaction = handle_;
  session.submit_operation(operation, global_id);
  return {};
}

Status ClientTransaction::bind_global_id(std::string_view global_id) {
  may_be_prepared_ = true;
  return submit_operation({.type = OperationType::bind_global_id, .flags = kReplyFlag}, global_id);
}

// A node of an earlier release refuses the question with invalid_argument.
Result<bool> ClientTransaction::query_prepared_state(Savepoint savepoint) const {
  ClientSession& session = *get_client().get_session();
  const Status status = session.call_engine({.type = OperationType::get_lock_state,
                                             .transaction = handle_,
                                             .argument = static_cast<std::uint64_t>(savepoint)});
  if (status.is_ok()) {
    return session.get_reply<LockStateReply>().is_persistent;
  }
  return status.get_code() == StatusCode::invalid_argument ? Result(false) : status;
}

Result<bool> ClientTransaction::end(ClientSession& session, Operation operation) {
  const std::lock_guard lock(mutex_);
  if (is_ended_.load(std::memory_order_relaxed)) {
    return make_handle_error("transaction", nullptr);
  }
  is_ended_.store(true, std::memory_order_release);
  bool needs_engine = is_announced_;
  visit_fast_locks([&](const FastSlotReference& reference, Handle fast_lock) {
    needs_engine |= !reference.try_release_lock(session, fast_lock);
  });
  if (!is_announced_) {
    session.add_local_transactions(-1);
  }
  // A transfer has begun the transaction in the engine, even if the slot has been reused since.
  needs_engine |=
      has_used_fast_slot_ && slot_session_->get_block().transfer_count != initial_transfer_count_;
  // The record gives the index's next handle another generation, which a late cancel cannot name.
  get_client().get_handles().store_record(handle_, HandleState::ended);
  if (!needs_engine && session.try_return_handle(handle_)) {
    return false;
  }
  operation.type = OperationType::end_transaction;
  operation.transaction = handle_;
  session.submit_operation(operation);
  return true;
}

}  // namespace interlock::detail
