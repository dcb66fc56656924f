// Piggybacks releases on other traffic to their master.
#pragma once

#include <array>

#include "protocol/lock_messages.hpp"
#include "protocol/node_context.hpp"

namespace interlock {

// A packet costs far more than a message. On a busy link, a release that nobody is known to wait
// for is therefore held until the next message to that node, for max_delay at most. On an idle
// link, or if it writes the value block, it is sent at once. See journal/batching.md.
class ReleaseDelay {
 public:
  ReleaseDelay(NodeContext& context, Duration max_delay)
      : context_(context), max_delay_(max_delay) {}

  void send_release(NodeId node, const ReleaseMessage& message, bool is_awaited) {
    if (is_awaited || message.written_value || !is_busy(node)) {
      context_.outbox.send(node, message);
      return;
    }
    context_.outbox.send_held(node, message);
    deadline_ = std::min(deadline_, context_.now + max_delay_ / 2);
  }

  // `node` has asked about a released lock, so a held release may be delaying a request.
  void record_waiter(NodeId node) {
    if ((context_.outbox.get_held_nodes() & get_node_bit(node)) != 0) {
      context_.outbox.stop_holding(get_node_bit(node));
      links_[node].is_busy = false;
    }
  }

  MonotonicTime get_next_deadline() const {
    // Other roles hold messages too, and the next call then starts the timer.
    return deadline_ == kNever && context_.outbox.get_held_nodes() != 0 ? context_.now : deadline_;
  }

  // Sends what was already held at the previous deadline.
  void send_aged_messages() {
    if (context_.now < get_next_deadline()) {
      return;
    }
    context_.outbox.age_held_messages();
    deadline_ = context_.outbox.get_held_nodes() != 0 ? context_.now + max_delay_ / 2 : kNever;
  }

 private:
  // A link is busy if it carried kBusyPacketCount packets per max_delay, over kWindowCount of them.
  static constexpr int kBusyPacketCount = 2;
  static constexpr int kWindowCount = 8;

  struct Link {
    MonotonicTime window_start;
    std::uint64_t initial_packet_count = 0;
    bool is_busy = false;
  };

  bool is_busy(NodeId node) {
    if (max_delay_ == Duration::zero() || node == context_.get_local_node()) {
      return false;
    }
    Link& link = links_[node];
    if (const Duration elapsed = context_.now - link.window_start;
        elapsed >= kWindowCount * max_delay_) {
      const std::uint64_t packet_count = context_.outbox.get_take_count(node);
      link = {context_.now, packet_count,
              packet_count - link.initial_packet_count >=
                  static_cast<std::uint64_t>(kBusyPacketCount * (elapsed / max_delay_))};
    }
    return link.is_busy;
  }

  NodeContext& context_;
  Duration max_delay_;
  std::array<Link, kMaxNodeCount> links_;
  MonotonicTime deadline_ = kNever;
};

}  // namespace interlock
