// Collects blocking notices, so that each node gets one message for all its holders.
#pragma once

#include <array>

#include "master/witness_link.hpp"

namespace interlock {

class NoticeBatch {
 public:
  NoticeBatch(NodeContext& context, WitnessLink& witness_link)
      : context_(context), witness_link_(witness_link) {}

  // The locks between two calls of send_all() must be on one resource.
  void add_notice(const MasterLock& lock, Mode blocked_mode) {
    if (!context_.view.contains(lock.owner)) {
      return;
    }
    resource_ = lock.resource;
    const NodeId node = get_node(lock.owner);
    BlockingMessage& message = messages_[node];
    if (!message.locks.empty() &&
        (message.blocked_mode != blocked_mode || message.locks.size() == kMaxLockCount)) {
      send_message(node);
    }
    message.blocked_mode = blocked_mode;
    message.locks.push_back(lock.id);
    pending_nodes_ |= get_node_bit(node);
  }

  void send_all() {
    visit_nodes(std::exchange(pending_nodes_, 0), [this](NodeId node) { send_message(node); });
  }

 private:
  static constexpr std::size_t kMaxLockCount = 16384;

  [[gnu::noinline]] void send_message(NodeId node) {
    witness_link_.send_to_owner(context_.view.members[node], resource_, messages_[node]);
    context_.outbox.prioritize_writer(node, messages_[node].blocked_mode);
    messages_[node].locks.clear();
  }

  NodeContext& context_;
  WitnessLink& witness_link_;
  PoolIndex resource_ = 0;
  std::array<BlockingMessage, kMaxNodeCount> messages_;
  NodeMask pending_nodes_ = 0;
};

}  // namespace interlock
