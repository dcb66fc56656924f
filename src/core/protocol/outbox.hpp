// Encoded messages that wait to be sent, one buffer per node.
#pragma once

#include <array>
#include <cstring>
#include <utility>

#include "base/byte_queue.hpp"
#include "base/check.hpp"
#include "base/member_id.hpp"
#include "base/short_bytes.hpp"
#include "lock/mode.hpp"
#include "protocol/codec.hpp"
#include "protocol/frame.hpp"
#include "protocol/page_messages.hpp"

namespace interlock {

// A node's buffer belongs to its current incarnation. Messages to the local node take the same
// path, and the engine delivers them before it returns, so no handler is ever re-entered.
class Outbox {
 public:
  void set_local_node(NodeId node) { local_node_ = node; }
  // The cluster's active version. To send a later message or field is a failed check.
  void set_protocol_version(std::uint32_t version) { protocol_version_ = version; }
  std::uint32_t get_protocol_version() const { return protocol_version_; }

  // Each node gets `number` before its next lock message.
  void set_commit_number(CommitNumber number) {
    commit_number_ = number;
    outdated_nodes_ = ~get_node_bit(local_node_);
  }

  // Appends the frame of `message` to `bytes`.
  template <typename Message>
  [[gnu::flatten]] void append_message(ByteQueue& bytes, const Message& message) const {
    std::size_t payload_size = 0;
    encode_value(
        message, [&payload_size](const void*, std::size_t size) { payload_size += size; },
        protocol_version_);
    INTERLOCK_CHECK(payload_size <= kMaxPayloadSize, "message_type={} payload_size={}",
                    Message::kType, payload_size);
    char* cursor = bytes.reserve(kMessageHeaderSize + payload_size);
    bytes.commit(kMessageHeaderSize + payload_size);
    const auto append = [&cursor](const void* data, std::size_t size) {
      if (__builtin_constant_p(size)) {
        std::memcpy(cursor, data, size);
      } else {
        copy_bytes({static_cast<const char*>(data), size}, cursor);
      }
      cursor += size;
    };
    encode_value(static_cast<std::uint32_t>(payload_size << 8 | Message::kType), append);
    encode_value(message, append, protocol_version_);
  }

  template <typename Message>
  void send(NodeId node, const Message& message) {
    if constexpr (is_lock_message(Message::kType)) {
      update_commit_number(node);
    }
    append_message(buffers_[node].bytes, message);
    pending_nodes_ |= get_node_bit(node);
    if (node != local_node_) {
      count_message(Message::kType);
    }
    if constexpr (!is_membership_message(Message::kType)) {
      addressed_nodes_ |= get_node_bit(node);
      if constexpr (!requires { Message::kNeedsNoAnswer; }) {
        awaited_nodes_ |= get_node_bit(node);
      }
    }
  }

  // Sends `frames`, which are whole lock messages from append_message().
  void send_bytes(NodeId node, std::string_view frames) {
    if (frames.empty()) {
      return;
    }
    update_commit_number(node);
    ByteQueue& bytes = buffers_[node].bytes;
    std::memcpy(bytes.reserve(frames.size()), frames.data(), frames.size());
    bytes.commit(frames.size());
    pending_nodes_ |= get_node_bit(node);
    addressed_nodes_ |= get_node_bit(node);
    while (node != local_node_ && !frames.empty()) {
      count_message(take_frame(frames).type);
    }
  }

  // Like send(), but does not make `node` pending. The message goes with the next one that does.
  template <typename Message>
  void send_held(NodeId node, const Message& message) {
    const NodeMask pending_nodes = pending_nodes_;
    send(node, message);
    pending_nodes_ = pending_nodes;
    held_nodes_ |= get_node_bit(node);
  }
  // A request for `mode` awaits a message to `node`. For PW and EX, the driver then sends the
  // pending bytes of `node` ahead of those of other nodes: a writer usually holds such locks
  // already, so its delay also delays others. See journal/national-steady-latency.md.
  void prioritize_writer(NodeId node, Mode mode) {
    prioritized_nodes_ |= can_write_value(mode) ? get_node_bit(node) : 0;
  }
  NodeMask get_prioritized_nodes() const { return prioritized_nodes_; }
  NodeMask get_held_nodes() const { return held_nodes_; }
  void stop_holding(NodeMask nodes) { pending_nodes_ |= held_nodes_ & nodes; }
  // Stops holding the messages that were already held at the previous call.
  void age_held_messages() { stop_holding(std::exchange(aged_nodes_, held_nodes_)); }

  template <typename Message>
  void broadcast(NodeMask nodes, const Message& message) {
    visit_nodes(nodes, [&](NodeId node) { send(node, message); });
  }

  // Returns the nodes whose buffer is due to be taken.
  NodeMask get_pending_nodes() const { return pending_nodes_; }

  // Empties the buffer of `node` and returns its whole messages. The view stays valid until the
  // next take_bytes(), also while more messages are sent.
  std::string_view take_bytes(NodeId node) {
    Buffer& buffer = buffers_[node];
    taken_bytes_.clear();
    std::swap(buffer.bytes, taken_bytes_);
    ++buffer.take_count;
    reset_state(node);
    return taken_bytes_.get_bytes();
  }

  void discard_bytes(NodeId node) {
    reset_state(node);
    buffers_[node].bytes.clear();
  }

  // The other nodes to which a lock or deadlock message was sent since the last take.
  NodeMask get_addressed_nodes() const { return addressed_nodes_ & ~get_node_bit(local_node_); }
  NodeMask take_addressed_nodes() {
    return std::exchange(addressed_nodes_, 0) & ~get_node_bit(local_node_);
  }

  // The nodes that were sent a message without kNeedsNoAnswer, and have sent nothing since.
  NodeMask get_awaited_nodes() const { return awaited_nodes_; }
  void record_input(NodeId node) { awaited_nodes_ &= ~get_node_bit(node); }

  std::uint64_t get_take_count(NodeId node) const { return buffers_[node].take_count; }
  std::uint64_t get_sent_message_count() const { return sent_message_count_; }
  std::uint64_t get_sent_message_count(MessageType type) const { return counts_by_type_[type]; }
  // The driver decides which of the taken bytes share a packet.
  void set_sent_packet_count(std::uint64_t count) { sent_packet_count_ = count; }
  std::uint64_t get_sent_packet_count() const { return sent_packet_count_; }

 private:
  struct Buffer {
    ByteQueue bytes;
    std::uint64_t take_count = 0;
  };

  void update_commit_number(NodeId node) {
    if ((outdated_nodes_ & get_node_bit(node)) != 0) [[unlikely]] {
      append_commit_number(node);
    }
  }
  [[gnu::noinline]] void append_commit_number(NodeId node) {
    outdated_nodes_ &= ~get_node_bit(node);
    append_message(buffers_[node].bytes, CommitNumberMessage{commit_number_});
  }

  void count_message(MessageType type) {
    ++sent_message_count_;
    ++counts_by_type_[type];
  }

  void reset_state(NodeId node) {
    pending_nodes_ &= ~get_node_bit(node);
    prioritized_nodes_ &= ~get_node_bit(node);
    held_nodes_ &= ~get_node_bit(node);
    aged_nodes_ &= ~get_node_bit(node);
  }

  std::array<Buffer, kMaxNodeCount> buffers_;
  ByteQueue taken_bytes_;
  NodeMask pending_nodes_ = 0;
  NodeMask prioritized_nodes_ = 0;
  NodeMask held_nodes_ = 0;
  NodeMask aged_nodes_ = 0;
  NodeMask addressed_nodes_ = 0;
  NodeMask awaited_nodes_ = 0;
  NodeMask outdated_nodes_ = 0;  // They have not been sent commit_number_.
  CommitNumber commit_number_ = 0;
  NodeId local_node_ = 0;
  std::uint32_t protocol_version_ = kMinProtocolVersion;
  std::uint64_t sent_message_count_ = 0;
  std::uint64_t sent_packet_count_ = 0;
  std::array<std::uint64_t, kMessageTypeCount> counts_by_type_{};
};

}  // namespace interlock
