// A member's limit on the background work that the others send it.
#pragma once

#include "base/time.hpp"
#include "protocol/frame.hpp"

namespace interlock {

// The sender lacks time. For the next few milliseconds, the receiver's background restoration keeps
// `interval` between its batches. It is only a hint. See BackgroundPacer.
struct RestorePacingMessage {
  static constexpr MessageType kType = 61;
  static constexpr std::uint32_t kFirstVersion = 9;
  static constexpr bool kNeedsNoAnswer = true;
  Duration interval{};
};

}  // namespace interlock
