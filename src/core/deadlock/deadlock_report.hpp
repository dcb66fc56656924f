// The record of a resolved deadlock, for operators.
#pragma once

#include <deque>
#include <interlock/types.hpp>
#include <optional>
#include <string>
#include <vector>

#include "base/key_range.hpp"
#include "base/time.hpp"
#include "protocol/protocol_version.hpp"
#include "protocol/unknown_fields.hpp"

namespace interlock {

inline constexpr std::size_t kMaxRecentDeadlockCount = 128;

struct DeadlockParticipant {
  NodeId node = 0;
  TransactionId transaction;
  std::string label;
  std::string name;
  std::optional<Mode> held_mode;
  Mode requested_mode = Mode::NL;
  std::uint32_t process_id = 0;
  AddedField<8, EncodedRange> range;
  UnknownFields unknown_fields;
};

// A cycle that was broken. Each participant waits for the next, and the first is the victim.
struct DeadlockReport {
  WallTime time;
  std::vector<DeadlockParticipant> cycle;
  UnknownFields unknown_fields;
};

inline void append_deadlock_report(std::deque<DeadlockReport>& recent_deadlocks,
                                   DeadlockReport report) {
  if (recent_deadlocks.size() == kMaxRecentDeadlockCount) {
    recent_deadlocks.pop_front();
  }
  recent_deadlocks.push_back(std::move(report));
}

}  // namespace interlock
