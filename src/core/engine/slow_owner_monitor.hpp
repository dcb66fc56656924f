// Lets a master start deadlock detection for the waits of slow members.
#pragma once

#include "membership/membership.hpp"
#include "protocol/lock_messages.hpp"
#include "protocol/node_context.hpp"

namespace interlock {

// The owner of a queued request asks for a round itself, but that takes one of its round trips. An
// unnecessary round costs only its messages. The monitor needs no deadline, since the engine's
// timers run while a peer owes an answer.
class SlowOwnerMonitor {
 public:
  // Returns whether a peer is slow shortly after this node has queued a remote request.
  bool check_for_slow_owner(const NodeContext& context, const MembershipAgent& membership) {
    if (context.now < next_check_time_) [[likely]] {
      return false;
    }
    next_check_time_ = context.now + kCheckInterval;
    const std::uint64_t count = context.outbox.get_sent_message_count(QueuedMessage::kType);
    if (std::exchange(queued_count_, count) != count) {
      end_time_ = context.now + 2 * kMinSlowResponseTime;
    }
    const auto is_slow = [](const MemberHealth& member) {
      return member.response_time >= kMinSlowResponseTime;
    };
    if (context.now >= end_time_ ||
        std::ranges::none_of(membership.get_member_health(context.now), is_slow)) {
      return false;
    }
    end_time_ = context.now;
    return true;
  }

 private:
  static constexpr Duration kCheckInterval = std::chrono::milliseconds(20);
  static constexpr Duration kMinSlowResponseTime = std::chrono::milliseconds(100);

  MonotonicTime next_check_time_;
  MonotonicTime end_time_;  // Until then, the latest queued request may need a round.
  std::uint64_t queued_count_ = 0;
};

}  // namespace interlock
