// The socket server's calls that say what waits for a pending request.
#include "base/status_macros.hpp"
#include "client/lock_calls.hpp"
#include "runtime/handle_access.hpp"
#include "runtime/server_hooks.hpp"

namespace interlock {
namespace {

detail::Operation make_dependency_operation(LockId request_lock, LockId dependent) {
  return {.type = detail::OperationType::add_dependency,
          .flags = detail::kReplyFlag,
          .lock = static_cast<detail::Handle>(request_lock),
          .argument = static_cast<detail::Handle>(dependent)};
}

}  // namespace

Status add_dependency(Node& node, LockId request_lock, LockId dependent) {
  detail::Client& client = detail::HandleAccess::get_client(node);
  INTERLOCK_RETURN_IF_ERROR(client.check_running());
  detail::ClientSession& session = *client.get_session();
  if (!detail::prepare_lock_operation(session, dependent).is_ok()) {
    return client.check_running();
  }
  return session.call_engine(make_dependency_operation(request_lock, dependent), {});
}

Status add_dependency(Node& node, LockId request_lock, Transaction& dependent) {
  const Result<detail::ClientTransaction*> transaction =
      detail::HandleAccess::get_transaction(detail::HandleAccess::get_client(node), &dependent);
  INTERLOCK_RETURN_IF_ERROR(transaction.get_status());
  return (*transaction)->submit_operation(make_dependency_operation(request_lock, LockId::none));
}

void remove_dependency(Node& node, LockId request_lock, LockId dependent) {
  if (detail::Client& client = detail::HandleAccess::get_client(node); !client.is_stopped()) {
    const detail::Client::FailureGuard failure_guard(client);
    client.get_session()->submit_operation({.type = detail::OperationType::remove_dependency,
                                            .lock = static_cast<detail::Handle>(request_lock),
                                            .argument = static_cast<detail::Handle>(dependent)});
  }
}

}  // namespace interlock
