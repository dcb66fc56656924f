#include "client/lock_requests.hpp"

#include "client/lock_calls.hpp"
#include "client/lock_data.hpp"
#include "protocol/validation.hpp"

namespace interlock::detail {
namespace {

enum class ConversionCheck : std::uint8_t {
  accepted,
  unknown_lock,
  pending_request,
  unreported_request,
  not_persistent,
};

// Calls update(state) and returns true, if `request` is the latest one of its lock.
template <typename Update>
bool update_request(Client& client, const LockRequestRecord& request, Update&& update) {
  bool is_latest = false;
  client.get_lock_states().update_state(request.lock, [&](LockState& state) {
    is_latest = state.request_number == request.number;
    if (is_latest) {
      update(state);
    }
  });
  return is_latest;
}

void set_phase(Client& client, const LockRequestRecord& request, RequestPhase phase) {
  update_request(client, request, [phase](LockState& state) { state.phase = phase; });
}

std::optional<LockState> load_state(Client& client, LockId lock) {
  std::optional<LockState> copy;
  client.get_lock_states().update_state(lock, [&](const LockState& state) { copy = state; });
  return copy;
}

// `cancel_count` is as in LockState.
void start_request(Client& client, LockState& state, LockRequestRecord& request,
                   std::uint64_t cancel_count) {
  request.number = ++state.request_number;
  request.prior_fencing_token = state.fencing_token;
  state.phase = RequestPhase::submitting;
  state.cancel_count = request.raises_mode() ? cancel_count : 0;
  state.is_explicit = request.kind == RequestKind::conversion;
  state.is_cancellable = request.raises_mode();
  if (request.lowers_mode()) {
    state.is_rolled_back = request.kind == RequestKind::rollback;
  }
  // A request for persistence can fail, and a rollback must not keep it then.
  if (!request.raises_mode() && !request.adds_persistence) {
    state.set_mode(request.mode, client.get_header().next_ticket);
  }
}

// Withdraws the request `request_number` of `lock`, unless the application has its outcome.
void supersede_request(ClientSession& session, LockId lock, std::uint32_t request_number) {
  Client& client = session.get_client();
  bool is_superseded = false;
  update_request(client, {.lock = lock, .number = request_number}, [&](LockState& state) {
    is_superseded = state.phase >= RequestPhase::pending;
    if (is_superseded) {
      ++state.request_number;
      state.phase = RequestPhase::submitting;
    }
  });
  if (is_superseded) {
    withdraw_conversion(session, lock, request_number);
    set_phase(client, {.lock = lock, .number = request_number + 1}, RequestPhase::idle);
  }
}

// After a cancel, the application need not wait for the outcome before its next request.
void supersede_cancelled_request(ClientSession& session, LockId lock) {
  const std::optional<LockState> state = load_state(session.get_client(), lock);
  if (state && state->is_cancellable &&
      RequestLimit{.cancel_count = state->cancel_count}.is_cancelled(session.get_client(), lock)) {
    supersede_request(session, lock, state->request_number);
  }
}

Result<LockStateReply> query_lock_state(ClientSession& session, LockId lock,
                                        const RequestLimit& limit) {
  INTERLOCK_RETURN_IF_ERROR(prepare_lock_operation(session, lock));
  INTERLOCK_RETURN_IF_ERROR(session.call_engine(
      {.type = OperationType::get_lock_state, .lock = static_cast<Handle>(lock)}, {}, &limit));
  return session.get_reply<LockStateReply>();
}

// Whether the pending up-conversion of `lock`, which has `state`, has failed in the engine.
bool has_conversion_failed(ClientSession& session, LockId lock, const LockState& state) {
  const Result<LockStateReply> reply = query_lock_state(session, lock, kExpiredLimit);
  return reply.is_ok() && !reply->has_request && reply->mode == state.mode;
}

// Copies what the client cannot know from the engine: the outcome of an unreported request, and
// whether adopt_lock() has taken over a persistent lock.
Status refresh_state(ClientSession& session, LockId lock, const RequestLimit& limit) {
  Client& client = session.get_client();
  const std::optional<LockState> old_state = load_state(client, lock);
  if (!old_state) {
    return make_unknown_lock_error(lock);
  }
  const Result<LockStateReply> result = query_lock_state(session, lock, limit);
  INTERLOCK_RETURN_IF_ERROR(result.get_status());
  const LockStateReply& reply = *result;
  if (reply.has_request ||
      (old_state->phase != RequestPhase::idle && old_state->phase != RequestPhase::unreported)) {
    return {};
  }
  update_request(client, {.lock = lock, .number = old_state->request_number},
                 [&](LockState& state) {
                   if (state.mode != reply.mode) {
                     state.set_mode(reply.mode, client.get_header().next_ticket);
                     state.fencing_token = reply.fencing_token;
                   }
                   state.is_persistent = reply.is_persistent;
                   state.phase = RequestPhase::idle;
                 });
  return {};
}

ConversionCheck try_begin_conversion(Client& client, LockRequestRecord& request,
                                     const RequestOptions& options) {
  ConversionCheck check = ConversionCheck::unknown_lock;
  const bool has_earlier_cancel =
      request.limit.cancel_count != 0 && RequestLimit().is_cancelled(client, request.lock);
  client.get_lock_states().update_state(request.lock, [&](LockState& state) {
    LockRequestRecord candidate = request;
    candidate.prior_mode = state.mode;
    candidate.adds_persistence = options.persistent && !state.is_persistent;
    if (request.kind == RequestKind::hold) {
      candidate.mode = combine_modes(state.mode, request.mode);
    }
    if (state.phase != RequestPhase::idle) {
      check = state.phase == RequestPhase::unreported ? ConversionCheck::unreported_request
                                                      : ConversionCheck::pending_request;
    } else if (candidate.adds_persistence && candidate.lowers_mode()) {
      check = ConversionCheck::not_persistent;
    } else {
      check = ConversionCheck::accepted;
      request = candidate;
      request.needs_acknowledgement = options.acknowledge;
      if (request.lowers_mode() && !options.timeout) {
        request.limit.deadline = kNever;  // It waits for no holder, so it has no default timeout.
      }
      start_request(client, state, request, has_earlier_cancel ? request.limit.cancel_count : 0);
    }
  });
  if (check == ConversionCheck::accepted) {
    const Client::FailureGuard failure_guard(client);
    request.data_slot = borrow_grant_slot(client, options.grant_data);
  }
  return check;
}

// Whether `request` is pending until the application receives its outcome. The failure of any other
// request changes nothing.
bool awaits_master(const LockRequestRecord& request, const Operation& operation) {
  return request.raises_mode() || request.adds_persistence || operation.has_flag(kAcknowledgeFlag);
}

}  // namespace

Status begin_conversion(ClientSession& session, LockRequestRecord& request,
                        const RequestOptions& options) {
  if (options.adopt_orphan) {
    return make_adoption_error();
  }
  if (options.grant_data != nullptr || options.release_data != nullptr) [[unlikely]] {
    Client& client = session.get_client();
    INTERLOCK_RETURN_IF_ERROR(refuse_range_lock(client, request.lock));
    INTERLOCK_RETURN_IF_ERROR(validate_grant_data(client, options.grant_data));
    INTERLOCK_RETURN_IF_ERROR(
        validate_release_data(client, request.lock, options.release_data, request.mode));
  }
  if (options.persistent) [[unlikely]] {
    session.get_client().record_persistence();
  }
  ConversionCheck check = try_begin_conversion(session.get_client(), request, options);
  if (check == ConversionCheck::accepted) [[likely]] {
    return {};
  }
  if (check == ConversionCheck::pending_request) {
    supersede_cancelled_request(session, request.lock);
  } else {
    INTERLOCK_RETURN_IF_ERROR(refresh_state(session, request.lock, request.limit));
  }
  check = try_begin_conversion(session.get_client(), request, options);
  switch (check) {
    case ConversionCheck::accepted:
      return {};
    case ConversionCheck::unknown_lock:
      return make_unknown_lock_error(request.lock);
    case ConversionCheck::not_persistent:
      return make_persistence_error(request.lock);
    default:
      return make_pending_request_error(request.lock);
  }
}

void submit_conversion(ClientSession& session, const LockRequestRecord& request,
                       Operation operation) {
  Client& client = session.get_client();
  const Client::FailureGuard failure_guard(client);
  operation.type = OperationType::convert;
  operation.mode = request.mode;
  operation.lock = static_cast<Handle>(request.lock);
  operation.notice_context = request.number;
  if (request.kind == RequestKind::hold) {
    operation.set_flag(kHoldFlag);
    operation.set_flag(kAcknowledgeFlag, false);
  }
  request.limit.add_default_timeout(client, operation);
  if (request.data_slot != 0) [[unlikely]] {
    submit_grant_slot(session, request.data_slot, operation, request.limit);
  }
  session.submit_operation(operation, {}, &request.limit);
  invalidate_cached_value(client, request.lock);
  set_phase(client, request,
            awaits_master(request, operation) ? RequestPhase::pending : RequestPhase::idle);
}

void skip_conversion(Client& client, const LockRequestRecord& request) {
  set_phase(client, request, RequestPhase::idle);
}

std::optional<LockRequestRecord> begin_rollback(ClientSession& session, const HoldResult& hold,
                                                std::uint64_t savepoint_ticket) {
  Client& client = session.get_client();
  if (!prepare_lock_operation(session, hold.lock).is_ok()) {
    return std::nullopt;
  }
  supersede_cancelled_request(session, hold.lock);
  if (const std::optional<LockState> state = load_state(client, hold.lock);
      state && state->phase >= RequestPhase::pending) {
    if (state->is_explicit && state->phase == RequestPhase::unreported) {
      static_cast<void>(refresh_state(session, hold.lock, kExpiredLimit));
    } else if (!state->is_explicit ||
               (state->is_cancellable && has_conversion_failed(session, hold.lock, *state))) {
      supersede_request(session, hold.lock, state->request_number);
    }
  }
  std::optional<LockRequestRecord> request;
  client.get_lock_states().update_state(hold.lock, [&](LockState& state) {
    if (state.phase != RequestPhase::idle) {
      return;  // An explicit conversion is pending.
    }
    request = {.lock = hold.lock,
               .mode = state.explicit_ticket_end > savepoint_ticket
                           ? state.explicit_mode
                           : hold.prior_mode.value_or(Mode::NL),
               .kind = RequestKind::rollback,
               .prior_mode = state.mode,
               .limit = {.cancel_count = client.get_cancels().get_cancel_count()}};
    if (request->lowers_mode()) {
      start_request(client, state, *request, 0);
    }
  });
  return request;
}

void withdraw_conversion(ClientSession& session, LockId lock, std::uint32_t request_number) {
  const Client::FailureGuard failure_guard(session.get_client());
  session.submit_operation({.type = OperationType::withdraw_conversion,
                            .lock = static_cast<Handle>(lock),
                            .argument = request_number});
  invalidate_cached_value(session.get_client(), lock);
}

void confirm_grant(Client& client, LockId lock) {
  const Client::FailureGuard failure_guard(client);
  client.get_session()->submit_operation(
      {.type = OperationType::confirm_grant, .lock = static_cast<Handle>(lock)});
}

namespace {

bool record_grant(Client& client, const LockRequestRecord& request, const Event& grant,
                  bool confirms_exchange) {
  if (request.is_adoption) [[unlikely]] {
    // An end of the lock between these two steps leaves an orphan, which loses nothing.
    if (!find_lock_transaction(client, request.lock)) {
      return false;
    }
    confirm_grant(client, request.lock);
  }
  // The engine grants a conversion between CW and PR as PW, so that it can still be withdrawn.
  const bool ends_prior_mode = confirms_exchange && grant.mode != request.mode;
  bool is_held = true;
  client.get_lock_states().update_state(request.lock, [&](LockState& state) {
    if (state.request_number != request.number) {
      is_held = !request.raises_mode() && !request.adds_persistence &&
                (request.kind != RequestKind::hold || !state.is_rolled_back ||
                 is_at_least(state.mode, request.mode));
      return;
    }
    state.set_mode(request.mode, state.is_explicit ? client.get_header().next_ticket.load() : 0);
    state.is_persistent |= request.adds_persistence;
    state.fencing_token = grant.fencing_token != 0 ? grant.fencing_token : state.fencing_token;
    state.phase = ends_prior_mode ? RequestPhase::submitting : RequestPhase::idle;
  });
  if (ends_prior_mode && is_held) [[unlikely]] {
    confirm_grant(client, request.lock);
    set_phase(client, request, RequestPhase::idle);
  }
  return is_held;
}

}  // namespace

bool receive_grant(Client& client, const LockRequestRecord& request, const Event& grant,
                   bool confirms_exchange) {
  const bool is_held = record_grant(client, request, grant, confirms_exchange);
  if (request.data_slot != 0) [[unlikely]] {
    is_held ? deliver_grant_slot(client, request) : discard_grant_slot(client, request.data_slot);
  }
  return is_held;
}

void receive_failure(Client& client, const LockRequestRecord& request) {
  if (request.data_slot != 0) [[unlikely]] {
    discard_grant_slot(client, request.data_slot);
  }
  if (request.is_new_lock()) {
    forget_lock(client, request.lock);
  } else {
    set_phase(client, request, RequestPhase::idle);
  }
}

void discard_outcome(Client& client, const LockRequestRecord& request) {
  if (request.is_adoption && find_lock_transaction(client, request.lock)) {
    const Client::FailureGuard failure_guard(client);
    client.get_session()->submit_operation({.type = OperationType::confirm_grant,
                                            .lock = static_cast<Handle>(request.lock),
                                            .argument = 1});
  }
  update_request(client, request, [](LockState& state) {
    if (state.phase == RequestPhase::pending) {
      state.phase = RequestPhase::unreported;
    }
  });
}

}  // namespace interlock::detail
