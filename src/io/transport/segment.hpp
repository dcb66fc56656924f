// Framing of the bytes inside a TLS connection. See docs/internals/transport.md.
#pragma once

#include <cstdint>
#include <optional>
#include <string_view>

#include "base/time.hpp"
#include "protocol/frame.hpp"

namespace interlock::transport {

// A 32-bit payload size and a 64-bit offset.
inline constexpr std::size_t kSegmentHeaderSize = 12;
// In the payload size: a 64-bit send time follows the header.
inline constexpr std::uint32_t kSendTimeFlag = 1U << 31;
inline constexpr std::size_t kMaxSegmentPayloadSize = kMessageHeaderSize + kMaxPayloadSize;
// A sender exceeds this only for a single message. With its header it fills one TLS record.
inline constexpr std::size_t kTargetSegmentPayloadSize =
    16384 - kSegmentHeaderSize - sizeof(Duration);

struct Segment {
  // How many payload bytes the segment's sender has received in this session.
  std::uint64_t received_offset = 0;
  // A Hello in the first segment of a connection. Whole messages, or nothing, in the others.
  std::string_view payload;
  // On the sender's boot clock. A Hello has none, so that every protocol version can read it.
  std::optional<Duration> send_time = std::nullopt;
};

}  // namespace interlock::transport
