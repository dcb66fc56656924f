// Attaches to a node of the test's own process, with no listening socket.
#pragma once

#include <sys/socket.h>

#include "client/attach.hpp"
#include "runtime/handle_access.hpp"
#include "runtime/server_hooks.hpp"
#include "runtime/testing/cluster_fixture.hpp"

namespace interlock {

inline Node attach_to_node(Node& node) {
  std::array<int, 2> sockets{};
  posix::check_result(socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, sockets.data()),
                      "socketpair");
  attach_process(node, posix::FileDescriptor(sockets[0]));
  return detail::HandleAccess::make_attached_node(
      get_value(detail::receive_attach_reply(posix::FileDescriptor(sockets[1]))));
}

// If the test parameter is true, get_node() returns a handle that is attached to node `kNodeId`.
// Otherwise it returns the embedded node.
template <NodeId kNodeId>
class EmbeddedOrAttachedFixture : public JoinedClusterFixture,
                                  public testing::WithParamInterface<bool> {
 protected:
  void SetUp() override {
    JoinedClusterFixture::SetUp();
    if (GetParam()) {
      attached_node_ = attach_to_node(nodes_[kNodeId]);
    }
  }
  Node& get_node() { return attached_node_ ? *attached_node_ : nodes_[kNodeId]; }

  std::optional<Node> attached_node_;
};

}  // namespace interlock
