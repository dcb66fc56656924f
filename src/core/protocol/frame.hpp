// Message framing. A message is a 32-bit header (type in the low byte, payload size above it),
// then the payload.
#pragma once

#include <cstdint>
#include <cstring>
#include <string_view>

#include "protocol/codec.hpp"

namespace interlock {

inline constexpr std::size_t kMessageHeaderSize = 4;
inline constexpr std::size_t kMaxPayloadSize = 256 * 1024;

// Lock, directory and rebuild messages use 1 to 63 and 128 to 191, membership messages 64 to 95,
// and deadlock messages 96 to 127. Each message struct names its value in `kType`.
using MessageType = std::uint8_t;

inline constexpr MessageType kFirstMembershipMessageType = 64;
inline constexpr MessageType kFirstDeadlockMessageType = 96;
inline constexpr MessageType kDeadlockMessageTypeEnd = 128;
inline constexpr MessageType kMessageTypeCount = 192;

constexpr bool is_lock_message(MessageType type) { return (type & 64) == 0; }

constexpr bool is_membership_message(MessageType type) {
  return type >= kFirstMembershipMessageType && type < kFirstDeadlockMessageType;
}

// Returns the size, header included, of the message that starts `bytes`. Needs a whole header.
inline std::size_t get_message_size(std::string_view bytes) {
  std::uint32_t header = 0;
  std::memcpy(&header, bytes.data(), sizeof(header));
  return kMessageHeaderSize + (header >> 8);
}

struct Frame {
  MessageType type = 0;
  std::string_view payload;
};

// Removes the first message from `bytes`. Throws ProtocolError if it is truncated.
inline Frame take_frame(std::string_view& bytes) {
  if (bytes.size() < kMessageHeaderSize || bytes.size() < get_message_size(bytes)) [[unlikely]] {
    throw ProtocolError("a message is truncated");
  }
  const std::size_t size = get_message_size(bytes);
  const Frame frame{static_cast<MessageType>(bytes[0]),
                    {bytes.data() + kMessageHeaderSize, size - kMessageHeaderSize}};
  bytes.remove_prefix(size);
  return frame;
}

}  // namespace interlock
