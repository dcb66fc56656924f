// One round trip to every member.
#pragma once

#include <deque>
#include <functional>

#include "protocol/node_context.hpp"
#include "protocol/query_messages.hpp"

namespace interlock {

// Links keep their order. So when a barrier has passed, each member has handled what this node sent
// before it and before the epoch began, and this node has handled what they had sent by then.
// Demoted members count too, since they can be the only survivors of a failure or a partition.
class MemberBarrier {
 public:
  explicit MemberBarrier(NodeContext& context) : context_(context) {}

  // Returns the barrier's number. `continuation` runs later, inside a message handler.
  std::uint64_t start_barrier(std::function<void()> continuation) {
    if (!is_round_unsent_) {
      start_round();
    }
    continuations_.emplace_back(last_number_, std::move(continuation));
    return last_number_;
  }
  bool has_passed(std::uint64_t number) const {
    return continuations_.empty() || number < continuations_.front().first;
  }
  // Returns the members that have answered the barrier `number` in this epoch.
  NodeMask get_replied_nodes(std::uint64_t number) const {
    return select_nodes(context_.view.nodes,
                        [&](NodeId node) { return replied_numbers_[node] >= number; });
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

  // No barrier passes meanwhile. For transfers in slices, which count as sent when they begin.
  void set_suspended(bool is_suspended) { is_suspended_ = is_suspended; }
  bool is_suspended() const { return is_suspended_; }
  // Of the barriers that have passed. Only for a message handler.
  void run_continuations() {
    if (is_suspended_) {
      return;
    }
    std::uint64_t passed_number = last_number_;
    visit_nodes(context_.view.nodes, [&](NodeId node) {
      passed_number = std::min(passed_number, replied_numbers_[node]);
    });
    while (!has_passed(passed_number)) {
      const std::function<void()> continuation = std::move(continuations_.front().second);
      continuations_.pop_front();
      continuation();
    }
  }

 private:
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
  bool is_suspended_ = false;
};

}  // namespace interlock
