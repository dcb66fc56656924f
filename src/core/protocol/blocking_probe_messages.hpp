// No message retracts a blocking notice, so Admission asks whether an old one still applies.
#pragma once

#include "protocol/engine_event.hpp"
#include "protocol/lock_messages.hpp"

namespace interlock {

// Requester to master. It names no handle, since a lock under a delegation has none.
struct BlockingProbe {
  static constexpr MessageType kType = 24;
  std::string_view name;
  Mode held_mode = Mode::NL;
  std::uint64_t conversion_sequence = 0;  // Of the lock's own queued conversion, or 0.
  TransactionHandle transaction = TransactionHandle::none;
};

// Sent only if the lock blocks the request of another lock.
struct BlockingProbeReply {
  static constexpr MessageType kType = 25;
  TransactionHandle transaction = TransactionHandle::none;
};

}  // namespace interlock
