// The commands on a connection's transaction.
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

// Begins the transaction of a group, which is a part of the connection's if `is_part`.
Result<Transaction> begin_group(ClientSession& session, bool is_part, std::uint64_t number) {
  Node& node = session.get_service().node;
  const TransactionOptions options{.label = session.get_label(),
                                   .notice_queue = &session.get_service().queue,
                                   .notice_context = make_group_context(session.get_id(), number)};
  if (!is_part) {
    return node.begin_transaction(options);
  }
  const Result<Transaction*> transaction = session.get_transaction();
  return transaction.is_ok() ? node.join_transaction((*transaction)->get_id(), options)
                             : transaction.get_status();
}

Progress change_attachment(ClientSession& session, std::string_view lock_id,
                           Status (LockGroups::*method)(Transaction&, LockId)) {
  const Result<LockId> lock = parse_own_lock(session, lock_id);
  const Result<Transaction*> transaction =
      lock.is_ok() ? session.get_transaction() : lock.get_status();
  return session.reply_with_status(
      transaction.is_ok() ? (session.get_locks().get_groups().*method)(**transaction, *lock)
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
  return session.reply_with_status(session.set_transaction_label(arguments[0]));
}

Progress run_transaction_cost(ClientSession& session, Arguments arguments) {
  return update_transaction(session, &Transaction::set_victim_cost,
                            parse_integer("cost", arguments[0], UINT32_MAX));
}

Progress run_transaction_attach(ClientSession& session, Arguments arguments) {
  return change_attachment(session, arguments[0], &LockGroups::attach_lock);
}

Progress run_transaction_detach(ClientSession& session, Arguments arguments) {
  return change_attachment(session, arguments[0], &LockGroups::detach_lock);
}

Progress run_lock_group(ClientSession& session, Arguments arguments) {
  LockSet& locks = session.get_locks();
  std::optional<LockId> request_lock;
  std::vector<LockId> notxn_locks;
  bool is_part = false;
  for (const std::string_view argument : arguments) {
    if (request_lock && matches_keyword(argument, "TXN")) {
      is_part = true;
      continue;
    }
    const Result<LockId> lock = parse_own_lock(session, argument);
    if (!lock.is_ok()) {
      return session.reply_with_status(lock.get_status());
    }
    request_lock = request_lock.value_or(*lock);
    if (locks.find_lock(*lock)->is_transactional) {
      is_part = true;
    } else {
      notxn_locks.push_back(*lock);
    }
  }
  const bool is_pending = locks.get_async_requests().contains(*request_lock);
  if (is_pending) {
    const Status status = locks.get_groups().extend_group(
        *request_lock, notxn_locks, is_part, std::bind_front(begin_group, std::ref(session)));
    if (!status.is_ok()) {
      return session.reply_with_status(status);
    }
  }
  session.get_writer().write_integer(is_pending ? 1 : 0);
  return Progress::done;
}

Progress run_lock_ungroup(ClientSession& session, Arguments arguments) {
  const Result<LockId> request_lock = parse_own_lock(session, arguments[0]);
  if (!request_lock.is_ok()) {
    return session.reply_with_status(request_lock.get_status());
  }
  std::vector<LockId> locks;
  for (const std::string_view argument : arguments.subspan(1)) {
    // The lock may have ended since the client listed it.
    const Result<LockId> lock = parse_lock_id(argument);
    if (!lock.is_ok()) {
      return session.reply_with_status(lock.get_status());
    }
    locks.push_back(*lock);
  }
  LockGroups& groups = session.get_locks().get_groups();
  if (locks.empty()) {
    groups.end_group(*request_lock);
  } else {
    groups.reduce_group(*request_lock, locks);
  }
  return session.reply_with_status({});
}

}  // namespace interlock::server
