#include "transport/hello.hpp"

#include <fmt/core.h>

#include "base/text.hpp"
#include "protocol/codec.hpp"

namespace interlock::transport {
namespace {

constexpr std::size_t kMaxHelloSize = 2048;

// Returns an empty string if `hello` is acceptable.
std::string find_mismatch(const Hello& hello, std::string_view cluster_id, MemberId self) {
  if (!hello.refusal.empty()) {
    return "the peer refused: " + escape_bytes(hello.refusal);
  }
  if (hello.min_version > kMaxProtocolVersion || hello.max_version < kMinProtocolVersion) {
    return fmt::format("protocol versions {} to {} do not overlap {} to {}", hello.min_version,
                       hello.max_version, kMinProtocolVersion, kMaxProtocolVersion);
  }
  if (hello.cluster_id != cluster_id) {
    return fmt::format("cluster_id \"{}\" differs from \"{}\"",
                       escape_bytes(hello.cluster_id.substr(0, 128)), escape_bytes(cluster_id));
  }
  if (self == MemberId::none) {
    return "the receiver has not joined yet";
  }
  if (hello.receiver != self) {
    return fmt::format("the connection is for {}, but reached {}", format_member(hello.receiver),
                       format_member(self));
  }
  return {};
}

}  // namespace

Result<Hello> parse_hello(std::string_view payload, std::string_view cluster_id, MemberId self) {
  Hello hello;
  try {
    Decoder(payload.substr(0, kMaxHelloSize)).read(hello);
  } catch (const ProtocolError& error) {
    return Status(StatusCode::invalid_argument, fmt::format("malformed hello: {}", error.what()));
  }
  if (std::string mismatch = find_mismatch(hello, cluster_id, self); !mismatch.empty()) {
    return Status(StatusCode::invalid_argument, std::move(mismatch));
  }
  return hello;
}

std::string format_member(MemberId member) {
  return fmt::format("node {} incarnation {}", get_node(member), get_incarnation_number(member));
}

}  // namespace interlock::transport
