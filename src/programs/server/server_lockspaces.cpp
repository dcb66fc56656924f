#include "server/server_lockspaces.hpp"

#include <sys/epoll.h>

#include "protocol/lockspace_access.hpp"
#include "runtime/server_hooks.hpp"

namespace interlock::server {

void ServerLockspaces::reset_table(LockService& root) {
  revision_ = get_lockspace_revision(root.node);
  if (std::optional<LockspaceTable> table = get_lockspaces(root.node)) {
    table_ = *std::move(table);
  }
  fair_share_.set_shares(table_);
  ++change_count_;
}

void ServerLockspaces::update_table(LockService& root) {
  if (get_lockspace_revision(root.node) != revision_) [[unlikely]] {
    reset_table(root);
  }
}

Result<LockspaceId> ServerLockspaces::open_lockspace(LockService& root, std::string_view name,
                                                     std::uint32_t user_id) {
  Result<LockspaceId> lockspace = authorize_user(table_, name, user_id);
  if (!lockspace.is_ok() || root.find_service(*lockspace) != nullptr) {
    return lockspace;
  }
  auto service = LockService::open(open_server_lockspace(root.node, *lockspace));
  INTERLOCK_RETURN_IF_ERROR(service.get_status());
  // The registration ends with the queue's descriptor.
  epoll_event event{.events = EPOLLIN, .data = {.u64 = kLockspaceQueueTag}};
  if (::epoll_ctl(epoll_, EPOLL_CTL_ADD, (*service)->queue.get_file_descriptor(), &event) != 0) {
    return Status(RetryCause::limit, "the node cannot watch another descriptor");
  }
  root.open_services.push_back(service->get());
  root.named_services[*lockspace] = *std::move(service);
  return lockspace;
}

}  // namespace interlock::server
