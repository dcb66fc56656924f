#include "server/lock_service.hpp"

#include "base/status_macros.hpp"
#include "runtime/server_hooks.hpp"

namespace interlock::server {

Result<std::unique_ptr<LockService>> LockService::open(Result<Node> node) {
  INTERLOCK_RETURN_IF_ERROR(node.get_status());
  Result<CompletionQueue> queue = node->create_queue();
  INTERLOCK_RETURN_IF_ERROR(queue.get_status());
  node->allow_owner_writes();  // Each connection has its own permission.
  disable_write_ordering(*queue);
  defer_exchange_confirmation(*queue);
  return std::make_unique<LockService>(*std::move(node), *std::move(queue));
}

}  // namespace interlock::server
