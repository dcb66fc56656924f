// The commands that request, convert, inspect and release single locks.
#include <fmt/core.h>

#include "server/command_arguments.hpp"
#include "server/commands.hpp"
#include "server/limits.hpp"

namespace interlock::server {
namespace {

constexpr RequestSyntax kLockSyntax{.allows_notxn = true, .allows_async = true};

Status make_lock_error(LockId lock, std::string_view problem) {
  return {StatusCode::invalid_argument,
          fmt::format("lock {} {}", static_cast<std::uint64_t>(lock), problem)};
}

Status make_foreign_lock_error(LockId lock) {
  return make_lock_error(lock, "is not a lock of this connection");
}

Result<LockId> parse_lock_id(std::string_view text) {
  const Result<std::int64_t> value = parse_integer("lock_id", text);
  return value.is_ok() ? Result(static_cast<LockId>(*value)) : value.get_status();
}

Result<LockId> parse_held_lock(Session& session, std::string_view text) {
  Result<LockId> lock = parse_own_lock(session, text);
  if (lock.is_ok() && !session.find_lock(*lock)->is_held) {
    return make_lock_error(*lock, "is not granted yet");
  }
  return lock;
}

// Parses the arguments after the name or lock ID.
Result<RequestArguments> parse_request(Session& session, Arguments arguments,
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

bool must_defer_request(Session& session, const RequestArguments& request) {
  const bool has_deadline = request.options.timeout && !request.options.no_wait;
  return session.get_server().is_membership_in_doubt && !has_deadline;
}

// Returns the transaction that a new lock belongs to, which is null with NOTXN.
Result<Transaction*> prepare_new_lock(Session& session, const RequestArguments& request) {
  if (session.get_lock_count() >= kMaxLocksPerConnection) {
    return Status(StatusCode::retryable,
                  fmt::format("the connection has the limit of {} locks", kMaxLocksPerConnection));
  }
  return request.is_transactional ? session.get_transaction() : Result<Transaction*>(nullptr);
}

}  // namespace

Result<LockId> parse_own_lock(Session& session, std::string_view text) {
  Result<LockId> lock = parse_lock_id(text);
  if (lock.is_ok() && session.find_lock(*lock) == nullptr) {
    return make_foreign_lock_error(*lock);
  }
  return lock;
}

Progress run_lock(Session& session, Arguments arguments) {
  const auto request = parse_request(session, arguments, kLockSyntax);
  if (!request.is_ok()) {
    return session.reply_with_status(request.get_status());
  }
  if (must_defer_request(session, *request)) {
    return Progress::blocked;
  }
  const Result<Transaction*> transaction = prepare_new_lock(session, *request);
  if (!transaction.is_ok()) {
    return session.reply_with_status(transaction.get_status());
  }
  PendingReply* reply = request->is_async ? nullptr : &session.prepare_reply(ReplyType::lock_id);
  const Result<LockId> lock = session.get_service().queue.request_lock(
      *transaction, arguments[0], request->mode, request->options, reply);
  if (!lock.is_ok()) {
    return session.reply_with_status(lock.get_status());
  }
  LockRecord& record = session.add_lock(*lock, request->is_transactional);
  if (reply == nullptr) {
    record.has_async_request = true;
    session.get_writer().write_lock_id(*lock);
  } else {
    session.await_request(record, *reply);
  }
  return Progress::done;
}

// An ASYNC request does not delay the next command, so it gains nothing from a prefetch.
void prefetch_lock(Session& session, Arguments arguments) {
  const auto request = parse_request_arguments(arguments.subspan(1), kLockSyntax);
  if (request.is_ok() && !request->is_async) {
    static_cast<void>(session.get_service().node.prefetch_lock(arguments[0], request->mode));
  }
}

Progress run_lock_at_least(Session& session, Arguments arguments) {
  const auto request = parse_request(session, arguments, {});
  if (!request.is_ok()) {
    return session.reply_with_status(request.get_status());
  }
  if (must_defer_request(session, *request)) {
    return Progress::blocked;
  }
  const Result<Transaction*> transaction = prepare_new_lock(session, *request);
  if (!transaction.is_ok()) {
    return session.reply_with_status(transaction.get_status());
  }
  PendingReply& reply = session.prepare_reply(ReplyType::hold_result);
  const Result<HoldResult> hold = session.get_service().queue.request_at_least(
      **transaction, arguments[0], request->mode, request->options, &reply);
  if (!hold.is_ok()) {
    return session.reply_with_status(hold.get_status());
  }
  reply.prior_mode = hold->prior_mode;
  LockRecord* record = session.find_lock(hold->lock);
  if (record == nullptr) {
    record = &session.add_lock(hold->lock, true);
  }
  session.await_request(*record, reply);
  return Progress::done;
}

Progress run_convert(Session& session, Arguments arguments) {
  const auto request = parse_request(session, arguments, {.allows_async = true});
  if (!request.is_ok()) {
    return session.reply_with_status(request.get_status());
  }
  if (must_defer_request(session, *request)) {
    return Progress::blocked;
  }
  const Result<LockId> lock = parse_own_lock(session, arguments[0]);
  if (!lock.is_ok()) {
    return session.reply_with_status(lock.get_status());
  }
  LockRecord& record = *session.find_lock(*lock);
  if (record.has_async_request) {
    return session.reply_with_status(make_lock_error(*lock, "already has a pending request"));
  }
  PendingReply* reply = request->is_async ? nullptr : &session.prepare_reply(ReplyType::ok);
  const Status status =
      session.get_service().queue.request_conversion(*lock, request->mode, request->options, reply);
  if (status.is_ok() && reply != nullptr) {
    session.await_request(record, *reply);
    return Progress::done;
  }
  record.has_async_request = status.is_ok();
  return session.reply_with_status(status);
}

Progress run_cancel(Session& session, Arguments arguments) {
  const Result<LockId> lock = parse_lock_id(arguments[0]);
  if (!lock.is_ok()) {
    return session.reply_with_status(lock.get_status());
  }
  LockService& service = session.get_service();
  LockRecord* record = session.find_lock(*lock);
  if (record == nullptr && service.locks.find_record(*lock) != nullptr) {
    return session.reply_with_status(make_foreign_lock_error(*lock));
  }
  const Result<bool> was_pending =
      record != nullptr && record->has_async_request ? service.node.cancel(*lock) : Result(false);
  if (was_pending.get_status().get_code() == StatusCode::fenced) {
    return session.reply_with_status(was_pending.get_status());
  }
  if (record == nullptr || !was_pending.is_ok() || !*was_pending) {
    session.get_writer().write_integer(0);
    return Progress::done;
  }
  // The reply awaits the `failed` event, so that the next command finds no pending request.
  PendingReply& reply = session.prepare_reply(ReplyType::integer);
  reply.integer = 1;
  session.await_request(*record, reply);
  return Progress::done;
}

Progress run_unlock(Session& session, Arguments arguments) {
  const Result<LockId> lock = parse_own_lock(session, arguments[0]);
  if (!lock.is_ok()) {
    return session.reply_with_status(lock.get_status());
  }
  session.release_lock(*lock);
  return Progress::done;
}

void prefetch_unlock(Session& session, Arguments arguments) {
  if (const Result<LockId> lock = parse_own_lock(session, arguments[0]); lock.is_ok()) {
    static_cast<void>(session.get_service().node.prefetch_release(*lock));
  }
}

Progress run_value_get(Session& session, Arguments arguments) {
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

Progress run_value_set(Session& session, Arguments arguments) {
  const Result<LockId> lock = parse_held_lock(session, arguments[0]);
  return session.reply_with_status(
      lock.is_ok() ? session.get_service().node.set_value(*lock, arguments[1]) : lock.get_status());
}

Progress run_locate(Session& session, Arguments arguments) {
  PendingReply& reply = session.prepare_reply(ReplyType::location);
  return session.await_single_event(session.get_service().queue.locate(arguments[0], &reply),
                                    reply);
}

}  // namespace interlock::server
