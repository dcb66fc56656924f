// Makes the output of a node look like that of the next version, for tests of rolling upgrades.
#pragma once

#include <string>
#include <string_view>

#include "membership/membership_record.hpp"
#include "protocol/disk_control.hpp"
#include "protocol/frame.hpp"

namespace interlock {

inline constexpr ProtocolRange kLaterProtocolRange{kMaxProtocolVersion, kMaxProtocolVersion + 1};
inline constexpr std::string_view kLaterFieldBytes = "\xff later";
inline constexpr auto kLaterEventType = static_cast<MembershipEventType>(200);

// Appends a field to each of the messages `frames`.
inline std::string extend_messages(std::string_view frames) {
  std::string extended;
  while (!frames.empty()) {
    const Frame frame = take_frame(frames);
    const std::size_t payload_size = frame.payload.size() + kLaterFieldBytes.size();
    extended += encode(static_cast<std::uint32_t>(payload_size << 8 | frame.type));
    extended.append(frame.payload).append(kLaterFieldBytes);
  }
  return extended;
}

// Appends a field to a heartbeat slot, or to every part of a record and logs an event in it.
inline void extend_control_request(ControlRequest& request) {
  if (request.operation == ControlOperation::write_heartbeat) {
    request.bytes += kLaterFieldBytes;
  } else if (request.operation == ControlOperation::swap_record) {
    MembershipRecord record = decode_record(request.bytes);
    if (record.events.size() < kMaxEventCount) {
      record.events.push_back({.type = kLaterEventType, .epoch = record.epoch});
    }
    const auto extend_entries = [](auto& entries) {
      for (auto& entry : entries) {
        entry.unknown_fields.bytes = kLaterFieldBytes;
      }
    };
    extend_entries(record.members);
    extend_entries(record.departures);
    extend_entries(record.node_histories);
    extend_entries(record.events);
    record.unknown_fields.bytes = kLaterFieldBytes;
    request.bytes = encode_record(record);
  }
}

}  // namespace interlock
