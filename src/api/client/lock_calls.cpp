#include "client/lock_calls.hpp"

#include "client/fast_path.hpp"
#include "protocol/validation.hpp"

namespace interlock::detail {
namespace {

std::optional<HandleRecord> find_lock(Client& client, Handle lock) {
  HandleTable& handles = client.get_handles();
  HandleRecord record = handles.load_record(lock);
  if (record.state == HandleState::fast_lock) {
    const auto slot = FastSlotReference(client, record.owner).get_slot().load_state();
    if (slot.lock == lock && slot.state != FastState::free) {
      return record;
    }
    record = handles.load_record(lock);  // It changes before the slot of a transfer is reused.
  }
  const bool is_live = record.state == HandleState::lock &&
                       record.generation == get_handle_generation(lock) &&
                       handles.has_live_owner(lock, record);
  return is_live ? std::optional(record) : std::nullopt;
}

// Applies change(record) to the record of `lock`, and returns the previous record.
template <typename Change>
std::optional<HandleRecord> update_lock(Client& client, Handle lock, Change&& change) {
  while (const std::optional<HandleRecord> record = find_lock(client, lock)) {
    HandleRecord new_record = *record;
    change(new_record);
    if (new_record == *record || client.get_handles().replace_record(lock, *record, new_record)) {
      return record;
    }
  }
  return std::nullopt;
}

void end_record(HandleRecord& record) {
  if (record.state == HandleState::lock) {
    record.state = HandleState::ended;
  }
}

}  // namespace

std::optional<Handle> find_lock_transaction(Client& client, LockId lock) {
  const std::optional<HandleRecord> record = find_lock(client, static_cast<Handle>(lock));
  if (!record) {
    return std::nullopt;
  }
  return record->state == HandleState::fast_lock
             ? FastSlotReference(client, record->owner).get_slot().get_transaction()
             : Handle{record->owner};
}

Status prepare_lock_operation(ClientSession& session, LockId lock) {
  const auto handle = static_cast<Handle>(lock);
  const std::optional<HandleRecord> record = find_lock(session.get_client(), handle);
  if (!record) {
    return make_unknown_lock_error(lock);
  }
  if (record->state == HandleState::fast_lock) {
    FastSlotReference(session.get_client(), record->owner).transfer_lock(session, handle);
  }
  return {};
}

Result<bool> release_lock(ClientSession& session, LockId lock, Operation operation) {
  Client& client = session.get_client();
  operation.type = OperationType::release;
  operation.lock = static_cast<Handle>(lock);
  const std::optional<HandleRecord> record = update_lock(client, operation.lock, end_record);
  if (!record) {
    return make_unknown_lock_error(lock);
  }
  if (record->state == HandleState::fast_lock &&
      FastSlotReference(client, record->owner).try_release_lock(session, operation.lock)) {
    return false;
  }
  session.submit_operation(operation);
  return true;
}

Result<bool> run_cancel(ClientSession& session, const Operation& operation) {
  CancelLog& cancels = session.get_client().get_cancels();
  cancels.record_cancel(operation.type == OperationType::cancel ? operation.lock
                                                                : operation.transaction);
  Status status = session.call_engine(operation, {}, &kExpiredLimit);
  if (session.is_call_abandoned()) {
    cancels.notify_listeners();
    return false;
  }
  return status.is_ok() ? Result(session.get_reply<bool>()) : std::move(status);
}

Result<ValueBlock> read_value(ClientSession& session, LockId lock) {
  Client& client = session.get_client();
  ValueCache& values = client.get_values();
  const auto handle = static_cast<Handle>(lock);
  if (!client.get_handles().load_record(handle).uses_value_cache) {
    values.invalidate_value(handle);  // It may be that of an earlier lock.
    update_lock(client, handle, [](HandleRecord& record) { record.uses_value_cache = 1; });
  } else if (const std::optional<ValueBlock> value = values.find_value(handle)) {
    return *value;
  }
  const std::uint64_t version = values.get_version(handle);
  const Result<ValueReply> reply =
      session.query_engine<ValueReply>({.type = OperationType::get_value, .lock = handle});
  INTERLOCK_RETURN_IF_ERROR(reply.get_status());
  if (!reply->has_pending_request) {
    values.store_value(handle, version, reply->value);
  }
  return reply->value;
}

void invalidate_cached_value(Client& client, LockId lock) {
  if (client.get_handles().load_record(static_cast<Handle>(lock)).uses_value_cache) {
    client.get_values().invalidate_value(static_cast<Handle>(lock));
  }
}

void forget_lock(Client& client, LockId lock) {
  update_lock(client, static_cast<Handle>(lock), end_record);
}

}  // namespace interlock::detail
