#include "voter/frames.hpp"

#include <fmt/core.h>

#include "base/text.hpp"
#include "protocol/codec.hpp"

namespace interlock::voter {

void write_frame(transport::Connection& connection, FrameType type, std::string_view body) {
  std::string payload(1, static_cast<char>(type));
  connection.write_segment({.payload = payload.append(body)});
}

std::optional<Frame> read_frame(transport::Connection& connection) {
  while (const std::optional<transport::Segment> segment = connection.read_segment()) {
    if (!segment->payload.empty()) {
      return Frame{static_cast<FrameType>(segment->payload[0]), segment->payload.substr(1)};
    }
  }
  return std::nullopt;
}

Status verify_hello(const Frame& frame, const VoterHello& expected) {
  const auto refuse = [](std::string cause) {
    return Status(StatusCode::invalid_argument, std::move(cause));
  };
  VoterHello hello;
  try {
    Decoder(frame.type == FrameType::hello ? frame.body : "").read(hello);
  } catch (const ProtocolError&) {
    return refuse("the other end does not use the voters' protocol");
  }
  if (hello.min_version > expected.max_version || hello.max_version < expected.min_version) {
    return refuse(fmt::format(
        "the other end has the voter protocol versions {} to {}, and this one {} to {}",
        hello.min_version, hello.max_version, expected.min_version, expected.max_version));
  }
  if (hello.cluster_id != expected.cluster_id) {
    return refuse(fmt::format("the other end has cluster_id \"{}\", and this one \"{}\"",
                              escape_bytes(hello.cluster_id.substr(0, 128)), expected.cluster_id));
  }
  if (hello.voter_id != expected.voter_id) {
    return refuse(fmt::format("the other end has voter {} at this address, and this one voter {}",
                              hello.voter_id, expected.voter_id));
  }
  return {};
}

}  // namespace interlock::voter
