// The commands that request, convert, inspect and release single locks.
#include <fmt/core.h>

#include "lock/mode.hpp"
#include "runtime/server_hooks.hpp"
#include "server/command_arguments.hpp"
#include "server/commands.hpp"
#include "server/limits.hpp"

namespace interlock::server {
namespace {

constexpr RequestSyntax kLockSyntax{.is_new_lock = true};

Status make_lock_id_error(LockId lock, std::string_view problem) {
  return {StatusCode::invalid_argument,
          fmt::format("lock {} {}", static_cast<std::uint64_t>(lock), problem)};
}

Status make_foreign_lock_error(LockId lock) {
  return make_lock_id_error(lock, "is not a lock of this connection");
}

// Parses the arguments after the name or lock ID.
Result<RequestArguments> parse_request(ClientSession& session, Arguments arguments,
                                       RequestSyntax syntax) {
  Result<RequestArguments> request = parse_request_arguments(arguments.subspan(1), syntax);
  if (request.is_ok()) {
    if (request->is_async && !session.get_writer().is_resp3()) {
      return Status(StatusCode::invalid_argument, "ASYNC needs push messages; send HELLO 3 first");
    }
    request->options.acknowledge = true;
  }
  return request;
}

bool must_defer_request(ClientSession& session, const RequestArguments& request) {
  const bool has_deadline = request.options.timeout && !request.options.no_wait;
  return session.get_server().is_membership_unconfirmed && !has_deadline;
}

// Returns the transaction that a new lock belongs to, which is null with NOTXN.
Result<Transaction*> prepare_new_lock(ClientSession& session, const RequestArguments& request) {
  if (session.get_locks().get_size() >= kMaxLocksPerConnection) {
    return Status(RetryCause::limit,
                  fmt::format("the connection has the limit of {} locks", kMaxLocksPerConnection));
  }
  return request.is_transactional ? session.get_implicit_transaction()
                                  : Result<Transaction*>(nullptr);
}

Progress submit_lock(ClientSession& session, std::string_view name,
                     const RequestArguments& request) {
  const Result<Transaction*> transaction = prepare_new_lock(session, request);
  if (!transaction.is_ok()) {
    return session.reply_with_status(transaction.get_status());
  }
  LockService& service = session.get_service();
  const Result<LockId> lock = service.queue.request_range(
      *transaction, name, request.range, request.mode, request.options, session.get_context());
  if (!lock.is_ok()) {
    return session.reply_with_status(lock.get_status());
  }
  ClientLock& record = session.get_locks().add_lock(service.locks, *lock, name,
                                                    request.is_transactional, request.range);
  record.is_adoption = request.options.adopt_orphan;
  record.owner = request.owner;
  if (request.is_transactional) {
    session.get_savepoints().record_request({*lock}, request.mode);
  }
  return session.await_request({.type = ReplyType::lock_id, .lock = *lock}, request.is_async);
}

// Returns nothing unless LOCK.REVERT can undo the conversion of `lock` to `mode`.
std::optional<LockSnapshot> prepare_revert(ClientSession& session, LockId lock, Mode mode,
                                           const RequestArguments& request) {
  if (!request.is_async) {
    return std::nullopt;
  }
  const LockSnapshot snapshot = get_lock_snapshot(session.get_service().queue, lock);
  const bool can_revert = is_at_least(mode, snapshot.mode) ||
                          (request.keeps_prior_mode && is_exchange(mode, snapshot.mode));
  return can_revert ? std::optional(snapshot) : std::nullopt;
}

Progress submit_hold(ClientSession& session, std::string_view name,
                     const RequestArguments& request) {
  const Result<Transaction*> transaction = prepare_new_lock(session, request);
  if (!transaction.is_ok()) {
    return session.reply_with_status(transaction.get_status());
  }
  LockService& service = session.get_service();
  // Outcomes are matched by lock ID, so the earlier one would complete this request.
  if (session.get_locks().has_async_request(name, request.range)) {
    return session.reply_with_error(
        fmt::format("the transaction already has a pending request for {}", quote_argument(name)));
  }
  session.confirm_exchanges(name);
  const Result<HoldResult> hold = service.queue.request_range_at_least(
      **transaction, name, request.range, request.mode, request.options, session.get_context());
  if (!hold.is_ok()) {
    return session.reply_with_status(hold.get_status());
  }
  session.get_savepoints().record_request(*hold, request.mode);
  const Mode mode = combine_modes(hold->prior_mode.value_or(Mode::NL), request.mode);
  if (session.get_locks().find_lock(hold->lock) == nullptr) {
    session.get_locks().add_lock(service.locks, hold->lock, name,
                                 /*is_transactional=*/true, request.range);
  } else {
    if (session.get_locks().keeps_prior_mode(hold->lock)) {
      confirm_exchange(service.queue, hold->lock);
    }
    // The request changes the state only when its grant is polled.
    session.get_locks().set_snapshot(hold->lock,
                                     prepare_revert(session, hold->lock, mode, request));
  }
  return session.await_request({.type = ReplyType::hold_result,
                                .lock = hold->lock,
                                .prior_mode = hold->prior_mode,
                                .granted_mode = mode},
                               request.is_async);
}

// Returns submit(session, name or lock ID, request), unless the request is invalid or must wait.
Progress run_request(ClientSession& session, Arguments arguments, RequestSyntax syntax,
                     decltype(&submit_lock) submit) {
  const Result<RequestArguments> request = parse_request(session, arguments, syntax);
  if (!request.is_ok()) {
    return session.reply_with_status(request.get_status());
  }
  return must_defer_request(session, *request) ? Progress::blocked
                                               : submit(session, arguments[0], *request);
}

}  // namespace

Result<LockId> parse_lock_id(std::string_view text) {
  const Result<std::int64_t> value = parse_integer("lock_id", text);
  return value.is_ok() ? Result(static_cast<LockId>(*value)) : value.get_status();
}

Result<LockId> parse_own_lock(ClientSession& session, std::string_view text) {
  Result<LockId> lock = parse_lock_id(text);
  if (lock.is_ok() && session.get_locks().find_lock(*lock) == nullptr) {
    return make_foreign_lock_error(*lock);
  }
  return lock;
}

Result<LockId> parse_held_lock(ClientSession& session, std::string_view text) {
  Result<LockId> lock = parse_own_lock(session, text);
  if (lock.is_ok() && !session.get_locks().find_lock(*lock)->held_mode) {
    return make_lock_id_error(*lock, "is not granted yet");
  }
  return lock;
}

Progress submit_conversion(ClientSession& session, std::string_view lock_id,
                           const RequestArguments& request) {
  const Result<LockId> lock = parse_own_lock(session, lock_id);
  if (!lock.is_ok()) {
    return session.reply_with_status(lock.get_status());
  }
  LockSet& locks = session.get_locks();
  if (locks.get_async_requests().contains(*lock)) {
    return session.reply_with_status(make_lock_id_error(*lock, "already has a pending request"));
  }
  if (const Status permission = session.get_lockspace().use_lockspace(); !permission.is_ok()) {
    const std::optional<Mode> held_mode = locks.find_lock(*lock)->held_mode;
    if (!held_mode || !is_at_least(*held_mode, request.mode) || request.options.persistent) {
      return session.reply_with_status(permission);
    }
  }
  session.confirm_exchanges(locks.find_lock(*lock)->name.get_view());
  const auto snapshot = prepare_revert(session, *lock, request.mode, request);
  const Status status = session.get_service().queue.request_conversion(
      *lock, request.mode, request.options, session.get_context());
  if (!status.is_ok()) {
    return session.reply_with_status(status);
  }
  locks.set_snapshot(*lock, snapshot);
  locks.begin_conversion(*locks.find_lock(*lock), request.mode);
  return session.await_request({.lock = *lock}, request.is_async);
}

Progress run_lock(ClientSession& session, Arguments arguments) {
  return run_request(session, arguments, kLockSyntax, submit_lock);
}

// An ASYNC request does not delay the next command, so it gains nothing from a prefetch. A
// persistent one or a range uses no reservation.
void prefetch_lock(ClientSession& session, Arguments arguments) {
  const auto request = parse_request_arguments(arguments.subspan(1), kLockSyntax);
  if (request.is_ok() && !request->is_async && !request->options.persistent &&
      request->range.is_whole()) {
    static_cast<void>(session.get_service().node.prefetch_lock(arguments[0], request->mode));
  }
}

Progress run_lock_at_least(ClientSession& session, Arguments arguments) {
  return run_request(session, arguments, {}, submit_hold);
}

Progress run_convert(ClientSession& session, Arguments arguments) {
  return run_request(session, arguments, {.is_conversion = true}, submit_conversion);
}

Progress run_cancel(ClientSession& session, Arguments arguments) {
  const Result<LockId> lock = parse_lock_id(arguments[0]);
  if (!lock.is_ok()) {
    return session.reply_with_status(lock.get_status());
  }
  LockService& service = session.get_service();
  ClientLock* record = session.get_locks().find_lock(*lock);
  if (record == nullptr && service.locks.find_record(*lock) != nullptr) {
    return session.reply_with_status(make_foreign_lock_error(*lock));
  }
  const Result<bool> was_pending = session.get_locks().get_async_requests().contains(*lock)
                                       ? service.node.cancel(*lock)
                                       : Result(false);
  if (was_pending.get_status().get_code() == StatusCode::fenced) {
    return session.reply_with_status(was_pending.get_status());
  }
  if (!was_pending.is_ok() || !*was_pending) {
    session.get_writer().write_integer(0);
    return Progress::done;
  }
  // The reply awaits the `failed` event, so that the next command finds no pending request.
  return session.await_event({}, {.type = ReplyType::integer, .lock = *lock, .integer = 1});
}

Progress run_lock_revert(ClientSession& session, Arguments arguments) {
  const Result<LockId> lock = parse_own_lock(session, arguments[0]);
  if (!lock.is_ok()) {
    return session.reply_with_status(lock.get_status());
  }
  LockSet& locks = session.get_locks();
  if (locks.get_async_requests().contains(*lock)) {
    return session.reply_with_status(make_lock_id_error(*lock, "already has a pending request"));
  }
  const std::optional<LockSnapshot> snapshot = locks.take_snapshot(*lock);
  if (!snapshot) {
    return session.reply_with_status(make_lock_id_error(
        *lock, "has no ASYNC conversion to revert that has kept its prior mode"));
  }
  const LockRollback rollback =
      restore_lock_snapshot(session.get_service().queue, *lock, *snapshot, session.get_context());
  if (!rollback.is_converting) {
    return session.reply_with_status(
        rollback.mode ? Status() : Status(StatusCode::fenced, "the node has stopped"));
  }
  locks.begin_conversion(*locks.find_lock(*lock), snapshot->mode);
  return session.await_request({.lock = *lock}, /*is_async=*/false);
}

Progress run_lock_confirm(ClientSession& session, Arguments arguments) {
  const Result<LockId> lock = parse_own_lock(session, arguments[0]);
  if (!lock.is_ok() || !session.get_locks().keeps_prior_mode(*lock)) {
    return session.reply_with_status(lock.get_status());
  }
  // Any conversion ends the prior mode. That to the held one does nothing else, and is
  // acknowledged.
  return submit_conversion(
      session, arguments[0],
      {.mode = session.get_locks().find_lock(*lock)->held_mode.value_or(Mode::NL),
       .options = {.acknowledge = true}});
}

Progress run_unlock(ClientSession& session, Arguments arguments) {
  const Result<LockId> lock = parse_own_lock(session, arguments[0]);
  if (!lock.is_ok()) {
    return session.reply_with_status(lock.get_status());
  }
  const Result<ReleaseOptions> options = parse_release_options(arguments.subspan(1));
  if (!options.is_ok()) {
    return session.reply_with_status(options.get_status());
  }
  session.release_lock(*session.get_locks().find_lock(*lock), *options);
  return Progress::done;
}

void prefetch_unlock(ClientSession& session, Arguments arguments) {
  if (const Result<LockId> lock = parse_own_lock(session, arguments[0]);
      lock.is_ok() && arguments.size() == 1) {
    static_cast<void>(session.get_service().node.prefetch_release(*lock));
  }
}

Progress run_value_get(ClientSession& session, Arguments arguments) {
  const Result<LockId> lock = parse_held_lock(session, arguments[0]);
  const Result<ValueBlock> value =
      lock.is_ok() ? session.get_service().node.get_value(*lock) : lock.get_status();
  if (!value.is_ok()) {
    return session.reply_with_status(value.get_status());
  }
  if (value->is_valid) {
    session.get_writer().write_string(value->get_bytes());
  } else {
    session.get_writer().write_null();
  }
  return Progress::done;
}

Progress run_value_set(ClientSession& session, Arguments arguments) {
  const Result<LockId> lock = parse_held_lock(session, arguments[0]);
  return session.reply_with_status(
      lock.is_ok() ? session.get_service().node.set_value(*lock, arguments[1]) : lock.get_status());
}

Progress run_lock_token(ClientSession& session, Arguments arguments) {
  const Result<LockId> lock = parse_held_lock(session, arguments[0]);
  const Result<FencingToken> token =
      lock.is_ok() ? session.get_service().node.get_fencing_token(*lock) : lock.get_status();
  if (!token.is_ok()) {
    return session.reply_with_status(token.get_status());
  }
  session.get_writer().write_integer(static_cast<std::int64_t>(*token));
  return Progress::done;
}

Progress run_locate(ClientSession& session, Arguments arguments) {
  return session.await_event(
      session.get_service().queue.locate(arguments[0], session.get_context()),
      {.type = ReplyType::location});
}

Progress run_lease(ClientSession& session, Arguments /*arguments*/) {
  const Duration lease = session.get_service().node.get_remaining_lease();
  session.record_lease_expiry(std::chrono::steady_clock::now() + lease);
  session.get_writer().write_integer(lease / std::chrono::milliseconds(1));
  return Progress::done;
}

}  // namespace interlock::server
