// One round trip to every member.
#pragma once

#include <algorithm>
#include <deque>
#include <functional>
#include <map>

#include "protocol/node_context.hpp"
#include "protocol/query_messages.hpp"

namespace interlock {

// Links keep their order. So when a barrier has passed, each member has handled what this node sent
// before it and before the epoch began, and this node has handled what they had sent by then.
// Demoted members count too.
class MemberBarrier {
 public:
  static constexpr NodeMask kAllNodes = ~NodeMask{0};

  explicit MemberBarrier(NodeContext& context) : context_(context) {}

  // `continuation` runs later, inside a message handler.
  void start_barrier(std::function<void()> continuation) {
    start_barrier(kAllNodes, std::move(continuation));
  }
  // Waits only for the members among `nodes`.
  void start_barrier(NodeMask nodes, std::function<void()> continuation) {
    if (!is_round_unsent_) {
      start_round();
    }
    continuations_[nodes].emplace_back(last_number_, std::move(continuation));
  }

  void discard_continuations() {
    for (auto& [nodes, queue] : continuations_) {
      queue.clear();
    }
  }

  // Each barrier that has not passed starts again. Call it as each epoch begins.
  void restart_rounds() {
    replied_numbers_ = {};
    first_epoch_number_ = last_number_ + 1;
    if (std::ranges::any_of(continuations_,
                            [](const auto& entry) { return !entry.second.empty(); })) {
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
    for (auto& [nodes, queue] : continuations_) {
      run_continuations(nodes, queue);
    }
    std::erase_if(continuations_, [](const auto& entry) { return entry.second.empty(); });
  }

 private:
  using ContinuationQueue = std::deque<std::pair<std::uint64_t, std::function<void()>>>;

  void run_continuations(NodeMask nodes, ContinuationQueue& queue) {
    std::uint64_t passed_number = last_number_;
    visit_nodes(context_.view.nodes & nodes, [&](NodeId node) {
      passed_number = std::min(passed_number, replied_numbers_[node]);
    });
    while (!queue.empty() && queue.front().first <= passed_number) {
      const std::function<void()> continuation = std::move(queue.front().second);
      queue.pop_front();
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
  std::map<NodeMask, ContinuationQueue> continuations_;  // By the nodes that they wait for.
  std::array<std::uint64_t, kMaxNodeCount> replied_numbers_{};
  std::uint64_t last_number_ = 0;
  std::uint64_t first_epoch_number_ = 0;  // Of the first request in the current epoch.
  bool is_round_unsent_ = false;
};

}  // namespace interlock
