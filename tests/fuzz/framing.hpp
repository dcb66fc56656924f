// Message framing, for the fuzzers of the peer protocol.
#pragma once

#include <string>

#include "base/check.hpp"
#include "protocol/codec.hpp"
#include "protocol/frame.hpp"

namespace interlock::fuzz {

// Returns `payload` behind a message header.
inline std::string frame_payload(MessageType type, std::string_view payload) {
  return encode(static_cast<std::uint32_t>(payload.size() << 8 | type)).append(payload);
}

template <typename Message>
std::string frame_message(const Message& message) {
  return frame_payload(Message::kType, encode(message));
}

// Aborts unless `bytes` holds whole messages.
inline void verify_framing(std::string_view bytes) {
  while (!bytes.empty()) {
    INTERLOCK_CHECK(bytes.size() >= kMessageHeaderSize && get_message_size(bytes) <= bytes.size(),
                    "the last {} bytes are a partial message", bytes.size());
    bytes.remove_prefix(get_message_size(bytes));
  }
}

}  // namespace interlock::fuzz
