// The further handles of an opened node, each in one lockspace.
#include <sys/socket.h>

#include "client/attach.hpp"
#include "runtime/handle_access.hpp"
#include "runtime/runtime.hpp"

namespace interlock {

using detail::HandleAccess;

// The handle is an attached one, so the node ends its locks with it, whatever else it outlives.
Result<Node> Node::open_lockspace(std::string_view lockspace) try {
  const posix::CancellationGuard cancellation_guard;
  INTERLOCK_RETURN_IF_ERROR(client_->check_running());
  if (!runtime_) {
    return make_argument_error(
        "open_lockspace() needs a handle from Node::open(); pass the lockspace to Node::attach()");
  }
  INTERLOCK_RETURN_IF_ERROR(validate_lockspace_name(lockspace));
  const posix::BootTime boot_time = posix::measure_boot_time();
  std::array<int, 2> descriptors{};
  posix::check_result(::socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, descriptors.data()),
                      "socketpair");
  posix::FileDescriptor socket(descriptors[0]);
  posix::FileDescriptor node_socket(descriptors[1]);
  posix::ForkHandler::register_socket(socket.get());
  runtime_->attach_process(std::move(node_socket), lockspace);
  Result<std::shared_ptr<detail::Client>> client =
      detail::receive_attach_reply(std::move(socket), boot_time);
  INTERLOCK_RETURN_IF_ERROR(client_->check_running());
  INTERLOCK_RETURN_IF_ERROR(client.get_status());
  return HandleAccess::make_attached_node(*std::move(client));
} catch (const std::system_error& error) {
  return Status(StatusCode::io_error, error.what());
}

Result<Node> open_server_lockspace(Node& node, LockspaceId lockspace) {
  Result<std::shared_ptr<detail::Client>> client =
      HandleAccess::get_runtime(node).add_embedded_client(lockspace);
  INTERLOCK_RETURN_IF_ERROR(client.get_status());
  return HandleAccess::make_attached_node(*std::move(client));
}

std::uint64_t get_lockspace_revision(Node& node) {
  return HandleAccess::get_client(node).get_page().lockspace_revision;
}

std::optional<LockspaceTable> get_lockspaces(Node& node) {
  std::optional<LockspaceTable> table;
  HandleAccess::get_runtime(node).run_on_engine_thread(
      [&](detail::EngineLoop& loop) { table = loop.get_engine().get_lockspaces(); });
  return table;
}

LockspaceMask get_active_lockspaces(Node& node) {
  return HandleAccess::get_client(node).get_page().active_lockspaces.load(
      std::memory_order_relaxed);
}

}  // namespace interlock
