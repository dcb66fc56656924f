// What the socket's connections use of one incarnation of the node.
#pragma once

#include <interlock/interlock.hpp>
#include <memory>
#include <vector>

#include "protocol/lockspace_table.hpp"
#include "server/client_lock_table.hpp"
#include "server/list_formatter.hpp"

namespace interlock::server {

// One lockspace of one incarnation, and everything that its events can refer to.
struct LockService {
  // Creates the queue of `node`.
  static Result<std::unique_ptr<LockService>> open(Result<Node> node);

  LockService(Node opened_node, CompletionQueue node_queue)
      : node(std::move(opened_node)), queue(std::move(node_queue)) {}

  // Needs the default lockspace's service. Returns null unless `lockspace` is open.
  LockService* find_service(LockspaceId lockspace) {
    return lockspace == kDefaultLockspace ? this : named_services[lockspace].get();
  }
  // The same. Calls visit(service) for the default lockspace, and for each open one.
  void visit_services(auto&& visit) {
    visit(*this);
    for (LockService* const service : open_services) {
      visit(*service);
    }
  }

  // The buffers of disk operations that a fence left unfinished. They must outlive `queue`.
  std::vector<std::vector<char>> abandoned_buffers;
  ClientLockTable locks;
  Node node;
  CompletionQueue queue;
  ListFormatter lists{queue};
  // The default lockspace's service has opened the node, and so owns the others.
  std::array<std::unique_ptr<LockService>, kMaxLockspaceCount> named_services;
  std::vector<LockService*> open_services;
};

}  // namespace interlock::server
