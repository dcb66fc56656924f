// The commands on a connection's transaction.
#include "server/command_arguments.hpp"
#include "server/commands.hpp"

namespace interlock::server {
namespace {

// Replies with the status of (transaction.*method)(*argument).
template <typename Argument, typename Parameter>
Progress update_transaction(Session& session, Status (Transaction::*method)(Parameter),
                            const Result<Argument>& argument) {
  if (!argument.is_ok()) {
    return session.reply_with_status(argument.get_status());
  }
  const Result<Transaction*> transaction = session.get_transaction();
  return session.reply_with_status(transaction.is_ok()
                                       ? (*transaction->*method)(static_cast<Parameter>(*argument))
                                       : transaction.get_status());
}

}  // namespace

Progress run_unlock_all(Session& session, Arguments /*arguments*/) {
  session.end_transaction(/*includes_notxn_locks=*/true);
  return Progress::done;
}

Progress run_transaction_end(Session& session, Arguments /*arguments*/) {
  session.end_transaction(/*includes_notxn_locks=*/false);
  return Progress::done;
}

Progress run_transaction_id(Session& session, Arguments /*arguments*/) {
  const Result<Transaction*> transaction = session.get_transaction();
  if (!transaction.is_ok()) {
    return session.reply_with_status(transaction.get_status());
  }
  session.get_writer().write_string(format_transaction_id((*transaction)->get_id()));
  return Progress::done;
}

Progress run_transaction_join(Session& session, Arguments arguments) {
  const std::optional<TransactionId> id = parse_transaction_id(arguments[0]);
  if (!id) {
    return session.reply_with_error("a transaction ID has 32 hexadecimal digits, got " +
                                    quote_argument(arguments[0]));
  }
  return session.reply_with_status(session.join_transaction(*id));
}

Progress run_transaction_label(Session& session, Arguments arguments) {
  return update_transaction(session, &Transaction::set_label, Result(arguments[0]));
}

Progress run_transaction_cost(Session& session, Arguments arguments) {
  return update_transaction(session, &Transaction::set_victim_cost,
                            parse_integer("cost", arguments[0], UINT32_MAX));
}

Progress run_transaction_attach(Session& session, Arguments arguments) {
  return update_transaction(session, &Transaction::attach, parse_own_lock(session, arguments[0]));
}

Progress run_transaction_detach(Session& session, Arguments arguments) {
  return update_transaction(session, &Transaction::detach, parse_own_lock(session, arguments[0]));
}

}  // namespace interlock::server
