// The commands on prepared transactions, and the steps of ClientSession that TXN.ADOPT takes.
#include <fmt/core.h>

#include "base/status_macros.hpp"
#include "posix/clock.hpp"
#include "runtime/prepared_errors.hpp"
#include "runtime/server_hooks.hpp"
#include "server/command_arguments.hpp"
#include "server/commands.hpp"
#include "server/limits.hpp"

namespace interlock::server {
namespace {

Progress submit_prepared_query(ClientSession& session, const LockQuery& query, PendingReply reply) {
  return session.await_event(submit_lock_query(session.get_service().queue, query, session.get_id(),
                                               session.get_context()),
                             std::move(reply));
}

}  // namespace

// A client that has closed its connection may already have ended the transaction by its ID. If it
// closes after the check, that end follows `call_time`.
Progress run_transaction_prepare(ClientSession& session, Arguments arguments) {
  const MonotonicTime call_time = posix::read_boot_clock();
  if (session.poll_client_closed()) {
    return session.reply_with_status({StatusCode::cancelled, "the connection is closed"});
  }
  const Result<Transaction*> transaction = session.get_transaction();
  // A second prepare is refused, and leaves the savepoints since the first.
  if (const Result<bool> is_prepared =
          transaction.is_ok() ? query_prepared_state(**transaction) : Result(false);
      !is_prepared.is_ok() || !*is_prepared) {
    session.get_savepoints().record_prepare();
  }
  return session.await_event(transaction.is_ok()
                                 ? submit_prepare(session.get_service().queue, **transaction,
                                                  arguments[0], call_time, session.get_context())
                                 : transaction.get_status(),
                             {.type = ReplyType::prepare});
}

Progress run_transaction_adopt(ClientSession& session, Arguments arguments) {
  if (session.get_locks().get_transaction_lock_count() != 0) {
    return session.reply_with_error(
        "the connection's transaction already has locks; send TXN.ADOPT before LOCK");
  }
  return submit_prepared_query(
      session, {LockQueryType::list_prepared_locks, {arguments[0]}},
      {.type = ReplyType::adoption, .awaits_query = true, .global_id = std::string(arguments[0])});
}

Progress run_prepared_list(ClientSession& session, Arguments arguments) {
  if (!arguments.empty() && (arguments.size() != 2 || !matches_keyword(arguments[0], "PREFIX"))) {
    return session.reply_with_error(fmt::format(
        "unknown or incomplete option {}: expected PREFIX prefix", quote_argument(arguments[0])));
  }
  return submit_prepared_query(
      session,
      {LockQueryType::list_prepared,
       {.name = arguments.empty() ? std::string_view() : arguments[1], .is_prefix = true}},
      {.type = ReplyType::prepared_list, .awaits_query = true});
}

Progress run_prepared_locks(ClientSession& session, Arguments arguments) {
  return submit_prepared_query(session, {LockQueryType::list_prepared_locks, {arguments[0]}},
                               {.type = ReplyType::lock_list, .awaits_query = true});
}

Progress run_prepared_end(ClientSession& session, Arguments arguments) {
  return submit_prepared_query(session, {LockQueryType::end_prepared, {arguments[0]}},
                               {.type = ReplyType::prepared_end, .awaits_query = true});
}

// An adoption lists the locks, requests them, and lists them again. Its reply awaits one event,
// which stands for all of that.
void ClientSession::handle_adoption_listing(std::vector<LockDetails> locks) {
  PendingReply& reply = *reply_;
  if (!reply.adopted_locks.empty()) {
    const Status status = check_adopted_whole(reply.locks, locks);
    if (!status.is_ok()) {
      return fail_adoption(status);
    }
    finish_adoption(*transaction_);
    return count_awaited_event(StatusCode::ok);
  }
  reply.locks = std::move(locks);
  const Status status = join_prepared_transaction(reply);
  status.is_ok() ? continue_adoption() : fail_adoption(status);
}

Status ClientSession::join_prepared_transaction(PendingReply& reply) {
  INTERLOCK_RETURN_IF_ERROR(check_adoptable(reply.locks));
  if (locks_.get_size() + reply.locks.size() > kMaxLocksPerConnection) {
    return {RetryCause::limit,
            fmt::format("the connection has a limit of {} locks", kMaxLocksPerConnection)};
  }
  INTERLOCK_RETURN_IF_ERROR(join_transaction(reply.locks.front().transaction,
                                             reply.locks.front().label, /*is_adoption=*/true));
  reply.has_joined = true;
  return bind_global_id(*transaction_, reply.global_id);
}

void ClientSession::handle_adoption_outcome(const Event& event) {
  if (event.type == EventType::failed) {
    return fail_adoption({event.status, {}, event.retry_cause});
  }
  ++reply_->integer;
  continue_adoption();
}

// The first lock is requested alone. So of two sessions, one gets all locks and the other none.
void ClientSession::continue_adoption() {
  PendingReply& reply = *reply_;
  LockService& service = get_service();
  const auto granted_count = static_cast<std::size_t>(reply.integer);
  if (granted_count == reply.locks.size()) {
    const Status status = submit_lock_query(
        service.queue, {LockQueryType::list_prepared_locks, {reply.global_id}}, id_, get_context());
    reply.awaits_query = status.is_ok();
    return status.is_ok() ? void() : fail_adoption(status);
  }
  const std::size_t end =
      granted_count == 0 ? 1 : std::min(granted_count + kMaxLocksPerSlice, reply.locks.size());
  while (reply.adopted_locks.size() < end) {
    const LockDetails& orphan = reply.locks[reply.adopted_locks.size()];
    const Result<LockId> lock = service.queue.request_range(
        &*transaction_, orphan.name, orphan.range, orphan.held_mode.value_or(Mode::NL),
        {.adopt_orphan = true}, get_context());
    if (!lock.is_ok()) {
      return fail_adoption(lock.get_status());
    }
    locks_.add_lock(service.locks, *lock, orphan.name, /*is_transactional=*/true, orphan.range)
        .is_adoption = true;
    reply.adopted_locks.push_back(*lock);
  }
}

// The error follows the return of the locks.
void ClientSession::fail_adoption(const Status& status) {
  const bool has_joined = reply_->has_joined;
  const Status failure = describe_takeover_outcome(status);
  reply_ = {.status = status.get_code(),
            .retry_cause = status.get_retry_cause(),
            .error_message = (status.get_message().empty() ? failure : status).get_message()};
  if (!has_joined) {
    return count_awaited_event(StatusCode::ok);
  }
  release_options_ = {.acknowledge = true, .orphan = true};
  task_ = Task::end_transaction;
  run_release_slice();
}

}  // namespace interlock::server
