// What the segments of a connection to a voter carry. See docs/reference/voters.md.
#pragma once

#include <cstdint>
#include <interlock/types.hpp>
#include <string>
#include <string_view>

#include "transport/connection.hpp"

namespace interlock::voter {

// A connection uses the highest version that both ends have. A release that changes the messages
// keeps the previous version, so that voters and nodes are upgraded one at a time.
inline constexpr std::uint32_t kMinVoterProtocolVersion = 1;
inline constexpr std::uint32_t kMaxVoterProtocolVersion = 1;

// A connection whose unsent output exceeds this is closed.
inline constexpr std::size_t kMaxUnsentSize = 8 << 20;

// The first byte of each payload. A receiver ignores an unknown type.
enum class FrameType : std::uint8_t {
  hello,    // The first frame in each direction.
  message,  // Of src/core/arbiter.
  ping,     // The voter returns it unchanged.
  status,   // The client's is empty, and the voter answers with a VoterStatus.
};

// A decoder ignores trailing bytes, so that later versions can add fields.
struct VoterHello {
  static constexpr std::size_t kRequiredFieldCount = 4;

  std::uint32_t min_version = kMinVoterProtocolVersion;
  std::uint32_t max_version = kMaxVoterProtocolVersion;
  std::string cluster_id;
  std::uint32_t voter_id = 0;   // Of the server.
  std::uint64_t run_token = 0;  // Of the server's runs. 0 from a client, or from 0.5.0.
};

struct Frame {
  FrameType type = FrameType::hello;
  std::string_view body;
};

void write_frame(transport::Connection& connection, FrameType type, std::string_view body);
// The frame stays valid until the next read.
std::optional<Frame> read_frame(transport::Connection& connection);

// Returns invalid_argument unless `frame` is a hello that is compatible with `expected`.
Status verify_hello(const Frame& frame, const VoterHello& expected);

}  // namespace interlock::voter
