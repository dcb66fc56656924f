// Encoded messages that wait to be sent, one buffer per node.
#pragma once

#include <array>
#include <cstring>
#include <utility>
#include <vector>

#include "base/check.hpp"
#include "base/member_id.hpp"
#include "protocol/codec.hpp"
#include "protocol/frame.hpp"

namespace interlock {

// A node's buffer belongs to its current incarnation. Messages to the local node take the same
// path, and the engine delivers them before it returns, so no handler is ever re-entered.
class Outbox {
 public:
  void set_local_node(NodeId node) { local_node_ = node; }

  template <typename Message>
  void send(NodeId node, const Message& message) {
    std::size_t payload_size = 0;
    encode_value(message, [&payload_size](const void*, std::size_t size) { payload_size += size; });
    INTERLOCK_CHECK(payload_size <= kMaxPayloadSize, "message_type={} payload_size={}",
                    Message::kType, payload_size);
    char* cursor = extend_buffer(node, kMessageHeaderSize + payload_size);
    const auto append = [&cursor](const void* data, std::size_t size) {
      std::memcpy(cursor, data, size);
      cursor += size;
    };
    encode_value(static_cast<std::uint32_t>(payload_size << 8 | Message::kType), append);
    encode_value(message, append);
    sent_message_count_ += node != local_node_ ? 1 : 0;
  }

  template <typename Message>
  void broadcast(NodeMask nodes, const Message& message) {
    visit_nodes(nodes, [&](NodeId node) { send(node, message); });
  }

  // Returns the nodes whose buffer is not empty.
  NodeMask get_pending_nodes() const { return pending_nodes_; }

  // Empties the buffer of `node` and returns its whole messages. The view stays valid until the
  // next take_bytes(), also while more messages are sent.
  std::string_view take_bytes(NodeId node) {
    pending_nodes_ &= ~get_node_bit(node);
    Buffer& buffer = buffers_[node];
    buffer.storage.swap(taken_storage_);
    return {taken_storage_.data(), std::exchange(buffer.size, 0)};
  }

  void discard_bytes(NodeId node) {
    pending_nodes_ &= ~get_node_bit(node);
    buffers_[node].size = 0;
  }

  std::uint64_t get_sent_message_count() const { return sent_message_count_; }

 private:
  struct Buffer {
    std::vector<char> storage;
    std::size_t size = 0;
  };

  char* extend_buffer(NodeId node, std::size_t size) {
    Buffer& buffer = buffers_[node];
    if (buffer.size + size > buffer.storage.size()) [[unlikely]] {
      buffer.storage.resize(2 * (buffer.size + size));
    }
    pending_nodes_ |= get_node_bit(node);
    return buffer.storage.data() + std::exchange(buffer.size, buffer.size + size);
  }

  std::array<Buffer, kMaxNodeCount> buffers_;
  std::vector<char> taken_storage_;
  NodeMask pending_nodes_ = 0;
  NodeId local_node_ = 0;
  std::uint64_t sent_message_count_ = 0;
};

}  // namespace interlock
