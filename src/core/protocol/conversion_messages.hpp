#pragma once

#include "protocol/frame.hpp"

namespace interlock {

// Master to the owner of a conversion that has closed a deadlock, after its `queued` message.
// The recipient requests a round of detection at once.
struct ConversionAlert {
  static constexpr MessageType kType = kFirstDeadlockMessageType;
};

}  // namespace interlock
