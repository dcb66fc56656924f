// Framing of the bytes inside a TLS connection. See docs/internals/transport.md.
#pragma once

#include <cstdint>
#include <string_view>

#include "protocol/frame.hpp"

namespace interlock::transport {

// A 32-bit payload size and a 64-bit offset.
inline constexpr std::size_t kSegmentHeaderSize = 12;
inline constexpr std::size_t kMaxSegmentPayloadSize = kMessageHeaderSize + kMaxPayloadSize;
// A sender exceeds this only for a single message. With its header it fills one TLS record.
inline constexpr std::size_t kTargetSegmentPayloadSize = 16384 - kSegmentHeaderSize;

struct Segment {
  // How many payload bytes the segment's sender has received in this session.
  std::uint64_t received_offset = 0;
  // A Hello in the first segment of a connection. Whole messages, or nothing, in the others.
  std::string_view payload;
};

}  // namespace interlock::transport
