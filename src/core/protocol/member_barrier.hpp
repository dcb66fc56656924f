// One round trip to every member.
#pragma once

#include <deque>
#include <functional>

#include "protocol/node_context.hpp"
#include "protocol/query_messages.hpp"

namespace interlock {

// Links keep their order. So when a barrier has passed, each member has handled what this node sent
// before it and before the epoch began, and this node has handled what they had sent by then.
// Demoted members count too.
class MemberBarrier {
 public:
  explicit MemberBarrier(NodeContext& context) : context_(context) {}

  // `continuation` runs later, inside a message handler.
  void start_barrier(std::function<void()> continuation) {
    if (!is_round_unsent_) {
      start_round();
    }
    continuations_.emplace_back(last_number_, std::move(continuation));
  }

  void discard_continuations() { continuations_.clear(); }

  // Each barrier that has not passed starts again. Call it as each epoch begins.
  void restart_rounds() {
    replied_numbers_ = {};
    first_epoch_number_ = last_number_ + 1;
    if (!continuations_.empty()) {
      start_round();
    }
  }

  void handle_message(MemberId sender, const BarrierRequest& request) {
    if (sender == context_.self && request.number == last_number_) {
      is_round_unsent_ = false;
      context_.outbox.broadcast(context_.view.nodes & ~get_node_bit(get_node(sender)), request);
    }
    context_.send(sender, BarrierReply{request.number});
  }
  void handle_message(MemberId sender, const BarrierReply& reply) {
    replied_numbers_[get_node(sender)] = reply.number >= first_epoch_number_ ? reply.number : 0;
    run_continuations();
  }

 private:
  void run_continuations() {
    std::uint64_t passed_number = last_number_;
    visit_nodes(context_.view.nodes, [&](NodeId node) {
      passed_number = std::min(passed_number, replied_numbers_[node]);
    });
    while (!continuations_.empty() && continuations_.front().first <= passed_number) {
      const std::function<void()> continuation = std::move(continuations_.front().second);
      continuations_.pop_front();
      continuation();
    }
  }

  // The peers get the request once this node handles its own copy, after the current batch of
  // input. All barriers of that batch share the round.
  void start_round() {
    is_round_unsent_ = true;
    context_.send(context_.self, BarrierRequest{++last_number_});
  }

  NodeContext& context_;
  std::deque<std::pair<std::uint64_t, std::function<void()>>> continuations_;
  std::array<std::uint64_t, kMaxNodeCount> replied_numbers_{};
  std::uint64_t last_number_ = 0;
  std::uint64_t first_epoch_number_ = 0;  // Of the first request in the current epoch.
  bool is_round_unsent_ = false;
};

}  // namespace interlock
