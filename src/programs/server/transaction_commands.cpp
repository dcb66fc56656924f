// The commands on a connection's transaction, and on the owners of its other locks.
#include <fmt/core.h>

#include "runtime/server_hooks.hpp"
#include "server/command_arguments.hpp"
#include "server/commands.hpp"

namespace interlock::server {
namespace {

// Replies with the status of (transaction.*method)(*argument).
template <typename Argument, typename Parameter>
Progress update_transaction(ClientSession& session, Status (Transaction::*method)(Parameter),
                            const Result<Argument>& argument) {
  if (!argument.is_ok()) {
    return session.reply_with_status(argument.get_status());
  }
  const Result<Transaction*> transaction = session.get_transaction();
  return session.reply_with_status(transaction.is_ok()
                                       ? (*transaction->*method)(static_cast<Parameter>(*argument))
                                       : transaction.get_status());
}

Progress end_transaction(ClientSession& session, Arguments arguments, bool includes_notxn_locks) {
  const Result<ReleaseOptions> options = parse_release_options(arguments);
  if (!options.is_ok()) {
    return session.reply_with_status(options.get_status());
  }
  session.end_transaction(includes_notxn_locks, *options);
  return Progress::done;
}

Progress change_attachment(ClientSession& session, std::string_view lock_id,
                           Status (LockOwners::*method)(Transaction&, ClientLock&)) {
  LockSet& locks = session.get_locks();
  const Result<LockId> lock = parse_own_lock(session, lock_id);
  const Result<Transaction*> transaction =
      lock.is_ok() ? session.get_transaction() : lock.get_status();
  return session.reply_with_status(
      transaction.is_ok() ? (locks.get_owners().*method)(**transaction, *locks.find_lock(*lock))
                          : transaction.get_status());
}

}  // namespace

Progress run_unlock_all(ClientSession& session, Arguments arguments) {
  return end_transaction(session, arguments, /*includes_notxn_locks=*/true);
}

Progress run_transaction_end(ClientSession& session, Arguments arguments) {
  return end_transaction(session, arguments, /*includes_notxn_locks=*/false);
}

Progress run_transaction_savepoint(ClientSession& session, Arguments /*arguments*/) {
  if (const Result<Transaction*> transaction = session.get_transaction(); !transaction.is_ok()) {
    return session.reply_with_status(transaction.get_status());
  }
  session.get_writer().write_integer(static_cast<std::int64_t>(
      session.get_savepoints().create_savepoint(get_next_ticket(session.get_service().queue))));
  return Progress::done;
}

Progress run_transaction_rollback(ClientSession& session, Arguments arguments) {
  const Result<std::int64_t> savepoint = parse_integer("savepoint", arguments[0]);
  const Result<ReleaseOptions> options =
      savepoint.is_ok() ? parse_release_options(arguments.subspan(1)) : savepoint.get_status();
  const Status status = options.is_ok()
                            ? session.roll_back_to(static_cast<Savepoint>(*savepoint), *options)
                            : options.get_status();
  return status.is_ok() ? Progress::done : session.reply_with_status(status);
}

Progress run_transaction_begin(ClientSession& session, Arguments arguments) {
  const Result<Transaction*> transaction = session.get_transaction();
  const Result<bool> is_admitted =
      transaction.is_ok()
          ? session.get_service().queue.request_admission(**transaction, session.get_context())
          : transaction.get_status();
  if (!is_admitted.is_ok()) {
    return session.reply_with_status(is_admitted.get_status());
  }
  if (*is_admitted) {
    return run_transaction_id(session, arguments);
  }
  const std::string id = format_transaction_id((*transaction)->get_id());
  return session.await_event({}, {.type = ReplyType::bytes, .bytes = {id.begin(), id.end()}});
}

Progress run_transaction_id(ClientSession& session, Arguments /*arguments*/) {
  const Result<Transaction*> transaction = session.get_transaction();
  if (!transaction.is_ok()) {
    return session.reply_with_status(transaction.get_status());
  }
  session.get_writer().write_string(format_transaction_id((*transaction)->get_id()));
  return Progress::done;
}

Progress run_transaction_join(ClientSession& session, Arguments arguments) {
  const Result<TransactionId> id = parse_transaction_argument(arguments[0]);
  return session.reply_with_status(id.is_ok() ? session.join_transaction(*id) : id.get_status());
}

Progress run_transaction_label(ClientSession& session, Arguments arguments) {
  return session.set_transaction_label(arguments[0]);
}

Progress run_transaction_cost(ClientSession& session, Arguments arguments) {
  return update_transaction(session, &Transaction::set_victim_cost,
                            parse_integer("cost", arguments[0], UINT32_MAX));
}

Progress run_transaction_attach(ClientSession& session, Arguments arguments) {
  return change_attachment(session, arguments[0], &LockOwners::attach_lock);
}

Progress run_transaction_detach(ClientSession& session, Arguments arguments) {
  return change_attachment(session, arguments[0], &LockOwners::detach_lock);
}

Progress run_transaction_owner(ClientSession& session, Arguments arguments) {
  const Result<std::int64_t> owner = parse_integer("owner", arguments[0]);
  const Result<Transaction*> transaction =
      owner.is_ok() ? session.get_transaction() : owner.get_status();
  if (transaction.is_ok()) {
    session.get_locks().get_owners().set_transaction_owner(**transaction, *owner);
  }
  return session.reply_with_status(transaction.get_status());
}

Progress run_lock_owner(ClientSession& session, Arguments arguments) {
  const Result<LockId> lock = parse_own_lock(session, arguments[0]);
  const Result<std::int64_t> owner =
      lock.is_ok() ? parse_integer("owner", arguments[1]) : lock.get_status();
  if (!owner.is_ok()) {
    return session.reply_with_status(owner.get_status());
  }
  ClientLock& record = *session.get_locks().find_lock(*lock);
  if (record.is_transactional) {
    return session.reply_with_error(fmt::format(
        "lock {} belongs to the transaction; only a NOTXN lock has an owner", arguments[0]));
  }
  session.get_locks().get_owners().set_owner(record, *owner);
  return session.reply_with_status({});
}

}  // namespace interlock::server
