// Collects blocking notices, so that each node gets one message for all its holders.
#pragma once

#include <array>

#include "protocol/lock_messages.hpp"
#include "protocol/node_context.hpp"

namespace interlock {

class NoticeBatch {
 public:
  explicit NoticeBatch(NodeContext& context) : context_(context) {}

  void add_notice(MemberId owner, LockId lock, Mode blocked_mode) {
    if (!context_.view.contains(owner)) {
      return;
    }
    const NodeId node = get_node(owner);
    BlockingMessage& message = messages_[node];
    if (!message.locks.empty() &&
        (message.blocked_mode != blocked_mode || message.locks.size() == kMaxLockCount)) {
      send_message(node);
    }
    message.blocked_mode = blocked_mode;
    message.locks.push_back(lock);
    pending_nodes_ |= get_node_bit(node);
  }

  void send_all() {
    visit_nodes(std::exchange(pending_nodes_, 0), [this](NodeId node) { send_message(node); });
  }

 private:
  static constexpr std::size_t kMaxLockCount = 16384;

  void send_message(NodeId node) {
    context_.outbox.send(node, messages_[node]);
    messages_[node].locks.clear();
  }

  NodeContext& context_;
  std::array<BlockingMessage, kMaxNodeCount> messages_;
  NodeMask pending_nodes_ = 0;
};

}  // namespace interlock
