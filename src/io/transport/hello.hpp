// The first segment in each direction of a connection. See docs/internals/transport.md.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "base/member_id.hpp"
#include "protocol/frame.hpp"

namespace interlock::transport {

struct Hello {
  std::uint32_t min_version = kMinProtocolVersion;
  std::uint32_t max_version = kMaxProtocolVersion;
  std::string cluster_id;
  MemberId sender = MemberId::none;
  MemberId receiver = MemberId::none;
  // Rises with each Hello that the client sends in a session. The server echoes it.
  std::uint64_t connection_number = 0;
  // In a server's Hello: why it refuses the connection. Empty if it accepts.
  std::string refusal;
  // Identifies the start of the disk service that the sender last reached.
  std::uint64_t disk_run_id = 0;
};

// Decodes `payload`, and checks it against this node's versions, `cluster_id` and `self`. Ignores
// trailing bytes, so that later versions can add fields. A refusal is returned as an error.
Result<Hello> parse_hello(std::string_view payload, std::string_view cluster_id, MemberId self);

// Returns "node N incarnation I".
std::string format_member(MemberId member);

}  // namespace interlock::transport
