// The commands that tell deadlock detection what a client keeps until a request has ended.
#include "base/status_macros.hpp"
#include "runtime/server_hooks.hpp"
#include "server/command_arguments.hpp"
#include "server/commands.hpp"

namespace interlock::server {
namespace {

struct DependencyArguments {
  LockId request_lock = LockId::none;
  std::vector<LockId> dependents;  // LockId::none stands for the transaction.
};

// Omits every dependent unless the request is pending.
Result<DependencyArguments> parse_dependencies(ClientSession& session, Arguments arguments) {
  const Result<LockId> request_lock = parse_lock_id(arguments[0]);
  INTERLOCK_RETURN_IF_ERROR(request_lock.get_status());
  DependencyArguments result{*request_lock};
  for (const std::string_view argument : arguments.subspan(1)) {
    if (matches_keyword(argument, "TXN")) {
      result.dependents.push_back(LockId::none);
      continue;
    }
    const Result<LockId> lock = parse_lock_id(argument);
    INTERLOCK_RETURN_IF_ERROR(lock.get_status());
    if (*lock != LockId::none) {
      result.dependents.push_back(*lock);
    }
  }
  if (!session.get_locks().get_async_requests().contains(*request_lock)) {
    result.dependents.clear();
  }
  return result;
}

Status add_dependencies(ClientSession& session, const DependencyArguments& arguments) {
  Node& node = session.get_service().node;
  for (const LockId dependent : arguments.dependents) {
    if (dependent != LockId::none) {
      // The lock may have ended since the client listed it.
      if (session.get_locks().find_lock(dependent) != nullptr) {
        INTERLOCK_RETURN_IF_ERROR(add_dependency(node, arguments.request_lock, dependent));
      }
      continue;
    }
    const Result<Transaction*> transaction = session.get_transaction();
    INTERLOCK_RETURN_IF_ERROR(transaction.get_status());
    INTERLOCK_RETURN_IF_ERROR(add_dependency(node, arguments.request_lock, **transaction));
  }
  return {};
}

// Each call would otherwise wait for one slice of the detection round that the previous one caused.
Status add_dependencies_in_batch(ClientSession& session, const DependencyArguments& arguments) {
  Status status;
  const auto run_batch = [&](const OperationRunner&) {
    status = add_dependencies(session, arguments);
  };
  const bool has_run = arguments.dependents.size() > 1 &&
                       run_on_engine_thread(session.get_service().node, run_batch);
  return has_run ? status : add_dependencies(session, arguments);
}

Status remove_dependencies(ClientSession& session, Arguments arguments) {
  const Result<DependencyArguments> parsed = parse_dependencies(session, arguments);
  INTERLOCK_RETURN_IF_ERROR(parsed.get_status());
  for (const LockId dependent : parsed->dependents) {
    remove_dependency(session.get_service().node, parsed->request_lock, dependent);
  }
  return {};
}

}  // namespace

Progress run_lock_depend(ClientSession& session, Arguments arguments) {
  const Result<DependencyArguments> parsed = parse_dependencies(session, arguments);
  return session.reply_with_status(parsed.is_ok() ? add_dependencies_in_batch(session, *parsed)
                                                  : parsed.get_status());
}

Progress run_lock_undepend(ClientSession& session, Arguments arguments) {
  return session.reply_with_status(remove_dependencies(session, arguments));
}

// The client has stopped waiting, so the dependencies could close a false cycle until the commands
// ahead have completed. The command's own turn then only undoes a LOCK.DEPEND among those.
void prefetch_lock_undepend(ClientSession& session, Arguments arguments) {
  static_cast<void>(remove_dependencies(session, arguments));
}

}  // namespace interlock::server
